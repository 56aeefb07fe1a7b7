package catalog

import (
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Uses returns the weak locks that code with this footprint may take. It is sure to use the tables in the ways that named has.
func (f Footprint) Uses(named Footprint) (uses []shardwire.TableUse) {
	for _, oid := range slices.Sorted(maps.Keys(f)) {
		touch := f[oid]
		if touch&Reads != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.AccessShare, Unsure: named[oid]&Reads == 0})
		}
		if touch&Writes != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.RowExclusive, Unsure: named[oid]&Writes == 0})
		} else if touch&(Locks|Refers) != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.RowShare, Unsure: named[oid]&Locks == 0})
		}
	}
	return uses
}

// Heirs returns the OIDs of r's partitions, and of the tables that inherit from it.
func (r *Relation) Heirs() []uint32 { return r.heirs }
