package heat

import (
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	gaugeBits = 10
	halfLife  = 2 * time.Second
	// A row that has been taken just once gives up its slot to another.
	settled = 1.25
)

// Gauge tells which rows are taken often. Transactions order their locks by it, so its
// answers are coarse and slow to fall: two that disagree can deadlock. The zero value is ready.
type Gauge struct {
	slots [1 << gaugeBits]reading
}

type reading struct {
	row shardwire.Row
	// takes is how often the row was taken, with each time decayed until at.
	takes float32
	heat  shardwire.Heat
	at    time.Duration
}

// threshold returns the takes at which a row reaches a heat. It loses that below half of them.
func threshold(heat shardwire.Heat) float32 { return float32(uint64(1) << (2 * heat)) }

// Take notes that a row is taken, and returns its heat.
func (g *Gauge) Take(row shardwire.Row, now time.Duration) shardwire.Heat {
	r := &g.slots[row.Slot(gaugeBits)]
	r.takes, r.at = r.takes*float32(math.Exp2(float64(r.at-now)/float64(halfLife))), now
	if r.row != row {
		if r.takes >= settled {
			r.takes-- // or a row that is merely warm could keep a hot one out
			return 0
		}
		*r = reading{row: row, at: now}
	}
	for r.takes++; r.heat > 0 && r.takes < threshold(r.heat)/2; {
		r.heat--
	}
	if r.takes >= threshold(r.heat+1) {
		r.heat++
	}
	return r.heat
}
