package execute

import (
	"math"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// window applies OFFSET and LIMIT.
type window struct {
	rows               stream
	skip, limit, given int64
	// started says that a shard has answered. Even LIMIT 0 must hear of a stale plan or a missing right.
	started bool
}

func newWindow(rows stream, p *params, offset, limit *plan.Value) (*window, error) {
	w := &window{rows: rows}
	var err error
	if w.skip, err = p.rowCount(offset, 0); err != nil {
		return nil, err
	}
	if w.skip < 0 {
		return nil, sqlerr.New("2201X", "OFFSET must not be negative")
	}
	if w.limit, err = p.rowCount(limit, math.MaxInt64); err == nil && w.limit < 0 {
		err = sqlerr.New("2201W", "LIMIT must not be negative")
	}
	return w, err
}

// rowCount reads the argument of OFFSET or LIMIT.
func (p *params) rowCount(count *plan.Value, absent int64) (int64, error) {
	if count == nil {
		return absent, nil
	}
	v, ok := cast(p.value(count), count.Cast, pgtype.Int8OID)
	if v.Data == nil {
		return absent, nil
	}
	if n, read := shardkey.Integer(v); ok && read {
		return n, nil
	}
	return 0, sqlerr.Unsupported("Pass an integer in decimal digits.", "this OFFSET or LIMIT cannot be applied across shards")
}

func (w *window) Next() ([]byte, error) {
	for w.given < w.limit || !w.started {
		messages, err := w.rows.Next()
		if messages == nil || err != nil {
			return nil, err
		}
		w.started = true
		// Messages are kept in place, and move only if one before them was dropped.
		kept := messages[:0]
		for m, rest := pgwire.Cut(messages); m != nil && w.given < w.limit; m, rest = pgwire.Cut(rest) {
			if m.Type() == dataRow {
				if w.skip > 0 {
					w.skip--
					continue
				}
				w.given++
			}
			kept = append(kept, m...)
		}
		if len(kept) > 0 {
			return kept, nil
		}
	}
	return nil, nil
}
