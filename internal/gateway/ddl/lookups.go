package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// DDL converts, fills and checks a table's latest rows, but the functions that it calls for them read the transaction's
// snapshot. If that lacks what was committed with those rows, a look-up finds nothing, and the result is stored.

// checkLookups follows a statement, and has the shards restart the transaction if that may have happened.
func (c *change) checkLookups() error {
	if c.Options.Level != txn.RepeatableRead {
		return nil
	}
	var filled, read shardwire.Tables
	note := func(r *catalog.Relation, footprint catalog.Footprint, anyTable bool) {
		if filled.Add(c.after.Roots(r.OID)); anyTable {
			read = shardwire.AllTables
		}
		for oid, touch := range footprint {
			if touch&catalog.Reads != 0 {
				read.Add(c.after.Roots(oid))
			}
		}
	}
	tests := c.rowTests()
	for _, r := range c.after.Relations() {
		for _, f := range append(c.fills(r), c.nullFills(r)...) {
			u := c.after.Analyze(f.expression)
			note(r, u.Footprint, u.AnyTable || f.opaque || f.unknown && !f.constant)
		}
		old := c.before.RelationByOID(r.OID)
		if old == nil || old.Fingerprint == r.Fingerprint && !tests.validated.Meets(c.after.Roots(r.OID)) {
			continue
		}
		for _, oid := range r.Computes { // of checks and indexes
			f := c.after.FunctionByOID(oid)
			if f != nil && (tests.code || tests.expression && f.Implicit || old.Kind != r.Kind || !slices.Contains(old.Computes, oid)) {
				note(r, f.Footprint, f.AnyTable)
			}
		}
	}
	if read == "" {
		return nil
	}
	check := sql("SELECT")
	check.Access = onTables(filled, shardwire.AccessExclusive, "")
	check.Access.Steady = read
	return c.do(c.all(), check)
}

// rowTests is what a statement may have computed from old rows, for constraints, indexes and generated columns.
type rowTests struct {
	// expression says that it has brought any, and code that they may call any of their table's functions.
	expression, code bool
	// validated has the tables whose old constraints it has tested. Their descriptions do not show that.
	validated shardwire.Tables
}

func (c *change) rowTests() (tests rowTests) {
	statements := []*pg.RawStmt{{Stmt: c.Tree}}
	for _, done := range c.notes.Commands {
		parsed, err := sqltext.Parse(done.SQL)
		statements = append(statements, parsed...)
		unknown := err != nil || done.SQL == "" && c.Tree.GetAlterTableStmt() == nil
		tests.code = tests.code || unknown || slices.ContainsFunc(done.Tables, func(t filledTable) bool { return t.Rewritten })
	}
	for _, s := range statements {
		expressions := []*pg.Node{s.Stmt.GetIndexStmt().GetWhereClause()}
		tree.Walk(s.Stmt, func(n *pg.Node) bool {
			switch n.GetAlterTableCmd().GetSubtype() {
			case pg.AlterTableType_AT_ValidateConstraint:
				for _, r := range c.after.Named(s.Stmt.GetAlterTableStmt().GetRelation().GetRelname()) {
					tests.validated.Add(c.after.Roots(r.OID))
				}
				tests.code = true
			case pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_SetExpression, pg.AlterTableType_AT_AttachPartition:
				tests.code = true
			}
			if constraint := n.GetConstraint(); constraint.GetContype() != pg.ConstrType_CONSTR_DEFAULT && !constraint.GetSkipValidation() {
				expressions = append(expressions, constraint.GetRawExpr(), constraint.GetWhereClause(), n.GetIndexElem().GetExpr())
			}
			return true
		})
		for _, expression := range expressions {
			if expression != nil {
				text, failed := printed(expression)
				tests.expression, tests.code = true, tests.code || failed || c.after.Analyze(text).Code
			}
		}
	}
	return tests
}

// nullFills returns the new columns that fills leaves out, whose defaults may have given NULL for finding nothing.
func (c *change) nullFills(r *catalog.Relation) (fills []fill) {
	for _, done := range c.notes.Commands {
		for _, table := range done.Tables {
			for _, added := range table.Added {
				if table.OID == r.OID && !table.Rewritten && !added.Once {
					fills = append(fills, c.addition(r, done, table.Names[added.Number-1], added))
				}
			}
		}
	}
	return fills
}
