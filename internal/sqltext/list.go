package sqltext

import (
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// List is "column IN (...)" written as "column = ANY ($n)". The two mean the same only for some
// types of column, which the caller must check. If they may not, it calls Shaper.KeepLists.
type List struct {
	Param int
	// Items is the widest type of the items, or 0 if they are quoted.
	Items uint32
}

// KeepLists makes sh again with each item of its IN lists as a constant of its own, and later statements of its kind too.
func (s *Shaper) KeepLists(sh *Shape) {
	_, slot := s.find(sh.skeleton)
	slot.Store(&family{skeleton: string(sh.skeleton), itemized: true})
	s.shape(sh.text, sh, false)
}

// scanList reads what follows the word IN, if that is a long list of integers or of quoted literals.
func scanList(s string, in Token) (c constant, ok bool) {
	t, n := Scan(s, in.End), 0
	for more := t.Is(s, "("); more; more = t.Is(s, ",") {
		t = Scan(s, t.End)
		oid, ok := constantType(s, t)
		if !ok || oid == pgtype.NumericOID || n > 0 && (oid == 0) != (c.oid == 0) {
			return c, false
		}
		if c.oid != pgtype.Int8OID {
			c.oid = oid
		}
		t, n = Scan(s, t.End), n+1
	}
	return constant{in.Start, t.End, c.oid, true}, n >= minList && t.Is(s, ")")
}

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// appendArray appends the items of a list as an array's text.
func appendArray(b []byte, list string) []byte {
	b = append(b, '{')
	for t := Scan(list, 0); t.Kind != End; t = Scan(list, t.End) {
		switch text := list[t.Start:t.End]; {
		case t.Kind == String:
			b = append(append(append(b, '"'), arrayEscaper.Replace(unquote(text))...), '"')
		case t.Kind == Integer, text == ",":
			b = append(b, text...)
		}
	}
	return append(b, '}')
}

// blame returns the offset of the value that PostgreSQL could not read. In a list, its message has to tell.
func (sh *Shape) blame(i, value int, e *sqlerr.Error) int {
	for t := Scan(sh.text, value); sh.constants[i].list && t.End < sh.constants[i].end; t = Scan(sh.text, t.End) {
		if t.Kind == String && strings.Contains(e.Message, `"`+unquote(sh.text[t.Start:t.End])+`"`) {
			return t.Start
		}
	}
	return value
}
