package tree

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The planner passes over a tree dozens of times. Package reflect takes several times as long for that as the offsets
// here do, and package proto looks at all 270 alternatives of each node. See journal/new-texts.md.

// layout says where the fields of a message, or of an alternative's wrapper, lie.
type layout struct {
	typ, pointer reflect.Type
	links        []link
	values       []value
}

// link is a field that points to a message, or is a list of such pointers.
type link struct {
	offset uintptr
	to     *layout
	list   bool
}

// value is any other field, but for the choice among alternatives that a Node and an A_Const have.
type value struct {
	reflect.StructField
	kind reflect.Kind
	size uintptr
	// locates says that it is a position in the text.
	locates bool
}

// part is a message or wrapper in a tree. Its address may be nil.
type part struct {
	*layout
	at unsafe.Pointer
}

var (
	// layouts is by the keyOf a pointer's type. It is replaced under layoutsMu.
	layouts   atomic.Pointer[map[uintptr]*layout]
	layoutsMu sync.Mutex

	nodeLayout, constLayout = partOf((*pg.Node)(nil)).layout, partOf((*pg.A_Const)(nil)).layout
	columnLayout            = partOf((*pg.ColumnRef)(nil)).layout
)

// partOf takes a pointer to a message or wrapper, or nil.
func partOf(pointer any) part {
	if pointer == nil {
		return part{}
	}
	v := reflect.ValueOf(pointer)
	return part{layoutOf(v.Type()), v.UnsafePointer()}
}

// keyOf is quicker to hash than the type itself.
func keyOf(t reflect.Type) uintptr { return uintptr(reflect.ValueOf(t).UnsafePointer()) }

func layoutOf(pointer reflect.Type) *layout {
	if known := layouts.Load(); known != nil {
		if l := (*known)[keyOf(pointer)]; l != nil {
			return l
		}
	}
	layoutsMu.Lock()
	defer layoutsMu.Unlock()
	all := map[uintptr]*layout{}
	if known := layouts.Load(); known != nil {
		all = maps.Clone(*known)
	}
	l := addLayout(all, pointer)
	layouts.Store(&all)
	return l
}

func addLayout(all map[uintptr]*layout, pointer reflect.Type) *layout {
	if all[keyOf(pointer)] != nil {
		return all[keyOf(pointer)]
	}
	l := &layout{typ: pointer.Elem(), pointer: pointer}
	all[keyOf(pointer)] = l
	for f := range l.typ.Fields() {
		switch kind := f.Type.Kind(); {
		case !f.IsExported() || kind == reflect.Interface:
		case kind == reflect.Pointer:
			l.links = append(l.links, link{offset: f.Offset, to: addLayout(all, f.Type)})
		case kind == reflect.Slice && f.Type.Elem().Kind() == reflect.Pointer:
			l.links = append(l.links, link{offset: f.Offset, to: addLayout(all, f.Type.Elem()), list: true})
		default:
			l.values = append(l.values, value{f, kind, f.Type.Size(), strings.HasSuffix(f.Name, "Location")})
		}
	}
	return l
}

// field returns the address of the field at an offset, whose type must be T.
func field[T any](p part, offset uintptr) *T { return (*T)(unsafe.Add(p.at, offset)) }

// chosen returns the wrapper of p's alternative, if it has one.
func (p part) chosen() part {
	switch p.layout {
	case nodeLayout:
		return partOf((*pg.Node)(p.at).Node)
	case constLayout:
		return partOf((*pg.A_Const)(p.at).Val)
	}
	return part{}
}

// children calls visit for each message that p points to. It reads each pointer only when it comes to it, since visit may change the later ones.
func (p part) children(visit func(part)) {
	if wrapper := p.chosen(); wrapper.at != nil {
		p = wrapper // a message with a choice has no links
	}
	for _, k := range p.links {
		if !k.list {
			if at := *field[unsafe.Pointer](p, k.offset); at != nil {
				visit(part{k.to, at})
			}
			continue
		}
		list := field[[]unsafe.Pointer](p, k.offset)
		for i := range len(*list) {
			if at := (*list)[i]; at != nil {
				visit(part{k.to, at})
			}
		}
	}
}

