package catalog

import (
	"fmt"
	"slices"
)

// HiddenKey names the column that stands for a shard key which a view leaves out. No SQL that a shard gets may have it.
const HiddenKey = "sluice_hidden_key"

// Through returns a distributed table as a write through a view of it sees it: with the view's name and columns. So the write is
// planned as for the table, and PostgreSQL still applies the view's rights, conditions and check option. Shown has, for each
// of the view's columns, the index of the table's that it is, or -1. Through returns nil if the write cannot be planned so.
func (c *Catalog) Through(view, table *Relation, shown []int) *Relation {
	key := slices.Index(shown, table.Key)
	if key >= 0 && (view.Columns[key].Name != table.KeyColumn().Name || slices.Contains(shown[key+1:], table.Key)) || view.Rules || len(view.Triggers) > 0 {
		return nil
	}
	r := *table
	r.Through, r.Schema, r.Name, r.Key, r.Columns, r.Unique = view, view.Schema, view.Name, key, slices.Clone(view.Columns), nil
	r.obstacles, r.RunsCode, r.ClockInWrites = slices.Clone(table.obstacles), true, true // for the defaults of hidden columns
	stopInserts := func(reason, column string) {
		r.obstruct(Obstacle{On: Insert, Reason: fmt.Sprintf(reason, column), Hint: "Write to the table itself."})
	}
	for i, column := range view.Columns {
		if shown[i] < 0 {
			r.Columns[i].Generated = true
			continue
		}
		r.Columns[i] = table.Columns[shown[i]]
		if column.Default != "" && column.Default != r.Columns[i].Default {
			stopInserts("the view gives %s a default of its own", column.Name)
		}
		if r.Columns[i].Name != column.Name && len(table.obstacles) > 0 { // they go by the table's names
			return nil
		}
		r.Columns[i].Name = column.Name
	}
	for i, column := range table.Columns {
		if !slices.Contains(shown, i) && c.needsShardZero(table, column) {
			stopInserts("the view leaves out %s, whose default needs shard 0", column.Name)
		}
	}
	if key < 0 {
		stopInserts("the view leaves out the shard key %s", table.KeyColumn().Name)
		hidden := *table.KeyColumn()
		hidden.Name, hidden.Generated, hidden.Default = HiddenKey, true, ""
		r.Key, r.Columns = len(r.Columns), append(r.Columns, hidden)
	}
	return &r
}
