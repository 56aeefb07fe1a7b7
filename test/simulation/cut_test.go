package simulation

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// restorePoint is what an archive would restore.
type restorePoint struct {
	moment int
	logs   [][]record
}

func TestPointsKeepEveryPromise(t *testing.T) {
	var taken atomic.Int64
	runSchedules(t, func(w *world) {
		w.setUp()
		w.archives = true
		w.spawn(&w.outside, func(t *task) {
			takePoints(t)
			taken.Add(int64(len(w.points)))
		})
	})
	if t.Logf("%9d points", taken.Load()); taken.Load() == 0 {
		t.Error("no point was taken")
	}
}

// takePoints stands in for a backup.Cutter.
func takePoints(t *task) {
	oracle := t.newBeater(t.on)
	tick := func() (tick timestamp.Timestamp) {
		oracle.askTick(false, func(answer timestamp.Timestamp) {
			tick = answer
			t.wake()
		})
		t.await(func() bool { return !tick.IsZero() })
		return tick
	}
	for t.clients > 0 {
		notice := t.upTo(time.Millisecond + 40*t.shape.network)
		at := timestamp.Timestamp{Tick: tick().Tick + uint64(notice.Microseconds())}
		onEveryShard(t, func(_ *task, n *node) ([]record, bool) {
			n.step(core.Event{Kind: core.CutAnnounced, At: at})
			return nil, true
		})
		for now := tick(); !at.Less(now); now = tick() {
			t.sleep(at.Elapsed() - now.Elapsed())
		}
		moment := t.moment()
		if logs, ok := onEveryShard(t, func(server *task, n *node) ([]record, bool) { return n.cut(server, at) }); ok {
			t.logf("the point at %v is taken", at)
			t.points = append(t.points, restorePoint{moment, logs})
		}
	}
}

func onEveryShard(t *task, serve func(*task, *node) ([]record, bool)) (logs [][]record, all bool) {
	logs, all = make([][]record, len(t.primaries)), true
	left := len(logs)
	for shard := range logs {
		t.spawn(t.on, func(caller *task) {
			log, ok := call(caller, shard, serve)
			logs[shard], all, left = log, all && ok, left-1
			t.wake()
		})
	}
	t.await(func() bool { return left == 0 })
	return logs, all
}

// cut returns the log up to the cut, once that is durable.
func (n *node) cut(t *task, at timestamp.Timestamp) ([]record, bool) {
	n.step(core.Event{Kind: core.CutPassed, At: at})
	for n.core.Cut(at, n.now) == core.CutPending {
		t.sleep(time.Millisecond / 4)
	}
	t.sleep(n.about(n.shape.wakeUp))
	log, ready := slices.Clone(n.db.log), n.core.Cut(at, n.now) == core.CutReady
	n.step(core.Event{Kind: core.CutEnded, At: at})
	n.logf("shard %d cuts at %v after %d records: %v", n.shard, at, len(log), ready)
	n.replicate(n.db.lsn())
	t.await(func() bool {
		n.db.waiters = append(n.db.waiters, t)
		return int(n.durable) >= len(log)
	})
	return log, ready
}

// restore returns the attempts that have committed in p, and the writes that are there once the prepared ones are finished.
func (w *world) restore(p restorePoint) (committed map[*try]bool, has map[*write]bool) {
	committed, has = map[*try]bool{}, map[*write]bool{}
	records := slices.Concat(p.logs...)
	for _, r := range records {
		for _, write := range r.writes {
			if write.row.table == outcomes && write.by != nil && r.commits {
				committed[write.by] = true
			}
		}
	}
	for _, r := range records {
		for _, write := range r.writes {
			has[write] = has[write] || r.commits || committed[write.by]
		}
	}
	return committed, has
}

func (w *world) checkPoint(p restorePoint) {
	committed, has := w.restore(p)
	for _, txn := range w.transactions {
		for _, try := range txn.tries {
			in, writes := committed[try], try.writes()
			acknowledged := try.committed && writes != nil && txn.committedBy != 0 && txn.committedBy < p.moment
			switch {
			case in && (!try.committed || try.began > p.moment):
				w.broke(restores, "a point has %s, which is lost or began later", try)
			case !in && acknowledged:
				w.broke(restores, "a point lacks %s, which was acknowledged before", try)
			case slices.ContainsFunc(writes, func(write *write) bool { return has[write] != in }):
				w.broke(restores, "a point has a part of %s", try)
			case in && slices.ContainsFunc(try.restsOn(), func(write *write) bool { return write.by != try && !has[write] }):
				w.broke(restores, "a point has %s without what it read", try)
			}
		}
	}
}

func (t *try) restsOn() (writes []*write) {
	for _, r := range t.effective() {
		for _, part := range r.flat() {
			writes = slices.Concat(writes, part.observed(), part.reached)
		}
	}
	return writes
}

var plantedInCuts = []plantedBug{
	{"a cut is announced after its timestamp", restores, edit{coreDir + "cut.go", "c.Ledger.Clock().Less(at)", "true"}},
	{"a cut leaves the clock behind", restores, edit{coreDir + "cut.go", "c.Ledger.Observe(at)", ""}},
	{"a cut waits for no commit", restores, edit{coreDir + "cut.go", "state = CutPending", ""}},
	{"a cut overlooks a commit that is being certified", restores,
		edit{coreDir + "cut.go", "return !e.Participant &&", "return e.State != commit.Proposed && !e.Participant &&"}},
	{"a cut holds no participant back", restores, edit{coreDir + "cut.go", "if !c.cut.holds(c.now) ||", "if b.entry.Participant || !c.cut.holds(c.now) ||"}},
	{"a cut that has lapsed is read", restores, edit{coreDir + "cut.go", " || !c.cut.holds(now)", ""}},
}

func TestBugsPlantedInCutsAreCaught(t *testing.T) {
	for _, bug := range plantedInCuts {
		t.Run(bug.name, func(t *testing.T) {
			if bug.source(t); !*long {
				t.Skip("it still applies, and runs with -long")
			}
			bug.wantCaught(t, "TestPointsKeep")
		})
	}
}
