package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// This is all that SERIALIZABLE adds to REPEATABLE READ. See "Certifying" in package shardwire.

// certifies reports whether the commit depends on what the attempt has seen. One that writes nothing is in order at its snapshot.
func (a *Attempt) certifies() bool {
	return a.options.Serializable && len(a.view.seen) > 0 && (a.wroteRows || a.flags.Has(shardwire.ChangesSchema))
}

// certifiesBeside reports whether it also depends on another shard than the home.
func (a *Attempt) certifiesBeside(home *Stream) bool {
	return a.certifies() && slices.ContainsFunc(a.view.seen, func(s sighting) bool { return s.shard != home.Shard })
}

// mayHaveToCertify reports whether the commit must wait for a wave, to learn what that has seen.
func (a *Attempt) mayHaveToCertify(w *wave) bool {
	return a.options.Serializable && (w.sight == shared || len(a.view.seen) > 0)
}

// needsSerialSnapshot reports whether a transaction of one statement could otherwise rest on rows that it does not lock, or see several states.
func (a *Attempt) needsSerialSnapshot(b *Batch) bool {
	return a.options.Serializable && slices.ContainsFunc(b.Statements, func(s Statement) bool {
		return b.Followed || !s.exempt() && (s.Changes() || s.Rereads())
	})
}

// noteUndone counts a write as a read if a savepoint or a handler may undo it. Its locks go then, but its success or error can be acted on.
func (a *Attempt) noteUndone(c *Call, failed bool) {
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		mayCatch := !s.Access.NoCode() && !s.Blind() && !s.Pins()
		if !s.MayLockRows() || !failed && !mayCatch && len(a.savepoints.open) == 0 {
			continue
		}
		access := s.Access
		access.Reads = access.Reads.With(access.Writes).With(access.Refers)
		if access.Refers != "" || access.Waits.Has(shardwire.Probes) {
			access.Grip = 0
		}
		a.view.see(c.shard, access)
	}
}

// mayUndo reports whether noteUndone may make reads of a wave's exempt statements, which then need the snapshot.
func (a *Attempt) mayUndo(r *Run) bool {
	return len(a.savepoints.open) > 0 && a.options.Serializable && slices.ContainsFunc(r.statements(), func(s Statement) bool { return s.MayLockRows() })
}

func (a *Attempt) certification(shard int, at timestamp.Timestamp) shardwire.View {
	return shardwire.View{Mode: shardwire.Certify, At: earliest(a.view.at, a.view.lookedUp), Floor: at, Seen: a.view.seenOn(shard)}
}

// noteLookups counts what the functions of Blind DDL have read. They saw their branch's state, and not the attempt's snapshot.
func (a *Attempt) noteLookups(c *Call) {
	v := &a.view
	if v.altering.IsZero() && c.request.Flags.Has(shardwire.ChangesSchema) {
		v.altering = a.env.Clock()
	}
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		if !s.Blind() || !s.Access.LocksTables() || s.Access.Steady == "" {
			continue
		}
		v.see(c.shard, shardwire.Access{Proof: shardwire.Proved, Keys: shardwire.Keys{All: true}, Reads: s.Access.Steady})
		if v.lookedUp = earliest(v.lookedUp, cmp.Or(v.at, v.altering)); c.stream.kind == imported {
			v.lookedUp = earliest(v.lookedUp, c.stream.base)
		}
	}
}

// earliest passes over a timestamp that is zero.
func earliest(a, b timestamp.Timestamp) timestamp.Timestamp {
	if a.IsZero() || !b.IsZero() && b.Less(a) {
		return b
	}
	return a
}

// certify carries out commit.Certify.
func (a *Attempt) certify(at timestamp.Timestamp) {
	m := &a.commit
	shards := slices.DeleteFunc(a.view.shards(), func(shard int) bool { return shard == m.members[commit.Home].Shard })
	m.uncertified = len(shards)
	for i := 0; i < len(shards) && m.pending(); i++ {
		s, err := a.openStream(shards[i], false, false)
		if err != nil {
			a.recallCommit(err)
			return
		}
		a.errand(s, shardwire.Request{View: a.certification(s.Shard, at), Then: shardwire.Release})
	}
}

// certified follows one of those checks that has passed. One that fails stops the commit, as any errand does.
func (a *Attempt) certified() {
	m := &a.commit
	if m.uncertified--; m.uncertified == 0 {
		a.do(m.coordinator.Certified())
	}
}
