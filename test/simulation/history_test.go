package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// history is what clients sent and were told, and what PostgreSQL did. It has none of the machines' timestamps.
// Its times are moments, which count events in the order in which they happened.
type history struct {
	moments      int
	ops          []*op
	results      []*result
	transactions []*transaction
	tries        map[txid.Attempt]*try
	// violations has the first one of each check.
	violations map[check]string
	counts     counts
	// lastEnd is when an attempt last ended, or a client came.
	lastEnd time.Duration
	// lastHeld is when noteBlocked last gave its excuse.
	lastHeld time.Duration
}

type transaction struct {
	script
	id    txid.ID
	tries []*try
	// committedBy is the moment at which someone was first told so, and aborted says that someone was told the opposite.
	committedBy int
	aborted     bool
	// err is what its client was told, and lookups what others were.
	err     error
	lookups []shards.Outcome
}

// try is one attempt.
type try struct {
	*transaction
	id txid.Attempt
	// ran has the last run of each op in PostgreSQL. results are those that the gateway took in, in order.
	ran     map[*op]*result
	results []*result
	// undone were rolled back to a savepoint.
	undone []*op
	// unfinished are in a batch that has not succeeded, although some of its rows may have left.
	unfinished []*op
	// hints are what constraints have found, and their errors have told the client.
	hints []*result
	// These are the moments of its start, its latest trip and its COMMIT.
	began, tripSent, commitSent int
	// committed is set at the end, if its outcome row is there.
	committed bool
	// at is its commit's timestamp, which only checkDate may use.
	at timestamp.Timestamp
}

// result is one run of an op.
type result struct {
	op *op
	by *try
	// saw has the versions in its snapshot, with deletions, and reached those that it followed them to.
	saw, reached, wrote []*write
	locks               []grant
	inner               []*result
	// sent is the moment at which the client sent the op, and shown that at which it got this, or zero.
	sent, shown int
	// planned is the schema version that it was planned for, and altered that at which its table had last changed.
	planned, altered uint64
	// fetched says that it comes from a cursor, which was opened before the results ahead of it.
	fetched bool
	// trial says that it is an addition which found its row and was rolled back, and named that its shard knew the row. ranAt is its moment.
	trial, named bool
	ranAt        int
}

type grant struct {
	lock
	moment int
	// term is that of the primary which granted it.
	term uint64
}

// empty reports whether its command tag counts no row.
func (r *result) empty() bool {
	found := r.reached
	if r.op.verb == read {
		found = r.saw
	}
	return r.op.searches() && !slices.ContainsFunc(found, func(w *write) bool { return !w.deletes })
}

// flat returns the statements that r stands for.
func (r *result) flat() []*result {
	if r.inner != nil {
		return r.inner
	}
	return []*result{r}
}

func (h *history) moment() int {
	h.moments++
	return h.moments
}

func (w *world) broke(c check, format string, args ...any) {
	if w.violations[c] == "" {
		w.violations[c] = fmt.Sprintf(format, args...)
		w.logf("BROKEN %s: %s", c, w.violations[c])
	}
}

// register returns the number that stands for r in a stream's rows.
func (h *history) register(r *result) int {
	h.results = append(h.results, r)
	return len(h.results)
}

func appendResult(rows shardwire.Rows, number int, large bool) shardwire.Rows {
	if large {
		rows = append(rows, make([]byte, shardwire.MaxStoredRows)...)
	}
	return binary.BigEndian.AppendUint32(rows, uint32(number))
}

func (h *history) readResults(rows shardwire.Rows) (results []*result) {
	for word := range slices.Chunk(rows, 4) {
		if number := binary.BigEndian.Uint32(word); number != 0 {
			results = append(results, h.results[number-1])
		}
	}
	return results
}

// newTransaction runs a script again, or else a new one.
func (w *world) newTransaction(id txid.ID, again *script, fresh func(*world) script) *transaction {
	txn := &transaction{id: id}
	if again != nil {
		txn.script = *again
	} else {
		txn.script = fresh(w)
	}
	w.transactions = append(w.transactions, txn)
	w.logf("%s is %+v", txn, txn.script)
	return txn
}

