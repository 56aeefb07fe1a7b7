package primary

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
	heatPeriod = 2 * time.Second
	// heatSlots rows are counted at once, which finds any with over that share of a period's collisions.
	heatSlots    = 128
	maxHotRows   = 10
	maxShownBind = 1024
)

// heat finds the rows most fought over, by Misra and Gries's count. Only a collision costs anything. It needs t.mu.
type heat struct {
	since   time.Time
	current map[uint64]*hotRow
	last    []hotRow // of the period before
}

type hotRow struct {
	count  int
	period time.Duration
	sample shardwire.Statement
}

// collide notes that a turn was busy. One of the requests may have a statement that names its row.
func (h *heat) collide(turn uint64, requests ...*shardwire.Request) {
	h.rotate(time.Now())
	row := h.current[turn]
	switch {
	case row == nil && len(h.current) < heatSlots:
		row = new(hotRow)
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
		if s := statementFor(r, turn); s != nil {
			row.sample.SQL = shown(s.SQL)
			if len(s.Bind) <= maxShownBind {
				row.sample.ParamTypes, row.sample.Bind = slices.Clone(s.ParamTypes), slices.Clone(s.Bind)
			}
		}
	}
}

func (h *heat) rotate(now time.Time) {
	period := now.Sub(h.since)
	if period < heatPeriod {
		return
	}
	h.last = nil
	for _, row := range h.current {
		if row.period = period; period < 10*heatPeriod {
			h.last = append(h.last, *row)
		}
	}
	slices.SortFunc(h.last, func(a, b hotRow) int { return cmp.Compare(b.count, a.count) })
	h.since, h.current, h.last = now, map[uint64]*hotRow{}, h.last[:min(len(h.last), maxHotRows)]
}

func (h *heat) hottest(now time.Time) []hotRow {
	h.rotate(now)
	return h.last
}

func (r hotRow) describe() shardwire.HotRow {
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
