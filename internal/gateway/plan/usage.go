package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Naming a type takes USAGE on its schema, which a statement does not need to pass the type's values on.
// A parameter gets its type by id, and needs no right. So a step can show a polymorphic function the type that it means.

// mayName reports whether all who may run the statement may name the types of a schema.
func (b *builder) mayName(schema string) bool {
	return slices.ContainsFunc(b.bound.Tables, func(t *scope.Source) bool {
		return t.Relation != nil && t.Relation.Schema == schema && scope.ViewBehind(t.Table) < 0
	}) || slices.ContainsFunc(b.views, func(v scope.View) bool { return v.Relation.Schema == schema && scope.ViewBehind(v.Name) < 0 })
}

// sample returns a NULL of a type that is no domain.
func (b *builder) sample(oid uint32) *pg.Node {
	return b.param(physical.Arg{Source: physical.Sample, Type: oid})
}

// emptyArray returns an array of a domain. Even a NULL of the domain would be checked, but this is not.
func (b *builder) emptyArray(domain *catalog.Type) (*pg.Node, error) {
	types := b.catalog.Types()
	i := slices.IndexFunc(types, func(t *catalog.Type) bool { return t.Kind == catalog.Array && t.Element == domain.OID })
	if i < 0 {
		return nil, errUnfit
	}
	return tree.Expr("COALESCE($1, '{}')", b.sample(types[i].OID)), nil
}

// typeRow gives a row the composite type that has its fields.
func (b *builder) typeRow(row *pg.Node, t *catalog.Type) *pg.Node {
	if b.mayName(t.Schema) {
		return tree.Cast(row, t.Schema, t.Name)
	}
	return tree.Expr("sluice.assigned($1, $2)", row, b.sample(t.OID))
}

// toDomain converts a value of a domain's base type, with its checks.
func (b *builder) toDomain(value *pg.Node, domain *catalog.Type) (*pg.Node, error) {
	if b.mayName(domain.Schema) {
		return tree.Cast(value, domain.Schema, domain.Name), nil
	}
	empty, err := b.emptyArray(domain)
	if err != nil {
		return nil, err
	}
	return tree.Expr("sluice.assigned($1, ($2)[1])", value, empty), nil
}
