package txn

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// maxTurns is the most turns that a transaction remembers for its retries.
	maxTurns = 1024
	// hotFor is how many seconds a turn counts as hot after a conflict.
	hotFor = 2
)

// turn is a row's place in the one order in which attempts queue for several.
type turn struct {
	shard int
	hash  uint64
}

func (a turn) compare(b turn) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.hash, b.hash))
}

// hotTurns remembers the turns lately fought over. A slot holds a turn's high bits and the second
// of its last conflict. Forgetting or confusing one costs a retry or a few round trips, no more.
type hotTurns [8192]atomic.Uint64

var processStart = time.Now()

func second(now time.Time) uint16 { return uint16(now.Sub(processStart) / time.Second) }

func (h *hotTurns) add(hash uint64, now time.Time) {
	h[hash%uint64(len(h))].Store(hash>>16<<16 | uint64(second(now)))
}

func (h *hotTurns) has(hash uint64, now time.Time) bool {
	slot := h[hash%uint64(len(h))].Load()
	return slot>>16 == hash>>16 && second(now)-uint16(slot) <= hotFor
}

func (t *Txn) noteConflict(c *call) {
	if c.done.Failure != shardwire.Conflict && !c.victim {
		return
	}
	hash := c.done.Turn
	if hash == 0 && c.run != nil {
		hash = c.run.batch.Statements[c.failedAt()].Turn
	}
	if hash != 0 {
		t.manager.hot.add(hash, time.Now())
	}
}

// planTurns notes a batch's turns. If it opens a retry, or touches a hot turn, it takes them all now,
// one shard after another and before the snapshot. Then it can neither deadlock nor conflict over them.
func (r *Run) planTurns() error {
	t := r.txn
	remembered, hot := len(t.turns), r.batch.TurnsFirst
	for i := range r.batch.Statements {
		if s := &r.batch.Statements[i]; s.Turn != 0 && !s.describes() && len(t.savepoints) == 0 && len(t.turns) < maxTurns {
			t.turns = append(t.turns, turn{s.Shard, s.Turn})
			hot = hot || r.opens && t.manager.hot.has(s.Turn, t.startedAt)
		}
	}
	if !r.opens || len(t.turns) == 0 || t.id.N == 0 && !hot {
		return nil
	}
	own := len(t.turns) - remembered
	slices.SortFunc(t.turns, turn.compare)
	if t.turns = slices.Compact(t.turns); len(t.turns) <= own && !r.spansShards() {
		return nil // the shard queues the Request itself, and then moves the snapshot up
	}
	r.ordered = true
	t.manager.orderedAttempts.Add(1)
	return t.takeTurns(t.turns)
}

func (t *Txn) takeTurns(sorted []turn) error {
	for flags := t.startingFlag(); len(sorted) > 0; flags = 0 {
		shard := sorted[0].shard
		var hashes []uint64
		for len(sorted) > 0 && sorted[0].shard == shard {
			hashes, sorted = append(hashes, sorted[0].hash), sorted[1:]
		}
		s, err := t.ensureBranch(shard)
		if err == nil {
			err = s.ask(shardwire.Request{Turns: hashes, Flags: flags}).complete()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) ensureBranch(shard int) (*stream, error) {
	if s := t.branchOn(shard); s != nil {
		return s, t.vacate(s.call)
	}
	if t.manager.config.Shards.Linked(shard, shards.Short) == nil {
		if err := t.connect(shards.Short, shard); err != nil {
			return nil, err
		}
	}
	return t.open(shard, shards.Short, true)
}
