package txn

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// postponement follows a REPEATABLE READ transaction that starts with LOCK TABLE, and so must see all
// that was committed before it got the locks. A backend that holds ACCESS EXCLUSIVE has an xid, and can
// import no snapshot. So the branches take their own, together, while commits are held back.
type postponement byte

const (
	notPostponed postponement = iota
	// waiting has sent only locks.
	waiting
	// taking is sending the batch that takes the snapshot.
	taking
)

func (p postponement) mode() mode {
	return [...]mode{notPostponed: shared, waiting: native, taking: held}[p]
}

// orderLocks is called before a batch of locks, and before the first batch that follows leading ones.
func (t *Txn) orderLocks(b *Batch) error {
	switch {
	case !t.Started() && !b.BeforeSnapshot:
		// The locks were refused before they left, and a savepoint has let the transaction go on.
		t.postponed = notPostponed
	case !t.Started() && t.options.Level == RepeatableRead:
		t.postponed, t.lockSettings = waiting, t.options.Settings
	case t.postponed != waiting:
	case !b.BeforeSnapshot:
		return t.takePostponed()
	case t.options.Settings != t.lockSettings:
		return t.fail(sqlerr.Unsupported("Change settings before the first LOCK or after the last.",
			"at REPEATABLE READ, settings cannot change between the LOCK statements that begin a transaction"))
	}
	return nil
}

func (t *Txn) takePostponed() error {
	t.postponed = taking
	defer func() { t.postponed = notPostponed }()
	var b Batch
	for _, s := range t.streams {
		if s.branch {
			query := shardwire.Statement{SQL: "SELECT", Keys: shardwire.Keys{All: true}}
			b.Statements = append(b.Statements, Statement{Statement: query, Shard: s.shard, Joined: len(b.Statements) > 0})
		}
	}
	run, err := t.Send(b)
	if err != nil {
		return err
	}
	defer run.Close()
	if err := run.Buffer(); err != nil && !IsRestart(err) {
		// Some branches may have a snapshot and others none, so no savepoint can help.
		return t.fail(Restart("the snapshot could not be taken: " + sqlerr.From(err).Message))
	} else if err != nil {
		return err
	}
	return run.Close()
}

// markPostponed keeps a Request from taking the snapshot, unless it is the one meant to. A change of settings is a query too.
func (t *Txn) markPostponed(r *shardwire.Request) {
	r.Isolation = shardwire.Postponed
	if t.postponed == waiting || r.Snapshot.IsZero() {
		r.Flags, r.Settings = r.Flags|shardwire.OnlyLocks, t.lockSettings
	}
}
