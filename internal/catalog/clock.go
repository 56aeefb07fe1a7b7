package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// dateTypes are date, timestamp and timestamptz, their ranges and multiranges, and the arrays of all those.
var dateTypes = []uint32{
	pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	pgtype.DateArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID,
	pgtype.DaterangeOID, pgtype.TsrangeOID, pgtype.TstzrangeOID,
	pgtype.DaterangeArrayOID, pgtype.TsrangeArrayOID, pgtype.TstzrangeArrayOID,
	pgtype.DatemultirangeOID, pgtype.TsmultirangeOID, pgtype.TstzmultirangeOID,
	pgtype.DatemultirangeArrayOID, pgtype.TsmultirangeArrayOID, pgtype.TstzmultirangeArrayOID,
}

var timeOfDayTypes = []uint32{pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimeArrayOID, pgtype.TimetzArrayOID}

var scalarTimes = []uint32{pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID}

// timeNames are the types to which shards cast text with the transaction's time.
var timeNames = map[uint32]string{
	pgtype.DateOID: "date", pgtype.TimeOID: "time", pgtype.TimetzOID: "timetz", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
	pgtype.DateArrayOID: "_date", pgtype.TimeArrayOID: "_time", pgtype.TimetzArrayOID: "_timetz",
	pgtype.TimestampArrayOID: "_timestamp", pgtype.TimestamptzArrayOID: "_timestamptz",
	pgtype.DaterangeOID: "daterange", pgtype.TsrangeOID: "tsrange", pgtype.TstzrangeOID: "tstzrange",
	pgtype.DatemultirangeOID: "datemultirange", pgtype.TsmultirangeOID: "tsmultirange", pgtype.TstzmultirangeOID: "tstzmultirange",
}

// IsTime is ReadsClock for built-in types alone.
func IsTime(oid uint32) bool {
	return oid >= pgtype.DateOID && (slices.Contains(dateTypes, oid) || slices.Contains(timeOfDayTypes, oid))
}

// OnlyTimes is IsTime for users' domains, arrays and ranges too. It leaves out composite types, whose text may hold prose.
func (c *Catalog) OnlyTimes(oid uint32) bool {
	for oid >= FirstUserOID && c.TypeByOID(oid) != nil {
		oid = c.TypeByOID(oid).Element
	}
	return IsTime(oid)
}

// HoldsDates reports whether values of a type can contain a date.
func (c *Catalog) HoldsDates(oid uint32) bool { return c.holds(oid, dateTypes) }

// ReadsClock reports whether a type's input function looks at the clock, given text that MentionsClock.
func (c *Catalog) ReadsClock(oid uint32) bool {
	return c.holds(oid, dateTypes) || c.holds(oid, timeOfDayTypes)
}

// Holds reports whether values of a type are, or can contain, one of these built-in types.
func (c *Catalog) Holds(oid uint32, builtins ...uint32) bool { return c.holds(oid, builtins) }

func (c *Catalog) holds(oid uint32, builtins []uint32) bool {
	t := c.TypeByOID(oid)
	if t == nil {
		return slices.Contains(builtins, oid)
	}
	return c.holds(t.Element, builtins) || slices.ContainsFunc(t.Fields, func(field uint32) bool { return c.holds(field, builtins) })
}

// MentionsClock reports whether text has one of the words that date and time input takes from the clock.
func MentionsClock[T string | []byte](text T) bool { return sqltext.MentionsClock(text) }

// readsOwnClock says why code may take a constant such as 'now' for the shard's own time, or returns "". f is nil for a block.
func (c *Catalog) readsOwnClock(code *routine.Code, f *Function) string {
	for _, t := range code.ClockTexts {
		times, others := c.countTypes(code, f, t)
		// A backend keeps such a constant for as long as the function's plan, so even 'today' could be another session's.
		if isWord := routine.IsClockWord(t.Text); times > 0 && others == 0 || isWord && (times > 0 || others == 0) || c.fillsRow(code, t) {
			return fmt.Sprintf("has the constant %q, which a shard may read as a time from its own clock", t.Text)
		}
	}
	return ""
}

