package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Rewrites use some built-ins by their bare names, with arguments of exactly their types. Only a schema that precedes pg_catalog can change what they mean.
var (
	bareFunctions = []string{"count", "sum"}
	bareOperators = []string{"=", ">", "+", "/"}
)

// isShadowed reports whether a user's function in the path could be taken for the built-in of its name.
func (s source) isShadowed(path catalog.Path, name string) bool {
	return slices.ContainsFunc(s.catalog.Functions(path, "", name), func(f *catalog.Function) bool { return !f.Builtin() && s.catalog.MayShadow(f) })
}

func (s source) isShadowedOperator(path catalog.Path, name string) bool {
	return slices.ContainsFunc(s.catalog.OperatorFunctions(path, "", name), s.catalog.MayShadow)
}

// beforeBuiltins returns the schemas that the search path puts before pg_catalog.
func (s source) beforeBuiltins() catalog.Path {
	return s.path[:max(0, slices.Index(s.path, "pg_catalog"))]
}

// checkShadows refuses to rewrite a statement under a search path that hides what rewrites, or the definitions of views, rely on.
func (s source) checkShadows() error {
	before := s.beforeBuiltins()
	if len(before) == 0 {
		return nil
	}
	hidesType := func(t *catalog.Type) bool {
		_, builtin := builtinOID(t.Name)
		return builtin && slices.Contains(before, t.Schema)
	}
	if slices.ContainsFunc(bareFunctions, func(name string) bool { return s.isShadowed(before, name) }) ||
		slices.ContainsFunc(bareOperators, func(name string) bool { return s.isShadowedOperator(before, name) }) ||
		slices.ContainsFunc(s.catalog.Types(), hidesType) {
		return sqlerr.Unsupported("Put pg_catalog first in search_path, or leave it out.", "a statement cannot be rewritten for shards while the search path hides built-in names")
	}
	return nil
}

// checkTemporaryTypes refuses a rewritten statement in which a temporary table's row type would be taken for a built-in one.
func (s source) checkTemporaryTypes(node *pg.Node) (err error) {
	if len(s.catalog.Temporary) == 0 {
		return nil
	}
	tree.Each(node, func(t *pg.TypeName) {
		schema, name := tree.Name(t.Names)
		if _, builtin := builtinOID(name); builtin && schema == "" && s.catalog.IsTemporary("", name) {
			err = sqlerr.Unsupported("Give the table another name.", "a statement cannot be rewritten for shards while a temporary table hides the type %s", name)
		}
	})
	return err
}

// checkTemporaryInCode refuses a statement whose tables run code that would miss a temporary table on other shards than 0.
func (a *analysis) checkTemporaryInCode() error {
	if name := a.catalog.TemporaryAmong(a.reach.besideRows); name != "" && a.catalog.Shards > 1 {
		return sqlerr.Unsupported("Pass the value in a setting, by SET LOCAL.", "code that runs on every shard cannot use the temporary table %s", name)
	}
	return nil
}
