package frontend

import (
	"bytes"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// cursor reads fields off a message body. After the first problem it yields zero values.
type cursor struct {
	rest    []byte
	problem string
}

func (c *cursor) fail(problem string) {
	if c.problem == "" {
		c.rest, c.problem = nil, problem
	}
}

func (c *cursor) take(n int) []byte {
	if n < 0 || n > len(c.rest) {
		c.fail("insufficient data left in message")
		return nil
	}
	b := c.rest[:n:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) text() []byte {
	before, after, ok := bytes.Cut(c.rest, []byte{0})
	if !ok {
		c.fail("invalid string in message")
		return nil
	}
	c.rest = after
	return before
}

func (c *cursor) count() int {
	if b := c.take(2); len(b) == 2 {
		return int(binary.BigEndian.Uint16(b))
	}
	return 0
}

func (c *cursor) int32() int {
	if b := c.take(4); len(b) == 4 {
		return int(int32(binary.BigEndian.Uint32(b)))
	}
	return 0
}

func (c *cursor) end() error {
	if len(c.rest) > 0 {
		c.fail("invalid message format")
	}
	if c.problem != "" {
		return sqlerr.New(sqlerr.CodeProtocol, "%s", c.problem)
	}
	return nil
}

// DecodeText decodes the body of a Query or CopyFail.
func DecodeText(body []byte) ([]byte, error) {
	c := cursor{rest: body}
	text := c.text()
	return text, c.end()
}

// Parse is a Parse message.
type Parse struct {
	Name, SQL []byte
	Types     []uint32
}

// DecodeParse decodes the body of a Parse.
func DecodeParse(body []byte) (Parse, error) {
	c := cursor{rest: body}
	p := Parse{Name: c.text(), SQL: c.text()}
	for types := c.take(4 * c.count()); len(types) > 0; types = types[4:] {
		p.Types = append(p.Types, binary.BigEndian.Uint32(types))
	}
	return p, c.end()
}

// Arguments is the part of a Bind after its two names.
type Arguments struct {
	// Raw is all of it, as sent.
	Raw                         []byte
	ParamFormats, ResultFormats pgwire.Formats
	// Count is the number of parameters.
	Count  int
	values []byte
}

// Value returns parameter i, or nil for NULL.
func (a Arguments) Value(i int) []byte {
	c := cursor{rest: a.values}
	var value []byte
	for range i + 1 {
		value = c.value()
	}
	return value
}

// WithResultFormats returns a.Raw with other result formats.
func (a Arguments) WithResultFormats(f pgwire.Formats) []byte {
	b := []byte{0, 0, 0, 0}
	if len(a.Raw) > 0 {
		b = bytes.Clone(a.Raw[:len(a.Raw)-len(a.ResultFormats)-2])
	}
	return pgwire.AppendFormats(b, f)
}

func (c *cursor) value() []byte {
	if n := c.int32(); n != -1 {
		return c.take(n)
	}
	return nil
}

// DecodeArguments decodes the part of a Bind after its two names. Empty input means no parameters and text results.
func DecodeArguments(raw []byte) (Arguments, error) {
	if len(raw) == 0 {
		return Arguments{}, nil
	}
	c := cursor{rest: raw}
	a := Arguments{Raw: raw}
	a.ParamFormats = c.take(2 * c.count())
	a.Count = c.count()
	a.values = c.rest
	for i := 0; i < a.Count && c.problem == ""; i++ {
		c.value()
	}
	a.ResultFormats = c.take(2 * c.count())
	if err := c.end(); err != nil {
		return Arguments{}, err
	}
	if n := a.ParamFormats.Len(); n > 1 && n != a.Count {
		return Arguments{}, sqlerr.New(sqlerr.CodeProtocol, "bind message has %d parameter formats but %d parameters", n, a.Count)
	}
	for _, formats := range [...]pgwire.Formats{a.ParamFormats, a.ResultFormats} {
		for i := range formats.Len() {
			if code := formats.At(i); code != 0 && code != 1 {
				return Arguments{}, sqlerr.New("22023", "unsupported format code: %d", code)
			}
		}
	}
	return a, nil
}

// DecodeBind splits the body of a Bind into its two names and the input of DecodeArguments.
func DecodeBind(body []byte) (portal, statement, arguments []byte, err error) {
	c := cursor{rest: body}
	portal, statement = c.text(), c.text()
	arguments = c.take(max(1, len(c.rest)))
	return portal, statement, arguments, c.end()
}

// DecodeTarget decodes the body of a Describe or Close. A valid kind is 'S' or 'P'.
func DecodeTarget(body []byte) (kind byte, name []byte, err error) {
	c := cursor{rest: body}
	if b := c.take(1); len(b) == 1 {
		kind = b[0]
	}
	name = c.text()
	return kind, name, c.end()
}

// DecodeExecute decodes the body of an Execute. A limit of zero means all rows.
func DecodeExecute(body []byte) (portal []byte, limit int, err error) {
	c := cursor{rest: body}
	portal, limit = c.text(), max(0, c.int32())
	return portal, limit, c.end()
}

// DecodeFunctionCall decodes the body of a FunctionCall. It gives the rest as the Arguments of a Bind, in new memory.
func DecodeFunctionCall(body []byte) (oid uint32, a Arguments, err error) {
	c := cursor{rest: body}
	oid = uint32(c.int32())
	values := c.take(len(c.rest) - 2)
	resultFormat := c.take(2)
	if err := c.end(); err != nil {
		return 0, Arguments{}, err
	}
	a, err = DecodeArguments(pgwire.AppendFormats(bytes.Clone(values), resultFormat))
	return oid, a, err
}
