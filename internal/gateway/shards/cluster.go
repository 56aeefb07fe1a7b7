// Package shards connects a gateway to the shards' primaries.
//
// Links open on demand, and bulk transfers get links of their own. A link
// belongs to one term of one shard and is broken as soon as the topology moves
// on, so no work waits for a deposed primary to answer. A primary that cannot
// be reached is tried through its standbys. The package also keeps the highest
// clock that any shard has shown this gateway, and makes the calls
// that belong to no transaction: lookups, resolution and side reads.
package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// redialPause is the wait before trying a primary again, unless the topology changes first.
const redialPause = 50 * time.Millisecond

// Lane picks one of a primary's links.
type Lane byte

// The lanes. Bulk keeps an export's frames from queueing ahead of short transactions.
const (
	Short Lane = iota
	Bulk
	lanes
)

// Link is a link to the primary of one term.
type Link struct {
	*link.Conn
	Term uint64
	addr string
}

// peer is what a Cluster has for one shard.
type peer struct {
	links   [lanes]atomic.Pointer[Link]
	lookups lookupQueue
	verdict verdict
	conduct conduct
	machine atomic.Int32
	far     atomic.Bool
}

// Cluster is a gateway's view of the shards.
type Cluster struct {
	topology *topology.Client
	key      secret.Secret
	dialing  singleflight.Group
	// calls answers the primaries.
	calls *link.Mux
	// peers is by shard. It only grows, under mu.
	peers atomic.Pointer[[]*peer]
	// unserved counts pulses, so that time for which the gateway was paused does not count.
	unserved   atomic.Int64
	straggling atomic.Bool
	far        atomic.Bool
	spacing    link.Spacing

	mu    sync.Mutex
	clock timestamp.Timestamp
}

// New returns a Cluster with no links yet. The topology must have loaded.
func New(t *topology.Client, key secret.Secret) *Cluster {
	c := &Cluster{topology: t, key: key, calls: link.NewMux()}
	link.HandleCall(c.calls, shardwire.MethodPassOn, c.passOn)
	c.peers.Store(new([]*peer))
	c.Grow(t.Current().Settled())
	return c
}

// Grow notes that the cluster has at least so many shards. A catalog may tell that before the topology does.
func (c *Cluster) Grow(count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	peers := slices.Clip(*c.peers.Load())
	for shard := len(peers); shard < count; shard++ {
		send := func(batch shardwire.Lookup) (shardwire.Findings, error) { return c.lookUp(shard, batch) }
		peers = append(peers, &peer{lookups: lookupQueue{send: send}})
	}
	c.peers.Store(&peers)
}

// peer takes a shard that some catalog has named.
func (c *Cluster) peer(shard int) *peer {
	if shard >= c.Count() {
		c.Grow(shard + 1)
	}
	return (*c.peers.Load())[shard]
}

