package shards

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/straggler"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// forAllGateways is how many transactions may wait for one straggler although they keep scarce backends elsewhere.
// With none, a shard that is merely far away could never be used together with one that is always busy.
const forAllGateways = 8

var epoch = time.Now().Add(-time.Second)

// Now is the clock of each shard's Conduct.
func Now() time.Duration { return time.Since(epoch) }

// conduct is how a shard has been answering.
type conduct struct {
	straggler.Shard
	probing atomic.Bool
	passes  atomic.Int32
}

// Conduct returns the record in which a shard's requests and answers must be noted.
func (c *Cluster) Conduct(shard int) *straggler.Shard { return &c.peer(shard).conduct.Shard }

// Straggles reports whether a shard is silent, or far slower than the rest.
func (c *Cluster) Straggles(shard int) bool { return c.Conduct(shard).State() != straggler.Sound }

// HasStragglers reports whether any shard Straggles.
func (c *Cluster) HasStragglers() bool { return c.straggling.Load() }

// FindStragglers must be called once in each straggler.Period. It reports whether it has found a new one.
func (c *Cluster) FindStragglers() bool {
	all := make([]*straggler.Shard, c.Count())
	for shard := range all {
		all[shard] = c.Conduct(shard)
	}
	found := straggler.Judge(all)
	c.straggling.Store(found.Any)
	for _, shard := range found.Probe {
		if record := &c.peer(shard).conduct; record.probing.CompareAndSwap(false, true) {
			go c.timeAnswer(shard, record)
		}
	}
	return found.New
}

// timeAnswer runs a statement that needs the node and its PostgreSQL, and no lock or commit.
func (c *Cluster) timeAnswer(shard int, record *conduct) {
	defer record.probing.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), probeTime)
	defer cancel()
	began := Now()
	record.Asked(began)
	nothing := shardwire.Statement{SQL: "SELECT", Access: shardwire.Harmless}
	nothing.Access.Proof = shardwire.Proved
	if _, _, err := c.Read(ctx, shard, shardwire.Request{Statements: []shardwire.Statement{nothing}}); err == nil {
		record.Answered(Now() - began)
	}
}

// TakePass lets one more transaction wait for a straggler whatever it keeps, unless it returns nil. Call the result once that has ended.
func (c *Cluster) TakePass(shard int) (giveBack func()) {
	record := &c.peer(shard).conduct
	share := max(forAllGateways/max(len(c.topology.Current().Gateways), 1), 1)
	giveBack = func() { record.passes.Add(-1) }
	if int(record.passes.Add(1)) > share || record.State() == straggler.Gone {
		giveBack()
		return nil
	}
	return giveBack
}
