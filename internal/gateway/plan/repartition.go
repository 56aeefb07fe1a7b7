package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// shares lists the inputs of a step of which each shard needs only the rows with its own keys.
type shares struct {
	inputs []physical.Shares
	// moved counts those that the partition relies on. The others only save work.
	moved int
}

// add notes one, unless s is nil.
func (s *shares) add(in input, column int, t shardkey.Type, moved bool) {
	if s == nil {
		return
	}
	s.inputs = append(s.inputs, physical.Shares{Step: in.step, By: []physical.KeyColumn{{Column: column, Type: t}}})
	if moved {
		s.moved++
	}
}

// partitionsOf returns the ways to spread a query over the shards.
func (b *builder) partitionsOf(bound *scope.Statement) []scope.Partition {
	q := bound.Root
	if b.caller.Method != Sized || !b.traits(q.Node()).silent() || slices.ContainsFunc(bound.Tables, func(t *scope.Source) bool { return t.Locked }) {
		return q.Partitions()
	}
	return append(q.Partitions(), q.MovedPartitions()...)
}

// cheapestPartition is choosePartition by estimates.
func (b *builder) cheapestPartition(bound *scope.Statement, choices []scope.Partition) (best scope.Partition, ok bool) {
	reductions := map[*scope.Source]reduction{}
	for _, table := range bound.Tables {
		reductions[table] = b.newReducer(bound, table).reduce(table)
	}
	// One backend takes as long over some rows as all shards do if each gets them all.
	least := b.priceOf(place{bound: bound}, reductions) + 1
	for _, p := range choices {
		if price := b.priceOf(place{bound: bound, scattered: true, partition: p}, reductions); price < least && b.keysCalls(bound, p) {
			best, least, ok = p, price, true
		}
	}
	return best, ok
}

// priceOf returns what it costs to bring a place the tables that it lacks, in narrow rows that leave or reach a shard.
func (b *builder) priceOf(p place, reductions map[*scope.Source]reduction) (price float64) {
	receivers := float64(b.catalog.Shards)
	if p.scattered && p.partition.Moved == nil && !b.routeTo(p.bound, p.partition.Drivers...).All {
		receivers = 1
	}
	for _, table := range p.bound.Tables {
		switch r := reductions[table]; {
		case b.has(p, table):
		case slices.ContainsFunc(p.partition.Moved, func(c *scope.Column) bool { return table.Query.Within(c.Source.Subquery) }):
			price += r.price + 2.5*r.weight() // the subquery may move them itself
		case p.partition.KeyOf(table) != nil:
			price += r.price + 2*r.weight()
		case table.Kind() != catalog.Reference:
			price += r.price + (1+receivers)*r.weight()
		}
	}
	return price + float64(len(p.partition.Moved))
}
