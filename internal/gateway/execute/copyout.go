package execute

import (
	"bytes"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// What starts and ends COPY data in binary format.
const (
	binaryCopyHeader  = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	binaryCopyTrailer = "\xff\xff"
)

// copyOut joins the shards' COPY TO streams, with one start, header, trailer and end.
type copyOut struct {
	parts  *partSet
	format *plan.CopyFormat
	// begun says which parts have sent data.
	begun                       []bool
	announced, headed, finished bool
}

func newCopyOut(parts *partSet, format *plan.CopyFormat) *copyOut {
	return &copyOut{parts: parts, format: format, begun: make([]bool, parts.to-parts.from)}
}

func (c *copyOut) next() ([]byte, error) {
	for !c.finished {
		messages, part, err := c.parts.any()
		if err != nil {
			return nil, err
		}
		if messages == nil {
			c.finished = true
			return appendCopyEnd(nil, c.format.Binary, c.headed), nil
		}
		if messages = c.filter(messages, &c.begun[part-c.parts.from]); len(messages) > 0 {
			return messages, nil
		}
	}
	return nil, nil
}

// filter drops, in place, what the client has had already or gets at the end.
func (c *copyOut) filter(messages []byte, begun *bool) []byte {
	kept, run := messages[:0], 0
	for at := 0; at < len(messages); {
		m := pgwire.Message(messages[at : at+pgwire.Size(messages[at:])])
		at += len(m)
		if edited := c.edit(m, begun); len(edited) != len(m) {
			kept, run = append(append(kept, messages[run:at-len(m)]...), edited...), at
		}
	}
	if run == 0 {
		return messages
	}
	return append(kept, messages[run:]...)
}

// edit returns what to keep of m.
func (c *copyOut) edit(m pgwire.Message, begun *bool) []byte {
	first := m.Type() == copyData && !*begun
	switch {
	case m.Type() == copyDone, m.Type() == copyOutResponse && c.announced:
		return nil
	case m.Type() == copyOutResponse:
		c.announced = true
	case m.Type() != copyData:
	case c.format.Binary:
		// The header shares a message with the first row, or with the trailer.
		row := m.Body()
		if *begun = true; first {
			row = row[len(binaryCopyHeader):]
		}
		if string(row) == binaryCopyTrailer {
			return nil
		}
		if first && c.headed {
			return pgwire.Append(nil, copyData, row)
		}
		c.headed = true
	case first && c.format.Header:
		if *begun = true; c.headed {
			return nil
		}
		c.headed = true
	}
	return m
}

func appendCopyEnd(b []byte, isBinary, headed bool) []byte {
	switch {
	case isBinary && headed:
		b = pgwire.Append(b, copyData, []byte(binaryCopyTrailer))
	case isBinary:
		b = pgwire.Append(b, copyData, []byte(binaryCopyHeader+binaryCopyTrailer))
	}
	return pgwire.Append(b, copyDone, nil)
}

// appendCopyResponse appends a CopyInResponse or CopyOutResponse.
func appendCopyResponse(b []byte, kind byte, isBinary bool, columns int) []byte {
	b, start := pgwire.Begin(b, kind)
	b = binary.BigEndian.AppendUint16(append(b, appendFormat(nil, isBinary)[1]), uint16(columns))
	for range columns {
		b = appendFormat(b, isBinary)
	}
	return pgwire.End(b, start)
}

// copyEncoder writes rows as COPY TO would.
type copyEncoder struct {
	rows   stream
	format *plan.CopyEncoding
	// special marks the bytes that need an escape or quotes.
	special                     [256]bool
	announced, headed, finished bool
	values                      [][]byte
	out                         []byte
}

// controls have the escapes in controlEscapes.
const controls, controlEscapes = "\b\f\n\r\t\v", "bfnrtv"

func newCopyEncoder(rows stream, format *plan.CopyEncoding) *copyEncoder {
	c := &copyEncoder{rows: rows, format: format}
	special := []byte(controls + `\`)
	if format.CSV {
		special = []byte{'\n', '\r', format.Quote}
	}
	for _, b := range append(special, format.Delimiter) {
		c.special[b] = true
	}
	return c
}

func (c *copyEncoder) next() ([]byte, error) {
	if c.finished {
		return nil, nil
	}
	messages, err := c.rows.next()
	if err != nil {
		return nil, err
	}
	if c.out = c.out[:0]; !c.announced {
		c.announce()
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		switch {
		case m.Type() != dataRow:
			c.out = append(c.out, m...)
		case c.format.Binary:
			out, start := pgwire.Begin(c.out, copyData)
			if !c.headed {
				out, c.headed = append(out, binaryCopyHeader...), true
			}
			c.out = pgwire.End(append(out, m.Body()...), start)
		default:
			c.values, _, _ = pgwire.CutValues(c.values[:0], m.Body())
			c.appendLine(c.values, c.format.ForceQuote)
		}
	}
	if c.finished = messages == nil; c.finished {
		c.out = appendCopyEnd(c.out, c.format.Binary, c.headed)
	}
	return c.out, nil
}

func (c *copyEncoder) announce() {
	c.out, c.announced = appendCopyResponse(c.out, copyOutResponse, c.format.Binary, len(c.format.Names)), true
	if c.format.Header {
		names := make([][]byte, len(c.format.Names))
		for i, name := range c.format.Names {
			names[i] = []byte(name)
		}
		c.appendLine(names, nil)
	}
}

func (c *copyEncoder) appendLine(values [][]byte, forceQuote []bool) {
	out, start := pgwire.Begin(c.out, copyData)
	for i, value := range values {
		if i > 0 {
			out = append(out, c.format.Delimiter)
		}
		switch {
		case value == nil:
			out = append(out, c.format.Null...)
		case !c.format.CSV:
			out = c.appendEscaped(out, value)
		case i < len(forceQuote) && forceQuote[i] || c.firstSpecial(value) >= 0 ||
			string(value) == c.format.Null || len(values) == 1 && string(value) == `\.`:
			out = c.appendQuoted(out, value)
		default:
			out = append(out, value...)
		}
	}
	c.out = pgwire.End(append(out, '\n'), start)
}

func (c *copyEncoder) firstSpecial(value []byte) int {
	for i, b := range value {
		if c.special[b] {
			return i
		}
	}
	return -1
}

func (c *copyEncoder) appendEscaped(out, value []byte) []byte {
	for i := c.firstSpecial(value); i >= 0; i = c.firstSpecial(value) {
		b := value[i]
		if control := bytes.IndexByte([]byte(controls), b); control >= 0 {
			b = controlEscapes[control]
		}
		out, value = append(append(out, value[:i]...), '\\', b), value[i+1:]
	}
	return append(out, value...)
}

func (c *copyEncoder) appendQuoted(out, value []byte) []byte {
	out = append(out, c.format.Quote)
	for _, b := range value {
		if b == c.format.Quote || b == c.format.Escape {
			out = append(out, c.format.Escape)
		}
		out = append(out, b)
	}
	return append(out, c.format.Quote)
}
