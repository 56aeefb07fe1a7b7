package clients

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const (
	sellers = 3
	// One sale in sortEvery reads many rows under its lock.
	sortEvery = 20
	sellEvery = 2 * time.Millisecond
	// stallLife is how long all sellers work at one stall. The next has another kind of lock.
	stallLife = 150 * time.Millisecond
)

// stallLock is a statement that takes a stall's lock, and how many rows it returns.
type stallLock struct {
	*client.Statement
	rows int64
}

// stallLocks has, for each kind of stall, ways to lock it that all exclude each other.
var stallLocks = []struct {
	name string
	ways []stallLock
}{
	{"row", []stallLock{
		{client.NewStatement("SELECT FROM verify_stalls WHERE id = $1 FOR UPDATE"), 1},
		{client.NewStatement("SELECT FROM verify_stalls WHERE id BETWEEN $1 AND $1 FOR NO KEY UPDATE"), 1},
		{client.NewStatement("UPDATE verify_stalls SET sales = sales + 1 WHERE id = $1"), 0},
		{client.NewStatement("SELECT verify_lock_stall($1)"), 1},
	}},
	{"reference row", []stallLock{
		{client.NewStatement("SELECT FROM verify_shared_stalls WHERE id = $1 FOR UPDATE"), 1},
		{client.NewStatement("UPDATE verify_shared_stalls SET sales = sales + 1 WHERE id = $1"), 0},
	}},
	{"table", []stallLock{{lockDoor, 0}}},
	{"advisory", []stallLock{{client.NewStatement("SELECT pg_advisory_xact_lock($1)"), 1}}},
	{"declared row", []stallLock{
		{client.NewStatement("SELECT FROM verify_additive_stalls WHERE id = $1 FOR UPDATE"), 1},
		{client.NewStatement("UPDATE verify_additive_stalls SET sales = sales + 1 WHERE id = $1"), 0},
		{client.NewStatement("UPDATE verify_additive_stalls SET sales = sales - 1 WHERE id = $1"), 0},
	}},
}

var (
	lockDoor      = client.NewStatement("LOCK verify_door IN EXCLUSIVE MODE")
	countAnywhere = client.NewStatement("SELECT count(*) FROM verify_tickets WHERE stall = $1")
	countBeside   = client.NewStatement(countAnywhere.String() + " AND place = $2")
	insertTicket  = client.NewStatement("INSERT INTO verify_tickets (writer, id, stall, place) VALUES ($1, $2, $3, $4)")
	sellInside    = client.NewStatement("SELECT verify_sell($4, $3, $2, $1)")
)

// sell does "lock, count, insert" over and over.
func (w *worker) sell(ctx context.Context) {
	w.repeat(ctx, w.index, sellEvery, func() { w.submit(ctx, &w.home, w.sale()) })
}

func (w *worker) sale() []step {
	stall, kinds := int64(w.Now()/stallLife), int64(len(stallLocks))
	kind, row := stallLocks[stall%kinds], stall%w.width
	t := w.newTxn("sale under a " + kind.name + " lock")
	t.Keys, t.Sale = []int64{firstUnread + t.N}, &history.Sale{Stall: stall, Counted: -1}
	noteCount := func(_ *history.Statement, result client.Result) { t.Sale.Counted = result.Int() }

	// Stalls of a kind take turns: tickets beside the stall's row, tickets over all shards, stubs, and receipts.
	layout := stall / kinds % 4
	beside := layout == 0
	count := step{statement: countAnywhere, args: []int64{stall}, note: noteCount}
	insert := step{statement: insertTicket, args: []int64{t.N, t.Keys[0], stall, t.Keys[0]}}
	if beside {
		count.statement, count.args, insert.args[3] = countBeside, []int64{stall, row}, row
	}
	way := kind.ways[w.rand.IntN(len(kind.ways))]
	lock := step{statement: way.Statement, args: []int64{row}, note: expectRows(way.rows)}
	if way.Statement == lockDoor {
		lock.args = nil
	}
	steps, pipelined := []step{lock, count, insert}, w.rand.IntN(2) == 0
	if layout >= 2 {
		rest, copies := w.sellByCode(t, []countingTable{stubs, receipts}[layout-2], row, noteCount)
		steps, pipelined = append(steps[:1], rest...), pipelined && !copies
	}
	if w.rand.IntN(sortEvery) == 0 {
		steps = append(steps, w.sortedRead())
	}
	if beside && kind.name == "row" && w.rand.IntN(3) == 0 {
		t.Kind += ", in a function"
		steps = []step{{statement: sellInside, args: insert.args, note: noteCount}}
		if w.rand.IntN(3) == 0 {
			steps[0].txn, steps[0].ends, t.PerStatement = t, true, true
			return steps
		}
	}
	// A read before the lock fixes the snapshot too early.
	switch w.rand.IntN(6) {
	case 0:
		steps = append([]step{w.read(w.cells(1)[0])}, steps...)
	case 1:
		count.note = expectRows(1)
		steps = append([]step{count}, steps...)
	}
	return w.explicit(t, pipelined, steps)
}

// sellSerially does "count, insert" with no lock, at stalls of its own.
func (w *worker) sellSerially(ctx context.Context) {
	w.repeat(ctx, w.index, 10*sellEvery, func() {
		t, stall := w.newTxn("serializable sale"), -1-int64(w.Now()/time.Second)
		t.Keys, t.Sale = []int64{firstUnread + t.N}, &history.Sale{Stall: stall, Counted: -1, Serializable: true}
		script := w.atLevel(t, false, w.rand.IntN(2) == 0, []step{
			{statement: countAnywhere, args: []int64{stall}, note: func(_ *history.Statement, result client.Result) { t.Sale.Counted = result.Int() }},
			{statement: insertTicket, args: []int64{t.N, t.Keys[0], stall, t.Keys[0]}},
		})
		script[0].statement = beginSerializable
		w.submit(ctx, &w.home, script)
	})
}

var beginSerializable = client.NewStatement("BEGIN ISOLATION LEVEL SERIALIZABLE")

func expectRows(n int64) func(*history.Statement, client.Result) {
	return func(record *history.Statement, _ client.Result) { record.Expected = n }
}
