// Package heat finds the rows most fought over, by Misra and Gries's count, for operators to see.
//
// Only a collision costs anything. The package does no I/O, and its caller serialises all calls on a Counter.
package heat

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	span = 2 * time.Second
	// slots rows are counted at once, which finds any with over that share of a period's collisions.
	slots        = 128
	maxRows      = 10
	maxShownBind = 1024
)

// Counter counts collisions on rows. The zero value is ready.
type Counter struct {
	since   time.Time
	current map[shardwire.Row]*Row
	last    []Row // of the period before
}

// Row is a row with its count for one period.
type Row struct {
	count  int
	period time.Duration
	sample shardwire.Statement
}

// Collide notes that a turn was busy. One of the requests may have a statement that names its row.
func (h *Counter) Collide(turn shardwire.Row, requests ...*shardwire.Request) {
	h.rotate(time.Now())
	row := h.current[turn]
	switch {
	case row == nil && len(h.current) < slots:
		row = new(Row)
		h.current[turn] = row
	case row == nil:
		for turn, other := range h.current {
			if other.count--; other.count == 0 {
				delete(h.current, turn)
			}
		}
		return
	}
	row.count++
	for _, r := range requests {
		if row.sample.SQL != "" {
			return
		}
		if s := r.StatementFor(turn); s != nil {
			row.sample.SQL = s.Shown()
			if len(s.Bind) <= maxShownBind {
				row.sample.ParamTypes, row.sample.Bind = slices.Clone(s.ParamTypes), slices.Clone(s.Bind)
			}
		}
	}
}

func (h *Counter) rotate(now time.Time) {
	period := now.Sub(h.since)
	if period < span {
		return
	}
	h.last = nil
	for _, row := range h.current {
		if row.period = period; period < 10*span {
			h.last = append(h.last, *row)
		}
	}
	slices.SortFunc(h.last, func(a, b Row) int { return cmp.Compare(b.count, a.count) })
	h.since, h.current, h.last = now, map[shardwire.Row]*Row{}, h.last[:min(len(h.last), maxRows)]
}

// Hottest returns the top rows of the last period, which do not change afterwards.
func (h *Counter) Hottest(now time.Time) []Row {
	h.rotate(now)
	return h.last
}

// Describe decodes the parameters that name the row. It is slow, so no lock should be held.
func (r Row) Describe() shardwire.HotRow {
	row := shardwire.HotRow{Collisions: float64(r.count) / r.period.Seconds(), SQL: r.sample.SQL}
	var bind pgproto3.Bind
	if bind.Decode(append([]byte{0, 0}, r.sample.Bind...)) != nil { // the two names are left out
		return row
	}
	types, formats := pgtype.NewMap(), bind.ParameterFormatCodes
	for i, value := range bind.Parameters {
		text := string(value)
		switch {
		case value == nil:
			text = "NULL"
		case len(formats) > 0 && formats[min(i, len(formats)-1)] == pgtype.BinaryFormatCode:
			oid := guessType(value)
			if i < len(r.sample.ParamTypes) {
				oid = cmp.Or(r.sample.ParamTypes[i], oid)
			}
			if oid == 0 || types.Scan(oid, pgtype.BinaryFormatCode, value, &text) != nil {
				text = fmt.Sprintf(`\x%x`, value)
			}
		}
		row.Params = append(row.Params, text)
	}
	return row
}

// guessType is for a binary value whose type the client left to PostgreSQL. A wrong guess only misleads a reader.
func guessType(value []byte) uint32 {
	if utf8.Valid(value) && !bytes.ContainsFunc(value, unicode.IsControl) {
		return pgtype.TextOID
	}
	return map[int]uint32{2: pgtype.Int2OID, 4: pgtype.Int4OID, 8: pgtype.Int8OID, 16: pgtype.UUIDOID}[len(value)]
}
