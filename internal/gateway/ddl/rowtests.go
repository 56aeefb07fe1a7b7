package ddl

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A shard computes a new check, index or value for its rows before the gateway has seen the change, and could refuse it.
// A function that reads rows of other shards finds none there, so its verdict says nothing about the table.

// explainRowTest replaces an error that may follow from such a function.
func (c *change) explainRowTest(err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || c.before.Shards == 1 || !slices.Contains([]string{"22", "23", "P0"}, e.Code[:2]) {
		return err
	}
	command := c.failedCommand(e)
	table := c.relation(command.GetAlterTableStmt().GetRelation())
	if index := command.GetIndexStmt(); index != nil {
		table = c.relation(index.Relation)
	}
	if table == nil && command.GetAlterDomainStmt() == nil {
		return err
	}
	for _, expression := range computedForRows(command) {
		text, failed := printed(expression)
		if !failed && c.missesRows(table, c.before.Analyze(text)) {
			return sqlerr.Unsupported("Let it read reference tables only, or use a trigger or UPDATE.", "no shard can compute %s for its rows by itself", text)
		}
	}
	return err
}

// missesRows reports whether code that runs beside the rows of a table, or of a domain if that is nil, reads what may be elsewhere.
func (c *change) missesRows(table *catalog.Relation, u catalog.Usage) bool {
	for oid := range u.Footprint {
		if r := c.before.RelationByOID(oid); r != nil && (r.Kind == catalog.Distributed || r.Kind == catalog.Plain && table != nil && table.Spread()) {
			return true
		}
	}
	return u.Calls
}

// computedForRows returns the expressions of a command that it evaluates for the rows that are there.
func computedForRows(command *pg.Node) []*pg.Node {
	expressions := []*pg.Node{command.GetIndexStmt().GetWhereClause()}
	tree.Walk(command, func(n *pg.Node) bool {
		if constraint := n.GetConstraint(); !constraint.GetSkipValidation() {
			expressions = append(expressions, constraint.GetRawExpr(), constraint.GetWhereClause(), n.GetIndexElem().GetExpr(), n.GetColumnDef().GetRawDefault())
		}
		return true
	})
	return slices.DeleteFunc(expressions, func(n *pg.Node) bool { return n == nil })
}
