package placement

import (
	"sync"
	"time"
)

const (
	// ExportPatience is how long a switch that no operator asked for waits for long transactions, which it would end.
	ExportPatience = 30 * time.Second
	// roundPatience is one round's part of that, since nothing is planned or surveyed meanwhile.
	roundPatience = 10 * time.Second
)

// Patience shares that time out among the rounds that even out one spread, whoever plans them. The zero value has seen none.
type Patience struct {
	mu sync.Mutex
	// first is when the first round began, and last when the latest did.
	first, last time.Duration
}

// Round returns how long the moves of one that begins now may wait, and whether they go ahead after that in any case.
func (p *Patience) Round(now time.Duration) (wait time.Duration, insists bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last == 0 || now > p.last+ExportPatience {
		p.first = now
	}
	p.last = now
	left := max(p.first+ExportPatience-now, 0)
	return min(left, roundPatience), left <= roundPatience
}

// Waited returns the time since the first round began.
func (p *Patience) Waited(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now - p.first
}

// Resume goes on from what another planner has Waited.
func (p *Patience) Resume(now, waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.first, p.last = now-waited, now
}

// End forgets the rounds so far.
func (p *Patience) End() { p.Resume(0, 0) }
