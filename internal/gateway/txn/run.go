package txn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Run gives the results of a Batch, by index into its Statements. Read the SQL statements in
// order, and the parts of one in any order; what is passed over is buffered.
// After an error every call returns that error, and the transaction is failed.
type Run struct {
	txn     *Txn
	batch   Batch
	results []result
	// The batch goes out in waves. calls are those of the latest, which ends before statement sent.
	calls []*call
	sent  int
	// unheard counts the calls that have not answered at all, and running those that are not over.
	unheard, running int
	// opens says that this is the attempt's first batch, and ordered that it has taken its turns in advance.
	opens, ordered bool
	// unpins says that no later Request will need the snapshot.
	unpins   bool
	troubled atomic.Bool // a call has failed
	lastRead int
	err      error
	// moved counts the bytes taken from the shards. While paced, no more are taken before due.
	moved int64
	paced bool
	due   time.Time

	oneResult [1]result
	oneCall   [1]*call
}

// result is the answer to one statement.
type result struct {
	call *call
	// step is the index of the first part of its SQL statement, and next that of the call's next statement, or -1.
	step, next int
	// lent holds the bytes that Next last returned, and backlog later ones, each piece behind its length.
	lent     *buffer
	backlog  boundary.Queue
	tag      []byte
	tagSpace [24]byte
	// ended says that all has arrived, shown that Next has returned rows, and read that it has returned nil.
	ended, shown, read bool
	discard            bool
}

// backlogPiece is how much Next takes from a backlog at once, and so what a stalled reader pins outside the budget.
const backlogPiece = 4 << 10

func (res *result) keep(messages []byte) error {
	for len(messages) > 0 && !res.discard {
		n := 0
		for m, rest := pgwire.Cut(messages); m != nil && (n == 0 || n+len(m) <= backlogPiece); m, rest = pgwire.Cut(rest) {
			n += len(m)
		}
		if n == 0 {
			return errBadRows
		}
		var size [4]byte
		binary.BigEndian.PutUint32(size[:], uint32(n))
		if err := cmp.Or(res.backlog.Append(size[:]), res.backlog.Append(messages[:n])); err != nil {
			return err
		}
		messages = messages[n:]
	}
	return nil
}

func (res *result) fromBacklog() ([]byte, error) {
	var size [4]byte
	if _, err := res.backlog.ReadAt(size[:], 0); err != nil {
		return nil, err
	}
	res.lent = newBuffer(int(binary.BigEndian.Uint32(size[:])))
	n, err := res.backlog.ReadAt(res.lent.bytes, int64(len(size)))
	res.backlog.Discard(int64(len(size) + n))
	return res.lent.bytes, err
}

func (res *result) takeBack() {
	res.lent.free()
	res.lent = nil
}

// Next returns one or more whole messages of statement i (see shardwire.Rows), never its
// CommandComplete, or nil and no error once it has ended well. The bytes are valid until the
// next call of Next for the same i or for a later SQL statement, or Close.
func (r *Run) Next(i int) ([]byte, error) {
	res := &r.results[i]
	res.takeBack()
	for r.err == nil {
		var rows []byte
		var progress bool
		var err error
		switch {
		case res.ended && res.backlog.Len() == 0:
			res.read = true
			return nil, nil
		case r.txn.interrupt.Load() != nil:
			err = r.interrupt(r.txn.interrupted())
		case res.backlog.Len() > 0:
			rows, err = res.fromBacklog()
		case i >= r.sent:
			err = r.nextWave()
		default:
			if rows, progress, err = res.call.pump(i); !progress {
				err = r.idle(res.step)
			}
			r.pace(len(rows))
		}
		if err != nil {
			r.fail(err)
		} else if rows != nil {
			res.shown = true
			return rows, nil
		}
	}
	return nil, r.err
}

// Tag returns the whole CommandComplete or EmptyQueryResponse message of a statement that
// has ended, or nil for a Describe. It is valid until Close.
func (r *Run) Tag(i int) []byte { return r.results[i].tag }

