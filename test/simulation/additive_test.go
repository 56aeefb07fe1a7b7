package simulation

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This file has what declared additions add to the workloads, PostgreSQL and the checker.

func TestAdditionsKeepEveryPromise(t *testing.T) { runSchedules(t, (*world).setUpAdditions) }

func (w *world) setUpAdditions() {
	w.setUp()
	w.shape.additive = oneOf(w, 0.5, 0.9, 1)
	for range 1 + w.IntN(4) {
		w.shape.workloads = append(w.shape.workloads, oneOf(w, transfer, checkout, checkout, upheaval))
	}
}

// checkout goes on in all the ways that could tell of its additions.
func checkout(w *world) []statement {
	list := append(audit(w)[:w.IntN(4)/3], transfer(w)[:1+w.IntN(2)]...)
	for range 1 + w.IntN(3) {
		numbered := w.do(insert, w.newRow(tickets, w.key()))
		numbered[0].draws = w.chance(0.3)
		list = append(list, oneOf(w, numbered, w.do(update, account(w.key())), w.do(update, account(w.key())), w.anyLock(), w.anyRead()))
	}
	return list
}

// upheaval removes accounts and brings them back. It names no row, so no shard fails the debts on them.
func upheaval(w *world) []statement {
	key := w.key()
	change := oneOf(w, w.do(remove, rowID{accounts, key, all}), w.do(insert, account(key)))
	change[0].step = true
	return []statement{change, w.do(oneOf(w, update, update, remove, insert), account(w.key()))}
}

// noteTrial reduces a trial's result to what it tells: that its row is there, since the last write that was no addition.
func (b *branch) noteTrial(r *result, s *shardwire.Statement) {
	r.named, r.ranAt = s.Pins(), b.moments
	if r.trial = s.Access.Owed() && !b.Request.Pays() && !r.empty(); r.trial {
		for _, v := range b.db.rows[r.op.row] {
			if !v.adds {
				r.saw, r.reached = []*write{v.write}, []*write{v.write}
			}
		}
	}
	if r.op.draws && slices.ContainsFunc(r.by.results, func(earlier *result) bool { return earlier.trial && earlier.payment() == nil }) {
		b.broke(lockRule, "%s draws a number before its additions have their locks", r.by)
	}
}

// payment returns the run that has applied a trial's addition, or nil.
func (r *result) payment() *result {
	if last := r.by.ran[r.op]; r.trial && !last.trial && !last.empty() {
		return last
	}
	return nil
}

// applied returns the run of r's op that was meant to last.
func (r *result) applied() *result {
	if paid := r.payment(); paid != nil {
		return paid
	}
	return r
}

// creditors returns the earlier holders of the locks that t's payments had taken when r ran.
func (o *order) creditors(t *try, r *result, tries []*try) (holders []*point) {
	for _, earlier := range t.results[:slices.Index(t.results, r)] {
		if paid := earlier.payment(); paid != nil && paid.ranAt < r.ranAt {
			now, _ := o.earlierHolders(paid, paid.op, tries)
			holders = append(holders, now...)
		}
	}
	return holders
}

// gap is a time without some row, in which the snapshot of a trial that found it cannot lie.
type gap struct {
	from, snapshot, to *point
	by                 check
}

// avoidGaps takes the versions of a row that follow its trial.
func (o *order) avoidGaps(snapshot *point, later []*write, by check) {
	for i, write := range later {
		switch {
		case !write.deletes:
		case i+1 == len(later):
			snapshot.before(o.commits[write.by], by)
		default:
			o.gaps = append(o.gaps, gap{o.commits[write.by], snapshot, o.commits[later[i+1].by], by})
		}
	}
}

func (o *order) checkGaps() {
	for _, g := range o.gaps {
		if g.from.reaches(g.snapshot, map[*point]bool{}) && g.snapshot.reaches(g.to, map[*point]bool{}) {
			o.world.broke(g.by, "%s lies between %s and %s, when a row that it has added to was gone", g.snapshot, g.from, g.to)
		}
	}
}

func (p *point) reaches(later *point, visited map[*point]bool) bool {
	if visited[p] {
		return false
	}
	visited[p] = true
	return p == later || slices.ContainsFunc(p.next, func(e edge) bool { return e.to.reaches(later, visited) })
}

