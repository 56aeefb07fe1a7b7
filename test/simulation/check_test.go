package simulation

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/shards"
)

// check names a promise.
type check string

const (
	// atomicity: a transaction leaves each of its effects once, or none.
	atomicity check = "atomicity"
	// durability: a client is told "committed" only of what stays, and an error only of what does not.
	durability check = "durability"
	// revelation: no result or error tells of a write that is lost, or never commits.
	revelation check = "revelation"
	// snapshots: each snapshot is one state of the cluster, with the transaction's own writes.
	snapshots check = "snapshots"
	// realTime: it has all that anyone knew of before.
	realTime check = "real time"
	// lockRule: and all that the earlier holders of its locks have committed.
	lockRule check = "lock rule"
	// serial: what a SERIALIZABLE transaction has read is unchanged at its commit.
	serial  check = "serial order"
	lookups check = "lookups"
	// replays: nothing is run again once its client has seen a result.
	replays check = "replays"
	// builtSnapshot: none shows a running xid as finished.
	builtSnapshot check = "built snapshot"
	// progress: everything ends once the faults do, and leaves nothing behind.
	progress check = "progress"
	// promptness: with nothing wrong, no cycle of waits is left to a timeout.
	promptness check = "promptness"
	// solitude: and a lone client is never told to restart.
	solitude check = "solitude"
	// schemas: no statement runs on a table that has changed since it was planned.
	schemas check = "schemas"
	// terms: no primary tells of the state at a timestamp that belongs to a later term.
	terms check = "terms"
	// ticks: each is above all that had been given when it was asked for.
	ticks check = "ticks"
	// thrift: with nothing wrong, a primary's first round is its last.
	thrift check = "thrift"
	// protocol: neither machine panics, or gives the other, PostgreSQL or a client what it cannot use.
	protocol check = "protocol"
)

// truth is what the shards hold at the end.
type truth struct {
	// versions has each row's writes in order, and rows lists the rows.
	versions map[rowID][]*write
	rows     []rowID
}

func (t *truth) has(w *write) bool { return slices.Contains(t.versions[w.row], w) }

func (w *world) checkHistory() {
	t := &truth{versions: map[rowID][]*write{}}
	for _, n := range w.primaries {
		w.checkIdle(n)
		w.checkThrift(n)
		for _, row := range n.db.order {
			t.add(row, n.db.rows[row])
		}
	}
	for _, txn := range w.transactions {
		w.checkOutcome(txn)
		for _, try := range txn.tries {
			w.checkEffects(t, try)
			w.checkRevealed(t, try)
			w.checkDebts(try)
		}
	}
	if w.violatesOnly(terms, ticks, thrift, dates) {
		w.checkOrder(t)
	}
}

func (t *truth) add(row rowID, versions []version) {
	for _, v := range versions {
		switch {
		case v.xact.committed == 0:
		case row.table != outcomes:
			t.versions[row] = append(t.versions[row], v.write)
		case v.by != nil:
			v.by.committed = true
		}
	}
	if t.versions[row] != nil {
		t.rows = append(t.rows, row)
	}
}

func (w *world) checkIdle(n *node) {
	if len(n.db.active) > 0 {
		w.broke(progress, "shard %d is left with %d transactions", n.shard, len(n.db.active))
	}
	if load := n.core.Load(w.now); load.Branches > 0 || len(n.core.Ledger.Pending()) > 0 {
		w.broke(progress, "shard %d is left with %+v", n.shard, load)
	}
}

// effective returns the runs of all the ops that t has not rolled back. One that never ran is nil.
func (t *try) effective() (results []*result) {
	for i := range t.trips {
		for _, o := range t.trips[i].ops() {
			if !slices.Contains(t.undone, o) {
				results = append(results, t.ran[o])
			}
		}
	}
	return results
}

func (t *try) writes() (writes []*write) {
	for _, r := range t.effective() {
		if r != nil {
			for _, part := range r.flat() {
				writes = append(writes, part.wrote...)
			}
		}
	}
	return writes
}

func (w *world) checkOutcome(txn *transaction) {
	commits := 0
	for _, try := range txn.tries {
		if try.committed {
			commits++
		}
	}
	switch last := txn.tries[len(txn.tries)-1]; {
	case commits > 1:
		w.broke(atomicity, "%s has committed %d times", txn, commits)
	case txn.aborted && commits > 0:
		w.broke(durability, "%s has committed, and its client was told: %v", txn, txn.err)
	case txn.committedBy != 0 && !last.committed && last.writes() != nil:
		w.broke(durability, "%s was acknowledged, and is lost", last)
	}
	for _, outcome := range txn.lookups {
		if (outcome == shards.Committed) != (commits > 0) {
			w.broke(lookups, "a lookup of %s said %s", txn, outcome)
		}
	}
}

func (w *world) checkEffects(t *truth, try *try) {
	var want []*write
	if try.committed {
		want = try.writes()
		if slices.Contains(try.effective(), nil) {
			w.broke(atomicity, "%s has committed without one of its statements", try)
		}
		for _, r := range try.results {
			if r.op.verb != read && try.ran[r.op] != r.applied() {
				w.broke(atomicity, "%s was given a result of %v that it did not commit", try, r.op)
			}
		}
	}
	for _, write := range want {
		if !t.has(write) {
			w.broke(atomicity, "%s has committed without its write of %v", try, write.row)
		}
	}
	for _, row := range t.rows {
		for _, write := range t.versions[row] {
			if write.by == try && !slices.Contains(want, write) {
				w.broke(atomicity, "%s has left a write of %v that it did not commit", try, row)
			}
		}
	}
}

func (t *try) shown() []*result {
	return slices.DeleteFunc(slices.Clone(t.results), func(r *result) bool { return r.shown == 0 })
}

func (w *world) checkRevealed(t *truth, try *try) {
	var revealed []*write
	for _, r := range try.hints {
		revealed = append(append(revealed, r.saw...), r.reached...)
	}
	for _, r := range try.shown() {
		for _, part := range r.flat() {
			revealed = append(append(revealed, part.observed()...), part.reached...)
			if part.planned < part.altered {
				w.broke(schemas, "%s was shown %v, planned for version %d of %d", try, part.op, part.planned, part.altered)
			}
		}
	}
	for _, write := range revealed {
		if write.by != try && !t.has(write) {
			w.broke(revelation, "%s was shown %v, which is lost", try, write)
		}
	}
}

// observed returns the versions that tell of r's snapshot. A statement that names one row tells only where it has followed that to.
func (r *result) observed() []*write {
	if r.op.pointed() && r.reached != nil {
		return r.reached
	}
	return r.saw
}

func (w *world) violatesOnly(checks ...check) bool {
	for c := range w.violations {
		if !slices.Contains(checks, c) {
			return false
		}
	}
	return true
}
