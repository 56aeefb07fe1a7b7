package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL checks a domain whenever it reads a value, but not when it passes a stored one on. Where
// that would show, a gathered value is put together from its plain parts, by the functions in 5_domains.sql.

// recheckShows reports whether a type holds a domain whose checks may run users' code, or reject a value that it has.
func (s source) recheckShows(oid uint32) bool {
	t := s.catalog.TypeByOID(oid)
	return t != nil && (t.Unsettled || s.recheckShows(t.Element) || slices.ContainsFunc(t.Fields, s.recheckShows))
}

// storesDomains reports whether the statement may store a value of a domain, which is checked unless it has that type already.
// Any check can show, since an outer join gives NULLs of every type.
func (b *builder) storesDomains() bool {
	return slices.ContainsFunc(b.bound.Queries, func(q *scope.Query) bool {
		return q.Target != nil && (q.Target.Relation == nil ||
			slices.ContainsFunc(q.Target.Relation.Columns, func(c catalog.Column) bool { return c.Type != c.Base.OID || b.recheckShows(c.Type) }))
	})
}

// assemble returns an expression that makes a value of exactly this type from its text. Depth is how many values it is inside of.
func (b *builder) assemble(text *pg.Node, oid uint32, depth int) (*pg.Node, error) {
	t := b.catalog.TypeByOID(oid)
	if t != nil && t.Kind == catalog.Domain {
		return b.assembleDomain(text, t, depth)
	}
	if !b.recheckShows(oid) {
		return b.readText(text, oid)
	}
	name := fmt.Sprintf("sluice_part%d", depth)
	part := func(sql string, oid uint32) (*pg.Node, error) {
		return b.assemble(tree.Expr(sql, tree.Ref(name)), oid, depth+1)
	}
	constant := func(text string) *pg.Node {
		return tree.Expr("sluice.read_value($1, $2)", pg.MakeAConstStrNode(text, 0), b.sample(oid))
	}
	switch t.Kind {
	case catalog.Array:
		element, elements := "$1", tree.Expr("$1::pg_catalog.text[]", text)
		if base := b.catalog.BaseType(t.Element); base == pgtype.BoxOID || base == pgtype.BoxArrayOID { // semicolons part them
			element = "pg_catalog.translate($1, ',;', ';,')"
			elements = tree.Expr(element+"::pg_catalog.text[]", text)
		}
		value, err := part(element, t.Element)
		if err != nil {
			return nil, err
		}
		return tree.Expr("sluice.reshape(ARRAY(SELECT $1 FROM pg_catalog.unnest($2) AS "+name+"), $2)", value, elements), nil
	case catalog.Multirange:
		value, err := part("$1", t.Element)
		if err != nil {
			return nil, err
		}
		return tree.Expr("(SELECT COALESCE(pg_catalog.range_agg($1), $2) FROM sluice.ranges($3) AS "+name+" HAVING $3 IS NOT NULL)", value, constant("{}"), text), nil
	}
	types := t.Fields
	if t.Kind == catalog.Range {
		types = []uint32{t.Element, t.Element}
	}
	fields := make([]*pg.Node, len(types))
	for i := range types {
		var err error
		if fields[i], err = part(fmt.Sprintf("($1)[%d]", i+1), types[i]); err != nil {
			return nil, err
		}
	}
	whole := tree.Expr("ROW()")
	whole.GetRowExpr().Args = fields
	if t.Kind == catalog.Range {
		whole = tree.Expr(`CASE WHEN $1 OPERATOR(pg_catalog.=) 'empty' THEN $2
			ELSE sluice.make_range($3, $4, pg_catalog.concat(pg_catalog.left($1, 1), pg_catalog.right($1, 1)), $5) END`, text, constant("empty"), fields[0], fields[1], b.sample(oid))
	} else {
		whole = b.typeRow(whole, t)
	}
	return tree.Expr("(SELECT $1 FROM sluice.fields($2) AS "+name+" WHERE $2 IS NOT NULL)", whole, text), nil
}

func (b *builder) assembleDomain(text *pg.Node, domain *catalog.Type, depth int) (*pg.Node, error) {
	value, err := b.assemble(text, b.catalog.BaseType(domain.OID), depth)
	if err != nil {
		return nil, err
	}
	sample, err := b.emptyArray(domain)
	if err != nil {
		return nil, err
	}
	// COALESCE has the base type. Should the value have another, the call fails.
	return tree.Expr("sluice.relabel(sluice.alike($1, COALESCE(($2)[1], NULL)), $2, (SELECT $3::pg_catalog.bytea::sluice.pass))",
		value, sample, b.param(physical.Arg{Source: physical.Token})), nil
}