var (
	clockField = regexp.MustCompile(`(?i)"\s*:\s*"(now|today|tomorrow|yesterday)"`)
	clockPair  = regexp.MustCompile(`(?i)=>\s*"?(now|today|tomorrow|yesterday)\b`)
)

// fillsRow reports whether a constant may give a row a time from the clock, through a cast or as a document.
func (c *Catalog) fillsRow(code *routine.Code, t routine.ClockText) bool {
	if clockField.MatchString(t.Text) {
		return (code.ReadsRecords() || code.Fields != nil) &&
			slices.ContainsFunc(code.Types, func(name routine.Name) bool { return c.namesTime(name.Name) || c.timedRow(name.Name) != nil })
	}
	if clockPair.MatchString(t.Text) && code.ReadsRecords() {
		return true
	}
	row := c.timedRow(t.Type)
	if row == nil {
		return false
	}
	pieces, _ := c.CutAtClock(row.OID, t.Text)
	return slices.ContainsFunc(pieces, func(p Piece) bool { return p.Clock })
}

// timedRow returns a composite type of this name that holds a time, or nil.
func (c *Catalog) timedRow(name string) *Type {
	for _, t := range c.types {
		if t.Name == name && t.Kind == Composite && c.ReadsClock(t.OID) {
			return t
		}
	}
	return nil
}

// countTypes counts the types that the code suggests for a constant: those that read the clock, and the others.
func (c *Catalog) countTypes(code *routine.Code, f *Function, t routine.ClockText) (times, others int) {
	const voidOID = 2278
	count := func(readsClock bool) {
		if readsClock {
			times++
		} else {
			others++
		}
	}
	if t.Type != "" {
		count(c.namesTime(t.Type))
		return times, others
	}
	if t.Result && f != nil && !f.Trigger && c.BaseType(f.Result) < FirstUserOID && f.Result != pgtype.RecordOID && f.Result != voidOID {
		count(c.ReadsClock(f.Result))
	}
	name := cmp.Or(t.Beside.Field, t.Beside.Name)
	for _, declared := range code.Variables[name] {
		if words, _ := routine.Words(declared); !strings.Contains(declared, "%") {
			count(slices.ContainsFunc(words, func(w routine.Word) bool { return c.namesTime(w.Text) }))
		}
	}
	if f != nil && name != "" {
		for i, a := range f.Arguments {
			if a.Name == name || name == "$"+strconv.Itoa(i+1) {
				count(c.ReadsClock(a.Type))
			}
		}
	}
	if times+others > 0 {
		return times, others
	}
	for _, r := range c.relations {
		if i := r.ColumnIndex(name); i >= 0 {
			count(c.ReadsClock(r.Columns[i].Type))
		}
	}
	return times, others
}

func (c *Catalog) namesTime(name string) bool {
	return slices.ContainsFunc(c.typesNamed(routine.TypeRef{Name: name}), c.OnlyTimes)
}

// mayCastToTime reports whether code may cast text to a time, which shards do with the transaction's clock.
func (c *Catalog) mayCastToTime(code *routine.Code, f *Function) bool {
	casts := func(name string) bool { return name != "date" && c.namesTime(name) }
	return typing{c, code, f}.castsToDate() || slices.ContainsFunc(code.Types, func(t routine.Name) bool { return casts(t.Name) }) ||
		slices.ContainsFunc(code.Calls, func(call routine.Call) bool { return !call.Field && casts(call.Name.Name) })
}

// Piece is a part of a value's text.
type Piece struct {
	Text string
	// Clock says that it is a time that mentions the clock.
	Clock bool
}

