package placement

import "time"

const (
	// ExportPatience is how long a switch that no operator asked for waits for long transactions, which it would end.
	ExportPatience = 30 * time.Second
	// roundPatience is one round's part of that, since nothing is planned or surveyed meanwhile.
	roundPatience = 10 * time.Second
)

// Patience shares that time out among the rounds that even out one spread. The zero value has seen none.
type Patience struct{ first, last time.Duration }

// Round returns how long the moves of one that begins now may wait, and whether they go ahead after that in any case.
func (p *Patience) Round(now time.Duration) (wait time.Duration, insists bool) {
	if p.last == 0 || now > p.last+ExportPatience {
		p.first = now
	}
	p.last = now
	left := max(p.first+ExportPatience-now, 0)
	return min(left, roundPatience), left <= roundPatience
}
