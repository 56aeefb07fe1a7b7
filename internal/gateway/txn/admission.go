package txn

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/strain"
)

// start admits the transaction and gives it its age, as its first statement is about to be sent.
// A retry that has given up its place waits for another, but is not refused.
func (t *Txn) start(b *Batch) error {
	if t.retries() == 0 {
		if age := t.manager.config.Oracle.Last().Tick; !t.restarted {
			t.mu.Lock()
			t.age = age
			t.mu.Unlock()
		}
		if err := t.admit(b); err != nil {
			return t.manager.countRefusal(err)
		}
		t.restarted = false
	} else if t.options.Role != "" && !t.place.Held() && !t.contended {
		if err := t.awaitVerdict(t.manager.gateFor(b).Return(&t.place, b.shards(make([]int, 0, 16)))); err != nil {
			return err
		}
	}
	t.startedAt = time.Now()
	return nil
}

func (t *Txn) admit(b *Batch) error {
	gate, rerun := t.manager.config.Gate, t.collided
	if t.collided = false; t.options.Role == "" || t.place.Held() {
		return nil
	}
	if gate.Full() {
		if err := t.block(t.patience(), gate.AwaitRoom); err != nil {
			return err
		}
	}
	if gate = t.manager.gateFor(b); gate != t.manager.bulk && rerun && !b.Commit {
		return t.meetRivals(b) // like a silent retry, it has been admitted once
	}
	if err := t.awaitVerdict(gate.Enter(&t.place, b.shards(make([]int, 0, 16)))); err != nil {
		return err
	}
	turns := slices.ContainsFunc(b.Statements, func(s Statement) bool { return s.Turn != 0 })
	if err := t.meetRivals(b); err != nil || !turns || !b.spansShards() {
		return err
	}
	return t.awaitVerdict(t.manager.convoy.Enter(&t.convoyPlace, []int{0}))
}

func (m *Manager) gateFor(b *Batch) *admit.Gate {
	if b.Flags&(shardwire.Bulk|shardwire.Large) != 0 {
		return m.bulk
	}
	return m.config.Gate
}

// shards appends the shard of each statement.
func (b *Batch) shards(to []int) []int {
	for i := range b.Statements {
		to = append(to, b.Statements[i].Shard)
	}
	return to
}

func (t *Txn) awaitVerdict(verdict <-chan error) error {
	for verdict != nil {
		select {
		case err := <-verdict:
			return err
		case <-t.wake:
			if err := t.interrupted(); err != nil {
				return err
			}
		}
	}
	return nil
}

// leaveGate makes room for another new transaction.
func (t *Txn) leaveGate() {
	t.place.Leave()
	t.convoyPlace.Leave()
	t.leaveRivals()
}

// report tells admission what an answer says of its shard. A gateway that is short of processors congests every shard.
func (m *Manager) report(c *call, done *shardwire.Done) {
	level := max(done.Strain, strain.Now())
	m.config.Gate.Report(c.stream.shard, done.Queued, level)
	m.bulk.Report(c.stream.shard, done.Queued, level)
	if c.request.Flags&(shardwire.Bulk|shardwire.Large) == 0 {
		m.pacer.Report(level)
	}
}
