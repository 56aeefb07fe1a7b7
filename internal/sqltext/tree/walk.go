// Package tree walks, compares, builds and prints PostgreSQL's raw parse trees. It knows nothing of shards.
package tree

import (
	"reflect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// Walk calls visit for each node in m, parents first, and for m itself if it is a node. It
// descends into a node if visit returns true. Visit may replace the node's contents.
// The operands of a set operation are not nodes, so Walk passes through them unannounced.
func Walk(m proto.Message, visit func(*pg.Node) bool) {
	if p := partOf(m); p.at != nil {
		walk(p, visit)
	}
}

// WalkAll is Walk for each of the nodes.
func WalkAll(nodes []*pg.Node, visit func(*pg.Node) bool) {
	for _, n := range nodes {
		Walk(n, visit)
	}
}

func walk(p part, visit func(*pg.Node) bool) {
	if p.layout == nodeLayout {
		if n := (*pg.Node)(p.at); !visit(n) || n.GetAConst() != nil {
			return
		}
	}
	p.children(func(child part) { walk(child, visit) })
}

// Each calls visit for each message of one type in m, also where it is no node of its own.
func Each[M proto.Message](m proto.Message, visit func(M)) {
	wanted := reflect.TypeFor[M]()
	many := wanted.Kind() == reflect.Interface
	var each func(part)
	each = func(p part) {
		if many || p.pointer == wanted {
			if m, ok := reflect.NewAt(p.typ, p.at).Interface().(M); ok {
				visit(m)
			}
		}
		p.children(each)
	}
	if p := partOf(m); p.at != nil {
		each(p)
	}
}

// depth returns the length of the longest chain of pointers in a tree.
func depth(p part) (deepest int) {
	if p.at == nil {
		return 0
	}
	p.children(func(child part) { deepest = max(deepest, depth(child)) })
	if p.chosen().at != nil {
		deepest++
	}
	return deepest + 1
}

// Any reports whether some node in m satisfies test.
func Any(m proto.Message, test func(*pg.Node) bool) bool {
	found := false
	Walk(m, func(n *pg.Node) bool {
		found = found || test(n)
		return !found
	})
	return found
}

// Clone returns a deep copy.
func Clone[M proto.Message](m M) M {
	p := partOf(m)
	if p.at == nil {
		return m
	}
	return p.clone().Interface().(M)
}

// Equal compares two trees, ignoring where in the text their parts stood. If
// sameColumn is not nil, it decides whether two column references are equal.
func Equal(a, b *pg.Node, sameColumn func(a, b *pg.ColumnRef) bool) bool {
	return partOf(a).equal(partOf(b), sameColumn)
}

// Conjuncts returns the operands of an expression's ANDs, or none for nil.
func Conjuncts(n *pg.Node) []*pg.Node {
	if n == nil {
		return nil
	}
	and := n.GetBoolExpr()
	if and.GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{n}
	}
	var all []*pg.Node
	for _, arg := range and.Args {
		all = append(all, Conjuncts(arg)...)
	}
	return all
}
