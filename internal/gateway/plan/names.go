package plan

import (
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// bareNames returns what a statement may take for a table's name, if that has no schema. It must come before any rewriting.
func bareNames(statement *pg.Node) (names []string) {
	note := func(schema, name string) {
		if schema == "" && name != "" {
			names = append(names, name)
		}
	}
	tree.Walk(statement, func(n *pg.Node) bool {
		note(n.GetRangeVar().GetSchemaname(), n.GetRangeVar().GetRelname())
		// Many statements hold their table outside any Node.
		if n.Node != nil {
			if holder, ok := reflect.ValueOf(n.Node).Elem().Field(0).Interface().(interface{ GetRelation() *pg.RangeVar }); ok {
				note(holder.GetRelation().GetSchemaname(), holder.GetRelation().GetRelname())
			}
		}
		return true
	})
	for _, object := range statement.GetDropStmt().GetObjects() {
		if parts := object.GetList().GetItems(); parts != nil && statement.GetDropStmt().RemoveType == pg.ObjectType_OBJECT_TABLE {
			note(tree.Name(parts))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// bareNamesIn is bareNames for a block.
func bareNamesIn(code *routine.Code) (names []string) {
	for _, table := range code.Tables {
		if table.Schema == "" {
			names = append(names, table.Name.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s source) newPlan(statement Statement, names []string) *Plan {
	p := &Plan{SQL: s.sql, Params: s.params, Statement: statement, Names: names}
	for _, name := range names {
		if s.catalog.Named(name) != nil && s.catalog.Relation(s.path, "", name) == nil && !s.catalog.IsTemporary("", name) {
			p.Unfound = append(p.Unfound, name)
		}
	}
	return p
}
