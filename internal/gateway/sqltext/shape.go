package sqltext

import (
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// maxShaped is the longest statement that gets a shape. Longer ones seldom come twice.
	maxShaped = 16 << 10
	// shapeSlots bounds a Shaper's memory, together with maxShaped.
	shapeSlots = 4096
)

// Shape is a statement with some of its constants taken out. Each session keeps
// one and passes it to every call, which reuses its memory.
type Shape struct {
	// SQL has $1, $2 and so on in place of Values.
	SQL string
	// Types has each value's type OID, or 0 for a quoted literal. It is shared, and must not be changed.
	Types []uint32
	// Values are in text format, and valid until the Shape is reused.
	Values [][]byte

	text      string
	family    *family
	constants []constant
	skeleton  []byte
	data      []byte
}

type constant struct {
	start, end int
	oid        uint32
}

// A family is what is known of the statements that differ only in their constants. It is immutable.
type family struct {
	skeleton string
	first    []string // the constants of the first statement seen
	roles    []role   // nil until some constant has varied
	taken    []bool   // which constants are parameters
	sql      string
	types    []uint32
}

// Shaper remembers recent statements. A constant becomes a parameter only once it has been seen to
// vary, so fixed ones still serve partial indexes and estimates. The zero value is ready for concurrent use.
type Shaper struct {
	slots [shapeSlots]atomic.Pointer[family]
}

var seed = maphash.MakeSeed()

// Shape fills into with a statement that means the same as text and has the
// same result columns. It keeps no reference to text, but into.SQL may be text itself.
func (s *Shaper) Shape(text string, into *Shape) {
	into.SQL, into.Types, into.Values, into.text, into.family = text, nil, into.Values[:0], text, nil
	if !into.scan() {
		return
	}
	f, slot := s.find(into.skeleton)
	if f == nil {
		slot.Store(into.newFamily())
		return
	}
	sql := f.sql
	if !into.matches(f) {
		if wider := into.widen(f); wider != f {
			slot.Store(wider)
			f = wider
		}
		sql = into.render(f)
	}
	into.SQL, into.Types, into.family = sql, f.types, f
	into.takeValues()
}

// find looks in a skeleton's two slots, and else returns the one to fill.
func (s *Shaper) find(skeleton []byte) (*family, *atomic.Pointer[family]) {
	h := maphash.Bytes(seed, skeleton)
	a, b := &s.slots[h%shapeSlots], &s.slots[(h>>32)%shapeSlots]
	for _, slot := range [...]*atomic.Pointer[family]{a, b} {
		if f := slot.Load(); f != nil && f.skeleton == string(skeleton) {
			return f, slot
		}
	}
	if a.Load() == nil {
		return nil, a
	}
	return nil, b
}

// scan finds the constants and the skeleton, and reports whether the statement can have a shape.
func (sh *Shape) scan() bool {
	s := sh.text
	t := Scan(s, 0)
	if len(s) > maxShaped || strings.IndexByte(s, 0) >= 0 ||
		!t.Is(s, "select") && !t.Is(s, "insert") && !t.Is(s, "update") && !t.Is(s, "delete") && !t.Is(s, "with") {
		return false
	}
	sh.constants, sh.skeleton = sh.constants[:0], sh.skeleton[:0]
	copied := 0
	for ; t.Kind != End; t = Scan(s, t.End) {
		if t.Kind == Param {
			return false
		}
		if oid, ok := constantType(s, t); ok {
			sh.constants = append(sh.constants, constant{t.Start, t.End, oid})
			sh.skeleton = append(append(sh.skeleton, s[copied:t.Start]...), 0, byte(oid))
			copied = t.End
		}
	}
	sh.skeleton = append(sh.skeleton, s[copied:]...)
	return len(sh.constants) > 0
}

func constantType(s string, t Token) (oid uint32, ok bool) {
	// A parameter would run into a word beside it.
	if t.Kind < Integer || t.Kind > String || isWordByte(at(s, t.Start-1)) || isWordByte(at(s, t.End)) || at(s, t.End) == '.' {
		return 0, false
	}
	switch t.Kind {
	case String:
		// The planner must see the literals that read the clock.
		return 0, !IsClockLiteral(s[t.Start+1 : t.End-1])
	case Decimal:
		return pgtype.NumericOID, true
	}
	// The type of 2^31 and of 2^63 depends on the sign.
	n, err := strconv.ParseUint(s[t.Start:t.End], 10, 64)
	switch {
	case err != nil || n >= 1<<63:
		return pgtype.NumericOID, n != 1<<63
	case n >= 1<<31:
		return pgtype.Int8OID, n != 1<<31
	}
	return pgtype.Int4OID, true
}

