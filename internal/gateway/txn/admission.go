package txn

import (
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// start admits the transaction and gives it its age, as its first statement is about to be sent.
// A retry has been admitted already.
func (t *Txn) start(b *Batch) error {
	if t.id.N == 0 {
		if err := t.admit(b); err != nil {
			return t.manager.countRefusal(err)
		}
		if age := t.manager.config.Oracle.Last().Tick; !t.restarted {
			t.mu.Lock()
			t.age = age
			t.mu.Unlock()
		}
		t.restarted = false
	}
	t.startedAt = time.Now()
	return nil
}

func (t *Txn) admit(b *Batch) error {
	gate := t.manager.config.Gate
	if t.options.Role == "" || t.atGate {
		return nil
	}
	if gate.Full() {
		if err := t.block(t.patience(), gate.AwaitRoom); err != nil {
			return err
		}
	}
	if b.Flags&shardwire.Bulk != 0 {
		return nil // shards give transfers a share of their own
	}
	shards, turns := make([]int, 0, 16), false
	for i := range b.Statements {
		shards, turns = append(shards, b.Statements[i].Shard), turns || b.Statements[i].Turn != 0
	}
	t.atGate = true
	if err := t.awaitVerdict(gate.Enter(&t.place, shards)); err != nil || !turns || !b.spansShards() {
		return err
	}
	t.inConvoy = true
	return t.awaitVerdict(t.manager.convoy.Enter(&t.convoyPlace, []int{0}))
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
	if t.atGate {
		t.manager.config.Gate.Leave(&t.place)
	}
	if t.inConvoy {
		t.manager.convoy.Leave(&t.convoyPlace)
	}
	t.atGate, t.inConvoy = false, false
}
