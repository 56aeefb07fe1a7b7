package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Gathered values travel as text, and must come back as the same values of the same types.

// fromText returns an expression that reads a value. Domain, if not nil, is the value's own type.
func (b *builder) fromText(text *pg.Node, oid uint32, domain *catalog.Type) (*pg.Node, error) {
	if oid = b.catalog.BaseType(oid); domain != nil {
		oid = domain.OID
	}
	if b.recheckShows(oid) {
		return b.assemble(text, oid, 0)
	}
	value, err := b.readText(text, b.catalog.BaseType(oid))
	if err != nil || domain == nil {
		return value, err
	}
	if value, err = b.toDomain(value, domain); err != nil {
		return nil, err
	}
	// An outer join can give NULLs that the domain would reject.
	return tree.Expr("(SELECT $1 WHERE $2 IS NOT NULL)", value, text), nil
}

// readText reads a value of a type that is no domain with its input function.
func (b *builder) readText(text *pg.Node, oid uint32) (*pg.Node, error) {
	switch t := b.catalog.TypeByOID(oid); {
	case oid == pgtype.XMLOID:
		return tree.Expr("XMLPARSE(CONTENT $1)", text), nil // a cast goes by xmloption
	case b.catalog.Holds(oid, pgtype.XMLOID, pgtype.XMLArrayOID), t != nil && (!b.mayName(t.Schema) || b.mayCastText()):
		return tree.Expr("sluice.read_value($1, $2)", text, b.sample(oid)), nil
	}
	return b.castTo(text, oid)
}

// printExactly returns a fragment's statement with the columns changed whose output would lose something. It may change the tree of a write.
func (b *builder) printExactly(f fragment, bound *scope.Statement) *pg.Node {
	q := bound.Root
	if !slices.ContainsFunc(f.gathered, func(c Column) bool { return b.catalog.PrintsInexactly(c.Type) }) || q.Select == nil && len(q.Outputs) != len(f.gathered) {
		return f.node
	}
	targets := make([]*pg.Node, len(f.gathered))
	for i, c := range f.gathered {
		value := tree.Ref(inputColumn(i))
		if q.Select == nil {
			value = q.Outputs[i].Expr
		}
		targets[i] = tree.Target("", tree.Expr(b.catalog.Exactly("$1", c.Type), value))
	}
	switch n := f.node.Node.(type) {
	case *pg.Node_SelectStmt:
		return tree.Node(tree.Query(targets, tree.Subquery(n.SelectStmt, "sluice_rows", inputColumns(len(targets))...)))
	case *pg.Node_InsertStmt:
		n.InsertStmt.ReturningList = targets
	case *pg.Node_UpdateStmt:
		n.UpdateStmt.ReturningList = targets
	case *pg.Node_DeleteStmt:
		n.DeleteStmt.ReturningList = targets
	case *pg.Node_MergeStmt:
		n.MergeStmt.ReturningList = targets
	}
	return f.node
}

// mayCastText reports whether a user's code may stand behind some cast from text.
func (s source) mayCastText() bool {
	return slices.ContainsFunc(s.catalog.UserFunctions(), func(f *catalog.Function) bool {
		return f.Implicit && f.Source != "" && len(f.Arguments) > 0 && f.Arguments[0].Type == pgtype.TextOID
	})
}

// domainsMatter reports whether a statement could tell a domain from its base type.
func (b *builder) domainsMatter() bool {
	isDomain := func(oid uint32) bool { t := b.catalog.TypeByOID(oid); return t != nil && t.Kind == catalog.Domain }
	if !slices.ContainsFunc(b.catalog.Types(), func(t *catalog.Type) bool { return t.Kind == catalog.Domain }) {
		return false
	}
	return b.storesDomains() || b.traits(b.node).userCode ||
		tree.Any(b.node, func(n *pg.Node) bool {
			return n.GetAArrayExpr() != nil || slices.Contains([]string{"pg_typeof", "array_agg"}, tree.Builtin(n))
		}) ||
		slices.ContainsFunc(b.catalog.UserFunctions(), func(f *catalog.Function) bool {
			return f.Implicit && slices.ContainsFunc(f.Arguments, func(a catalog.Argument) bool { return isDomain(a.Type) })
		})
}

// domains returns the domain of each of a statement's columns, or nil where it has none or that does not matter.
// PostgreSQL describes a column by its base type, but an array by its own.
func (b *builder) domains(node *pg.Node, columns []Column) ([]*catalog.Type, error) {
	n := len(columns)
	domains := make([]*catalog.Type, n)
	if n == 0 || !b.keepsDomains && !b.castsRows {
		return domains, nil
	}
	probe := tree.Select("WITH sluice_rows AS (SELECT) SELECT FROM sluice_rows")
	rows := probe.WithClause.Ctes[0].GetCommonTableExpr()
	rows.Ctequery, rows.Aliascolnames = node, tree.Names(inputColumns(n)...)
	for i, column := range columns {
		array := tree.Expr("ARRAY[$1]", tree.Ref(inputColumn(i)))
		if column.Type == voidOID { // it has no array
			array = tree.Int(0)
		}
		probe.TargetList = append(probe.TargetList, tree.Target("", array))
	}
	arrays, err := b.describe(tree.Node(probe))
	if err != nil {
		return nil, err
	}
	for i, column := range columns {
		// An array of arrays has the type of its parts.
		if array := b.catalog.TypeByOID(arrays[i].Type); array != nil && array.OID != column.Type {
			if t := b.catalog.TypeByOID(array.Element); t != nil && t.Kind == catalog.Domain {
				domains[i] = t
			}
		}
	}
	return domains, nil
}

var errObjectIDs = sqlerr.Unsupported("Cast the id to regclass or its kin where it is read, so that its name travels.", "object ids differ between shards, and cannot pass between them as numbers")

// noteOIDs refuses to gather the ids that shards give their own objects.
func (b *builder) noteOIDs(f fragment, columns []Column) error {
	if !slices.ContainsFunc(columns, func(c Column) bool { return c.Type == pgtype.OIDOID || c.Type == pgtype.OIDArrayOID }) {
		return nil
	}
	b.passesOIDs = true
	if f.scattered && !f.onCopies() && (b.traits(f.node).oids || tree.Any(f.node, func(n *pg.Node) bool {
		_, name := tree.Name(n.GetColumnRef().GetFields())
		return name == "tableoid"
	})) {
		return errObjectIDs
	}
	return nil
}

// readsOIDs reports whether a statement may take a number for the id of an object on its own shard.
func (b *builder) readsOIDs(bound *scope.Statement) bool {
	holdsObject := func(c *scope.Column) bool { return c.Definition != nil && NamesObject(c.Definition.Base.OID) }
	return b.traits(bound.Root.Node()).oids || slices.ContainsFunc(bound.Tables, func(t *scope.Source) bool {
		return slices.ContainsFunc(t.Fields, func(f scope.Field) bool { return holdsObject(f.Column) && (f.Column.Used || t == t.Query.Target) })
	})
}
