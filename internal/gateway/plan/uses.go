package plan

import (
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// uses returns Access.Uses. The footprint lacks the views that were replaced by their definitions.
func (a *analysis) uses() []shardwire.TableUse {
	footprint, named := catalog.Footprint{}, catalog.Footprint{}
	footprint.Add(a.reach.footprint)
	for _, v := range a.views {
		footprint[v.Relation.OID] |= catalog.Reads
	}
	if a.bound != nil { // not COPY
		for _, oid := range a.relations() {
			named[oid] = catalog.Reads
		}
		named[a.soleTarget()] |= catalog.Writes | catalog.Locks
	}
	return footprint.Uses(named)
}

// soleTarget returns the OID of the table whose rows the statement itself writes or locks, or zero unless there is just one.
func (a *analysis) soleTarget() (oid uint32) {
	for _, table := range a.bound.Tables {
		switch {
		case table.Relation == nil || table != table.Query.Target && !table.Locked:
		case oid != 0 && oid != table.Relation.OID:
			return 0
		default:
			oid = table.Relation.OID
		}
	}
	return oid
}
