package sqltext

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The pg_dump of 18 writes two forms that are new there, also for tables that were made without them: "NOT NULL column"
// as a table's constraint, and "NOT NULL NO INHERIT" as a column's.

// parseNotNulls reads text that the parser has rejected. It returns nil unless those forms were all that was wrong.
func parseNotNulls(s string) *pg.ParseResult {
	text, marks := respellNotNulls(s)
	if len(marks) == 0 {
		return nil
	}
	tree, err := pg.Parse(text)
	if err != nil {
		return nil
	}
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error { // it fails only if this function does
		m, ok := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !ok {
			return nil
		}
		// NOT VALID stays unread, since plans trust a column's NOT NULL.
		switch c, _ := m.Interface().(*pg.Constraint); {
		case c == nil || !marks[int(c.Location)] || c.SkipValidation:
		case c.Contype == pg.ConstrType_CONSTR_NOTNULL:
			c.IsNoInherit = true
			delete(marks, int(c.Location))
		case c.RawExpr.GetColumnRef() != nil:
			c.Contype, c.Keys = pg.ConstrType_CONSTR_NOTNULL, c.RawExpr.GetColumnRef().Fields
			c.RawExpr = nil
			delete(marks, int(c.Location))
		}
		return nil
	})
	if len(marks) > 0 {
		return nil
	}
	return tree
}

// respellNotNulls writes the first form as CHECK (column) and the second without NO INHERIT, in as many bytes.
// It marks where each of those constraints starts.
func respellNotNulls(s string) (respelled string, marks map[int]bool) {
	text, marks := []byte(s), map[int]bool{}
	write := func(start, end int, with string) {
		for i := start + copy(text[start:end], with); i < end; i++ {
			text[i] = ' '
		}
	}
	var before [3]Token // the nearest first
	for t := Scan(s, 0); t.Kind != End; before, t = [3]Token{t, before[0], before[1]}, Scan(s, t.End) {
		if !t.Is(s, "not") {
			continue
		}
		null := Scan(s, t.End)
		next := Scan(s, null.End)
		if !null.Is(s, "null") || next.Kind == End {
			continue
		}
		start, opener, last := t, before[0], Scan(s, next.End)
		if before[1].Is(s, "constraint") {
			start, opener = before[1], before[2]
		}
		named := next.Kind == Word || s[next.Start] == '"'
		ends := last.Kind == End || last.Is(s, ",") || last.Is(s, ")") || last.Is(s, ";") || last.Is(s, "no")
		switch {
		case next.Is(s, "no") && last.Is(s, "inherit"):
			write(next.Start, last.End, "")
		case named && ends && (opener.Is(s, "(") || opener.Is(s, ",") || opener.Is(s, "add")):
			write(t.Start, next.End, "CHECK("+s[next.Start:next.End]+")")
		default:
			continue
		}
		marks[start.Start] = true
	}
	return string(text), marks
}
