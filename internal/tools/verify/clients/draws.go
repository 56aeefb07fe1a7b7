package clients

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const drawEvery = 5 * time.Millisecond

var (
	drawPlainly    = client.NewStatement("SELECT nextval('verify_numbered_drawn_seq')")
	drawInside     = client.NewStatement("SELECT verify_draw()")
	insertNumbered = client.NewStatement("INSERT INTO verify_numbered (id, writer) VALUES ($2, $1) RETURNING drawn")
)

func noteDrawn(record *history.Statement, result client.Result) { record.Drawn = result.Int() }

// draw takes values in transactions that write no row.
func (w *worker) draw(ctx context.Context) {
	w.repeat(ctx, 0, drawEvery, func() {
		if w.rand.IntN(2) == 0 {
			w.submit(ctx, &w.home, w.alone("nextval", step{statement: drawPlainly, note: noteDrawn}))
			return
		}
		steps := []step{{statement: drawInside, note: noteDrawn}}
		w.submit(ctx, &w.other, w.explicit(w.newTxn("nextval in a function"), w.rand.IntN(2) == 0, steps))
	})
}

// numbered inserts a row with a serial column, on any shard, perhaps after a draw inside a function.
func (w *worker) numbered() []step {
	t := w.newTxn("insert of a serial")
	t.Keys = []int64{firstUnread + t.N}
	insert := step{txn: t, statement: insertNumbered, args: []int64{t.N, t.Keys[0]}, note: noteDrawn}
	if w.rand.IntN(2) == 0 {
		insert.ends, t.PerStatement = true, true
		return []step{insert}
	}
	steps := []step{{statement: drawInside, note: noteDrawn}, insert}
	return w.explicit(t, w.rand.IntN(2) == 0, steps[w.rand.IntN(2):])
}
