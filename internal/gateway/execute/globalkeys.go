package execute

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement that may change a global key runs by itself. Run.send notes the shards on which it writes, and keeps
// the commit from going along. The statement ends with checkGlobalKeys, before the client gets any of its rows.

// keyWrites follows such a statement.
type keyWrites struct {
	checker globalkey.Checker
	// target is the table that the statement's outermost query writes, if any.
	target uint32
	// shards may have notes.
	shards []int
	// noteless says that the statement changes no key, and only has to run by itself.
	noteless bool
	// deferring, unless nil, is the session's. It gets the shards too, and the relations that the statement may reach.
	deferring deferrals
	reached   []uint32
	// acting says that the checker's next parts write users' rows, as a foreign key's action does.
	acting bool
	// byCode has the tables that its calls may have written.
	byCode shardwire.Tables
	// firings are those of its statement-level triggers.
	firings *calls.Firings
	// earlyNotices are those of its preludes.
	earlyNotices []byte
	// callFailed says that the statement's error is that of a call, and so of no step of its own.
	callFailed bool
	// midway says that the statement has steps left, which need its snapshot.
	midway bool
	// relocating says that the statement may move rows to other shards.
	relocating bool
	// movesAmongStrays says that it does so without waiting for a split's deletion.
	movesAmongStrays bool
	result           checked
	// misplaced, if set, is the error for a row that a shard rejects as another's.
	misplaced error
	// asking has the indexes of the batch's parts that take notes.
	asking []int
	// meetings are those of the statement's upserts.
	meetings []globalkey.Meeting
}

// watchKeys has the statement followed in this way.
func (r *Run) watchKeys() *keyWrites {
	if r.keyWrites == nil {
		r.keyWrites = r.newKeyWrites()
	}
	return r.keyWrites
}

func (r *Run) newKeyWrites() *keyWrites {
	w := &keyWrites{checker: globalkey.Checker{Catalog: r.env.Catalog, Run: r.sendSequel, Plan: r.planAction, Strays: r.mayHaveStrays}}
	w.checker.Written, w.firings = w.takeShards, new(calls.Firings)
	if len(r.jobs) > 0 {
		w.firings = cmp.Or(r.jobs[0].statement.firings, w.firings)
	}
	if q := r.query(); q != nil {
		w.target, w.checker.Targets = q.Target.Table, q.Targets
	}
	w.checker.Carrier = relocate.Carrier{Catalog: r.env.Catalog, Run: func(parts []txn.Statement) ([][]byte, error) {
		w.acting = true
		return r.sendSequel(parts)
	}}
	if n := len(r.jobs); n > 0 && r.env.Catalog.DefersKeys(r.jobs[n-1].statement.Plan.Reached()) {
		if r.session.deferring == nil {
			r.session.deferring = deferrals{}
		}
		w.deferring, w.reached = r.session.deferring, r.jobs[n-1].statement.Plan.Reached()
	}
	return w
}

// add notes the shard of a part that may write users' rows.
func (w *keyWrites) add(part *txn.Statement) {
	if !part.Changes() || w.noteless {
		return
	}
	if !slices.Contains(w.shards, part.Shard) {
		w.shards = append(w.shards, part.Shard)
	}
	if w.deferring != nil {
		w.deferring.add(part.Shard, w)
	}
}

// planAction is globalkey.Checker.Plan.
func (r *Run) planAction(sql string) (shardwire.Statement, error) {
	r.keyWrites.acting = true
	return plan.Action(r.env.Catalog, sql)
}

// askForNotes saves a plain insert a round trip: the queued parts are followed by those that take their notes.
// Beside a write that needs a snapshot, they would change how it gets one.
func (r *Run) askForNotes(j *job, q *plan.Query) {
	w, own := r.keyWrites, r.parts[j.from:]
	sees := func(s txn.Statement) bool { return !s.Blind() || !s.Changes() }
	if w == nil || w.noteless || w.relocating || j.continues || q.Calls || !q.Access.NoCode() || slices.ContainsFunc(own, sees) {
		return
	}
	var shards []int
	for _, part := range own {
		if !slices.Contains(shards, part.Shard) {
			shards, w.asking = append(shards, part.Shard), append(w.asking, len(r.parts))
			r.queue(globalkey.TakeNotes(part.Shard))
		}
	}
}

