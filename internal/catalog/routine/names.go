package routine

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Values has what the catalog needs to tell the types of the code's values, and where they change.
type Values struct {
	// Flows are those of a PL/pgSQL body.
	Flows []Flow
	// Declared has the types of all variables of each name. CursorArguments names those that belong to cursors.
	Declared        map[string][]TypeRef
	CursorArguments []string
	// SearchesCollation says that a declaration names a collation which the search path decides.
	SearchesCollation bool
	// OpensBlindly says that some cursor may get an argument that is not among the Flows.
	OpensBlindly bool
	// Casts include the calls with one argument, which may be casts.
	Casts []Cast
	// Comparisons are the operands of each = and <>.
	Comparisons [][2]*pg.Node
	// Fields are the columns that it defines for json_to_record, XMLTABLE and their kin.
	Fields []Field
	// Aliases are the names that it gives to computed columns, and Rows those of its tables.
	Aliases, Rows []string
}

// Cast is a conversion that the code asks for.
type Cast struct {
	To      TypeRef
	Operand *pg.Node
}

// Field is a column of a record that is read from a document.
type Field struct {
	Name string
	Type TypeRef
}

func (v *Values) note(m proto.Message) {
	switch n := m.(type) {
	case *pg.TypeCast:
		v.Casts = append(v.Casts, Cast{typeRef(n.TypeName), n.Arg})
	case *pg.FuncCall:
		if len(n.Args) == 1 {
			v.Casts = append(v.Casts, Cast{TypeRef{Name: nameOf(n.Funcname).Name}, n.Args[0]})
		}
	case *pg.A_Expr:
		if operator := nameOf(n.Name).Name; operator == "=" || operator == "<>" {
			n.Lexpr, n.Rexpr = besideOwnID(n.Lexpr, n.Rexpr), besideOwnID(n.Rexpr, n.Lexpr)
			v.Comparisons = append(v.Comparisons, [2]*pg.Node{n.Lexpr, n.Rexpr})
		}
	case *pg.ColumnDef:
		v.field(n.Colname, n.TypeName)
	case *pg.RangeTableFuncCol:
		v.field(n.Colname, n.TypeName)
	case *pg.JsonTableColumn:
		v.field(n.Name, n.TypeName)
	case *pg.JsonFuncExpr:
		v.field("", n.Output.GetTypeName())
	case *pg.RangeVar:
		v.Rows = add(v.Rows, cmp.Or(n.Alias.GetAliasname(), n.Relname))
	case *pg.RangeSubselect:
		v.Rows = add(v.Rows, n.Alias.GetAliasname())
	case *pg.RangeFunction:
		v.alias(n.Alias.GetAliasname())
	case *pg.Alias:
		v.alias(tree.Strings(n.Colnames)...)
	case *pg.CommonTableExpr:
		v.alias(tree.Strings(n.Aliascolnames)...)
	case *pg.SelectStmt:
		if soleExpression(tree.Node(n)) == nil {
			v.outputs(n.TargetList)
		}
	case interface{ GetReturningList() []*pg.Node }:
		v.outputs(n.GetReturningList())
	}
}

func (v *Values) field(name string, t *pg.TypeName) {
	if v.alias(name); t != nil {
		v.Fields = append(v.Fields, Field{name, typeRef(t)})
	}
}

func (v *Values) alias(names ...string) {
	for _, name := range names {
		v.Aliases = add(v.Aliases, name)
	}
}

func (v *Values) outputs(targets []*pg.Node) {
	for _, item := range targets {
		if t := item.GetResTarget(); t.Name != "" || t.Val.GetColumnRef() == nil {
			v.alias(tree.ColumnName(t))
		}
	}
}
