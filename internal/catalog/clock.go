package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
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

func (c *Catalog) holds(oid uint32, builtins []uint32) bool {
	t := c.TypeByOID(oid)
	if t == nil {
		return slices.Contains(builtins, oid)
	}
	return c.holds(t.Element, builtins) || slices.ContainsFunc(t.Fields, func(field uint32) bool { return c.holds(field, builtins) })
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
