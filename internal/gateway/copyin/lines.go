package copyin

import (
	"bytes"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const codeBadFormat = "22P04"

// lineEnd is the input's style of line end, which its first line fixes.
type lineEnd byte

const (
	undecided lineEnd = iota
	newline
	carriageReturn
	both
)

// row is one row of input, as offsets into it.
type row struct {
	// size includes the line end, and body does not. Size is zero if more input is needed.
	size, body int
	// newlines and returns count those characters inside CSV quotes.
	newlines, returns int
	// final says that PostgreSQL would read no further.
	final bool
	// draws says that its shard gives it a sequence's value.
	draws bool
}

// lines returns by how much r raises PostgreSQL's line number, for a reader that knows this style.
func (r row) lines(style lineEnd) int {
	if style == newline {
		return 1 + r.newlines
	}
	return 1 + r.returns
}

// lineScanner finds the rows of text and CSV input. It has to reject mixed line
// ends itself, because each shard would take its style from its own first row.
type lineScanner struct {
	format  *Format
	charset charset
	style   lineEnd
}

// next returns the row that starts b. If eof, no input follows b.
func (s *lineScanner) next(b []byte, eof bool) (row, error) {
	if r, ok := s.plain(b); ok {
		return r, nil
	}
	if s.format.Kind == CSV {
		return s.csv(b, eof)
	}
	return s.text(b, eof)
}

// plain is the fast path, for a row without quotes, escapes or stray returns.
func (s *lineScanner) plain(b []byte) (row, bool) {
	if s.style != newline && s.style != both {
		return row{}, false
	}
	body := bytes.IndexByte(b, '\n')
	r := row{size: body + 1, body: body}
	if body <= 0 || s.style == both && b[body-1] != '\r' {
		return r, false
	}
	if s.style == both {
		r.body--
	}
	special := byte('\\')
	if s.format.Kind == CSV {
		special = s.format.Quote
	}
	line := b[:r.body]
	return r, b[0] != '\\' && bytes.IndexByte(line, special) < 0 && bytes.IndexByte(line, '\r') < 0
}

func (s *lineScanner) text(b []byte, eof bool) (row, error) {
	for i := 0; i < len(b); i++ {
		switch c := b[i]; {
		case c == '\r' || c == '\n':
			return s.endLine(row{body: i}, b, eof)
		case c == '\\' && i+1 < len(b) && b[i+1] == '.':
			if len(b) < i+4 && !eof {
				return row{}, nil
			}
			size, err := s.endMarker(b[i:])
			if size == 0 && err == nil {
				err = sqlerr.New(codeBadFormat, "end-of-copy marker corrupt")
			}
			return row{size: i + size, body: i, final: true}, err
		case c == '\\':
			if i++; i < len(b) && s.charset.leads(b[i]) {
				i++
			}
		case s.charset.leads(c):
			i++
		}
	}
	return unterminated(row{}, b, eof), nil
}

func (s *lineScanner) csv(b []byte, eof bool) (r row, err error) {
	if s.format.CSVEndMarker && bytes.HasPrefix(b, []byte(`\.`)) {
		if len(b) < 4 && !eof {
			return row{}, nil
		}
		if size, err := s.endMarker(b); size > 0 {
			return row{size: size, final: true}, err
		}
	}
	quote, escape := s.format.Quote, s.format.Escape
	quoted := false
	for i := 0; i < len(b); i++ {
		switch c := b[i]; {
		case c == quote:
			quoted = !quoted
		case quoted && c == escape && i+1 < len(b) && (b[i+1] == quote || b[i+1] == escape):
			i++
		case !quoted && (c == '\r' || c == '\n'):
			r.body = i
			return s.endLine(r, b, eof)
		case c == '\n':
			r.newlines++
		case c == '\r':
			r.returns++
		case s.charset.leads(c):
			i++
		}
	}
	return unterminated(r, b, eof), nil
}

func unterminated(r row, b []byte, eof bool) row {
	if !eof {
		return row{}
	}
	r.size, r.body, r.final = len(b), len(b), true
	return r
}

// endLine completes r, whose body is followed by a return or a newline.
func (s *lineScanner) endLine(r row, b []byte, eof bool) (row, error) {
	r.size = r.body + 1
	found := newline
	if b[r.body] == '\r' {
		found = carriageReturn
		if s.style == undecided || s.style == both {
			if r.size == len(b) && !eof {
				return row{}, nil
			}
			if r.size < len(b) && b[r.size] == '\n' {
				found, r.size = both, r.size+1
			}
		}
	}
	if s.style != undecided && s.style != found {
		return r, s.strayLineEnd(found)
	}
	s.style = found
	return r, nil
}

func (s *lineScanner) strayLineEnd(found lineEnd) error {
	name, escape := "carriage return", `\r`
	if found == newline {
		name, escape = "newline", `\n`
	}
	if s.format.Kind == CSV {
		e := sqlerr.New(codeBadFormat, "unquoted %s found in data", name)
		e.Hint = "Use quoted CSV field to represent " + name + "."
		return e
	}
	e := sqlerr.New(codeBadFormat, "literal %s found in data", name)
	e.Hint = `Use "` + escape + `" to represent ` + name + "."
	return e
}

// endMarker returns the size of the \. that starts b and its line end, or zero if none follows.
func (s *lineScanner) endMarker(b []byte) (size int, err error) {
	mismatch := sqlerr.New(codeBadFormat, "end-of-copy marker does not match previous newline style")
	size = 2
	if s.style == both {
		if len(b) > size && b[size] == '\n' {
			return 0, mismatch
		}
		if len(b) <= size || b[size] != '\r' {
			return 0, nil
		}
		size++
	}
	if len(b) <= size || b[size] != '\r' && b[size] != '\n' {
		return 0, nil
	}
	if s.style != undecided && (b[size] == '\r') != (s.style == carriageReturn) {
		return size + 1, mismatch
	}
	return size + 1, nil
}
