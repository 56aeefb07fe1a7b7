// Package pgoutput turns the change feed's log into the messages of PostgreSQL's output plugin of that name. It does no I/O.
package pgoutput

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// Epoch is where PostgreSQL's times begin, in Unix microseconds.
const Epoch = 946_684_800_000_000

// firstUnknownType is the lowest OID of a type that a consumer must be told of.
const firstUnknownType = 10_000

// maxRoutes bounds what an Encoder remembers of layouts. Past it they are read again.
const maxRoutes = 10_000

var order = binary.BigEndian

// Encoder serves one consumer.
type Encoder struct {
	Publications []string
	// From leaves out the transactions that commit before it.
	From wal.LSN
	// Layout returns the one with an id.
	Layout func(id string) (*Layout, error)
	// Gap says whether to go on past one that a publication has had; see 5_feed_gaps.sql.
	Gap func(publication, gap string) error
	// Emit takes each message, which is valid only during the call, with the position to be given for it.
	Emit func(at wal.LSN, message []byte)

	routes map[string]*route
	// described has, by the table's OID, the route that the consumer was last told of.
	described map[uint32]*route

	txn entry.Transaction
	// began is the transaction's position. Its Begin goes out only with its first published change, which makes it open.
	began wal.LSN
	open  bool
	// truncation collects the tables of one TRUNCATE, which foreign keys may tie together.
	truncation struct {
		at      wal.LSN
		options byte
		tables  []uint32
	}
	message []byte
}

// Take encodes the entry at a position. Entries before the first Begin are passed over.
func (e *Encoder) Take(at wal.LSN, next entry.Entry) error {
	if txn, ok := next.Begins(); ok {
		e.txn, e.began, e.open = txn, at, false
		return nil
	}
	switch {
	case e.txn.Commit < max(e.From, 1):
		return nil
	case next.Commits():
		e.commit()
		return nil
	case next[0] == 'G':
		if gap, publication, _ := strings.Cut(string(next[1:]), " "); slices.Contains(e.Publications, publication) {
			return e.Gap(publication, gap)
		}
		return nil
	}
	c, err := ParseChange(next)
	if err != nil {
		return err
	}
	r, err := e.route(c.Layout)
	if err != nil {
		return err
	}
	switch action := r.action(&c); action {
	case 0:
	case 'T':
		e.truncate(at, r, c.digits[0]-'0')
	default:
		return e.change(at, r, action, &c)
	}
	return nil
}

func (e *Encoder) route(id []byte) (*route, error) {
	if r := e.routes[string(id)]; r != nil {
		return r, nil
	}
	if e.routes == nil || len(e.routes) >= maxRoutes {
		e.routes, e.described = map[string]*route{}, map[uint32]*route{}
	}
	layout, err := e.Layout(string(id))
	if err != nil {
		return nil, err
	}
	r, err := routeOf(layout, e.Publications)
	e.routes[string(id)] = r
	return r, err
}

func (e *Encoder) emit(at wal.LSN, message []byte) {
	e.Emit(at, message)
	e.message = message[:0]
}

// begin comes before each published change. A consumer must not learn the transaction's real id, so the xid follows from the position.
func (e *Encoder) begin(r *route) {
	if !e.open {
		const firstXid, xids = 3, 1<<32 - 3
		e.open = true
		b := order.AppendUint64(order.AppendUint64(append(e.message, 'B'), uint64(e.txn.Commit)), uint64(e.txn.Time-Epoch))
		e.emit(e.began, order.AppendUint32(b, uint32(firstXid+e.began/entry.Size(0, 0)%xids)))
	}
	if e.described[r.own.OID] == r && e.described[r.shown.OID].showsAs(r) {
		return
	}
	e.described[r.own.OID], e.described[r.shown.OID] = r, r
	if e.describe(&r.shown); r.shown.OID != r.own.OID {
		e.describe(new(r.own.with(r.shown.columnNames())))
	}
}

func (e *Encoder) commit() {
	if e.endTruncation(); e.open {
		b := order.AppendUint64(order.AppendUint64(append(e.message, 'C', 0), uint64(e.txn.Commit)), uint64(e.txn.End()))
		e.emit(e.txn.End(), order.AppendUint64(b, uint64(e.txn.Time-Epoch)))
	}
}

func appendName(b []byte, schema, name string) []byte {
	if schema == "pg_catalog" {
		schema = ""
	}
	return pgwire.AppendString(pgwire.AppendString(b, schema), name)
}

func (e *Encoder) describe(t *Table) {
	for _, c := range t.Columns {
		if c.Type >= firstUnknownType {
			e.emit(0, appendName(order.AppendUint32(append(e.message, 'Y'), c.Type), c.TypeSchema, c.TypeName))
		}
	}
	b := appendName(order.AppendUint32(append(e.message, 'R'), t.OID), t.Schema, t.Name)
	b = order.AppendUint16(append(b, t.Identity...), uint16(len(t.Columns)))
	for _, c := range t.Columns {
		var flags byte
		if c.Key {
			flags = 1
		}
		b = order.AppendUint32(order.AppendUint32(pgwire.AppendString(append(b, flags), c.Name), c.Type), uint32(c.Modifier))
	}
	e.emit(0, b)
}

func (e *Encoder) truncate(at wal.LSN, r *route, options byte) {
	t := &e.truncation
	if options != t.options || slices.Contains(t.tables, r.shown.OID) {
		e.endTruncation()
	}
	e.begin(r)
	t.at, t.options, t.tables = at, options, append(t.tables, r.shown.OID)
}

func (e *Encoder) endTruncation() {
	t := &e.truncation
	if len(t.tables) == 0 {
		return
	}
	b := append(order.AppendUint32(append(e.message, 'T'), uint32(len(t.tables))), t.options)
	for _, oid := range t.tables {
		b = order.AppendUint32(b, oid)
	}
	e.emit(t.at, b)
	t.tables = t.tables[:0]
}

func (e *Encoder) change(at wal.LSN, r *route, action byte, c *Change) error {
	width := max(len(r.own.Columns), 1) // a row of no columns prints as one of a NULL
	if c.old != nil && len(c.old) != width || c.new != nil && len(c.new) != width || action == 'D' && c.old == nil || action != 'D' && c.new == nil {
		return entry.ErrMalformed
	}
	e.endTruncation()
	e.begin(r)
	b := order.AppendUint32(append(e.message, action), r.shown.OID)
	if action != 'I' && c.old != nil {
		kind := byte('K')
		if r.shown.Identity == "f" {
			kind = 'O'
		}
		b = r.appendRow(append(b, kind), c.old, true)
	}
	if action != 'D' {
		b = r.appendRow(append(b, 'N'), c.new, false)
	}
	e.emit(at, b)
	return nil
}

func (r *route) appendRow(b []byte, values row, onlyKey bool) []byte {
	b = order.AppendUint16(b, uint16(len(r.sources)))
	for _, i := range r.sources {
		if values[i] == nil || onlyKey && !r.own.Columns[i].Key {
			b = append(b, 'n')
		} else {
			b = pgwire.AppendValue(append(b, 't'), values[i])
		}
	}
	return b
}
