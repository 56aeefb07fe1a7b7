package catalog

import "strings"

// DrawsAnywhere reports whether each shard fills a column from its sequence by itself. A shard key is
// needed before its shard is known, and only shard 0 knows the last value that a session drew.
func (r *Relation) DrawsAnywhere(c *Column) bool {
	return r.Kind == Distributed && c.Sequence != 0 && c.Name != r.KeyColumn().Name &&
		!strings.Contains(c.Default, "currval(") && !strings.Contains(c.Default, "lastval(")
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
