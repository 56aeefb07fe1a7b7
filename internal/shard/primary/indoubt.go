package primary

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// memberPatience bounds a question to one member of a shard that has no primary yet.
	memberPatience = 500 * time.Millisecond
	askPause       = 50 * time.Millisecond
)

// inDoubt is a transaction that an earlier term left prepared.
type inDoubt struct {
	gid commit.GID
	xid uint32
}

func (t *term) readPrepared() ([]inDoubt, error) {
	rows, _ := t.db.Query(t.ctx, `SELECT gid, transaction FROM pg_prepared_xacts`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (p inDoubt, err error) {
		var name string
		if err = row.Scan(&name, &p.xid); err == nil {
			p.gid, err = commit.ParseGID(name)
		}
		return p, err
	})
}

// recoverPrepared enters what earlier terms left prepared, and has each home decide it.
func (t *term) recoverPrepared() error {
	found, err := t.readPrepared()
	t.mu.Lock()
	defer t.unlock()
	for _, p := range found {
		b := t.newBranch(new(branch))
		t.step(&core.Event{Kind: core.Recovered, Branch: &b.Branch, GID: &p.gid, Xid: t.holders[0].mark.Widen(p.xid)})
	}
	return err
}

// finishSchemaChange ends a prepared change of the schema before the term has a core, whose first tick then lies above its commit.
// Such changes take turns, so its home has none to wait for.
func (t *term) finishSchemaChange() error {
	found, err := t.readPrepared()
	for _, p := range found {
		if p.gid.ChangesSchema && err == nil {
			err = t.finishAsDecided(p.gid)
		}
	}
	return err
}

func (t *term) finishAsDecided(gid commit.GID) error {
	for {
		r, err := t.askHome(int(gid.Home), shardwire.Resolve{Attempt: gid.Attempt, Term: gid.HomeTerm, Force: true})
		if err == nil && r.Fate != shardwire.Undecided {
			command := "ROLLBACK"
			if r.Fate == shardwire.Committed {
				command = "COMMIT"
			}
			_, err = t.db.Exec(t.ctx, command+" PREPARED '"+gid.String()+"'")
			return err
		}
		if !alarm.Sleep(t.ctx, askPause) {
			return context.Cause(t.ctx)
		}
	}
}

// askHome puts a question to a shard's primary. Two that have yet to serve may each be waiting
// for the other's answers, and the topology names neither. So one of those asks every member.
func (t *term) askHome(home int, q shardwire.Resolve) (r shardwire.Resolution, err error) {
	q.AfterLoss = t.losses().Accepted > 0
	records := t.config.Topology
	_, _, serves := records.Primary(t.config.Shard)
	if _, _, named := records.Primary(home); named || serves {
		err = records.CallPrimary(t.ctx, home, shardwire.MethodResolve, q, &r)
		return r, err
	}
	err = errors.New("it has no members")
	for _, member := range records.Current().Record(home).Members {
		ctx, cancel := context.WithTimeout(t.ctx, memberPatience)
		var answer shardwire.Resolution
		err = records.CallMember(ctx, home, member, shardwire.MethodResolve, q, &answer)
		cancel()
		if err == nil {
			return answer, nil
		}
	}
	return r, err
}
