package txn

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// mode says how a wave's statements come to see one state of the cluster.
type mode byte

const (
	// native needs no agreement: each statement sees its shard's latest state.
	native mode = iota
	// shared is the transaction's one snapshot.
	shared
	// imported is a snapshot for one READ COMMITTED statement that only reads.
	imported
	// held has the shards take their own snapshots while commits are held back on all of them.
	held
)

var errNoStatementSnapshot = sqlerr.New(sqlerr.CodeInternal, "a step of a READ COMMITTED statement was not announced")

// chooseLevel settles Autocommit: one shard's own snapshot where that is enough, else one for all.
func (t *Txn) chooseLevel(b *Batch) {
	if t.options.Level != Autocommit {
		return
	}
	t.single, t.options.Level = true, ReadCommitted
	if b.More || len(b.Statements) > 1 && slices.ContainsFunc(b.Statements, func(s Statement) bool { return !s.blind() }) {
		t.options.Level = RepeatableRead
	}
}

// unstart takes back a first batch that ran nowhere, so that the snapshot follows the next catalog.
func (t *Txn) unstart() {
	t.snapshot, t.startedAt, t.readNatively = timestamp.Timestamp{}, time.Time{}, false
	t.postponed = notPostponed
	if t.single {
		t.options.Level = Autocommit
	}
}

func (r *Run) chooseSnapshot(w *wave) error {
	t, parts := r.txn, r.batch.Statements[w.from:w.to]
	if t.options.Level == RepeatableRead {
		w.mode = t.postponed.mode()
	}
	if t.options.Level != ReadCommitted {
		return nil
	}
	// A description may be asked for between two steps.
	if !parts[0].Joined && slices.ContainsFunc(parts, func(s Statement) bool { return !s.describes() }) {
		t.snapshot, t.readNatively = timestamp.Timestamp{}, false
		if err := t.endSpan(); err != nil {
			return err
		}
	}
	if r.standsAlone(w.from) {
		return nil
	}
	var seeing []int // the shard of each part that needs the snapshot
	importable := !t.readNatively
	for i := range parts {
		if s := &parts[i]; !s.blind() {
			seeing = append(seeing, s.Shard)
			importable = importable && t.imports(s)
		}
	}
	first, goesOn := t.snapshot.IsZero() && !t.readNatively, w.to == len(r.results) && r.batch.More
	slices.Sort(seeing)
	switch n := len(seeing); {
	case n == 0:
	case first && len(r.batch.Later) > 0:
		w.mode = imported
		return r.beginSpan(parts)
	case t.spanning, importable && (n > 1 || goesOn || !first):
		w.mode = imported
	case !first || len(slices.Compact(seeing)) < n:
		return errNoStatementSnapshot
	case n == 1:
		t.readNatively = true
	default:
		w.mode, t.readNatively = held, true
	}
	return nil
}

// stamp gets the timestamps that a wave needs, and puts them in its Requests.
// One tick serves both the snapshot and the commit, since the whole batch came before it.
func (r *Run) stamp(w *wave, last bool) (err error) {
	t := r.txn
	if w.mode == held {
		return r.hold()
	}
	fresh := t.snapshot.IsZero() && (w.mode == imported || w.mode == shared && t.Started())
	carries := r.calls[0].request.Then == shardwire.Commit
	if fresh || carries {
		tick, err := t.tick()
		if err != nil {
			return err
		}
		if fresh {
			t.snapshot = tick
			t.pinned.Store(tick.Tick)
		}
		if r.batch.Commit {
			t.commitTick = tick
		}
	}
	for _, c := range r.calls {
		switch {
		case t.options.Level == Bare:
			c.request.Isolation = shardwire.Bare
		case c.sealed && fresh && w.mode == shared && len(r.calls) == 1 && len(t.savepoints) == 0 && (last || !r.batch.Pauses):
			c.request.Isolation, c.request.Snapshot, t.floating = shardwire.FromSnapshot, t.snapshot, c
		case c.sealed:
			c.request.Isolation, c.request.Snapshot = shardwire.AtSnapshot, t.snapshot
		}
	}
	if carries {
		t.carried, r.calls[0].request.Clock = r.calls[0], t.commitTick
		t.recorded = true
	}
	return nil
}

// hold stops conflicting commits on all of a wave's shards, and gives its Requests a timestamp
// that covers every commit that any of them has shown.
func (r *Run) hold() error {
	t := r.txn
	at, err := t.holdCommits(r.calls)
	for _, c := range r.calls {
		c.request.Snapshot = at
	}
	if t.postponed == taking {
		t.snapshot = at
		t.pinned.Store(at.Tick)
	}
	return err
}

func (t *Txn) holdCommits(calls []*call) (at timestamp.Timestamp, err error) {
	if err := t.sendSavepoints(calls); err != nil {
		return at, err
	}
	ticket := t.manager.config.Oracle.Ask()
	holds := make([]*call, len(calls))
	for i, c := range calls {
		keys := make([]shardwire.Statement, len(c.request.Statements))
		for j, s := range c.request.Statements {
			keys[j] = shardwire.Statement{Keys: s.Keys, Effect: s.Effect}
		}
		holds[i] = c.stream.ask(shardwire.Request{Flags: c.request.Flags | shardwire.Hold, Statements: keys})
	}
	if err := completeAll(holds); err != nil {
		return at, err
	}
	at, err = t.awaitTick(ticket)
	for _, h := range holds {
		at = timestamp.Max(at, h.done.Clock)
	}
	return at, err
}
