package primary

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// StopSorts fails the clients' statements that run on these backends with 53100. It reports whether there was one.
func (s *Service) StopSorts(pids []int) bool {
	return s.stopForRoom(pids, func(*branch) bool { return true })
}

// StopWriters does the same, but spares those that only read. Those that free room, and the steps that follow them, may be long.
func (s *Service) StopWriters(v room.Verdict) {
	s.stopForRoom(v.Ruinous, (*branch).writesNow)
	s.stopForRoom(v.Long, func(b *branch) bool {
		if b.noteFreeing(); b.frees {
			return slices.ContainsFunc(b.Job.Statements, b.takesRoom)
		}
		return b.writesNow()
	})
}

// writesNow counts deferred triggers too.
func (b *branch) writesNow() bool {
	return b.Job.Settle || slices.ContainsFunc(b.Job.Statements, func(s shardwire.Statement) bool { return s.Changes() })
}

func (s *Service) stopForRoom(pids []int, applies func(*branch) bool) (stopped bool) {
	t := s.serving.Load()
	if t == nil || len(pids) == 0 {
		return false
	}
	t.mu.Lock()
	defer t.unlock()
	for _, pid := range pids {
		b := t.byPID[pid]
		if b != nil && b.job.executing != nil && b.job.pid == pid && b.pool == t.clients && applies(b) {
			b.job.crowdedOut, stopped = true, true
			b.job.executing.Interrupt()
		}
	}
	return stopped
}

func (t *term) room() room.Level {
	if t.Room == nil {
		return room.Ample
	}
	return t.Room()
}

// noteFreeing needs t.mu.
func (b *branch) noteFreeing() {
	b.frees = b.frees || b.t.room() != room.Ample && freesRoom(b.Job.Statements)
}

func freesRoom(all []shardwire.Statement) bool {
	return slices.ContainsFunc(all, func(s shardwire.Statement) bool { return room.Frees(s.SQL) })
}

// addsData leaves out Sluice's own statements, which also accompany deletions, but for those that copy a table.
func addsData(s shardwire.Statement) bool {
	if s.Options&shardwire.Privileged != 0 {
		return room.FillsTwin(s.SQL)
	}
	copies := s.Options&shardwire.CopiesIn != 0 || s.Nesting != nil && s.Nesting.Copies
	return s.Changes() && (copies || room.Adds(s.SQL) || codeWrites(s) && room.Calls(s.SQL))
}

func codeWrites(s shardwire.Statement) bool {
	return s.Effect == shardwire.RunsCode && (s.Access.Writes != "" || s.Access.Care.Has(shardwire.Stores))
}

// takesRoom also leaves out the steps that come with a deletion. A client's insert may share its Request too.
func (b *branch) takesRoom(s shardwire.Statement) bool {
	if !addsData(s) {
		return false
	}
	mayBeStep := b.Job.ChangesSchema || room.Calls(s.SQL) && !room.Adds(s.SQL)
	return !mayBeStep || !freesRoom(b.Job.Statements)
}

// withinRoom returns a statement or, if that must not begin, one that fails. So its transaction fails as for any other error.
func (p *pipeline) withinRoom(position int, s *shardwire.Statement) *shardwire.Statement {
	if hogs := p.owesLocks.Load() && s.Options&shardwire.Rewinds == 0; !hogs && !p.lacksRoom(s) {
		return s
	}
	p.refused = cmp.Or(p.refused, position+1)
	refusal := &shardwire.Statement{SQL: "SELECT 'sluice: no room'::pg_catalog.text::pg_catalog.int4", Options: shardwire.Once}
	if s.IsCalled() {
		refusal.Nesting = &shardwire.Nesting{Caller: s.Nesting.Caller, Foreign: s.Nesting.Foreign}
	}
	return refusal
}

func (p *pipeline) lacksRoom(s *shardwire.Statement) bool {
	level := p.t.room()
	switch {
	case level < room.Spent, p.Request.Role == "", level == room.Spent && s.IsCalled():
		return false
	case level == room.Gone && !p.Job.ChangesSchema && s.Options&shardwire.Privileged == 0 && s.Changes() && codeWrites(*s) && room.Deletes(s.SQL):
		return true
	}
	return p.takesRoom(*s) && (!p.Job.ChangesSchema || !room.Calls(s.SQL)) // the steps of DDL are calls too
}

func errFullDisk() *sqlerr.Error {
	e := sqlerr.New("53100", "a disk of the shard is nearly full")
	e.Hint = "Add space, or free some with DROP or TRUNCATE. DELETE goes on in small batches, and VACUUM FULL then gives that room back if the remaining rows fit."
	return e
}

// blameRoom gives PostgreSQL's code for a full disk or lock table to a statement that was refused or stopped to prevent one.
func (p *pipeline) blameRoom(current step, e *sqlerr.Error) {
	const cancelled, noNumber = "57014", "22P02"
	if refused := e.Code == noNumber && p.refused > 0 && p.refused == int(current)+1; !refused && (e.Code != cancelled || !p.isCrowdedOut()) {
		return
	}
	if *e = *errFullDisk(); p.owesLocks.Swap(false) {
		*e = *errLockTable()
	}
}

func (b *branch) isCrowdedOut() bool {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	return b.job.crowdedOut && !b.job.interrupted
}
