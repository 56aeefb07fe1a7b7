package beat

import (
	"maps"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// leaseTerm is how long a grant lasts, and so about how long a failover takes.
	leaseTerm = 700 * time.Millisecond
	// LeaseUse is how much of it the holder uses. The rest allows for clocks of different speeds.
	LeaseUse = leaseTerm * 9 / 10
	// Reserve is how far the ceiling is kept ahead: the longest stall of etcd
	// that goes unnoticed, and the most that ticks jump at a failover.
	Reserve = 5 * time.Second
)

// Grantor is the part of every meta node that grants leases.
type Grantor struct {
	informed bool          // etcd's epoch has been read since this process started
	promised uint64        // no lower epoch gets a lease
	granted  uint64        // the epoch of the last lease
	expiry   time.Duration // of that lease
	quiet    time.Duration // when promised has been silent for long enough to be replaced
}

// NewGrantor assumes that the previous process granted a lease as it died.
func NewGrantor(now time.Duration) Grantor {
	return Grantor{expiry: now + leaseTerm, quiet: now + leaseTerm}
}

// Learn takes an epoch from a linearizable read, which covers every promise made before a restart.
func (g *Grantor) Learn(epoch uint64, now time.Duration) {
	g.informed = true
	if epoch > g.promised {
		g.promised, g.quiet = epoch, now+leaseTerm
	}
}

// Grant gives epoch a lease if no other epoch can still hold one from this node.
func (g *Grantor) Grant(epoch uint64, now time.Duration) bool {
	if epoch < g.promised {
		return false
	}
	g.promised, g.quiet = epoch, now+leaseTerm
	if !g.informed || epoch != g.granted && now < g.expiry {
		return false
	}
	g.granted, g.expiry = epoch, now+leaseTerm
	return true
}

// Promised returns the highest epoch that this node knows of.
func (g *Grantor) Promised() uint64 { return g.promised }

// Release ends the lease of an epoch that will never hand out another tick.
func (g *Grantor) Release(epoch uint64, now time.Duration) {
	if epoch == g.granted && epoch == g.promised {
		g.expiry, g.quiet = now, now
	}
}

// Vacant reports whether the holder has been silent for long enough to be replaced.
func (g *Grantor) Vacant(now time.Duration) bool { return g.informed && now >= g.quiet }

// Occupied reports whether it has not. A node that has yet to read etcd knows neither.
func (g *Grantor) Occupied(now time.Duration) bool { return g.informed && now < g.quiet }

// Tenure is one epoch on the node that took it.
type Tenure struct {
	epoch   uint64
	began   time.Duration
	first   uint64 // the tick at began: the previous epoch's ceiling
	last    uint64
	started uint64 // no term has started at a later tick
	ceiling uint64
	grants  map[string]time.Duration // by node: when its latest grant was asked for
	until   time.Duration            // the end of the lease
}

// NewTenure begins an epoch whose ticks lie above first. For all that it knows, a term has started just then.
func NewTenure(epoch, first, ceiling uint64, now time.Duration) *Tenure {
	return &Tenure{epoch: epoch, began: now, first: first, last: first, started: first, ceiling: ceiling, grants: map[string]time.Duration{}}
}

// Granted records that one of nodes granted a lease that was asked for at the given time.
func (t *Tenure) Granted(node string, asked time.Duration, nodes []string) {
	t.grants[node] = max(t.grants[node], asked)
	maps.DeleteFunc(t.grants, func(node string, _ time.Duration) bool { return !slices.Contains(nodes, node) })
	if times, majority := slices.Sorted(maps.Values(t.grants)), len(nodes)/2+1; len(times) >= majority {
		t.until = max(t.until, times[len(times)-majority]+LeaseUse)
	}
}

// Reading is the tick that the clock shows.
func (t *Tenure) Reading(now time.Duration) uint64 {
	return max(t.last+1, t.first+uint64((now-t.began).Microseconds()))
}

// Epoch returns the tenure's number.
func (t *Tenure) Epoch() uint64 { return t.epoch }

// Leased reports whether the lease holds.
func (t *Tenure) Leased(now time.Duration) bool { return now < t.until }

// Raise takes a ceiling that has been stored.
func (t *Tenure) Raise(ceiling uint64) { t.ceiling = ceiling }

// beat makes a new tick, if the lease and the ceiling allow. now must have been read after the question arrived.
func (t *Tenure) beat(now time.Duration, starts bool) (timestamp.Beat, bool) {
	next := t.Reading(now)
	if !t.Leased(now) || next > t.ceiling {
		return timestamp.Beat{}, false
	}
	t.last = next
	if starts {
		t.started = next
	}
	return timestamp.Beat{Tick: next, Started: t.started}, true
}

// Spent reports whether the node should make way, because it is cut off from the others or from etcd.
func (t *Tenure) Spent(now time.Duration) bool {
	return now > max(t.until, t.began+leaseTerm)+leaseTerm || t.Reading(now) > t.ceiling
}
