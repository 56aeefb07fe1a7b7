package session

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// A SCROLL cursor streams as any other, and keeps the rows that have passed. Its first move back fetches the rest, and from then on it reads its own.

// scrollback has those rows, within the gateway's budget. It only grows, so the copies of a checkpoint can share it.
type scrollback struct {
	// rows has the DataRows and, once it is complete, the CommandComplete. Ends has the offset after each row.
	rows, ends *boundary.Queue
	count      int64
	complete   bool
	// lost says why it has given up, which leaves the cursor to move forward.
	lost error
}

const offsetSize = 8

// keep takes the row with that number, from 1 on. It has seen a row before if the cursor has moved back, or in an earlier attempt.
func (b *scrollback) keep(number int64, row []byte) {
	if b == nil || b.lost != nil || number <= b.count {
		return
	}
	b.count++
	if b.lost = cmp.Or(b.rows.Append(row), b.ends.Append(binary.BigEndian.AppendUint64(nil, uint64(b.rows.Len())))); b.lost != nil {
		b.rows.Truncate(0)
		b.ends.Truncate(0)
	}
}

func (b *scrollback) uses(q *boundary.Queue) bool { return b != nil && (b.rows == q || b.ends == q) }

// after returns the rows that follow so many.
func (b *scrollback) after(n int64) (r rows, err error) {
	var end [offsetSize]byte
	if n > 0 {
		_, err = b.ends.ReadAt(end[:], (n-1)*offsetSize)
	}
	return rows{store: b.rows, offset: int64(binary.BigEndian.Uint64(end[:])), taken: n, back: b}, err
}

// reversed stores n rows, from the one with that number down.
func (b *scrollback) reversed(into *boundary.Queue, first, n int64) error {
	for number := first; number > first-n; number-- {
		at, err := b.after(number - 1)
		if err != nil {
			return err
		}
		row, err := pgwire.ReadAt(b.rows, at.offset, 0)
		if err = cmp.Or(err, into.Append(row)); err != nil {
			return err
		}
	}
	return nil
}

// move is what a FETCH does: it gives n rows from the first on, and ends at a position.
// That is a row's number, or 0 before all rows, or one more than their count after them.
type move struct {
	first, n, to int64
	backward     bool
}

func moveOf(f *plan.Fetch, from, count int64) move {
	by := max(-count-1, min(f.Count, count+1))
	to := from + by
	switch {
	case f.Direction == plan.Backward:
		to = from - by
	case f.Direction == plan.Absolute && by < 0:
		to = count + 1 + by
	case f.Direction == plan.Absolute:
		to = by
	}
	to = max(0, min(to, count+1))
	switch {
	case by == 0 || f.Direction == plan.Absolute || f.Direction == plan.Relative:
		return move{first: to, n: min(1, to, count+1-to), to: to}
	case to < from:
		return move{first: from - 1, n: from - max(to, 1), to: to, backward: true}
	}
	return move{first: from + 1, n: max(0, min(to, count)-from), to: to}
}

// scroll is take for a FETCH that may go anywhere.
func (s *session) scroll(cursor *portal, f *plan.Fetch, formats pgwire.Formats, sink func([]byte) error) (int64, error) {
	b, from := cursor.rows.back, cursor.rows.taken
	if cursor.rows.drained {
		from++
	}
	if err := s.keepRest(&cursor.rows); err != nil {
		return 0, err
	}
	m, given := moveOf(f, from, b.count), *cursor
	var err error
	switch {
	case f.Move || m.n == 0:
	case m.backward:
		store := s.server.config.Budget.NewQueue()
		defer store.Truncate(0)
		given.rows, err = rows{store: &store}, b.reversed(&store, m.first, m.n)
	default:
		given.rows, err = b.after(m.first - 1)
	}
	if err == nil && !f.Move && m.n > 0 {
		_, err = s.take(&given, m.n, formats, sink)
	}
	if err != nil {
		return 0, err
	}
	if cursor.rows, err = b.after(min(m.to, b.count)); err == nil && m.to > b.count {
		_, err = cursor.rows.take(1, sink)
	}
	return m.n, err
}

// keepRest completes a cursor's scrollback. The client gets only the notices among those rows.
func (s *session) keepRest(r *rows) error {
	b := r.back
	if b.complete || b.lost != nil {
		return b.lost
	}
	_, err := r.take(math.MaxInt64, func(messages []byte) (err error) {
		for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
			if m.Type() != 'D' {
				err = s.result(m)
			}
		}
		return err
	})
	if err = cmp.Or(err, b.lost); err == nil {
		err = b.rows.Append(r.end())
	}
	b.complete = err == nil
	return err
}
