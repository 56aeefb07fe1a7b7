package session

import (
	"bytes"
	"math"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// storeReadSize is how much of a store is read at once.
const storeReadSize = 16 << 10

// rows is what is left of a result that is read in portions. Its CommandComplete is never
// used up. Without a run it is a plain value: a copy keeps its place, as a checkpoint needs.
type rows struct {
	// pending are whole messages. Those of run or store come after them.
	pending []byte
	run     *execute.Run
	store   *boundary.Queue
	offset  int64 // in store
	// taken counts the rows so far, and drained says that a take has met the end.
	taken   int64
	drained bool
	// back is set for a cursor that can scroll.
	back *scrollback
}

func (r *rows) isOpen() bool { return len(r.pending) > 0 || r.run != nil || r.store != nil }

// untouched reports whether all rows are still to come, and none has been given or counted before.
func (r *rows) untouched() bool {
	return r.isOpen() && r.taken == 0 && !r.drained && (r.back == nil || r.back.count == 0 && !r.back.complete)
}

// fill makes sure that a message is pending.
func (r *rows) fill() (err error) {
	for len(r.pending) == 0 && err == nil {
		if r.run == nil {
			r.pending, err = pgwire.ReadAt(r.store, r.offset, storeReadSize)
			r.offset += int64(len(r.pending))
			continue
		}
		var last bool
		if r.pending, last, err = r.run.Next(); last && err == nil {
			r.pending = bytes.Clone(r.pending)
			err, r.run = r.run.Close(), nil
		}
	}
	return err
}

// take gives sink up to want rows, and any notices among them. It returns how many there were.
func (r *rows) take(want int64, sink func([]byte) error) (n int64, err error) {
	for n < want && !r.drained && err == nil {
		if r.run != nil {
			r.run.Want(want - n)
		}
		if err = r.fill(); err != nil {
			break
		}
		size := 0
		for size < len(r.pending) && n < want && !r.drained {
			switch r.pending[size] {
			case 'C':
				r.drained = true
				continue
			case 'D':
				n++
				r.back.keep(r.taken+n, r.pending[size:][:pgwire.Size(r.pending[size:])])
			}
			size += pgwire.Size(r.pending[size:])
		}
		if size > 0 {
			err = sink(r.pending[:size])
		}
		r.pending = r.pending[size:]
	}
	if err == nil && r.run != nil && r.run.LocksAhead() {
		if err = r.fill(); err == nil && r.pending[0] != 'C' {
			err = execute.ErrLocksAhead
		}
	}
	r.taken += n
	return n, err
}

// end returns the CommandComplete of drained rows.
func (r *rows) end() pgwire.Message { return r.pending }

func (r *rows) close() error {
	run := r.run
	*r = rows{}
	if run == nil {
		return nil
	}
	return run.Close()
}

// newStore returns a buffer, within the gateway's budget, that is freed when no portal can need it.
func (s *session) newStore() *boundary.Queue { return s.own(s.server.config.Budget.NewQueue()) }

// newLastingStore is newStore for rows that the client may leave there while it is idle.
func (s *session) newLastingStore() *boundary.Queue {
	return s.own(s.server.config.Budget.NewLastingQueue())
}

func (s *session) own(q boundary.Queue) *boundary.Queue {
	s.stores = append(s.stores, &q)
	return &q
}

// storeIn fetches all of r's rows from the shards.
func (r *rows) storeIn(newStore func() *boundary.Queue) error {
	if r.run == nil {
		return nil
	}
	q := newStore()
	for {
		if err := q.Append(r.pending); err != nil {
			return err
		}
		if r.pending = nil; r.run == nil {
			r.store = q
			return nil
		}
		r.run.Want(math.MaxInt64)
		if err := r.fill(); err != nil {
			return err
		}
	}
}

// storeArrived moves the rows of portals that wait for no shard into the budget. Only a few others can be running.
func (s *session) storeArrived() error {
	for _, p := range s.portals {
		if p.busy() && !p.failed && p.rows.run.Arrived() {
			if err := p.rows.storeIn(s.newStore); err != nil {
				p.fail()
				return err
			}
		}
	}
	return nil
}

// freeStores frees the buffers that only a replay could have needed.
func (s *session) freeStores() {
	s.stores = slices.DeleteFunc(s.stores, func(q *boundary.Queue) bool {
		if slices.ContainsFunc(s.portals, func(p *portal) bool { return p.rows.store == q || p.rows.back.uses(q) }) {
			return false
		}
		q.Truncate(0)
		return true
	})
}
