package primary

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// StopSorts fails the clients' statements that run on these backends with 53100. It reports whether there was one.
func (s *Service) StopSorts(pids []int) bool {
	return s.stopForRoom(pids, func(*branch) bool { return true })
}

// StopWriters does the same, but spares those that only read, and those that free room with the steps that follow them.
func (s *Service) StopWriters(pids []int) {
	s.stopForRoom(pids, func(b *branch) bool {
		all := b.Job.Statements
		if b.noteFreeing(); b.frees {
			return slices.ContainsFunc(all, b.takesRoom)
		}
		return slices.ContainsFunc(all, func(s shardwire.Statement) bool { return s.Changes() })
	})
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
		if b != nil && b.job.executing != nil && b.job.pid == pid && b.Job.Statements != nil && b.Request.Role != "" && applies(b) {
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

// addsData leaves out Sluice's own statements, which also accompany deletions.
func addsData(s shardwire.Statement) bool {
	return s.Options&shardwire.Privileged == 0 &&
		(s.Options&shardwire.CopiesIn != 0 || room.Adds(s.SQL) || s.Effect == shardwire.RunsCode && s.Access.Writes != "" && room.Calls(s.SQL))
}

// takesRoom also leaves out the steps that come with a deletion. A client's insert may share its Request too.
func (b *branch) takesRoom(s shardwire.Statement) bool {
	if !addsData(s) {
		return false
	}
	mayBeStep := b.Job.ChangesSchema || room.Calls(s.SQL) && !room.Adds(s.SQL)
	return !mayBeStep || !freesRoom(b.Job.Statements)
}

// refusal runs in a statement's place, so that its transaction fails as for any other error.
var refusal = shardwire.Statement{SQL: "SELECT 'sluice: no room'::pg_catalog.text::pg_catalog.int4", Options: shardwire.Once}

// lacksRoom reports whether a client's statement must not begin.
func (p *pipeline) lacksRoom(s *shardwire.Statement) bool {
	if p.t.room() != room.Spent || p.Request.Role == "" {
		return false
	}
	return p.takesRoom(*s) && (!p.Job.ChangesSchema || !room.Calls(s.SQL)) // the steps of DDL are calls too
}

// blameRoom gives PostgreSQL's code for a full disk to a statement that was refused or stopped to prevent one.
func (p *pipeline) blameRoom(current step, e *sqlerr.Error) {
	const cancelled, noNumber = "57014", "22P02"
	if e.Code == noNumber && p.refused > 0 && p.refused == int(current)+1 || e.Code == cancelled && p.isCrowdedOut() {
		*e = *sqlerr.New("53100", "a disk of the shard is nearly full")
		e.Hint = "Add space, or free some with DROP, TRUNCATE, or DELETE and VACUUM."
	}
}

func (b *branch) isCrowdedOut() bool {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	return b.job.crowdedOut && !b.job.interrupted
}
