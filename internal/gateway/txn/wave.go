package txn

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// wave is the statements of a batch that run at once.
type wave struct {
	from, to int
	mode     mode
}

// cutWave returns the next wave. At READ COMMITTED a statement must see all that the one before
// it saw, so in general only statements for the same shard go together, and that shard runs them in order.
func (r *Run) cutWave() wave {
	w, all := wave{from: r.sent, to: len(r.results)}, r.batch.Statements
	if r.txn.options.Level != ReadCommitted {
		return w
	}
	w.to = w.from + 1
	if r.standsAlone(w.from) {
		for w.to < len(all) && r.standsAlone(w.to) && all[w.to].Shard == all[w.from].Shard {
			w.to++
		}
		// Plain inserts see no snapshot. Plain reads wait for nothing, so one that is taken now serves them all.
		if to := r.keyedRun(w.from, func(s *Statement) bool { return s.Blind && !onlyReads(&s.Statement) && !r.batch.ChecksKeys }); to > w.to {
			w.to = to
		} else if to := r.keyedRun(w.from, func(s *Statement) bool { return !s.blind() && r.txn.imports(s) }); to > w.to+1 {
			w.to, w.mode = to, imported
		}
	}
	for w.to < len(all) && all[w.to].Joined {
		w.to++
	}
	return w
}

// keyedRun returns the end of the whole statements from i on that name their keys and pass a test.
func (r *Run) keyedRun(i int, test func(*Statement) bool) int {
	all := r.batch.Statements
	for i < len(all) && r.standsAlone(i) && !all[i].Keys.All && len(all[i].Keys.Hashes) > 0 && test(&all[i]) {
		i++
	}
	return i
}

// standsAlone reports whether statement i is a whole SQL statement.
func (r *Run) standsAlone(i int) bool {
	all := r.batch.Statements
	if i == len(all)-1 {
		return !all[i].Joined && !r.batch.More
	}
	return !all[i].Joined && !all[i+1].Joined
}

// nextWave sends the statements that can run at once, after the last wave has ended.
func (r *Run) nextWave() error {
	if err := r.finishWave(); err != nil {
		return err
	}
	t := r.txn
	if t.failure != nil {
		return errFailed
	}
	w := r.cutWave()
	r.calls = r.calls[:0]
	return r.sendWave(&w)
}

func (r *Run) sendWave(w *wave) error {
	t := r.txn
	if err := r.chooseSnapshot(w); err != nil {
		return err
	}
	for i := w.from; i < w.to; i++ {
		r.assign(w, i)
	}
	last := w.to == len(r.results) && len(t.savepoints) == 0 && (r.batch.Commit || t.single && !r.batch.More)
	for _, c := range r.calls {
		if err := r.route(w, c, last); err != nil {
			return err
		}
	}
	if t.spanning && w.mode == imported {
		if err := t.openGates(r.calls, r.batch.Later); err != nil {
			return err
		}
	}
	if err := r.stamp(w, last); err != nil {
		return err
	}
	r.sent, r.running, r.unheard = w.to, len(r.calls), len(r.calls)
	r.unpins = last || t.options.Level == ReadCommitted && !r.batch.More
	for _, c := range r.calls {
		c.stream.send(c)
	}
	if t.carried != nil {
		crashpoint.Reach("gateway-commit-carried")
	}
	return nil
}

// assign adds statement i to its shard's call. Reads that import a statement's snapshot at READ
// COMMITTED go in a call apart, because an import would change a branch's level for good.
func (r *Run) assign(w *wave, i int) {
	s := &r.batch.Statements[i]
	apart := w.mode == imported && !s.blind() && !r.txn.gatedOn(s.Shard)
	at := slices.IndexFunc(r.calls, func(c *call) bool { return c.shard == s.Shard && c.apart == apart })
	if at < 0 {
		c := &call{run: r, shard: s.Shard, apart: apart, at: i, blind: true}
		c.request.Statements = c.oneStatement[:0]
		at, r.calls = len(r.calls), append(r.calls, c)
	} else {
		r.results[r.calls[at].last].next = i
	}
	c := r.calls[at]
	c.last, r.results[i].call = i, c
	c.writes, c.blind = c.writes || !onlyReads(&s.Statement), c.blind && s.blind()
	c.request.Statements = append(c.request.Statements, s.Statement)
	if len(r.txn.savepoints) > 0 {
		// A turn would outlive the row's lock, which a rollback to the savepoint gives up.
		c.request.Statements[len(c.request.Statements)-1].Turn = 0
	}
}

// route gives a call its stream, and says what follows its statements.
// last says that the transaction has no statements after this wave's.
func (r *Run) route(w *wave, c *call, last bool) (err error) {
	t, req := r.txn, &c.request
	s := t.branchOn(c.shard)
	c.sealed = w.mode == shared && (c.writes || !c.blind || s != nil && s.begun) || c.apart
	if c.apart || s != nil && !s.begun && !c.writes && c.blind && w.mode != held {
		s = nil
	}
	keep := s != nil || c.writes && t.options.Level != Bare || w.mode == held ||
		w.mode == shared && c.sealed && !last && time.Since(t.startedAt) > keepReadersAfter
	if s == nil {
		s, err = t.open(c.shard, r.batch.lane(), keep)
	} else {
		err = t.vacate(s.call)
	}
	if err != nil {
		return err
	}
	c.stream, req.Times = s, r.batch.Times
	req.Schema, req.Flags = r.batch.Schema, r.batch.Flags&(shardwire.Bulk|shardwire.Large|shardwire.OnlyLocks)|r.waitFlags(w)
	if last || !keep {
		req.Flags |= shardwire.Whole
	}
	if !keep {
		req.Then = shardwire.Release
	} else if last && r.batch.Commit && len(r.calls) == 1 && t.decidesAlone(c) {
		req.Then = shardwire.Commit
	}
	if keep && w.mode != held {
		t.addSavepoints(c)
	}
	return nil
}

// waitFlags returns the flags that say how a wave's Requests wait.
func (r *Run) waitFlags(w *wave) (flags shardwire.Flags) {
	t := r.txn
	if r.opens && !r.ordered && w.from == 0 {
		flags = t.startingFlag()
	}
	// Waiting on several shards at once, in no order, is how batches deadlock.
	if r.opens && t.retries() == 0 && t.replayable() && r.batch.spansShards() || !r.opens && t.hurried() {
		flags |= shardwire.NoWait
	}
	return flags
}
