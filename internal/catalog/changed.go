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
