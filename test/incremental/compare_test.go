package incremental_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// difference names a field in which two catalogs differ, unexported ones included, or returns "".
func difference(a, b *catalog.Catalog) string {
	return comparison{}.differ(reflect.ValueOf(a), reflect.ValueOf(b))
}

// comparison has the counterpart of each pointer that it has followed.
type comparison map[pointer]uintptr

type pointer struct {
	to reflect.Type
	at uintptr
}

// ignored are the fields of a Catalog that tell where it came from.
var ignored = []string{"objects", "origin", "uncommitted"}

func (c comparison) differ(a, b reflect.Value) (where string) {
	switch a.Kind() {
	case reflect.Func:
	case reflect.Pointer, reflect.Interface:
		return c.differBehind(a, b)
	case reflect.Struct:
		for i := range a.NumField() {
			if name := a.Type().Field(i).Name; !slices.Contains(ignored, name) {
				where = cmp.Or(where, within("."+name, c.differ(a.Field(i), b.Field(i))))
			}
		}
	case reflect.Slice, reflect.Map:
		if a.Len() != b.Len() {
			return fmt.Sprintf(" has %d elements, and not %d", a.Len(), b.Len())
		}
		return c.differInside(a, b)
	default:
		if !a.Equal(b) {
			return fmt.Sprintf(" is %v, and not %v", a, b)
		}
	}
	return where
}

func (c comparison) differInside(a, b reflect.Value) (where string) {
	for key, element := range a.Seq2() {
		var other reflect.Value
		if a.Kind() == reflect.Slice {
			other = b.Index(int(key.Int()))
		} else if other = b.MapIndex(key); !other.IsValid() {
			return fmt.Sprintf(" should not have %v", key)
		}
		if where := c.differ(element, other); where != "" {
			return fmt.Sprintf("[%v]%s", key, where)
		}
	}
	return ""
}

func (c comparison) differBehind(a, b reflect.Value) string {
	switch {
	case a.IsNil() != b.IsNil():
		return " is nil in one only"
	case a.IsNil():
		return ""
	case a.Type() == reflect.TypeFor[*routine.Code](): // the rest follows from its text
		return c.differ(a.Elem().FieldByName("body"), b.Elem().FieldByName("body"))
	case a.Kind() == reflect.Pointer:
		// All that point to a relation must point to the same copy of it.
		at := pointer{b.Type(), b.Pointer()}
		if met, ok := c[at]; ok && met != a.Pointer() && a.Type() == reflect.TypeFor[*catalog.Relation]() {
			return " is another copy"
		} else if met == a.Pointer() {
			return ""
		}
		c[at] = a.Pointer()
	}
	return c.differ(a.Elem(), b.Elem())
}

func within(name, where string) string {
	if where == "" {
		return ""
	}
	return name + where
}