// Ready waits for one of the statements from..to-1, all parts of one SQL statement, for which
// Next will not wait. It returns -1 once Next has returned nil for all of them.
func (r *Run) Ready(from, to int) (int, error) {
	for r.err == nil {
		if r.sent < to {
			r.failIf(r.nextWave())
			continue
		}
		unread, progress := false, false
		for n := range to - from {
			// Going round keeps a fast shard from starving the others.
			i := from + (r.lastRead+1+n)%(to-from)
			res := &r.results[i]
			if res.read {
				continue
			}
			if res.ended || res.backlog.Len() > 0 || res.call.hasRowsFor(i) {
				r.lastRead = i - from
				return i, nil
			}
			if unread = true; res.call.at != i || res.call.prefix > 0 || res.call.onlyDoneLeft() {
				_, moved, err := res.call.pump(-1)
				progress = progress || moved
				r.failIf(err)
			}
		}
		if !unread {
			return -1, nil
		}
		if !progress && r.err == nil {
			r.failIf(r.idle(r.results[from].step))
		}
	}
	return -1, r.err
}

func (c *call) hasRowsFor(i int) bool {
	c.stream.txn.mu.Lock()
	defer c.stream.txn.mu.Unlock()
	return c.at == i && c.prefix == 0 && c.inbox.first != nil
}

func (c *call) onlyDoneLeft() bool {
	c.stream.txn.mu.Lock()
	defer c.stream.txn.mu.Unlock()
	return c.finished && c.inbox.first == nil
}

// hear notes that a call's shard has taken its snapshot.
func (r *Run) hear(c *call) {
	if c.heard {
		return
	}
	if c.heard, r.unheard = true, r.unheard-1; r.unheard > 0 {
		return
	}
	if r.unpins && len(r.txn.active) == 1 {
		r.txn.pinned.Store(0)
	}
	if !r.batch.Commit {
		r.txn.convoyPlace.Leave()
	}
}

func (r *Run) concluded(c *call) {
	if c.failsRun() {
		r.troubled.Store(true)
		return // the Run stays active, so that the transaction cannot commit without seeing this
	}
	r.results[c.last].ended = true
	if r.running--; r.running == 0 && r.sent == len(r.results) {
		r.txn.noteCollision(false)
		r.deactivate()
	}
}

func (r *Run) deactivate() {
	if i := slices.Index(r.txn.active, r); i >= 0 {
		r.txn.active = slices.Delete(r.txn.active, i, i+1)
	}
}

// finishWave waits for the latest wave's calls, and buffers their rows.
func (r *Run) finishWave() error {
	for r.running > 0 && r.err == nil {
		progress, err := r.pumpAll()
		if err == nil && !progress {
			err = r.idle(len(r.results))
		}
		if err != nil {
			return err
		}
	}
	return r.err
}

func (r *Run) pumpAll() (progress bool, err error) {
	for _, c := range r.calls {
		_, moved, err := c.pump(-1)
		if err != nil {
			return false, err
		}
		progress = progress || moved
	}
	return progress, nil
}

// Buffer fetches all results now, so that they stay readable after Commit (WITH HOLD).
func (r *Run) Buffer() error {
	for r.err == nil && r.sent < len(r.results) {
		r.failIf(r.nextWave())
	}
	if r.err == nil {
		r.failIf(r.finishWave())
	}
	return r.err
}

// Close discards what is unread. Statements that may write run to their end first, and their
// error is returned. It may be called again, and after the transaction has ended.
func (r *Run) Close() (err error) {
	if r.err == nil && (r.running > 0 || r.sent < len(r.results)) {
		if err = r.cutShort(); err != nil {
			r.fail(err)
			err = r.err
		}
	}
	r.stop(errClosed)
	for i := range r.results {
		r.results[i].takeBack()
	}
	return err
}

// cutShort lets the calls that matter to the transaction finish.
func (r *Run) cutShort() error {
	r.discardAll()
	for i := range r.batch.Statements {
		if s := &r.batch.Statements[i]; i >= r.sent && !onlyReads(&s.Statement) ||
			s.Options&shardwire.CopiesIn != 0 && i < r.sent && !r.results[i].call.copyEnded {
			return errFailed
		}
	}
	for _, c := range r.calls {
		// Where a floating snapshot came to rest is told only by the Done.
		if c.stream.branch || c == r.txn.floating && !r.unpins {
			if err := c.complete(); err != nil && (!c.over || c.failsRun()) {
				if errors.Is(err, ErrStaleSchema) {
					return Restart(err.Error())
				}
				return err
			}
		}
	}
	return nil
}
