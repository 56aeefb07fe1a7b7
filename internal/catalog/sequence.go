package catalog

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// DrawsAnywhere reports whether each shard fills a column from its sequence by itself. A shard key is
// needed before its shard is known, and only shard 0 knows the last value that a session drew.
func (r *Relation) DrawsAnywhere(c *Column) bool {
	return r.Kind == Distributed && c.Sequence != 0 && c.Name != r.KeyColumn().Name &&
		!strings.Contains(c.Default, "currval(") && !strings.Contains(c.Default, "lastval(")
}

// recallsShared reports whether code may ask for the last value of a sequence that several shards draw from.
func (c *Catalog) recallsShared(code *routine.Code) bool {
	return c.SharesSequences && c.Shards > 1 && slices.ContainsFunc(code.Recalls, func(recall routine.Recall) bool {
		named := c.tablesNamed(routine.Table{Name: recall.Name})
		return len(named) == 0 || slices.ContainsFunc(named, func(r *Relation) bool {
			if i := r.ColumnIndex(recall.Column); i >= 0 {
				r = c.relationByOID[r.Columns[i].Sequence]
			}
			return r != nil && r.Shared
		})
	})
}

// markSharedSequences finds the sequences that shards other than 0 draw from.
func (c *Catalog) markSharedSequences() {
	for _, r := range c.relations {
		for i := range r.Columns {
			if sequence := c.relationByOID[r.Columns[i].Sequence]; sequence != nil && r.DrawsAnywhere(&r.Columns[i]) {
				sequence.Shared, c.SharesSequences = true, true
			}
		}
	}
}
