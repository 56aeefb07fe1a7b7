package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func (s source) setConstraints(set *pg.ConstraintsSetStmt) *Query {
	step := new(everyCopy(false))
	step.SQL, step.Verbatim, step.Effect = s.sql, true, shardwire.Writes
	if q := s.firingTriggers(); q != nil {
		q.Whole.Route, q.TriggersFirst = step.Route, set.Constraints == nil && !set.Deferred && s.catalog.CallsAmidGlobalKeys()
		return q
	}
	return &Query{Describe: s.sql, Command: "SET CONSTRAINTS", Effect: shardwire.Writes, Whole: step, Access: ConstraintsAccess(),
		ChangesGlobalKeys: s.catalog.Deferrable && len(s.catalog.TableKeys())+len(s.catalog.Crossings()) > 0}
}

// ConstraintsAccess returns the Access of SET CONSTRAINTS. That runs the checks that were deferred, which may look at any table.
func ConstraintsAccess() shardwire.Access {
	access := shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode, Sight: shardwire.Blind, Waits: shardwire.Settles, Refers: shardwire.AllTables}
	access.Keys.All = true
	return access
}

var errConstraintsAcrossShards = sqlerr.Unsupported("Send SET CONSTRAINTS from the client, or write one key's rows at a time.",
	"a trigger or function cannot run SET CONSTRAINTS in a write across shards")

// setsConstraintsMidway reports whether code on one shard may set constraints while the statement writes on another.
// That shard would follow only when the statement has ended.
func (a *analysis) setsConstraintsMidway() bool {
	if !a.reach.SetsConstraints || a.catalog.Shards == 1 {
		return false
	}
	for oid, touch := range a.reach.footprint {
		if r := a.catalog.RelationByOID(oid); r != nil && r.Kind == catalog.Distributed && touch&catalog.Writes != 0 {
			return true
		}
	}
	return false
}
