package clients

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// Cashiers move money between a few tills, whose balances are declared additive. Each change leaves a slip on any shard,
// so in every snapshot a till's balance is the sum of its slips, and the slips tell which transactions took effect.

const (
	cashiers  = 4
	cashEvery = 10 * time.Millisecond
	// openTills are used in one generation.
	openTills = 4
)

var slipTable = drive.Table{Name: "verify_slips", Key: "writer", Columns: "writer bigint NOT NULL, till bigint NOT NULL, amount bigint NOT NULL"}

var additiveColumns = []string{
	"SELECT sluice.set_additive('verify_tills', 'balance', true)",
	"SELECT sluice.set_additive('verify_additive_stalls', 'sales', true)",
}

var selectSlips = fmt.Sprintf(" UNION ALL SELECT %d + writer, writer FROM verify_slips WHERE amount < 0", firstUnread)

const countWrongTills = `SELECT count(*) FROM verify_tills LEFT JOIN (SELECT till, sum(amount) FROM verify_slips GROUP BY till) s ON till = id
	WHERE balance <> coalesce(sum, 0)`

var (
	addToTill  = client.NewStatement("UPDATE verify_tills SET balance = balance + $2 WHERE id = $1")
	lockTill   = client.NewStatement("SELECT balance FROM verify_tills WHERE id = $1 FOR UPDATE")
	setTill    = client.NewStatement("UPDATE verify_tills SET balance = $2 WHERE id = $1")
	insertSlip = client.NewStatement("INSERT INTO verify_slips VALUES ($1, $2, $3)")
	auditTill  = client.NewStatement("SELECT balance - (SELECT coalesce(sum(amount), 0) FROM verify_slips WHERE till = $1)::bigint FROM verify_tills WHERE id = $1")
)

// cash moves money, rewrites balances and audits them.
func (w *worker) cash(ctx context.Context) {
	w.repeat(ctx, w.index, cashEvery, func() {
		var tills []int64
		for _, i := range w.rand.Perm(openTills) {
			tills = append(tills, (w.current*openTills+int64(i))%w.width)
		}
		switch w.rand.IntN(10) {
		case 0, 1:
			w.submit(ctx, &w.home, w.alone("audit of a till", audit(tills[0])))
		case 2:
			w.submit(ctx, &w.home, w.rewriteTill(tills[0]))
		default:
			w.submit(ctx, &w.home, w.moveCash(tills[0], tills[1:2+w.rand.IntN(3)]))
		}
	})
}

func audit(till int64) step {
	return step{statement: auditTill, args: []int64{till}, note: func(record *history.Statement, result client.Result) {
		record.Surplus = new(result.Int())
	}}
}

func writeOneRow(statement *client.Statement, args ...int64) step {
	return step{statement: statement, args: args, note: func(record *history.Statement, result client.Result) {
		record.Write, record.Rows = true, result.Count
	}}
}

// moveCash mostly owes its additions until the commit. Otherwise it goes on in a way that makes it pay before.
func (w *worker) moveCash(payer int64, payees []int64) []step {
	t := w.newTxn("additions")
	t.Keys = []int64{firstUnread + t.N}
	amount := 1 + w.rand.Int64N(1000)
	total := -amount * int64(len(payees))
	steps := []step{writeOneRow(addToTill, payer, total), writeOneRow(insertSlip, t.N, payer, total)}
	for _, payee := range payees {
		if w.rand.IntN(8) == 0 {
			payee = payer // which then gets two additions
		}
		steps = append(steps, writeOneRow(addToTill, payee, amount), writeOneRow(insertSlip, t.N, payee, amount))
	}
	w.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	switch anywhere := w.rand.IntN(len(steps) + 1); w.rand.IntN(8) {
	case 0:
		steps = append(steps, audit(payer))
	case 1:
		steps = slices.Insert(steps, anywhere, w.read(w.targets()[0]))
	case 2:
		t.Savepoints = true
		steps = slices.Insert(steps, anywhere, step{statement: savepoint}, writeOneRow(addToTill, payer, 7), step{statement: rollbackTo})
	case 3:
		t.Keys = append(t.Keys, w.cells(1)...)
		steps = slices.Insert(steps, anywhere, step{statement: writeCell, args: []int64{t.N, 0, t.Keys[1]}})
	}
	script := w.explicit(t, w.rand.IntN(4) == 0, steps)
	if w.rand.IntN(16) == 0 {
		return rolledBack(script)
	}
	return script
}

// rewriteTill stores the balance that it has read under a lock, and so would undo an addition that had passed that lock.
func (w *worker) rewriteTill(till int64) []step {
	set := writeOneRow(setTill, till, 0)
	lock := step{statement: lockTill, args: []int64{till}, note: func(_ *history.Statement, result client.Result) { set.args[1] = result.Int() }}
	return w.explicit(w.newTxn("rewrite of a till"), false, []step{lock, set})
}