// readNotes gives the checker the answers to those.
func (r *Run) readNotes() error {
	w := r.keyWrites
	for _, i := range w.asking {
		messages, err := readWhole(r.batch, i)
		if err != nil {
			return err
		}
		if w.checker.Taken == nil {
			w.checker.Taken = map[int][]byte{}
		}
		w.checker.Taken[r.parts[i].Shard] = messages
	}
	w.asking = nil
	return nil
}

// checkGlobalKeys follows the last part of any statement that may write.
func (r *Run) checkGlobalKeys() error {
	if r.keyWrites == nil {
		return nil
	}
	if err := cmp.Or(r.readNotes(), r.endBatch()); err != nil {
		return err
	}
	err := r.updateEntries()
	if errors.Is(err, txn.ErrStaleSchema) { // the statement has run, so it cannot just be planned again
		return txn.RestartOutdated()
	}
	return err
}

// updateEntries deals with what the statement has written so far.
func (r *Run) updateEntries() error {
	w := r.keyWrites
	if len(w.shards) == 0 {
		return nil
	}
	if err := r.checkPending(r.session.deferring); err != nil { // the statement may have set constraints
		return err
	}
	if w.relocating {
		if err := w.checker.Carrier.Carry(slices.Clone(w.shards)); err != nil {
			return err
		}
	}
	return w.checker.Check(w.takeShards())
}

func (w *keyWrites) takeShards() (shards []int) {
	shards, w.shards = w.shards, nil
	return shards
}

// blameStrays doubts a duplicate that a row has met on its way to the other half of a split, whose old rows are still here.
// The session's next such statement waits until those are deleted, and so finds only true ones.
func (r *Run) blameStrays(err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if ok && r.keyWrites.movesAmongStrays && (e.Code == "23505" || e.Code == "23P01") {
		*r.env.strayedAt = r.env.Catalog.Shards
		return txn.Restart("a new shard key may have met a row that a split has yet to delete")
	}
	return err
}

// withKeysChecked returns the result of a statement, or of its latest FETCH, as the client may get it.
func (r *Run) withKeysChecked(rows result) result {
	if r.keyWrites == nil {
		return rows
	}
	r.keyWrites.result.drop()
	r.keyWrites.result = checked{run: r, inner: rows}
	return &r.keyWrites.result
}

// checked is a result that is kept back until the statement's keys have been checked.
type checked struct {
	run   *Run
	inner result
	// kept, once inner has been read, has its chunks, each after its length.
	kept  *boundary.Queue
	at    int64
	chunk []byte
	tag   []byte
	err   error
}

const lengthSize = 4

func (c *checked) Next() ([]byte, error) {
	if c.kept == nil {
		c.kept = c.run.env.Host.Stage()
		c.err = c.runAndCheck()
	}
	if w := c.run.keyWrites; w.earlyNotices != nil {
		notices := w.earlyNotices
		w.earlyNotices = nil
		return notices, nil
	}
	for c.at < c.kept.Len() {
		messages, err := c.nextChunk()
		if c.err != nil {
			messages = globalkey.OnlyNotices(messages)
		}
		if len(messages) > 0 || err != nil {
			return messages, err
		}
	}
	if checker := &c.run.keyWrites.checker; checker.Notices != nil {
		notices := checker.Notices
		checker.Notices = nil
		return notices, nil
	}
	return nil, c.err
}

func (c *checked) appendTag(b []byte) []byte { return append(b, c.tag...) }

func (c *checked) runAndCheck() error {
	for {
		messages, err := c.inner.Next()
		if err != nil {
			return c.run.blameStrays(c.run.explainUpsert(err))
		}
		if messages == nil {
			c.tag = c.inner.appendTag(nil)
			return c.run.explainUpsert(c.run.checkGlobalKeys())
		}
		c.chunk = append(binary.BigEndian.AppendUint32(c.chunk[:0], uint32(len(messages))), messages...)
		if err := c.kept.Append(c.chunk); err != nil {
			c.drop()
			return err
		}
	}
}

func (c *checked) nextChunk() ([]byte, error) {
	if err := c.read(lengthSize); err != nil {
		return nil, err
	}
	if err := c.read(int(binary.BigEndian.Uint32(c.chunk))); err != nil {
		return nil, err
	}
	return c.chunk, nil
}

func (c *checked) read(size int) error {
	c.chunk = slices.Grow(c.chunk[:0], size)[:size]
	_, err := c.kept.ReadAt(c.chunk, c.at)
	c.at += int64(size)
	return err
}

// drop gives what is kept back to the gateway's budget.
func (c *checked) drop() {
	if c.kept != nil {
		c.kept.Truncate(0)
	}
}
