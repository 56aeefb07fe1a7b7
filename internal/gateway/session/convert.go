package session

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/nested"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// One conversion takes about this many values or bytes.
const convertValues, convertBytes = 4096, 256 << 10

// spellingSettings decide the text of spelledTypes, and of the types that hold dates.
var (
	spellingSettings = []string{"datestyle", "intervalstyle", "timezone", "bytea_output", "lc_monetary"}
	spelledTypes     = []uint32{pgtype.IntervalOID, pgtype.IntervalArrayOID, pgtype.ByteaOID, pgtype.ByteaArrayOID, moneyOID, moneyArrayOID}
)

const moneyOID, moneyArrayOID = 790, 791

// A paused portal's rows were made before they are fetched, when the client may want other formats, or
// have other settings. They are then read under the settings that made them, and written under the present ones.

// converter changes the formats of rows. Only PostgreSQL knows all types, so the rows go to it as parameters.
type converter struct {
	session *session
	under   *settings.Values
	sink    func([]byte) error
	// types is nil if nothing needs converting.
	types    []uint32
	from, to pgwire.Formats
	values   []byte
	rows     int
	// nested are the columns that hold domains. They are converted first, and then pass as they are.
	nested []nestedColumn
}

type nestedColumn struct {
	index int
	oid   uint32
	from  int16
}

func sameFormats(p *portal, a, b pgwire.Formats) bool {
	for i := range columnCount(p.statement.row) {
		if a.At(i) != b.At(i) {
			return false
		}
	}
	return true
}

// unspelled returns formats with binary for the columns whose text depends on settings.
func (s *session) unspelled(p *portal, formats pgwire.Formats) (all pgwire.Formats) {
	cat := s.env.Catalog
	for i, column := range columns(p.statement.row) {
		all = pgwire.AppendFormat(all, formats.At(i) != 0 || cat.HoldsDates(column.DataTypeOID) || cat.Holds(column.DataTypeOID, spelledTypes...))
	}
	return all
}

// spellsExactly reports whether text reads back as the value that it was made from. A zone's abbreviation may not.
func (s *session) spellsExactly() bool {
	style, _ := s.known(s.settings.Current, "datestyle")
	return strings.HasPrefix(style, "ISO")
}

// take gives sink up to want of a portal's rows, in the given formats and as the present settings spell them.
func (s *session) take(p *portal, want int64, to pgwire.Formats, sink func([]byte) error) (int64, error) {
	if err := s.checkBasis(p, want); err != nil {
		return 0, err
	}
	now, from := s.settings.Current, p.carried
	if p.settings == nil { // the session has made the rows
		from = p.formats
	}
	exact, then := from, cmp.Or(p.settings, now)
	if then != now && slices.ContainsFunc(spellingSettings, func(name string) bool { return !s.sameSetting(name, then, now) }) {
		exact = s.unspelled(p, from)
	} else if sameFormats(p, from, to) {
		return p.rows.take(want, sink)
	}
	if p.computesAtFetch(want) && !s.spellsExactly() && !sameFormats(p, from, s.unspelled(p, from)) {
		return 0, sqlerr.Unsupported("Set DateStyle before declaring the cursor.", "this cursor's rows cannot change their format under a DateStyle other than ISO")
	}
	write := s.newConverter(p, now, exact, to, sink)
	read := s.newConverter(p, then, from, exact, write.add)
	n, err := p.rows.take(want, read.add)
	if err == nil {
		err = read.flush()
	}
	if err == nil {
		err = write.flush()
	}
	return n, err
}

