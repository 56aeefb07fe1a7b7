package confine

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Site implements catalog.Prover.
func (Prover) Site(c *catalog.Catalog, f *catalog.Function, row *catalog.Relation, site *routine.Code) string {
	return newProof(c, f, row).checkSteps(site.Steps)
}

// Names implements catalog.Prover.
func (Prover) Names(c *catalog.Catalog, f *catalog.Function, site *routine.Code) routine.Resolver {
	return func(statement *pg.Node) func(*pg.Node) routine.Meaning {
		p := newProof(c, f, nil)
		schemas := p.schemas(site.Steps[0])
		var others []func(position int32) routine.Meaning
		for _, schema := range schemas[1:] {
			clone := tree.Clone(statement)
			names := routine.NamesByPosition(clone)
			if meaning := p.namesOn(append(catalog.Path{schema}, schemas...))(clone); meaning != nil {
				others = append(others, func(position int32) routine.Meaning { return meaning(names[position]) })
			}
		}
		first := p.namesOn(schemas)(statement)
		if first == nil {
			return nil
		}
		return func(name *pg.Node) routine.Meaning {
			meaning, ref := first(name), name.GetColumnRef()
			if meaning == routine.MaybeColumn && c.HasTransitions(f) { // a call has their columns
				return routine.ByPath
			}
			for _, other := range others {
				if len(ref.GetFields()) == 1 && (other(ref.Location) == routine.Column) != (meaning == routine.Column) {
					return routine.ByPath
				}
			}
			return meaning
		}
	}
}

// NamesOn tells the columns in a statement under one search path.
func NamesOn(c *catalog.Catalog, path catalog.Path) routine.Resolver {
	return (&proof{catalog: c}).namesOn(path)
}

func (p *proof) namesOn(path catalog.Path) routine.Resolver {
	return func(statement *pg.Node) func(*pg.Node) routine.Meaning {
		bound := p.bindNode(statement, path)
		if bound == nil {
			return nil
		}
		var sources []*scope.Source
		for _, q := range bound.Queries {
			sources = append(sources, q.Sources...)
		}
		sources = slices.DeleteFunc(sources, func(s *scope.Source) bool {
			return slices.ContainsFunc(bound.Views, func(v scope.View) bool { return v.Holds(s) && !v.Is(s) })
		})
		unsure := slices.DeleteFunc(slices.Clone(sources), func(s *scope.Source) bool { return !p.hidesColumns(s, path) })
		return func(name *pg.Node) routine.Meaning {
			parts := tree.Strings(name.GetColumnRef().GetFields())
			_, isLabel := bound.Positions[name]
			switch {
			case isLabel:
				return routine.Label
			case bound.Returned[name.GetColumnRef()] && len(parts) == 2 && p.catalog.VariableHas(p.function, parts[0], parts[1]):
				return routine.ColumnAndField
			case bound.Returned[name.GetColumnRef()] && len(parts) == 2 && p.catalog.TriggersRowHas(p.function, "") && !p.ColumnsWin:
				return routine.NoColumn // PL/pgSQL looks for the field, and fails
			case bound.Returned[name.GetColumnRef()]:
				return routine.Column
			case len(parts) == 1 && slices.ContainsFunc(sources, func(s *scope.Source) bool { return p.givesColumn(bound, s, path, parts[0]) }) && bound.Columns[name.GetColumnRef()] != nil:
				return routine.Column
			case len(parts) == 1 && len(unsure) == 1 && classLacks(unsure[0], parts[0]) && isOfOrNone(bound.Columns[name.GetColumnRef()], unsure[0]):
				return routine.NoColumn
			case len(parts) == 1 && isGuessed(bound.Columns[name.GetColumnRef()], parts[0]):
				return routine.MaybeColumn
			case bound.Columns[name.GetColumnRef()] != nil:
				return routine.Column
			case len(parts) > 1 && slices.ContainsFunc(sources, func(s *scope.Source) bool { return s.Name == parts[0] && (s.Open || tree.IsStar(name)) }):
				return routine.Column
			case len(parts) == 1 && len(unsure) > 0:
				return routine.MaybeColumn
			}
			return routine.NoColumn
		}
	}
}

