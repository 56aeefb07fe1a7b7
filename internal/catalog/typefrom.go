package catalog

// TypeFrom is the inverse of TypeOn: it returns shard 0's OID for the type that a shard knows as oid.
func (c *Catalog) TypeFrom(shard int, oid uint32) uint32 {
	for _, t := range c.types {
		if shard < len(t.OIDs) && t.OIDs[shard] == oid {
			return t.OID
		}
	}
	return oid
}