func (s *session) newConverter(p *portal, under *settings.Values, from, to pgwire.Formats, sink func([]byte) error) *converter {
	c := &converter{session: s, under: under, sink: sink, to: to}
	if sameFormats(p, from, to) {
		return c
	}
	for i, column := range columns(p.statement.row) {
		format := from.At(i)
		if format != to.At(i) && nested.HoldsDomain(s.env.Catalog, column.DataTypeOID) {
			c.nested, format = append(c.nested, nestedColumn{i, column.DataTypeOID, format}), to.At(i)
		}
		switch c.from = pgwire.AppendFormat(c.from, format != 0); {
		case format != to.At(i):
			c.types = append(c.types, column.DataTypeOID)
		case format == 0: // the other columns pass as they are
			c.types = append(c.types, pgtype.TextOID)
		default:
			c.types = append(c.types, pgtype.ByteaOID)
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
		err = c.addRow(m.Body()[2:])
	}
	return err
}

func (c *converter) addRow(values []byte) error {
	c.values = append(c.values, values...)
	if c.rows++; c.rows*len(c.types) >= convertValues || len(c.values) >= convertBytes {
		return c.flush()
	}
	return nil
}

// convertNested changes the nested columns in c.values.
func (c *converter) convertNested() error {
	var values [][]byte
	for rest := c.values; len(rest) > 0; {
		var value []byte
		value, rest, _ = pgwire.CutValue(rest) // a shard has written them
		values = append(values, value)
	}
	for _, column := range c.nested {
		opener, opened := nested.Opener{Catalog: c.session.env.Catalog}, map[int]*nested.Value{}
		for i := column.index; i < len(values); i += len(c.types) {
			var err error
			if opened[i], err = opener.Open(column.oid, column.from, values[i]); err != nil {
				return err
			}
		}
		for oid, plain := range opener.Plain {
			if err := c.convertPlain(oid, column.from != 0, plain); err != nil {
				return err
			}
		}
		for i, v := range opened {
			values[i] = v.Close(c.to.At(column.index))
		}
	}
	c.values = nil
	for _, value := range values {
		c.values = pgwire.AppendValue(c.values, value)
	}
	return nil
}

// convertPlain gives values of one type the other format.
func (c *converter) convertPlain(oid uint32, areBinary bool, values []*nested.Value) error {
	done := 0
	each := converter{
		session: c.session, under: c.under, types: []uint32{oid},
		from: pgwire.AppendFormat(nil, areBinary), to: pgwire.AppendFormat(nil, !areBinary),
		sink: func(row []byte) error {
			values[done].Plain = pgwire.FirstValue(row)
			done++
			return nil
		},
	}
	for _, v := range values {
		if err := each.addRow(pgwire.AppendValue(nil, v.Plain)); err != nil {
			return err
		}
	}
	return each.flush()
}

func (c *converter) flush() error {
	if c.rows == 0 {
		return nil
	}
	if c.nested != nil {
		if err := c.convertNested(); err != nil {
			return err
		}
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

	statement := shardwire.Statement{SQL: string(sql) + ")", ParamTypes: types, Bind: bind, Options: shardwire.Once}
	if !slices.ContainsFunc(c.types, func(oid uint32) bool { return oid >= catalog.FirstUserOID }) { // a range's subtype may be a domain, whose check may run anything
		statement.Access = shardwire.Harmless
	}
	messages, err := c.ask(statement)
	if err != nil && sqlerr.From(err).Code == sqlerr.CodeUnsupported && (slices.Contains(c.types, pgtype.RecordOID) || slices.Contains(c.types, pgtype.RecordArrayOID)) {
		return sqlerr.Unsupported("Declare the cursor BINARY if it is fetched so, or cast the row to a named type.", "an anonymous row cannot be fetched in another format than it was made in")
	}
	for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == 'D' {
			err = c.sink(m)
		}
	}
	return err
}

// ask goes through a transaction that may hold a lock for which a domain's check would wait, or know types that others do not.
func (c *converter) ask(statement shardwire.Statement) ([]byte, error) {
	s := c.session
	if s.tx.private == nil && (statement.Access.NoCode() || !s.started()) {
		return s.ask(0, c.under, statement)
	}
	defer s.useSettings(c.under)()
	s.join(s.level())
	if statement.Access.NoCode() {
		return s.askOwnBackend(statement)
	}
	return s.env.Ask(0, statement)
}