// builtinColumns has the columns of the built-in functions whose names variables often share.
var builtinColumns = map[string][]string{
	"json_each": {"key", "value"}, "json_each_text": {"key", "value"}, "jsonb_each": {"key", "value"}, "jsonb_each_text": {"key", "value"},
	"json_array_elements": {"value"}, "json_array_elements_text": {"value"}, "jsonb_array_elements": {"value"}, "jsonb_array_elements_text": {"value"},
	"ts_stat": {"word", "ndoc", "nentry"}, "ts_parse": {"tokid", "token"}, "ts_token_type": {"tokid", "alias", "description"},
	"ts_debug": {"alias", "description", "token", "dictionaries", "dictionary", "lexemes"}, "pg_partition_tree": {"relid", "parentrelid", "isleaf", "level"},
	"aclexplode": {"grantor", "grantee", "privilege_type", "is_grantable"}, "pg_options_to_table": {"option_name", "option_value"},
}

// givesColumn reports whether a source is a function that surely has such a column.
func (p *proof) givesColumn(bound *scope.Statement, s *scope.Source, path catalog.Path, name string) bool {
	from := s.Node.GetRangeFunction()
	if len(from.GetFunctions()) != 1 || from.Alias.GetColnames() != nil {
		return false
	}
	n := from.Functions[0].GetList().Items[0]
	args := n.GetFuncCall().GetArgs()
	if tree.Builtin(n) == "unnest" && len(args) == 1 && isTextVector(bound, args[0]) {
		return slices.Contains([]string{"lexeme", "positions", "weights"}, name)
	}
	schema, function := tree.Name(n.GetFuncCall().GetFuncname())
	candidates := p.catalog.Candidates(path, schema, function, len(args))
	return slices.Contains(builtinColumns[tree.Builtin(n)], name) ||
		len(candidates) > 0 && !slices.ContainsFunc(candidates, func(f *catalog.Function) bool { return !slices.Contains(p.catalog.ResultColumns(f), name) })
}

func isTextVector(bound *scope.Statement, n *pg.Node) bool {
	const tsvectorOID = 3614
	_, cast := tree.Name(n.GetTypeCast().GetTypeName().GetNames())
	column := bound.Columns[n.GetColumnRef()]
	return cast == "tsvector" && n.GetTypeCast().TypeName.ArrayBounds == nil || column != nil && column.Type.OID == tsvectorOID ||
		strings.HasSuffix(tree.Builtin(n), "to_tsvector") || slices.Contains([]string{"setweight", "strip", "ts_delete", "ts_filter"}, tree.Builtin(n))
}

// isGuessed reports whether a name was taken for a column only because its source may have any.
func isGuessed(c *scope.Column, name string) bool {
	return c != nil && c.Source.Open && c.Source.Name != name && !slices.ContainsFunc(c.Source.Fields, func(f scope.Field) bool { return f.Column == c })
}

// hidesColumns reports whether a source is a table or a user's function whose columns are not known.
func (p *proof) hidesColumns(s *scope.Source, path catalog.Path) bool {
	return s.Open && s.CTE == nil && s.Subquery == nil && (s.Table != nil || tree.Any(s.Node, func(n *pg.Node) bool {
		schema, name := tree.Name(n.GetFuncCall().GetFuncname())
		return slices.ContainsFunc(p.catalog.Functions(path, schema, name), func(f *catalog.Function) bool { return !f.Builtin() })
	}))
}

// classColumn matches the columns of pg_class.
var classColumn = regexp.MustCompile(`^(oid|tableoid|ctid|[xc]m(in|ax)|rel(name|namespace|(of)?type|owner|am|filenode|tablespace|pages|tuples|all\w+|toastrelid|` +
	`has\w+|is\w+|persistence|kind|natts|checks|(force)?rowsecurity|replident|rewrite|frozenxid|minmxid|acl|options|partbound))$`)

// classLacks reports whether a source is pg_class, and a name means nothing in that.
func classLacks(s *scope.Source, name string) bool {
	return s.Relation == nil && s.Table.GetRelname() == "pg_class" && s.Table.Alias.GetColnames() == nil && name != s.Name && !classColumn.MatchString(name)
}

func isOfOrNone(c *scope.Column, s *scope.Source) bool { return c == nil || c.Source == s }
