package tree

import (
	"fmt"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Select parses a query that Sluice or PostgreSQL wrote, and puts args in place of $1, $2 and so on.
// It panics if the text does not parse.
func Select(sql string, args ...*pg.Node) *pg.SelectStmt {
	statement := Clone(template(sql))
	Walk(statement, func(n *pg.Node) bool {
		if p := n.GetParamRef(); p != nil {
			n.Node = args[p.Number-1].Node
			return false
		}
		return true
	})
	return statement.GetSelectStmt()
}

// The planner builds from the same few short texts, each of which takes three times as long to parse as to copy.
const maxTemplates, maxTemplateSize = 1000, 200

var (
	templates     sync.Map
	templateCount atomic.Int32
)

type templateKey struct {
	version int
	sql     string
}

// template returns a statement's tree, which the caller must not change.
func template(sql string) *pg.Node {
	key := templateKey{sqltext.Version(), sql}
	if known, ok := templates.Load(key); ok {
		return known.(*pg.Node)
	}
	statements, err := sqltext.Parse(sql)
	if err != nil {
		panic(fmt.Errorf("parse %q: %w", sql, err))
	}
	if len(sql) <= maxTemplateSize {
		if templateCount.Add(1)%maxTemplates == 0 {
			templates.Clear()
		}
		templates.Store(key, statements[0].Stmt)
	}
	return statements[0].Stmt
}

// Expr is Select for an expression.
func Expr(sql string, args ...*pg.Node) *pg.Node {
	return Select("SELECT "+sql, args...).TargetList[0].GetResTarget().Val
}

// Node wraps a query.
func Node(s *pg.SelectStmt) *pg.Node { return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: s}} }

// Detach returns a new node with n's contents, so that n can be given others.
func Detach(n *pg.Node) *pg.Node { return &pg.Node{Node: n.Node} }

// Replace gives dst a copy of src's contents.
func Replace(dst, src *pg.SelectStmt) {
	src = Clone(src)
	proto.Reset(dst)
	proto.Merge(dst, src)
}

// Names returns a dotted name or a list of names.
func Names(parts ...string) []*pg.Node {
	var nodes []*pg.Node
	for _, part := range parts {
		nodes = append(nodes, pg.MakeStrNode(part))
	}
	return nodes
}

// Ref returns a column reference.
func Ref(parts ...string) *pg.Node { return pg.MakeColumnRefNode(Names(parts...), 0) }

// Star returns "table.*".
func Star(table string) *pg.Node {
	return pg.MakeColumnRefNode(append(Names(table), pg.MakeAStarNode()), 0)
}

// Int returns an integer constant.
func Int(n int) *pg.Node { return pg.MakeAConstIntNode(int64(n), 0) }

// Target returns an item of a select list. Name may be empty.
func Target(name string, value *pg.Node) *pg.Node {
	return pg.MakeResTargetNodeWithNameAndVal(name, value, 0)
}

// Query returns "SELECT targets FROM from".
func Query(targets []*pg.Node, from ...*pg.Node) *pg.SelectStmt {
	return &pg.SelectStmt{
		TargetList: targets, FromClause: from,
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
}

// Subquery returns "(s) AS name (columns)", for a FROM list.
func Subquery(s *pg.SelectStmt, name string, columns ...string) *pg.Node {
	alias := &pg.Alias{Aliasname: name, Colnames: Names(columns...)}
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: Node(s), Alias: alias}}}
}

// Table wraps a table's name, for a FROM list.
func Table(v *pg.RangeVar) *pg.Node { return &pg.Node{Node: &pg.Node_RangeVar{RangeVar: v}} }

// And joins conditions, any of which may be nil. It returns nil for none.
func And(conditions ...*pg.Node) *pg.Node {
	var all []*pg.Node
	for _, c := range conditions {
		all = append(all, Conjuncts(c)...)
	}
	switch len(all) {
	case 0:
		return nil
	case 1:
		return all[0]
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, all, 0)
}

// IsSetOperation reports whether s is a UNION, INTERSECT or EXCEPT.
func IsSetOperation(s *pg.SelectStmt) bool { return s.GetLarg() != nil }

// IsLimited reports whether s has LIMIT or OFFSET.
func IsLimited(s *pg.SelectStmt) bool { return s.GetLimitCount() != nil || s.GetLimitOffset() != nil }

// IsUntyped reports whether n is NULL or a quoted literal, which takes its type from its surroundings.
func IsUntyped(n *pg.Node) bool { return n.GetAConst().GetIsnull() || n.GetAConst().GetSval() != nil }

// Cast returns "expr::schema.name".
func Cast(expr *pg.Node, schema, name string) *pg.Node {
	t := &pg.TypeName{Names: Names(schema, name), Typemod: -1}
	if schema == "pg_catalog" && (name == "bpchar" || name == "bit") {
		// Qualified, these would be printed as char and bit, which have length 1.
		t.Names = Names(name)
	}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: expr, TypeName: t}}}
}
