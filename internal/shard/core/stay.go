package core

import (
	"time"

	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/trace"
)

// stay times the running Request. No decision depends on it.
type stay struct {
	spent trace.Stay
	// on is what the branch has been waiting for since.
	on    trace.Wait
	since time.Duration
	// started is when its latest Job was.
	started time.Duration
}

// noteStay follows whatever may have changed what b waits for.
func (c *Core) noteStay(b *Branch) {
	s := &b.stay
	if c.now > s.since {
		s.spent.Add(s.on, c.now-s.since)
	}
	s.on, s.since = b.waitsFor(), c.now
}

func (b *Branch) waitsFor() trace.Wait {
	switch b.wait.On.Kind {
	case waits.Row, waits.Lock:
		return trace.Row
	case waits.Commit, waits.Gate, waits.Split:
		return trace.OtherCommits
	case waits.Backend:
		return trace.BackendQueue
	case waits.Epoch:
		return trace.Epoch
	case waits.Standby:
		return trace.Durability
	case waits.Lease:
		return trace.Confirmation
	}
	switch {
	case b.Examination != nil:
		return trace.Durability
	case b.state != running:
		return trace.OtherCommits
	case b.Job.End == Prepare:
		return trace.Prepare
	case b.Job.End == Commit:
		return trace.Commit
	}
	return trace.Backend
}

// noteQueue takes the time in which a Job had no backend yet out of its run.
func (c *Core) noteQueue(b *Branch) {
	if s, took := &b.stay, b.Result.Took; took > 0 {
		c.noteStay(b)
		s.spent.Move(s.on, trace.BackendQueue, c.now-s.started-took)
	}
}
