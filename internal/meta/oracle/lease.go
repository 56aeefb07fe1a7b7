package oracle

import (
	"maps"
	"slices"
	"time"
)

// This file is the protocol, without I/O. Times are readings of one node's monotonic clock.

const (
	// leaseTerm is how long a grant lasts, and so about how long a failover takes.
	leaseTerm = 700 * time.Millisecond
	// leaseUse is how much of it the holder uses. The rest allows for clocks of different speeds.
	leaseUse = leaseTerm * 9 / 10
	// reserve is how far the ceiling is kept ahead: the longest stall of etcd
	// that goes unnoticed, and the most that ticks jump at a failover.
	reserve = 5 * time.Second
)

// grantor is the part of every meta node that grants leases.
type grantor struct {
	informed bool          // etcd's epoch has been read since this process started
	promised uint64        // no lower epoch gets a lease
	granted  uint64        // the epoch of the last lease
	expiry   time.Duration // of that lease
	quiet    time.Duration // when promised has been silent for long enough to be replaced
}

// newGrantor assumes that the previous process granted a lease as it died.
func newGrantor(now time.Duration) grantor {
	return grantor{expiry: now + leaseTerm, quiet: now + leaseTerm}
}

// learn takes an epoch from a linearizable read, which covers every promise made before a restart.
func (g *grantor) learn(epoch uint64, now time.Duration) {
	g.informed = true
	if epoch > g.promised {
		g.promised, g.quiet = epoch, now+leaseTerm
	}
}

// grant gives epoch a lease if no other epoch can still hold one from this node.
func (g *grantor) grant(epoch uint64, now time.Duration) bool {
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

// upholds reports that this node has granted no lease to a later epoch.
func (g *grantor) upholds(epoch uint64) bool { return g.informed && g.promised <= epoch }

// release ends the lease of an epoch that will never hand out another tick.
func (g *grantor) release(epoch uint64, now time.Duration) {
	if epoch == g.granted && epoch == g.promised {
		g.expiry, g.quiet = now, now
	}
}

func (g *grantor) vacant(now time.Duration) bool { return g.informed && now >= g.quiet }

// tenure is one epoch on the node that took it.
type tenure struct {
	epoch   uint64
	began   time.Duration
	first   uint64 // the tick at began: the previous epoch's ceiling
	last    uint64
	ceiling uint64
	grants  map[string]time.Duration // by node: when its latest grant was asked for
	until   time.Duration            // the end of the lease
}

func newTenure(epoch, first, ceiling uint64, now time.Duration) *tenure {
	return &tenure{epoch: epoch, began: now, first: first, last: first, ceiling: ceiling, grants: map[string]time.Duration{}}
}

// granted records that one of nodes granted a lease that was asked for at the given time.
func (t *tenure) granted(node string, asked time.Duration, nodes []string) {
	t.grants[node] = max(t.grants[node], asked)
	maps.DeleteFunc(t.grants, func(node string, _ time.Duration) bool { return !slices.Contains(nodes, node) })
	if times, majority := slices.Sorted(maps.Values(t.grants)), len(nodes)/2+1; len(times) >= majority {
		t.until = max(t.until, times[len(times)-majority]+leaseUse)
	}
}

// reading is the tick that the clock shows.
func (t *tenure) reading(now time.Duration) uint64 {
	return max(t.last+1, t.first+uint64((now-t.began).Microseconds()))
}

// tick returns a new tick, if the lease and the ceiling allow. now must have been read after the ask arrived.
func (t *tenure) tick(now time.Duration) (uint64, bool) {
	next := t.reading(now)
	if now >= t.until || next > t.ceiling {
		return 0, false
	}
	t.last = next
	return next, true
}

// spent reports whether the node should make way, because it is cut off from the others or from etcd.
func (t *tenure) spent(now time.Duration) bool {
	return now > max(t.until, t.began+leaseTerm)+leaseTerm || t.reading(now) > t.ceiling
}
