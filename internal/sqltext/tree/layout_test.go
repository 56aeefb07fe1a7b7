package tree

import (
	"math/rand/v2"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fill sets about half of a message's fields, down to some depth.
func fill(r *rand.Rand, m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	choice := r.IntN(max(fields.Len(), 1))
	for i := range fields.Len() {
		f := fields.Get(i)
		switch {
		case f.ContainingOneof() != nil && i != choice, f.ContainingOneof() == nil && r.IntN(2) == 0, f.Message() != nil && depth == 0:
		case f.IsList() && f.Message() != nil:
			for range 1 + r.IntN(2) {
				fill(r, m.Mutable(f).List().AppendMutable().Message(), depth-1)
			}
		case f.IsList():
			m.Mutable(f).List().Append(other(f, m.NewField(f).List().NewElement()))
		case f.Message() != nil:
			fill(r, m.Mutable(f).Message(), depth-1)
		default:
			m.Set(f, other(f, m.Get(f)))
		}
	}
}

// other returns a value of the same type that differs from v.
func other(f protoreflect.FieldDescriptor, v protoreflect.Value) protoreflect.Value {
	switch x := v.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!x)
	case string:
		return protoreflect.ValueOf(x + "a")
	case int32:
		return protoreflect.ValueOf(x + 1<<24)
	case uint32:
		return protoreflect.ValueOf(x + 1<<24)
	case int64:
		return protoreflect.ValueOf(x + 1<<56)
	case uint64:
		return protoreflect.ValueOf(x + 1<<56)
	case float64:
		return protoreflect.ValueOf(x + 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(x + 1)
	}
	panic("no other value for " + f.FullName())
}

// messages lists all of a tree's, by the library's own reflection.
func messages(n *pg.Node) (all []protoreflect.Message) {
	_ = protorange.Range(n.ProtoReflect(), func(path protopath.Values) error { // it fails only if this function does
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			all = append(all, m)
		}
		return nil
	})
	return all
}

func TestLayoutsAgreeWithTheLibraryOnEveryKindOfNode(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	kinds := new(pg.Node).ProtoReflect().Descriptor().Fields()
	for i := range 8 * kinds.Len() {
		kind, original := kinds.Get(i%kinds.Len()), new(pg.Node)
		fill(r, original.ProtoReflect().Mutable(kind).Message(), 3)

		var nodes, integers, walked, seen int
		for _, m := range messages(original) {
			switch m.Interface().(type) {
			case *pg.Node:
				nodes++
			case *pg.Integer:
				integers++
			}
		}
		Walk(original, func(*pg.Node) bool { walked++; return true })
		Each(original, func(*pg.Integer) { seen++ })
		if walked != nodes || seen != integers {
			t.Fatalf("found %d of %d nodes and %d of %d integers in %v", walked, nodes, seen, integers, original)
		}

		copied := Clone(original)
		if !proto.Equal(original, copied) || !Equal(original, copied, nil) {
			t.Fatalf("the copy of %v is %v", original, copied)
		}
		all := messages(copied)
		m := all[r.IntN(len(all))]
		fields := m.Descriptor().Fields()
		if fields.Len() == 0 {
			continue
		}
		f := fields.Get(r.IntN(fields.Len()))
		switch {
		case m.Has(f):
			m.Clear(f)
		case f.IsList():
			m.Mutable(f).List().Append(m.NewField(f).List().NewElement())
		case f.Message() != nil:
			m.Mutable(f)
		default:
			m.Set(f, other(f, m.Get(f)))
		}
		if proto.Equal(original, copied) {
			t.Fatalf("the copy of %v shares its %s", original, f.FullName())
		}
		if same := Equal(original, copied, nil); same != strings.HasSuffix(string(f.Name()), "location") {
			t.Fatalf("after a change of %s, equal is %v", f.FullName(), same)
		}
	}
}
