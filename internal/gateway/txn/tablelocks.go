package txn

import (
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// Locking is what a statement other than a query has done to whole tables.
type Locking = attempt.Locking

// Locked follows such a statement.
func (t *Txn) Locked(locking Locking) error {
	t.mu.Lock()
	t.core.Locked(locking)
	t.mu.Unlock()
	if err := t.announce(nil); err != nil {
		return t.fail(err)
	}
	return nil
}

// announce tells every shard of the transaction's new locks on tables, if that is due now or before the next batch.
func (t *Txn) announce(next *Batch) error {
	if !t.holds(func() bool { return t.core.MustAnnounce(next) }) {
		return nil
	}
	cluster := t.manager.config.Shards
	var missing []int
	for shard := range cluster.Count() {
		if cluster.Linked(shard, shards.Short) == nil {
			missing = append(missing, shard)
		}
	}
	if err := t.connect(shards.Short, missing); err != nil {
		return err
	}
	if err := t.start(t.core.Announce); err != nil {
		return err
	}
	return t.result()
}
