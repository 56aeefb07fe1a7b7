package clients

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const drainEvery = time.Second

var (
	insertInbox = client.NewStatement("INSERT INTO verify_inbox (id, writer) VALUES ($2, $1)")
	alterInbox  = client.NewStatement("ALTER TABLE verify_inbox ALTER writer SET DEFAULT 0")
	copyInbox   = client.NewStatement("INSERT INTO verify_entries (id, writer) SELECT id, writer FROM verify_inbox")
	emptyInbox  = client.NewStatement("TRUNCATE verify_inbox")
)

// post adds a row to the inbox, and takes its time to commit, so that a migration has to wait for it.
func (w *worker) post() []step {
	t := w.newTxn("insert beside a migration")
	t.Keys = []int64{firstUnread + t.N}
	pause := time.Duration(w.rand.IntN(8)) * time.Millisecond
	return w.explicit(t, false, []step{{statement: insertInbox, args: []int64{t.N, t.Keys[0]}, pause: pause}})
}

func noRows(record *history.Statement, _ client.Result) { record.Write, record.Expected = true, 0 }

// migration puts a statement before or after some DDL.
func (w *worker) migration(t *history.Txn, other step, ddl ...step) []step {
	if w.rand.IntN(2) == 0 {
		return w.explicit(t, w.rand.IntN(2) == 0, append([]step{other}, ddl...))
	}
	return w.explicit(t, w.rand.IntN(2) == 0, append(ddl, other))
}

// drainInbox runs a migration that alters a table, copies its rows and destroys them.
// A row that committed while it waited for its lock, and that it does not see, is lost.
func (w *worker) drainInbox(ctx context.Context) {
	w.repeat(ctx, 1, drainEvery, func() {
		steps := []step{{statement: alterInbox, note: noRows}, {statement: copyInbox, note: noRows}, {statement: emptyInbox, note: noRows}}
		w.submit(ctx, &w.home, w.migration(w.newTxn("migration beside writers"), w.read(w.cells(1)[0]), steps...))
	})
}
