package catalog

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// A guard on a document is given the list of fields that may become times.

// timeFields is the argument of Guards.Documents.
func (t typing) timeFields(function, rowType string) string {
	var fields []string
	for _, f := range t.code.Fields {
		for _, oid := range t.typesNamed(f.Type) {
			fields = append(fields, t.TimeFields(f.Name, oid)...)
		}
	}
	switch form := routine.RecordFunction.FindStringSubmatch(function); {
	case form == nil && fields != nil:
		fields = []string{AnyValue}
	case form != nil && form[2] == "populate" && (rowType == "" || slices.ContainsFunc(t.typesNamed(routine.TypeRef{Name: rowType}), t.ReadsClock)):
		fields = append(fields, AnyField)
	}
	return FieldList(fields)
}

// holdsTime is the argument of Guards.XMLTables.
func (t typing) holdsTime(column string) bool {
	return slices.ContainsFunc(t.code.Fields, func(f routine.Field) bool {
		return f.Name == column && slices.ContainsFunc(t.typesNamed(f.Type), t.ReadsClock)
	})
}

// AnyField and AnyValue are the special items of the list that sluice.timeless takes.
const AnyField, AnyValue = "*", "**"

// TimeFields returns the items of that list for a field of a record.
func (c *Catalog) TimeFields(name string, oid uint32) []string {
	switch {
	case c.OnlyTimes(oid):
		return []string{name}
	case c.ReadsClock(oid):
		return []string{name, AnyField}
	}
	return nil
}

// FieldList returns the list as text, which is empty if the list is.
func FieldList(fields []string) string {
	if fields == nil {
		return ""
	}
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	var quoted []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(fields))) {
		quoted = append(quoted, `"`+escape.Replace(name)+`"`)
	}
	return "{" + strings.Join(quoted, ",") + "}"
}
