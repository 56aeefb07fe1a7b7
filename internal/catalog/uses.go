package catalog

import (
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Uses returns the weak locks that code with this footprint may take. It is sure to lock or write the table target, unless that is zero.
func (f Footprint) Uses(target uint32) (uses []shardwire.TableUse) {
	for _, oid := range slices.Sorted(maps.Keys(f)) {
		touch := f[oid]
		if touch&Reads != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.AccessShare})
		}
		if touch&Writes != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.RowExclusive, Unsure: oid != target})
		} else if touch&(Locks|Refers) != 0 {
			uses = append(uses, shardwire.TableUse{Table: oid, Mode: shardwire.RowShare, Unsure: oid != target})
		}
	}
	return uses
}

// Heirs returns the OIDs of r's partitions, and of the tables that inherit from it.
func (r *Relation) Heirs() []uint32 { return r.heirs }
