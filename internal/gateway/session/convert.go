package session

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// One conversion takes about this many values or bytes.
const convertValues, convertBytes = 4096, 256 << 10

// converter changes the formats of a cursor's rows, for a FETCH that wants others than the
// cursor was started with. Only PostgreSQL knows all types, so the rows go to it as parameters.
type converter struct {
	session *session
	sink    func([]byte) error
	// types is nil if nothing needs converting.
	types    []uint32
	from, to pgwire.Formats
	values   []byte
	rows     int
}

func sameFormats(p *portal, formats pgwire.Formats) bool {
	for i := range columnCount(p.statement.row) {
		if p.formats.At(i) != formats.At(i) {
			return false
		}
	}
	return true
}

func (s *session) newConverter(cursor *portal, to pgwire.Formats, sink func([]byte) error) *converter {
	c := &converter{session: s, sink: sink, from: cursor.formats, to: to}
	if !sameFormats(cursor, to) {
		for _, column := range columns(cursor.statement.row) {
			c.types = append(c.types, column.DataTypeOID)
		}
	}
	return c
}

func (c *converter) add(messages []byte) (err error) {
	if c.types == nil {
		return c.sink(messages)
	}
	for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != 'D' {
			err = c.sink(m)
			continue
		}
		c.values = append(c.values, m.Body()[2:]...)
		if c.rows++; c.rows*len(c.types) >= convertValues || len(c.values) >= convertBytes {
			err = c.flush()
		}
	}
	return err
}

func (c *converter) flush() error {
	if c.rows == 0 {
		return nil
	}
	count := c.rows * len(c.types)
	sql, bind := []byte("VALUES ("), binary.BigEndian.AppendUint16(nil, uint16(count))
	var types []uint32
	for i := range count {
		column := i % len(c.types)
		switch {
		case column > 0:
			sql = append(sql, ',')
		case i > 0:
			sql = append(sql, "),("...)
		}
		sql = strconv.AppendInt(append(sql, '$'), int64(i+1), 10)
		types = append(types, c.types[column])
		bind = binary.BigEndian.AppendUint16(bind, uint16(c.from.At(column)))
	}
	bind = append(binary.BigEndian.AppendUint16(bind, uint16(count)), c.values...)
	bind = append(binary.BigEndian.AppendUint16(bind, uint16(c.to.Len())), c.to...)
	c.values, c.rows = c.values[:0], 0

	s := c.session
	statement := shardwire.Statement{SQL: string(sql) + ")", ParamTypes: types, Bind: bind, Options: shardwire.Once}
	if !slices.ContainsFunc(c.types, func(oid uint32) bool { return oid >= catalog.FirstUserOID }) { // a domain's check may run anything
		statement.Access = shardwire.Harmless
	}
	messages, err := s.ask(0, s.settings.Current, statement)
	for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == 'D' {
			err = c.sink(m)
		}
	}
	return err
}