// clone returns a pointer to a deep copy. It has an empty message in place of a nil one, also in a list.
func (p part) clone() reflect.Value {
	copied := reflect.New(p.typ)
	if p.at == nil {
		return copied
	}
	to := part{p.layout, copied.UnsafePointer()}
	for i := range p.values {
		p.values[i].copy(to, p)
	}
	switch wrapper := p.chosen(); {
	case wrapper.at == nil:
	case p.layout == nodeLayout:
		assign(&(*pg.Node)(to.at).Node, wrapper.cloneWrapper())
	default:
		assign(&(*pg.A_Const)(to.at).Val, wrapper.cloneWrapper())
	}
	for _, k := range p.links {
		if !k.list {
			if at := *field[unsafe.Pointer](p, k.offset); at != nil {
				*field[unsafe.Pointer](to, k.offset) = part{k.to, at}.clone().UnsafePointer()
			}
		} else if list := *field[[]unsafe.Pointer](p, k.offset); len(list) > 0 {
			copies := make([]unsafe.Pointer, len(list))
			for i, at := range list {
				copies[i] = part{k.to, at}.clone().UnsafePointer()
			}
			*field[[]unsafe.Pointer](to, k.offset) = copies
		}
	}
	return copied
}

// cloneWrapper is clone for a wrapper, whose one field is a message.
func (p part) cloneWrapper() any {
	copied := reflect.New(p.typ)
	*(*unsafe.Pointer)(copied.UnsafePointer()) = part{p.links[0].to, *(*unsafe.Pointer)(p.at)}.clone().UnsafePointer()
	return copied.Interface()
}

// assign is for the interfaces of choices, which have no exported names.
func assign[T any](choice *T, wrapper any) { *choice = wrapper.(T) }

func (v *value) copy(to, from part) {
	switch v.kind {
	case reflect.String:
		*field[string](to, v.Offset) = *field[string](from, v.Offset)
	case reflect.Slice:
		v.in(to).Set(reflect.AppendSlice(v.in(to), v.in(from)))
	default:
		copy(v.bytes(to), v.bytes(from))
	}
}

func (v *value) equal(a, b part) bool {
	switch v.kind {
	case reflect.String:
		return *field[string](a, v.Offset) == *field[string](b, v.Offset)
	case reflect.Slice:
		return v.in(a).Len()+v.in(b).Len() == 0 || reflect.DeepEqual(v.in(a).Interface(), v.in(b).Interface())
	}
	return string(v.bytes(a)) == string(v.bytes(b))
}

func (v *value) in(p part) reflect.Value {
	return reflect.NewAt(v.Type, unsafe.Add(p.at, v.Offset)).Elem()
}

// bytes is for a number or a bool.
func (v *value) bytes(p part) []byte { return unsafe.Slice(field[byte](p, v.Offset), v.size) }

func (p part) equal(other part, sameColumn func(a, b *pg.ColumnRef) bool) bool {
	switch {
	case p.at == nil || other.at == nil:
		return p.at == other.at
	case p.layout != other.layout:
		return false
	case p.layout == columnLayout && sameColumn != nil:
		return sameColumn((*pg.ColumnRef)(p.at), (*pg.ColumnRef)(other.at))
	}
	for i := range p.values {
		if v := &p.values[i]; !v.locates && !v.equal(p, other) {
			return false
		}
	}
	for _, k := range p.links {
		if !slices.EqualFunc(k.pointers(p), k.pointers(other), func(a, b unsafe.Pointer) bool { return part{k.to, a}.equal(part{k.to, b}, sameColumn) }) {
			return false
		}
	}
	return p.chosen().equal(other.chosen(), sameColumn)
}

// pointers returns the link's in p, which is one unless it is a list.
func (k link) pointers(p part) []unsafe.Pointer {
	if k.list {
		return *field[[]unsafe.Pointer](p, k.offset)
	}
	return unsafe.Slice(field[unsafe.Pointer](p, k.offset), 1)
}
