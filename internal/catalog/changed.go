package catalog

import "slices"

// ChangedSince returns a relation among these whose rows a snapshot from the time of an older catalog may not show, or nil.
func (c *Catalog) ChangedSince(old *Catalog, relations []uint32) *Relation {
	for _, oid := range relations {
		then, now := old.RelationByOID(oid), c.RelationByOID(oid)
		switch {
		case now == nil:
		case then == nil:
			if !old.isNewPartition(now) || !slices.Contains(relations, now.Parent) { // its parent answers for it
				return now
			}
		case then.Fingerprint != now.Fingerprint, !slices.Equal(then.heirs, now.heirs) && !old.onlyGained(then, now):
			return now
		}
	}
	return nil
}

// WithDeferrableKeys returns those of some relations that are at either end of a deferrable foreign key.
func (c *Catalog) WithDeferrableKeys(among map[uint32]bool) (ends []uint32) {
	for _, r := range c.relations {
		for _, k := range r.ForeignKeys {
			if k.Deferrable {
				ends = append(ends, r.OID, k.Parent)
			}
		}
	}
	return slices.DeleteFunc(ends, func(oid uint32) bool { return !among[oid] })
}

// isNewPartition reports whether r has hidden no rows from any snapshot since c: not those of another table by its name, nor its own by a new file.
func (c *Catalog) isNewPartition(r *Relation) bool {
	return r.Bounded && c.Named(r.Name) == nil && (r.Partitioned || r.Storage == r.OID)
}

// onlyGained reports whether a table has kept its partitions, and has got others for which it can have had no rows.
func (c *Catalog) onlyGained(then, now *Relation) bool {
	return then.Partitioned && !slices.ContainsFunc(then.heirs, func(oid uint32) bool {
		return !c.relationByOID[oid].Bounded || !slices.Contains(now.heirs, oid)
	})
}
