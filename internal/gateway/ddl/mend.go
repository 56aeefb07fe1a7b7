package ddl

import (
	"context"
	"log/slog"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
)

// Mend follows a shard's loss of commits, among which may be DDL. Each shard counts the schema's versions itself, and
// serves no plan for another. So it gives them all one version and shard 0's descriptions. It also gives up all slots.
// If shard 0 has had the loss, its sequences have gone back, and are moved past the values that the others store.
func (r *Runner) Mend(ctx context.Context, clock *oracle.Client, shards int, onShardZero bool) error {
	c, err := r.ownChange(ctx, clock)
	if err != nil {
		return err
	}
	c.before = catalog.New(0, shards, catalog.Contents{})
	return c.aside(txn.Options{Level: txn.ReadCommitted}, func(c *change) error { return c.mend(onShardZero) })
}

func (c *change) mend(onShardZero bool) error {
	c.Txn.Record()
	c.locked, c.shards = true, c.before.Shards
	var highest uint64
	for _, shards := range [][]int{first, c.others()} { // shard 0 has the DDL lock
		replies, err := c.send(shards, privileged("begin_change", string(single), ""), privileged("own_version"))
		if err != nil {
			return err
		}
		for _, r := range replies[1] {
			version, err := strconv.ParseUint(r.value(), 10, 64)
			if err != nil {
				return err
			}
			highest = max(highest, version)
		}
	}
	take := privileged("take_version", strconv.FormatUint(highest, 10))
	described, err := c.ask(take)
	if err != nil {
		return err
	}
	replies, err := c.send(c.others(), privileged("differing", described.value()), take, privileged("copy_changes", described.value()))
	if err != nil {
		return err
	}
	for i, names := range replies[0] {
		if names.value() != "" {
			slog.Error("DDL has been lost, so these objects differ between two shards", "shards", []int{0, c.others()[i]}, "objects", names.value())
		}
	}
	if onShardZero {
		if err := c.passStoredValues(); err != nil {
			return err
		}
	}
	return c.do(c.all(), privileged("end_change"))
}

func (c *change) passStoredValues() error {
	replies, err := c.send(c.others(), privileged("stored_values"))
	if err != nil {
		return err
	}
	for _, stored := range replies[0] {
		if err := c.do(first, privileged("pass_values", stored.value())); err != nil {
			return err
		}
	}
	return nil
}