// Run follows the topology until ctx ends.
func (c *Cluster) Run(ctx context.Context) {
	var machines []placement.Site
	for ctx.Err() == nil {
		changed := c.topology.Changed()
		c.Grow(c.topology.Current().Settled())
		c.closeLinks(c.deposed)
		machines = c.locatePrimaries(machines)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	c.closeLinks(func(int, *Link) bool { return true })
}

// Machine numbers the machine of a shard's primary, or of its last one.
func (c *Cluster) Machine(shard int) int { return int(c.peer(shard).machine.Load()) }

// locatePrimaries takes the machines by their numbers, and returns them. A new one gets the number of one that has no primary left.
func (c *Cluster) locatePrimaries(machines []placement.Site) []placement.Site {
	shardsAt := map[placement.Site][]int{}
	for shard := range c.Count() {
		if addr, _, ok := c.topology.Primary(shard); ok {
			_, plain := link.SplitNamed(addr)
			site := placement.SiteOf(plain, "")
			shardsAt[site] = append(shardsAt[site], shard)
		}
	}
	for site, shards := range shardsAt {
		number := slices.Index(machines, site)
		if number < 0 {
			if number = slices.IndexFunc(machines, func(s placement.Site) bool { return shardsAt[s] == nil }); number < 0 {
				number, machines = len(machines), append(machines, site)
			}
			machines[number] = site
		}
		for _, shard := range shards {
			c.peer(shard).machine.Store(int32(number))
		}
	}
	return machines
}

func (c *Cluster) closeLinks(unwanted func(shard int, l *Link) bool) {
	for shard, p := range *c.peers.Load() {
		for lane := range lanes {
			if l := p.links[lane].Load(); l != nil && unwanted(shard, l) {
				l.Close()
			}
		}
	}
}

func (c *Cluster) deposed(shard int, l *Link) bool {
	addr, term, ok := c.topology.Primary(shard)
	return !ok || term != l.Term || addr != l.addr
}

// Count returns the number of shards. It may lag behind a split.
func (c *Cluster) Count() int { return len(*c.peers.Load()) }

// Linked returns the link to a shard's primary, or nil if none is open.
func (c *Cluster) Linked(shard int, lane Lane) *Link {
	l := c.peer(shard).links[lane].Load()
	if l == nil {
		return nil
	}
	select {
	case <-l.Done():
		return nil
	default:
		return l
	}
}

// Link returns the link to a shard's primary, waiting through a failover until ctx ends.
func (c *Cluster) Link(ctx context.Context, shard int, lane Lane) (*Link, error) {
	for {
		changed := c.topology.Changed()
		if l := c.Linked(shard, lane); l != nil {
			return l, nil
		}
		err := errors.New("no primary is elected")
		if addr, term, ok := c.topology.Primary(shard); ok {
			select {
			case dialed := <-c.dial(shard, lane, addr, term):
				if err = dialed.Err; err == nil {
					continue
				}
			case <-changed:
				continue
			case <-ctx.Done():
				err = errors.New("its primary does not answer")
			}
		}
		if !pause(ctx, changed) {
			return nil, fmt.Errorf("shard %d is unavailable: %w", shard, err)
		}
	}
}

func (c *Cluster) dial(shard int, lane Lane, addr string, term uint64) <-chan singleflight.Result {
	return c.dialing.DoChan(fmt.Sprint(shard, lane, term), func() (any, error) {
		slot := &c.peer(shard).links[lane]
		old := slot.Load()
		if old != nil && old.Term >= term && old.Err() == nil {
			return nil, nil
		}
		conn, direct, err := dialPrimary(addr, c.topology.Current().Record(shard).Members, c.key)
		if err != nil {
			return nil, err
		}
		if old != nil {
			old.Close()
		}
		l := &Link{Conn: conn, Term: term, addr: addr}
		if c.install(shard, lane, old, l); !direct {
			go c.endDetour(shard, lane, l)
		}
		return nil, nil
	})
}

// install puts l in the place of old, or closes it.
func (c *Cluster) install(shard int, lane Lane, old, l *Link) {
	l.Answer(c.calls)
	// Checking after the store leaves no gap in which Run could miss the link.
	if !c.peer(shard).links[lane].CompareAndSwap(old, l) || c.deposed(shard, l) {
		l.Close()
	} else if lane == Short {
		l.SpaceBy(&c.spacing)
		c.noteDistance(shard, l.Distance())
	}
}

// pause waits a moment or until changed closes, and reports whether ctx is still alive.
func pause(ctx context.Context, changed <-chan struct{}) bool {
	select {
	case <-changed:
	case <-time.After(redialPause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// persist repeats f on a shard's current primary until it succeeds or ctx ends.
func (c *Cluster) persist(ctx context.Context, shard int, f func(*Link) error) error {
	for {
		changed := c.topology.Changed()
		l, err := c.Link(ctx, shard, Short)
		if err != nil {
			return err
		}
		if err = f(l); err == nil || !pause(ctx, changed) {
			return err
		}
	}
}

// Clock returns the highest timestamp that Observe has seen.
func (c *Cluster) Clock() timestamp.Timestamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock
}

// Observe notes a clock that a shard has reported.
func (c *Cluster) Observe(clock timestamp.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock = timestamp.Max(c.clock, clock)
}
