package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

var lockModes = map[string]shardwire.LockMode{
	"ShareLock": shardwire.Share, "ShareRowExclusiveLock": shardwire.ShareRowExclusive,
	"ExclusiveLock": shardwire.Exclusive, "AccessExclusiveLock": shardwire.AccessExclusive,
}

// announceDDL follows a statement that has succeeded, and hands the locks that it took to its transaction.
func (c *change) announceDDL() error {
	if !c.locked {
		return nil
	}
	// The catalog may only now have learnt that code once truncated some other table.
	keepsRows := !slices.ContainsFunc(c.holds, func(l Lock) bool {
		return lockModes[l.Mode] == shardwire.AccessExclusive && c.lostRows(c.before.RelationByOID(l.OID))
	})
	var locks []shardwire.TableLock
	for _, l := range c.took {
		locks = append(locks, shardwire.TableLock{Table: l.OID, Mode: lockModes[l.Mode]})
	}
	return c.Txn.Locked(txn.Locking{Locks: locks, OnlyDDL: keepsRows})
}

// lostRows reports whether the statement has dropped, truncated or rewritten a table, or taken its rows from a parent.
func (c *change) lostRows(old *catalog.Relation) bool {
	if old == nil || old.Kind == catalog.View || old.Kind == catalog.Sequence {
		return false
	}
	r := c.after.RelationByOID(old.OID)
	if r == nil {
		return true
	}
	detached := old.Parent != 0 && r.Parent != old.Parent || len(r.OtherParents) < len(old.OtherParents)
	return r.Storage != old.Storage || detached
}

// announceLock follows LOCK TABLE.
func (c *change) announceLock(s *pg.LockStmt) error {
	mode := shardwire.LockMode(s.Mode)
	if !mode.Strong() {
		return nil
	}
	var locks []shardwire.TableLock
	for oid := range c.lockedBy(s) {
		locks = append(locks, shardwire.TableLock{Table: oid, Mode: mode})
	}
	return c.Txn.Locked(txn.Locking{Locks: locks, OnlyDDL: c.ForDDL})
}

// lockedBy returns the relations that LOCK TABLE locks, as if it read them. Asking PostgreSQL would take a snapshot.
func (c *change) lockedBy(s *pg.LockStmt) catalog.Footprint {
	locked := catalog.Footprint{}
	var add func(r *catalog.Relation, withHeirs bool)
	add = func(r *catalog.Relation, withHeirs bool) {
		if r == nil || r.Materialized || r.Kind == catalog.Sequence { // a view's lock passes over these
			return
		}
		var further []uint32
		if r.Kind == catalog.View && locked[r.OID] == 0 {
			further = r.Reads
		} else if withHeirs {
			further = r.Heirs()
		}
		locked[r.OID] = catalog.Reads
		for _, oid := range further {
			add(c.before.RelationByOID(oid), true)
		}
	}
	for _, name := range s.Relations {
		add(c.relation(name.GetRangeVar()), name.GetRangeVar().Inh)
	}
	return locked
}

// announceRefresh claims the lock that PostgreSQL's own refresh would have. Readers do not wait for it, so those that write restart.
func (c *change) announceRefresh(view *catalog.Relation) error {
	return c.Txn.Locked(txn.Locking{Locks: []shardwire.TableLock{{Table: view.OID, Mode: shardwire.AccessExclusive}}, Nominal: true})
}
