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
	// maxShaped is the longest statement that gets a shape, unless the rest is in fewConstants. Longer ones seldom come twice.
	maxShaped, fewConstants = 16 << 10, 128
	// minList is the number of items from which an IN list counts as one constant, so that its length does not matter.
	minList = 16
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
	// Lists are the parameters that hold an IN list as an array.
	Lists []List

	text      string
	family    *family
	constants []constant
	skeleton  []byte
	data      []byte
}

type constant struct {
	start, end int
	oid        uint32
	// list says that it is the word IN and a list of integers, or of quoted literals.
	list bool
}

// A family is what is known of the statements that differ only in their constants. It is immutable.
type family struct {
	skeleton string
	first    []string // the constants of the first statement seen, unless that was long
	roles    []role   // nil until some constant has varied
	taken    []bool   // which constants are parameters
	sql      string   // empty if it is long
	types    []uint32
	lists    []List
	// itemized says that the lists cannot be parameters, so that each statement belongs to another family.
	itemized bool
}

// Shaper remembers recent statements. A constant becomes a parameter only once it has been seen to
// vary, so fixed ones still serve partial indexes and estimates. The zero value is ready for concurrent use.
type Shaper struct {
	slots [shapeSlots]atomic.Pointer[family]
}

var seed = maphash.MakeSeed()

// Shape fills into with a statement that means the same as text and has the
// same result columns. It keeps no reference to text, but into.SQL may be text itself.
func (s *Shaper) Shape(text string, into *Shape) { s.shape(text, into, true) }

