package shards

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/straggler"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// An open link does not show that a shard serves: a primary without standbys holds back every answer.
// So a primary is asked, in the background and at most once a second, for as long as anybody wants to know.
const (
	probeInterval = time.Second
	// probeTime lets a silent link break first. A probe that is only slow, as under overload, shows nothing.
	probeTime = link.SilenceLimit + 2*time.Second
)

// verdict is what a shard's last probe found.
type verdict struct {
	doubted atomic.Bool
	// nextProbe is on the clock of alarm.Now.
	nextProbe atomic.Int64
}

// serves reports whether a shard is linked and was not last found out of service. It does not block.
func (c *Cluster) serves(shard int) bool {
	v, now := &c.peer(shard).verdict, alarm.Now()
	if due := v.nextProbe.Load(); int64(now) >= due && v.nextProbe.CompareAndSwap(due, int64(now+probeTime+probeInterval)) {
		go c.probe(shard, v)
	}
	return !v.doubted.Load() && c.Linked(shard, Short) != nil
}

func (c *Cluster) probe(shard int, v *verdict) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTime)
	defer cancel()
	if l, err := c.Link(ctx, shard, Short); err == nil {
		if err := l.Call(ctx, shardwire.MethodServes, struct{}{}, &struct{}{}); ctx.Err() == nil {
			v.doubted.Store(err != nil && l.Err() == nil)
		}
	}
	v.nextProbe.Store(int64(alarm.Now() + probeInterval))
}

// ServingFrom picks a shard for work that any can do: the first from near on that serves and does not straggle,
// else the first that serves, else near.
func (c *Cluster) ServingFrom(near int) int {
	if c.Count() == 1 || c.serves(near) && !c.Straggles(near) {
		return near
	}
	slow := -1
	for i := range c.Count() {
		switch shard := (near + i) % c.Count(); {
		case !c.serves(shard):
		case !c.Straggles(shard):
			return shard
		case slow < 0:
			slow = shard
		}
	}
	if slow < 0 {
		return near
	}
	return slow
}

// answers is serves for a shard that is not silent. One that is only slow counts, since a stand-in's description lacks the tables' OIDs.
func (c *Cluster) answers(shard int) bool {
	return c.serves(shard) && c.Conduct(shard).State() < straggler.Silent
}

// FirstOrStandIn picks a shard for a question that any can answer: shard 0 if it answers, else one from near on.
func (c *Cluster) FirstOrStandIn(near int) int {
	if c.Count() == 1 || c.answers(0) {
		return 0
	}
	return c.ServingFrom(max(near, 1))
}

// AskFirstOrStandIn calls ask for the shard that FirstOrStandIn picks. If that shard falls silent meanwhile, or finds
// that it cannot serve, ask's context ends, and it is called again, as often as there are other shards.
func (c *Cluster) AskFirstOrStandIn(ctx context.Context, near int, ask func(ctx context.Context, shard int) error) error {
	for range c.Count() - 1 {
		shard := c.FirstOrStandIn(near)
		asking, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			for alarm.Sleep(asking, headStart) {
				if !c.answers(shard) && c.answers(c.FirstOrStandIn(near)) {
					return
				}
				c.Conduct(shard).Asked(Now()) // so that it is probed, even if no transaction uses it
			}
		}()
		err := ask(asking, shard)
		left := asking.Err() != nil && ctx.Err() == nil
		if stop(); err == nil || !left {
			return err
		}
	}
	return ask(ctx, c.FirstOrStandIn(near))
}

// WatchService keeps Unserved current until ctx ends. It asks only the shards up to the first that serves.
func (c *Cluster) WatchService(ctx context.Context) {
	for {
		if c.serves(c.ServingFrom(0)) {
			c.unserved.Store(0)
		} else {
			c.unserved.Add(1)
		}
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
	}
}

// Unserved returns for how long WatchService has found no shard that serves.
func (c *Cluster) Unserved() time.Duration { return time.Duration(c.unserved.Load()) * alarm.Period }
