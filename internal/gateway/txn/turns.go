package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxTurns is the most turns that a transaction remembers for its retries.
const maxTurns = 1024

// turn is a row's place in the one order in which attempts queue for several.
type turn struct {
	shard int
	hash  uint64
}

func (a turn) compare(b turn) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.hash, b.hash))
}

// noteContention learns from an answer which rows are fought over.
func (t *Txn) noteContention(c *call) {
	hash, collided := c.done.Turn, c.done.Failure == shardwire.Conflict || c.victim
	if collided && hash == 0 && c.run != nil {
		hash = c.run.batch.Statements[c.failedAt()].Turn
	}
	if hash != 0 {
		t.manager.hot.Add(hash, time.Now())
	}
	if collided {
		t.noteCollision(true)
	} else if hash != 0 {
		t.home = c.stream
	}
}

func (t *Txn) noteCollision(collided bool) {
	if t.gambling {
		t.gambling = false
		t.manager.collisions.Note(collided)
	}
}

// DecideOn makes a shard the home of the commit that follows, for a branch that PostgreSQL cannot prepare.
func (t *Txn) DecideOn(shard int) { t.home = t.branchOn(shard) }

// placeHome puts first the branch that last had to wait for a turn, as others will. The home lets go of its rows a durable write sooner.
func (t *Txn) placeHome(branches []*stream) {
	if i := slices.Index(branches, t.home); i > 0 {
		branches[commit.Home], branches[i] = branches[i], branches[commit.Home]
	}
}

// planTurns notes a batch's turns. If it opens a retry, or is likely to conflict, it takes them all now, one
// shard after another and before the snapshot. Then it can neither deadlock nor conflict over them.
func (r *Run) planTurns() error {
	t := r.txn
	remembered := len(t.turns)
	for i := range r.batch.Statements {
		if s := &r.batch.Statements[i]; s.Turn != 0 && !s.describes() && len(t.savepoints) == 0 && len(t.turns) < maxTurns {
			t.turns = append(t.turns, turn{s.Shard, s.Turn})
		}
	}
	if !r.opens {
		return nil
	}
	own, spans := len(t.turns)-remembered, r.batch.spansShards()
	var turns []turn
	var flags shardwire.Flags
	switch {
	case t.guesses():
		turns, flags = inOrder(slices.Concat(t.rivalry.fought, t.turns)), shardwire.Guessed
	case t.retries() > 0:
		t.turns = inOrder(t.turns)
		if turns = r.addKeyTurns(t.turns); len(turns) == len(t.turns) && len(turns) <= own && !spans {
			return nil // the shard queues the Request itself, and then moves the snapshot up
		}
	case own == 0 || !spans:
		return nil
	case len(t.hotTurns()) > 0 || t.manager.collisions.Likely():
		turns = inOrder(slices.Clone(t.turns))
	default:
		t.gambling = true
	}
	if r.ordered = len(turns) > 0; r.ordered {
		t.manager.orderedAttempts.Add(1)
	}
	return t.takeTurns(turns, flags)
}

func (t *Txn) hotTurns() (hot []turn) {
	now := time.Now()
	for _, asked := range t.turns {
		if t.manager.hot.Has(asked.hash, now) {
			hot = append(hot, asked)
		}
	}
	return hot
}

func inOrder(turns []turn) []turn {
	slices.SortFunc(turns, turn.compare)
	return slices.Compact(turns)
}

// addKeyTurns gives the retry of a contended batch turns for its writes that name no single row: one for
// each shard key or, where those are unknown, for the shard. They are coarser than the rows' locks, so only
// a batch that commits may have them, as it cannot keep others waiting on its client.
func (r *Run) addKeyTurns(turns []turn) []turn {
	const wholeShard = 1
	if !r.txn.contended || !r.batch.Commit {
		return turns
	}
	turns = slices.Clone(turns)
	for i := range r.batch.Statements {
		s := &r.batch.Statements[i]
		if s.Turn != 0 || s.Blind || onlyReads(&s.Statement) || len(turns) >= maxTurns {
			continue
		}
		if s.Keys.All {
			turns = append(turns, turn{s.Shard, wholeShard})
		}
		for _, key := range s.Keys.Hashes {
			turns = append(turns, turn{s.Shard, key | wholeShard})
		}
	}
	return inOrder(turns)
}

func (t *Txn) takeTurns(sorted []turn, each shardwire.Flags) error {
	var total, quickest time.Duration
	trips := 0
	for flags := t.startingFlag(); len(sorted) > 0; flags = 0 {
		shard, began := sorted[0].shard, time.Now()
		var hashes []uint64
		for len(sorted) > 0 && sorted[0].shard == shard {
			hashes, sorted = append(hashes, sorted[0].hash), sorted[1:]
		}
		s, err := t.ensureBranch(shard)
		if err == nil {
			err = s.ask(shardwire.Request{Turns: hashes, Flags: flags | each}).complete()
		}
		if err != nil {
			return err
		}
		took := time.Since(began)
		total, quickest, trips = total+took, min(cmp.Or(quickest, took), took), trips+1
	}
	if t.convoyPlace.Held() {
		// The quickest trip stands for the network's share of each.
		t.manager.convoy.Waited(total - time.Duration(trips)*quickest)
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
