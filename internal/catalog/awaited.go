package catalog

// A dump makes each table plain, and places it in its next statement. Code that reads the table may be there already.

// Awaits reports whether functions name a table that does not exist, and none of them could mean another.
func (c *Catalog) Awaits(schema, name string) (awaited bool) {
	for _, f := range c.functions {
		if f.code == nil {
			continue
		}
		for _, t := range f.code.Tables {
			if t.Name.Name != name || t.Schema != "" && t.Schema != schema {
				continue
			}
			if len(c.tablesNamed(t)) > 0 {
				return false
			}
			awaited = true
		}
	}
	return awaited
}

// keepEmpty stops inserts into the plain tables that a function reads which may be called, unseen, on any shard.
func (c *Catalog) keepEmpty() {
	for _, f := range c.functions {
		if !c.spread || !f.Implicit || f.Reach != ShardZero {
			continue
		}
		for oid := range f.Footprint {
			if r := c.relationByOID[oid]; r != nil && r.Kind == Plain {
				r.obstruct(Obstacle{
					On: Insert, Passing: true, Hint: "Make it a reference table.",
					Reason: "function " + f.Name + " reads the plain table " + r.Name + ", and may be called on any shard",
				})
			}
		}
	}
}
