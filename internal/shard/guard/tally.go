package guard

import "sync/atomic"

// Stops counts the calls that have been stopped, and those of them that did not pass at once, mostly for the disk. Both wrap around.
type Stops struct{ All, Slow uint32 }

// tally counts each process's calls, under a hash of its id.
type tally [256]caller

type caller struct {
	pid, all, slow atomic.Uint32
	// isFrequent says that it has lately called about as often as any other.
	isFrequent atomic.Bool
	_          [48]byte // so that threads write to different cache lines
}

func (t *tally) of(pid uint32) *caller { return &t[pid%uint32(len(t))] }

func (t *tally) note(pid uint32) {
	c := t.of(pid)
	c.all.Add(1)
	if c.pid.Load() != pid {
		c.pid.Store(pid)
	}
}

// Stops returns the counts for a process. They may include another's, so only speed may depend on them.
func (g *Guard) Stops(pid int) Stops {
	c := g.tally.of(uint32(pid))
	return Stops{c.all.Load(), c.slow.Load()}
}