// checkDebts requires that a commit has paid all its debts, and that nobody has taken their rows by key meanwhile, but to add to them.
func (w *world) checkDebts(t *try) {
	for _, r := range t.results {
		paid := r.payment()
		if t.committed && r.trial && paid == nil {
			w.broke(atomicity, "%s has committed without its addition to %v", t, r.op.row)
		}
		if t.committed && paid != nil && t.lostUpdate(r, paid) {
			w.broke(snapshots, "%s has read %v, and added to a later version", t, r.op.row)
		}
		intrudes := func(other *result) bool {
			return other != nil && other.named && !other.op.adds && !other.empty() && other.op.row == r.op.row && r.ranAt < other.ranAt && other.ranAt < paid.ranAt
		}
		for _, txn := range w.transactions {
			if other := txn.tries[len(txn.tries)-1]; t.committed && paid != nil && other != t && other.committed && slices.ContainsFunc(other.effective(), intrudes) {
				w.broke(lockRule, "%s has taken %v between %s's trial and its payment", other, r.op.row, t)
			}
		}
	}
}

// lostUpdate reports whether t, at REPEATABLE READ, read a row before its trial and then paid on top of another's write.
func (t *try) lostUpdate(trial, paid *result) bool {
	outdated := func(w *write) bool { return w.row == trial.op.row && paid.reached[0] != w && paid.reached[0].by != t }
	return t.level == attempt.RepeatableRead && slices.ContainsFunc(t.results[:slices.Index(t.results, trial)], func(r *result) bool {
		return r.op.verb == read && slices.ContainsFunc(r.saw, outdated)
	})
}

const debtDir = "gateway/txn/debt/"

var plantedInAdditions = []plantedBug{
	{"a debt is dropped", atomicity,
		edit{attemptDir + "payment.go", "s.payment, s.heat = a.payment(s, p),", "s.heat ="}},
	{"a debt is paid twice", atomicity,
		edit{debtDir + "book.go", "append(p.Statements, trial[len(trial)-1])", "append(p.Statements, trial...)"}},
	{"a debt is kept across a retry", atomicity,
		edit{attemptDir + "retry.go", "a.reset(txid.Attempt{ID: a.id.ID, N: a.id.N + 1})", "kept := a.debts; a.reset(txid.Attempt{ID: a.id.ID, N: a.id.N + 1}); a.debts = kept"}},
	{"a savepoint undoes a payment", atomicity,
		edit{attemptDir + "payment.go", "sure := a.sureBeside(s)", `if set, serials := a.savepoints.catchUp(s); set != nil {
			a.errand(s, shardwire.Request{Statements: set, View: a.plainView(s)}).savepoints = serials
			return nil
		}
		sure := a.sureBeside(s)`}},
	{"a locker is forgotten", lockRule,
		edit{ledgerDir + "touch.go", "else if !t.adds {", `else if !t.adds && t.Writes != "" {`}},
	{"a draw comes before the payment", lockRule,
		edit{debtDir + "book.go", "|| s.MayDraw() ", ""}},
	{"a read comes before the payment", snapshots,
		edit{debtDir + "book.go", "s.Blind() || s.Pins()", "true"}},
	{"a payment's lock raises no floor", lockRule,
		edit{coreDir + "debts.go", "case r.Then == shardwire.Keep:", "case false:"}},
	{"a later state is shown while an owed row is gone", snapshots,
		edit{attemptDir + "payment.go", "return c.recent || c.missed ||", "return c.missed ||"}},
	{"an addition is put off although its row has been read", snapshots,
		edit{attemptDir + "trial.go", "seen.shard == s.Shard &&", "false &&"}},
	{"a payment may miss its row", atomicity,
		edit{coreDir + "results.go", "r.Then >= shardwire.Prepare:", "r.Then >= shardwire.Prepare && !r.Pays():"}},
}

//test:planted
func TestBugsPlantedInAdditionsAreCaught(t *testing.T) {
	for _, bug := range plantedInAdditions {
		t.Run(bug.name, func(t *testing.T) {
			if bug.source(t); !*long {
				t.Skip("it still applies, and runs with -long")
			}
			bug.wantCaught(t, "TestAdditionsKeep")
		})
	}
}