func (h *history) newTry(txn *transaction, id txid.Attempt) *try {
	t := &try{transaction: txn, id: id, began: h.moment(), ran: map[*op]*result{}}
	txn.tries, h.tries[id] = append(txn.tries, t), t
	return t
}

func (w *world) noteRan(r *result) {
	if r.op != nil {
		r.by.ran[r.op] = r
		w.logRan(r)
	}
}

func (h *history) noteShown(t *try) {
	for _, r := range t.results {
		if r.shown == 0 {
			r.shown = h.moment()
		}
	}
}

// noteError records an error that a client gets, after the results before it.
func (w *world) noteError(t *try, err error) {
	w.noteShown(t)
	switch e := sqlerr.From(err); e.Code {
	case duplicateKey, missingParent:
		number, _ := strconv.Atoi(e.Detail)
		r := w.results[number-1]
		r.sent, r.shown = t.tripSent, w.moment()
		t.hints = append(t.hints, r)
	case sqlerr.CodeCanceled, sqlerr.CodeUnknown, sqlerr.CodeOverloaded, attempt.ErrEnded.Code, "55P03":
	default:
		w.broke(protocol, "%s fails with %v", t, err)
	}
}

func (w *world) noteTold(txn *transaction, err error) {
	txn.err = err
	switch {
	case err == nil:
		w.counts[committed]++
		w.noteCommitted(txn)
	case sqlerr.From(err).Code == sqlerr.CodeUnknown:
		w.counts[unknown]++
	default:
		w.counts[failed]++
		txn.aborted = true
	}
	if w.shape.clients == 1 && attempt.IsRestart(err) && w.primaries[0].db.schema(alterations) == 1 {
		w.broke(solitude, "%s is alone, and fails with %v", txn, err)
	}
}

// noteEnded follows each attempt.
func (w *world) noteEnded(t *try, err error) {
	w.logf("%s ends: %v", t, err)
	if still := w.now - w.lastEnd; w.shape.calm && still > stall && w.now-w.lastHeld > stall {
		w.broke(promptness, "no attempt has ended for %v before %s, with nothing wrong", still, t)
	}
	w.lastEnd = w.now
}

// noteBlocked excuses the one cycle that is left to a timeout. No probe follows a wait for a
// commit, which the holder of a lock may be in while a statement of several steps holds that commit back.
// The excuse needs a commit that is decided and has not landed, and serves only for the stall that it ends.
func (b *branch) noteBlocked(holder *branch) {
	committing := slices.ContainsFunc(b.core.Ledger.Pending(), func(e *commit.Entry) bool { return e.Attempt == holder.Request.Attempt })
	if b.Request.Flags.Has(shardwire.Holding) && !committing && b.now-b.requested > stall/2 && b.holdsACommitBack() {
		b.counts[heldInCycle]++
		b.lastHeld = b.now
	}
}

func (w *world) holdsACommitBack() bool {
	return slices.ContainsFunc(w.primaries, func(n *node) bool {
		return n.serving() && slices.ContainsFunc(n.core.Ledger.Pending(), func(e *commit.Entry) bool { return e.State == commit.Decided })
	})
}

// stall is less than the timeouts that end a wait which nothing else would.
const stall = 900 * time.Millisecond

func (h *history) noteCommitted(txn *transaction) {
	if txn.committedBy == 0 {
		txn.committedBy = h.moment()
	}
}

func (w *world) noteLookup(txn *transaction, outcome shards.Outcome) {
	w.logf("a lookup of %s says %s", txn, outcome)
	w.counts[lookedUp]++
	txn.lookups = append(txn.lookups, outcome)
}

// counts shows that the schedules reach what they are meant to.
type counts [countKinds]int

const (
	committed = iota
	failed
	unknown
	retried
	rewound
	settled
	lookedUp
	moved
	struck
	lostRecords
	replanned
	heldInCycle
	answeredDeposed
	spared
	countKinds
)

var countNames = [countKinds]string{
	"commits", "errors", "unknown outcomes", "silent retries", "rollbacks to savepoints", "commits settled after a lost answer",
	"lookups", "snapshots moved by a shard", "faults", "WAL records lost", "batches planned again", "long waits while holding commits back",
	"messages from a primary whose successor had started", "answers that were spared their beat",
}