func (s *Shaper) shape(text string, into *Shape, lists bool) {
	into.SQL, into.Types, into.Values, into.Lists, into.text, into.family = text, nil, into.Values[:0], nil, text, nil
	if !into.scan(lists) {
		return
	}
	f, slot := s.find(into.skeleton)
	if f == nil {
		slot.Store(into.newFamily())
		return
	}
	if f.itemized {
		s.shape(text, into, false)
		return
	}
	sql := f.sql
	if sql == "" || !into.matches(f) {
		wider := into.widen(f)
		for i, c := range into.constants {
			if c.list && !wider.taken[i] && f.first[i] != into.constant(i) {
				s.KeepLists(into)
				return
			}
		}
		if wider != f {
			slot.Store(wider)
			f = wider
		}
		sql = into.render(f)
	}
	into.SQL, into.Types, into.Lists, into.family = sql, f.types, f.lists, f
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
func (sh *Shape) scan(lists bool) bool {
	s := sh.text
	t := Scan(s, 0)
	if len(s) > MaxStatement || strings.IndexByte(s, 0) >= 0 ||
		!t.Is(s, "select") && !t.Is(s, "insert") && !t.Is(s, "update") && !t.Is(s, "delete") && !t.Is(s, "with") {
		return false
	}
	sh.constants, sh.skeleton = sh.constants[:0], sh.skeleton[:0]
	copied := 0
	for ; t.Kind != End; t = Scan(s, t.End) {
		if t.Kind == Param || len(sh.skeleton)+t.Start-copied > maxShaped || len(s) > maxShaped && len(sh.constants) > fewConstants {
			return false
		}
		c, ok := constant{start: t.Start, end: t.End}, false
		if lists && t.Kind == Word && t.Is(s, "in") {
			c, ok = scanList(s, t)
		} else {
			c.oid, ok = constantType(s, t)
		}
		if ok {
			sh.constants = append(sh.constants, c)
			if sh.skeleton = append(append(sh.skeleton, s[copied:c.start]...), 0, byte(c.oid)); c.list {
				sh.skeleton = append(sh.skeleton, 0, 1)
			}
			copied, t.End = c.end, c.end
		}
	}
	if len(sh.constants) == 0 || len(sh.skeleton)+len(s)-copied > maxShaped {
		return false
	}
	sh.skeleton = append(sh.skeleton, s[copied:]...)
	return true
}

func constantType(s string, t Token) (oid uint32, ok bool) {
	// A parameter would run into a word beside it.
	if t.Kind < Integer || t.Kind > String || isWordByte(at(s, t.Start-1)) || isWordByte(at(s, t.End)) || at(s, t.End) == '.' {
		return 0, false
	}
	switch t.Kind {
	case String:
		// The planner must see the literals that may read the clock.
		return 0, !MentionsClock(s[t.Start+1 : t.End-1])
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

// MentionsClock reports whether text has one of the words that date and time input takes from the clock.
// Quotes and backslashes may split the word, since arrays, ranges and records remove them first.
func MentionsClock[T string | []byte](text T) bool {
	var word [len("yesterday") + 1]byte
	n := 0
	for i := 0; i <= len(text); i++ {
		var c byte
		if i < len(text) {
			c = text[i]
		}
		switch lower := c | 0x20; {
		case c == '"' || c == '\\':
		case 'a' <= lower && lower <= 'z':
			if n < len(word) {
				word[n], n = lower, n+1
			}
		default:
			switch string(word[:n]) {
			case "now", "today", "tomorrow", "yesterday":
				return true
			}
			n = 0
		}
	}
	return false
}

// IsClockLiteral reports whether a string, read as a date or time, depends on the clock.
func IsClockLiteral(s string) bool {
	s = strings.TrimSpace(s)
	return len(s) <= len("yesterday") && slices.ContainsFunc([]string{"now", "today", "tomorrow", "yesterday"}, func(w string) bool { return strings.EqualFold(s, w) })
}

func (sh *Shape) constant(i int) string { return sh.text[sh.constants[i].start:sh.constants[i].end] }

func (sh *Shape) newFamily() *family {
	f := &family{skeleton: string(sh.skeleton), taken: make([]bool, len(sh.constants))}
	sh.settle(f)
	return f
}

// settle derives the rest of a family from the constants that it takes.
func (sh *Shape) settle(f *family) {
	f.first, f.types, f.lists, f.sql = make([]string, len(sh.constants)), nil, nil, sh.render(f)
	if len(f.sql) > maxShaped {
		f.sql = ""
	}
	for i, c := range sh.constants {
		switch {
		case f.taken[i] && c.list:
			f.types = append(f.types, 0)
			f.lists = append(f.lists, List{len(f.types), c.oid})
		case f.taken[i]:
			f.types = append(f.types, c.oid)
		case f.sql != "":
			f.first[i] = strings.Clone(sh.constant(i))
		}
	}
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
	wider.taken = slices.Clone(f.taken)
	for i := range sh.constants {
		wider.taken[i] = f.taken[i] || wider.roles[i].free && f.first[i] != sh.constant(i)
	}
	if f.roles != nil && slices.Equal(wider.taken, f.taken) {
		return f
	}
	sh.settle(&wider)
	return &wider
}

// appendParam appends what replaces constant i, which is parameter n.
func (sh *Shape) appendParam(b []byte, f *family, i, n int) []byte {
	c, r, number := sh.constants[i], f.roles[i], strconv.Itoa(n)
	switch {
	case c.list:
		return append(b, " = ANY ($"+number+")"...)
	case r.typeName > 0:
		return append(b, " CAST($"+number+" AS "+sh.text[c.start-r.typeName:c.start]+")"...)
	}
	return append(append(b, '$'), number...)
}

// start returns where the text that a parameter replaces starts, and where its value does.
func (sh *Shape) start(f *family, i int) (replaced, value int) {
	if value = sh.constants[i].start; f.roles[i].negative {
		value--
	}
	return value - f.roles[i].typeName, value
}

func (sh *Shape) render(f *family) string {
	var b []byte
	copied, n := 0, 0
	for i, taken := range f.taken {
		if taken {
			start, _ := sh.start(f, i)
			n++
			b, copied = sh.appendParam(append(b, sh.text[copied:start]...), f, i, n), sh.constants[i].end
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
		_, start := sh.start(sh.family, i)
		text, from := sh.text[start:sh.constants[i].end], len(sh.data)
		if sh.constants[i].list {
			sh.data = appendArray(sh.data, text)
		} else {
			sh.data = append(sh.data, unquote(text)...)
		}
		sh.Values = append(sh.Values, sh.data[from:len(sh.data):len(sh.data)])
	}
}

func unquote(constant string) string {
	if constant[0] != '\'' {
		return constant
	}
	return strings.ReplaceAll(constant[1:len(constant)-1], "''", "'")
}

// Restore returns an error from running SQL as it would be for the original text.
func (sh *Shape) Restore(e *sqlerr.Error) *sqlerr.Error {
	if len(sh.Values) == 0 {
		return e
	}
	restored := *e
	_, param, inParam := strings.Cut(e.Where, " parameter $")
	// before counts the characters up to the offset counted.
	shift, n, before, counted := 0, 0, 0, 0
	for i, taken := range sh.family.taken {
		if !taken {
			continue
		}
		n++
		start, value := sh.start(sh.family, i)
		if inParam && param[:skipWhile(param, 0, isDigit)] == strconv.Itoa(n) {
			restored.Where, restored.Position = "", int32(utf8.RuneCountInString(sh.text[:sh.blame(i, value, e)])+1)
			return &restored
		}
		before += utf8.RuneCountInString(sh.text[counted:start])
		counted = start
		written := string(sh.appendParam(nil, sh.family, i, n))
		if int(e.Position)+shift > before+utf8.RuneCountInString(written) {
			shift += utf8.RuneCountInString(sh.text[start:sh.constants[i].end]) - utf8.RuneCountInString(written)
		} else if int(e.Position)+shift > before {
			restored.Position = int32(before + 1)
			return &restored
		}
	}
	restored.Position += int32(shift)
	return &restored
}