// CutAtClock cuts the text of a value into pieces that together mean the same. It reports
// false if it cannot tell the times from other text, as in an array of rows.
func (c *Catalog) CutAtClock(oid uint32, text string) (pieces []Piece, ok bool) {
	if !c.ReadsClock(oid) || !MentionsClock(text) {
		return []Piece{{Text: text}}, true
	}
	if c.OnlyTimes(oid) {
		return []Piece{{text, true}}, true
	}
	t := c.TypeByOID(c.BaseType(oid))
	fields, ok := splitRow(strings.TrimSpace(text))
	if !ok || t.Kind != Composite || len(fields) != len(t.Fields) {
		return nil, false
	}
	escape := strings.NewReplacer(`\`, `\\`, `"`, `""`)
	separator := "("
	for i, field := range fields {
		pieces = append(pieces, Piece{Text: separator})
		separator = ","
		if field == nil {
			continue
		}
		inner, ok := c.CutAtClock(t.Fields[i], string(field))
		if !ok {
			return nil, false
		}
		pieces = append(pieces, Piece{Text: `"`})
		for _, piece := range inner {
			pieces = append(pieces, Piece{escape.Replace(piece.Text), piece.Clock})
		}
		pieces = append(pieces, Piece{Text: `"`})
	}
	return append(pieces, Piece{Text: ")"}), true
}

// An array of rows as PostgreSQL prints it has each row in quotes.
var (
	quotedElement = regexp.MustCompile(`(?s)"((?:[^"\\]|\\.)*)"`)
	arrayOutline  = regexp.MustCompile(`^((\[-?\d+:-?\d+\])+=)?([{},]|NULL)*$`)
	escapedByte   = regexp.MustCompile(`(?s)\\(.)`)
)

// MayTakeClock is MentionsClock for the text of a value, of which only the times count if they can be told from the rest.
func (c *Catalog) MayTakeClock(oid uint32, text string) bool {
	if !c.ReadsClock(oid) || !MentionsClock(text) {
		return false
	}
	t := c.TypeByOID(c.BaseType(oid))
	switch {
	case t == nil || c.OnlyTimes(oid) || !utf8.ValidString(text):
	case t.Kind == Composite:
		fields, ok := splitRow(strings.TrimSpace(text))
		takes := !ok || len(fields) != len(t.Fields)
		for i := 0; !takes && i < len(fields); i++ {
			takes = c.MayTakeClock(t.Fields[i], string(fields[i]))
		}
		return takes
	case t.Kind == Array && !strings.Contains(quotedElement.ReplaceAllString(text, `"`), `""`) && arrayOutline.MatchString(quotedElement.ReplaceAllString(text, "")):
		return slices.ContainsFunc(quotedElement.FindAllStringSubmatch(text, -1), func(element []string) bool {
			return c.MayTakeClock(t.Element, escapedByte.ReplaceAllString(element[1], "$1"))
		})
	}
	return true
}

// splitRow reads the text of a row as PostgreSQL does, where quotes may stand anywhere in a field. A field that is NULL is nil.
func splitRow(text string) (fields [][]byte, ok bool) {
	if !strings.HasPrefix(text, "(") {
		return nil, false
	}
	var field []byte
	quoted := false
	for i := 1; i < len(text); i++ {
		switch c, last := text[i], i == len(text)-1; {
		case !quoted && c == ')':
			return append(fields, field), last
		case !quoted && c == ',':
			fields, field = append(fields, field), nil
		case !last && (c == '\\' || quoted && c == '"' && text[i+1] == '"'):
			i++
			field = append(field, text[i])
		case c == '"':
			quoted = !quoted
			if field == nil {
				field = []byte{}
			}
		default:
			field = append(field, c)
		}
	}
	return nil, false
}

// OwnClockRefusal is the error for text that CutAtClock cannot cut.
func OwnClockRefusal(text string) error {
	return sqlerr.Unsupported("Use now() or CURRENT_DATE, or cast it to its own type, as in 'now'::timestamptz or 'now'::text.",
		"%.100q may hold a time that each shard would take from its own clock", text)
}
