package scope

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Source returns the subquery that has taken the view's place.
func (v View) Source() *Source { return v.source }

// Restore puts the view's name back into the tree, in place of its definition.
func (v View) Restore() {
	name := tree.Clone(v.Name)
	name.Alias, v.source.Node.Node = v.source.Node.GetRangeSubselect().Alias, tree.Table(name).Node
}

// Key returns a column such that each of the view's rows comes only from rows whose shard key is its value, or nil.
func (v View) Key() *Column {
	q := v.source.Subquery
	for _, p := range q.ResultPartitions() {
		if slices.ContainsFunc(q.Tables(), func(t *Source) bool { return t.Key() != nil && !p.Covers(t) }) {
			continue
		}
		for i, output := range q.Outputs {
			if c := v.source.Fields[i].Column; c.Type.Family() != shardkey.None && output.Holds(p.HoldsKey) {
				return c
			}
		}
	}
	return nil
}
