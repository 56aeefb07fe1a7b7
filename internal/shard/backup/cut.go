package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// A cut is announced between minNotice and maxNotice ahead. Commits would have to wait it out if this node failed meanwhile.
	minNotice = 10 * time.Millisecond
	maxNotice = interval / 2
	// fetchTime outlasts a shard's wait for its commits.
	fetchTime = 10 * time.Second
)

// cut has all shards cut their logs at one timestamp. Every transaction that was acknowledged before the
// moment is in the cuts, since later ones are held back until then. None that began after it is, since its tick is later.
func (c *Cutter) cut(ctx context.Context, addrs []string) (cuts []primary.Cut, moment time.Time, _ error) {
	at, err := c.announce(ctx, addrs)
	if err != nil {
		_ = c.tell(ctx, addrs, primary.MethodAnnounce, timestamp.Timestamp{}) // or else it lapses
		return nil, moment, err
	}
	moment = time.Now()
	// Shard 0 goes last, since until then another may decide on a commit with a sequence value that it has just drawn.
	others := onAll(ctx, addrs, core.CutPatience, func(ctx context.Context, shard int) error {
		if shard == 0 {
			return nil
		}
		return c.Dialer.Call(ctx, addrs[shard], primary.MethodPass, at, &struct{}{})
	})
	if err := cmp.Or(others, c.tell(ctx, addrs[:1], primary.MethodPass, at)); err != nil {
		return nil, moment, err
	}
	cuts = make([]primary.Cut, len(addrs))
	return cuts, moment, onAll(ctx, addrs, fetchTime, func(ctx context.Context, shard int) error {
		_, term, _ := c.Topology.Primary(shard)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go c.whileTerm(ctx, shard, term, cancel)
		return c.Dialer.Call(ctx, addrs[shard], primary.MethodCut, at, &cuts[shard])
	})
}

// announce tells all shards of a timestamp that lies ahead, and returns it once the oracle has passed it.
func (c *Cutter) announce(ctx context.Context, addrs []string) (at timestamp.Timestamp, _ error) {
	ctx, cancel := context.WithTimeout(ctx, maxNotice+interval)
	defer cancel()
	tick, err := c.Oracle.Tick(ctx)
	if err != nil {
		return at, err
	}
	began := time.Now()
	at.Tick = tick.Tick + uint64(c.notice.Microseconds())
	if err := c.tell(ctx, addrs, primary.MethodAnnounce, at); err != nil {
		c.notice = maxNotice
		return at, err
	}
	c.notice = min(max(minNotice, 4*time.Since(began), c.notice*7/8), maxNotice)
	for {
		asked := time.Now()
		if tick, err = c.Oracle.Tick(ctx); err != nil || at.Less(tick) {
			return at, err
		}
		alarm.Sleep(ctx, at.Elapsed()-tick.Elapsed()-time.Since(asked))
	}
}

func (c *Cutter) tell(ctx context.Context, addrs []string, method string, at timestamp.Timestamp) error {
	return onAll(ctx, addrs, maxNotice, func(ctx context.Context, shard int) error {
		return c.Dialer.Call(ctx, addrs[shard], method, at, &struct{}{})
	})
}
