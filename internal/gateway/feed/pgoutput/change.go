package pgoutput

import (
	"bytes"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
)

const idSize = 16

// A filter's digit has a bit for each row that passes it.
const newPasses, oldPasses = 1, 2

// Change is a line that pg_sluice.capture has written.
type Change struct {
	// Action is I, U, D or T.
	Action byte
	// Layout is the id of its table's.
	Layout []byte
	// digits has one for each of the layout's filters or, for T, the options.
	digits []byte
	// An update has old only if its key has changed, or is the whole row.
	old, new row
}

// row has the text of each column. NULL is nil.
type row [][]byte

// ParseChange reads a line. The Change may refer to it.
func ParseChange(line []byte) (c Change, err error) {
	head, rest, found := bytes.Cut(line, []byte{' '})
	if !found || len(head) < 1+idSize {
		return c, entry.ErrMalformed
	}
	c = Change{Action: head[0], Layout: head[1 : 1+idSize], digits: head[1+idSize:]}
	var rows []row
	for len(rest) > 0 {
		var r row
		if r, rest, err = cutRow(rest); err != nil {
			return c, err
		}
		rows = append(rows, r)
	}
	switch {
	case c.Action == 'T' && len(rows) == 0 && len(c.digits) == 1:
	case c.Action == 'D' && len(rows) == 1:
		c.old = rows[0]
	case (c.Action == 'I' || c.Action == 'U') && len(rows) == 1:
		c.new = rows[0]
	case c.Action == 'U' && len(rows) == 2:
		c.old, c.new = rows[0], rows[1]
	default:
		err = entry.ErrMalformed
	}
	return c, err
}

// cutRow reads a composite value as PostgreSQL prints it.
func cutRow(text []byte) (r row, rest []byte, err error) {
	for opener := byte('('); len(text) > 1 && text[0] == opener; opener = ',' {
		var value []byte
		value, text = cutField(text[1:])
		if r = append(r, value); len(text) > 0 && text[0] == ')' {
			return r, text[1:], nil
		}
	}
	return nil, nil, entry.ErrMalformed
}

func cutField(text []byte) (value, rest []byte) {
	if text[0] != '"' {
		end := max(bytes.IndexAny(text, ",)"), 0)
		if end > 0 {
			value = text[:end]
		}
		return value, text[end:]
	}
	value = []byte{}
	for text = text[1:]; ; text = text[2:] {
		special := bytes.IndexAny(text, `"\`)
		if special < 0 {
			return nil, nil
		}
		value, text = append(value, text[:special]...), text[special:]
		if doubled := len(text) > 1 && text[1] == text[0]; !doubled {
			return value, text[1:]
		}
		value = append(value, text[0])
	}
}
