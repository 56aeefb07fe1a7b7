package admit

import "slices"

const (
	// warmUp is for how many intervals an excuse holds in any case, and longestDrain for how many at most.
	warmUp, longestDrain = 200, 2400
	// outage is how many intervals' work is taken to be in arrears when a shard comes back.
	outage = 3 * second
	second = 40
)

// drain follows the backlog of a failover. Most of that waits in the clients, where no gateway sees it shrink.
// But it does shrink while transactions end faster than they came before.
type drain struct {
	// recent is how many have ended in an interval of late, seconds has its last values, and usual is what it was before the outage.
	seconds       [15]float64
	now           int
	usual, recent float64
	arrears       float64
	// age counts the intervals since the excuse, from 1. It is zero without one.
	age int
}

func (d *drain) begin() {
	sorted := d.seconds
	slices.Sort(sorted[:])
	d.usual = sorted[len(sorted)*2/3] // the lowest are the outage's own
	d.age, d.arrears = 1, max(d.arrears, d.usual*outage)
}

func (d *drain) excuses() bool { return d.age > 0 }

// advance takes how many have ended in an interval, and whether a crowd waits.
func (d *drain) advance(ended float64, crowded bool) {
	d.recent += (ended - d.recent) / second
	if !d.excuses() {
		d.seconds[d.now/second%len(d.seconds)] = d.recent
		d.now++
		return
	}
	d.age++
	d.arrears += d.usual - ended
	shrinks := crowded && d.arrears > 0 && d.recent > d.usual
	if d.age > warmUp && !shrinks || d.age > longestDrain {
		d.age, d.arrears = 0, 0
	}
}