// IsClockLiteral reports whether a string, read as a date or time, depends on the clock.
func IsClockLiteral(s string) bool {
	s = strings.TrimSpace(s)
	return len(s) <= len("yesterday") && slices.ContainsFunc([]string{"now", "today", "tomorrow", "yesterday"}, func(w string) bool { return strings.EqualFold(s, w) })
}

func (sh *Shape) constant(i int) string { return sh.text[sh.constants[i].start:sh.constants[i].end] }

func (sh *Shape) newFamily() *family {
	f := &family{skeleton: string(sh.skeleton), sql: strings.Clone(sh.text), taken: make([]bool, len(sh.constants))}
	for _, c := range sh.constants {
		f.first = append(f.first, f.sql[c.start:c.end])
	}
	return f
}

func (sh *Shape) matches(f *family) bool {
	for i, first := range f.first {
		if !f.taken[i] && first != sh.constant(i) {
			return false
		}
	}
	return true
}

// widen returns a family in which every constant that differs from f's is a parameter, if it can be.
func (sh *Shape) widen(f *family) *family {
	wider := *f
	if f.roles == nil {
		wider.roles = findRoles(sh.text, sh.constants)
	}
	wider.taken, wider.types = slices.Clone(f.taken), nil
	for i, c := range sh.constants {
		if wider.roles[i] != fixed && f.first[i] != sh.constant(i) {
			wider.taken[i] = true
		}
		if wider.taken[i] {
			wider.types = append(wider.types, c.oid)
		}
	}
	if f.roles != nil && slices.Equal(wider.taken, f.taken) {
		return f
	}
	wider.first = sh.newFamily().first
	wider.sql = sh.render(&wider)
	return &wider
}

// span returns the bytes that a parameter replaces.
func (sh *Shape) span(f *family, i int) (start, end int) {
	c := sh.constants[i]
	if f.roles[i] == negative {
		return c.start - 1, c.end
	}
	return c.start, c.end
}

func (sh *Shape) render(f *family) string {
	var b []byte
	copied, n := 0, 0
	for i, taken := range f.taken {
		if taken {
			start, end := sh.span(f, i)
			n++
			b = strconv.AppendInt(append(append(b, sh.text[copied:start]...), '$'), int64(n), 10)
			copied = end
		}
	}
	return string(append(b, sh.text[copied:]...))
}

func (sh *Shape) takeValues() {
	sh.data = slices.Grow(sh.data[:0], len(sh.text))
	for i, taken := range sh.family.taken {
		if !taken {
			continue
		}
		start, end := sh.span(sh.family, i)
		value, from := sh.text[start:end], len(sh.data)
		if value[0] == '\'' {
			value = strings.ReplaceAll(value[1:len(value)-1], "''", "'")
		}
		sh.data = append(sh.data, value...)
		sh.Values = append(sh.Values, sh.data[from:len(sh.data):len(sh.data)])
	}
}

// Restore returns an error from running SQL as it would be for the original text.
func (sh *Shape) Restore(e *sqlerr.Error) *sqlerr.Error {
	if len(sh.Values) == 0 {
		return e
	}
	restored := *e
	_, param, inParam := strings.Cut(e.Where, " parameter $")
	shift, n := 0, 0
	for i, taken := range sh.family.taken {
		if !taken {
			continue
		}
		n++
		start, end := sh.span(sh.family, i)
		number, position := strconv.Itoa(n), utf8.RuneCountInString(sh.text[:start])+1
		if inParam && param[:skipWhile(param, 0, isDigit)] == number {
			restored.Where, restored.Position = "", int32(position)
			return &restored
		}
		if int(e.Position)+shift > position {
			shift += utf8.RuneCountInString(sh.text[start:end]) - len(number) - 1
		}
	}
	restored.Position += int32(shift)
	return &restored
}
