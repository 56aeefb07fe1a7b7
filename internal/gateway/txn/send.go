package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// keepReadersAfter is the age from which a transaction keeps a branch even to read, so that
// it can go on after the shard has let go of its snapshot.
const keepReadersAfter = 2 * time.Second

// Statement is one statement for one shard.
type Statement struct {
	shardwire.Statement
	Shard int
	// Joined marks a further part of the same SQL statement as the Statement before it, or,
	// for a Batch's first, as the previous Batch's last. All parts see one snapshot.
	Joined bool
	// Blind marks a statement whose result depends on no snapshot: INSERT of plain VALUES,
	// COPY FROM, DDL, Describe, a final step over gathered rows. It saves coordination.
	Blind bool
}

func (s *Statement) describes() bool { return s.Options&shardwire.Describe != 0 }
func (s *Statement) blind() bool     { return s.Blind || s.describes() }

// Batch is consecutive statements of one transaction. They go out together as far as the
// level allows, in one Request for each shard.
type Batch struct {
	// Statements, and what they point to, must not change until the Run is closed.
	Statements []Statement
	// Schema is the catalog version that they were planned for. Zero skips the check.
	Schema uint64
	// Flags may hold shardwire.Bulk, Large, Deferrable, ChangesSchema and OnlyLocks.
	Flags shardwire.Flags
	// Times is for statements that may ask a shard for the time.
	Times shardwire.Times
	// More says that the last SQL statement goes on in another Batch, with Joined.
	More bool
	// Later lists the Shard, Keys and Effect of each part that is not Blind in those further batches. Only READ COMMITTED needs it.
	Later []Statement
	// Pauses says that the results may stay open while other batches run, as a cursor's do.
	Pauses bool
	// BeforeSnapshot marks LOCK TABLE, which at REPEATABLE READ leaves the snapshot to a later batch.
	BeforeSnapshot bool
	// Commit says that Txn.Commit comes next if all statements succeed. Where one shard
	// decides, the commit then travels with them. The caller still calls Txn.Commit.
	Commit bool
}

func (b *Batch) lane() shards.Lane {
	if b.Flags&shardwire.Bulk != 0 {
		return shards.Bulk
	}
	return shards.Short
}

// Send starts a batch. The caller must Close the Run.
func (t *Txn) Send(b Batch) (*Run, error) {
	if t.failure != nil || t.carried != nil {
		return nil, errFailed
	}
	if b.BeforeSnapshot || t.postponed == waiting {
		if err := t.orderLocks(&b); err != nil {
			return nil, err
		}
	}
	r := &Run{txn: t, batch: b}
	r.results, r.calls = r.oneResult[:], r.oneCall[:0]
	if len(b.Statements) != 1 {
		r.results = make([]result, len(b.Statements))
	}
	runs := false
	for i := range b.Statements {
		s, res := &b.Statements[i], &r.results[i]
		res.step, res.next, res.backlog = i, -1, t.manager.config.Budget.NewQueue()
		if i > 0 && s.Joined {
			res.step = r.results[i-1].step
		}
		runs = runs || !s.describes()
		t.wrote = t.wrote || !onlyReads(&s.Statement)
	}
	if len(b.Statements) == 0 {
		return r, nil
	}
	t.flags |= b.Flags & (shardwire.Deferrable | shardwire.ChangesSchema)
	r.opens, t.commitTick = runs && !t.Started(), timestamp.Timestamp{}
	t.active = append(t.active, r)
	r.failIf(r.begin())
	if r.err != nil {
		return nil, r.err
	}
	return r, nil
}

// begin does what comes before a batch's first wave, in the order that holds the least while it waits.
func (r *Run) begin() error {
	t := r.txn
	if c := t.floating; c != nil {
		if err := t.vacate(c); err != nil {
			return err
		}
	}
	var missing []int
	all := r.batch.Statements
	if r.batch.Later != nil {
		all = slices.Concat(all, r.batch.Later)
	}
	for i := range all {
		shard := all[i].Shard
		if shard < 0 || shard >= t.manager.config.Shards.Count() {
			return sqlerr.New(sqlerr.CodeInternal, "there is no shard %d", shard)
		}
		if t.manager.config.Shards.Linked(shard, r.batch.lane()) == nil && !slices.Contains(missing, shard) {
			if s := t.branchOn(shard); s != nil && s.broken() != nil {
				return s.broken()
			}
			missing = append(missing, shard)
		}
	}
	if missing != nil {
		if err := t.connect(r.batch.lane(), missing...); err != nil {
			return err
		}
	}
	if r.opens {
		if err := t.start(&r.batch); err != nil {
			return err
		}
		t.chooseLevel(&r.batch)
	}
	if err := r.planTurns(); err != nil {
		return err
	}
	return r.nextWave()
}

// vacate buffers what is left of an earlier call, so that its branch is free for another.
func (t *Txn) vacate(c *call) error {
	if c == nil || c.over && !c.stream.failed {
		return nil
	}
	err := c.complete()
	if errors.Is(err, ErrStaleSchema) {
		return Restart(err.Error())
	}
	return err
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
	if r.opens && t.id.N == 0 && t.replayable() && r.batch.spansShards() || !r.opens && t.hurried() {
		flags |= shardwire.NoWait
	}
	return flags
}

func (t *Txn) startingFlag() shardwire.Flags {
	if t.id.N == 0 && t.options.Role != "" {
		return shardwire.Starting
	}
	return 0
}

func (b *Batch) spansShards() bool {
	all := b.Statements
	return slices.ContainsFunc(all, func(s Statement) bool { return s.Shard != all[0].Shard })
}

// decidesAlone reports whether c's branch is the only one with anything to commit.
func (t *Txn) decidesAlone(c *call) bool {
	if len(t.active) > 1 || !c.writes && !c.stream.hasXid {
		return false
	}
	return !slices.ContainsFunc(t.streams, func(s *stream) bool {
		return s != c.stream && (s.hasXid || s.holds && s.broken() != nil)
	})
}
