// Package tree walks, compares, builds and prints PostgreSQL's raw parse trees. It knows nothing of shards.
package tree

import (
	"reflect"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// Walk calls visit for each node in m, parents first, and for m itself if it is a node. It
// descends into a node if visit returns true. Visit may replace the node's contents.
// The operands of a set operation are not nodes, so Walk passes through them unannounced.
func Walk(m proto.Message, visit func(*pg.Node) bool) { walk(reflect.ValueOf(m), visit) }

// WalkAll is Walk for each of the nodes.
func WalkAll(nodes []*pg.Node, visit func(*pg.Node) bool) {
	for _, n := range nodes {
		Walk(n, visit)
	}
}

func walk(v reflect.Value, visit func(*pg.Node) bool) {
	if v.IsNil() {
		return
	}
	switch v.Kind() {
	case reflect.Interface:
		walk(v.Elem(), visit)
	case reflect.Slice:
		for i := range v.Len() {
			walk(v.Index(i), visit)
		}
	case reflect.Pointer:
		if n, ok := v.Interface().(*pg.Node); ok && (!visit(n) || n.GetAConst() != nil) {
			return
		}
		v = v.Elem()
		for _, i := range branches(v.Type()) {
			walk(v.Field(i), visit)
		}
	}
}

// Each calls visit for each message of one type in m, also where it is no node of its own.
func Each[M proto.Message](m proto.Message, visit func(M)) { each(reflect.ValueOf(m), visit) }

func each[M proto.Message](v reflect.Value, visit func(M)) {
	switch {
	case v.IsNil():
	case v.Kind() == reflect.Interface:
		each(v.Elem(), visit)
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			each(v.Index(i), visit)
		}
	default:
		if m, ok := v.Interface().(M); ok {
			visit(m)
		}
		for _, i := range branches(v.Type().Elem()) {
			each(v.Elem().Field(i), visit)
		}
	}
}

// depth returns the length of the longest chain of pointers in a tree.
func depth(v reflect.Value) (deepest int) {
	switch {
	case v.IsNil():
	case v.Kind() == reflect.Interface:
		return depth(v.Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			deepest = max(deepest, depth(v.Index(i)))
		}
	default:
		for _, i := range branches(v.Type().Elem()) {
			deepest = max(deepest, depth(v.Elem().Field(i)))
		}
		deepest++
	}
	return deepest
}

// layout lists the fields of a struct by their indexes: those that can lead to nodes, and those that tell two apart.
type layout struct{ branches, compared []int }

var layouts sync.Map

func layoutOf(t reflect.Type) *layout {
	if known, ok := layouts.Load(t); ok {
		return known.(*layout)
	}
	l := new(layout)
	for i := range t.NumField() {
		f := t.Field(i)
		if k := f.Type.Kind(); f.IsExported() && (k == reflect.Pointer || k == reflect.Interface || k == reflect.Slice && f.Type.Elem().Kind() == reflect.Pointer) {
			l.branches = append(l.branches, i)
		}
		if f.IsExported() && !strings.HasSuffix(f.Name, "Location") {
			l.compared = append(l.compared, i)
		}
	}
	layouts.Store(t, l)
	return l
}

func branches(t reflect.Type) []int { return layoutOf(t).branches }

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
func Clone[M proto.Message](m M) M { return proto.Clone(m).(M) }

// Equal compares two trees, ignoring where in the text their parts stood. If
// sameColumn is not nil, it decides whether two column references are equal.
func Equal(a, b *pg.Node, sameColumn func(a, b *pg.ColumnRef) bool) bool {
	return equal(reflect.ValueOf(a), reflect.ValueOf(b), sameColumn)
}

func equal(a, b reflect.Value, sameColumn func(a, b *pg.ColumnRef) bool) bool {
	switch a.Kind() {
	case reflect.Interface, reflect.Pointer:
		if a.IsNil() || b.IsNil() {
			return a.IsNil() == b.IsNil()
		}
		if ref, ok := a.Interface().(*pg.ColumnRef); ok && sameColumn != nil {
			return sameColumn(ref, b.Interface().(*pg.ColumnRef))
		}
		return a.Elem().Type() == b.Elem().Type() && equal(a.Elem(), b.Elem(), sameColumn)
	case reflect.Slice:
		same := a.Len() == b.Len()
		for i := 0; same && i < a.Len(); i++ {
			same = equal(a.Index(i), b.Index(i), sameColumn)
		}
		return same
	case reflect.Struct:
		for _, i := range layoutOf(a.Type()).compared {
			if !equal(a.Field(i), b.Field(i), sameColumn) {
				return false
			}
		}
		return true
	}
	return a.Equal(b)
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
