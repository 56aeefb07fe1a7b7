package clients

import (
	"context"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	writeEvery = 10 * time.Millisecond
	lockEvery  = 50 * time.Millisecond
	bulkEvery  = 1500 * time.Millisecond
	// bulkRow is too short for PostgreSQL to compress, so all of it goes into the log.
	bulkRow = 1900
)

// paddings are the largest results of the clients that only write in autocommit. The first is
// stored with its commit, the second is not, and the third may be streamed ahead of it.
var paddings = []int64{0, 2 << 10, 200 << 10}

var (
	writePadded = client.NewStatement(writeCell.String() + ", repeat('.', $4)")

	lockByWrite = client.NewStatement("UPDATE verify_locked SET locks = locks + 1")
	lockNone    = client.NewStatement(lockByWrite.String() + " WHERE locks < 0")
	lockByRead  = client.NewStatement("SELECT id FROM verify_locked FOR UPDATE")
	lockNoWait  = client.NewStatement(lockByRead.String() + " NOWAIT")

	copyBulk  = client.NewStatement("COPY verify_bulk FROM STDIN")
	sumBulk   = client.NewStatement("SELECT count(*), coalesce(sum(id), 0) FROM verify_bulk WHERE writer = $1")
	emptyBulk = client.NewStatement("TRUNCATE verify_bulk")
)

// repeat calls act after each pause, with sessions on one gateway and the next.
func (w *worker) repeat(ctx context.Context, gateway int, pause time.Duration, act func()) {
	for ctx.Err() == nil {
		w.home, w.other = w.session(gateway), w.session(gateway+1)
		for until := w.Now() + homeEvery; w.Now() < until && alarm.Sleep(ctx, pause); {
			w.followGeneration()
			act()
		}
		w.home.Close()
		w.other.Close()
	}
}

// writeAlone sends only statements that carry their own commit, so that any fault finds some of them unanswered.
func (w *worker) writeAlone(ctx context.Context, gateway int, padding int64) {
	w.repeat(ctx, gateway, writeEvery, func() {
		script := w.autocommitWrite(true)
		script[0].statement, script[0].args = writePadded, append(script[0].args, w.rand.Int64N(padding+1))
		w.submit(ctx, &w.home, script)
	})
}

// lockRows locks rows on every shard, ends its transaction, and at once tries the locks from either session.
func (w *worker) lockRows(ctx context.Context) {
	w.repeat(ctx, 0, lockEvery, func() {
		holder := w.newTxn("lock")
		lock := []*client.Statement{lockByWrite, lockByRead}[w.rand.IntN(2)]
		script := w.explicit(holder, false, []step{{statement: lock, rows: w.width}})
		if w.rand.IntN(2) == 0 {
			script = rolledBack(script)
		}
		hold := func() { w.submit(ctx, &w.home, script) }
		try := step{statement: lockNoWait, rows: w.width}
		var again []step
		session := &w.home
		if w.rand.IntN(4) == 0 {
			hold()
			again = w.alone("NOWAIT", try)
		} else { // one that has its backends and its snapshot already comes soonest
			session, try.before = &w.other, hold
			again = w.atLevel(w.newTxn("NOWAIT"), lock == lockByWrite, false, []step{{statement: lockNone}, try})
		}
		again[0].txn.Relocks = holder.N
		w.submit(ctx, session, again)
	})
}

// loadBulk copies enough to fill segments of the log, together with one entry.
// Whatever became of that, a snapshot must then show the entry and all the rows, or neither.
func (w *worker) loadBulk(ctx context.Context) {
	padding := "\t" + strings.Repeat(".", bulkRow)
	w.repeat(ctx, 1, bulkEvery, func() {
		t := w.newTxn("bulk load")
		t.Keys = []int64{firstEntry + t.N*maxEntries}
		half := w.rand.Int64N(int64(w.BulkMB) * 1e6 / bulkRow / 2) // the ids add up to zero
		input := drive.Lines(-half, half+1, func(b []byte, id int64) []byte {
			w.loading.Store(id > 0) // by then the shards are busy with the first half
			return append(drive.AppendInts(b, id, t.N), padding...)
		})
		w.submit(ctx, &w.home, w.explicit(t, false, []step{
			{statement: insertOne, args: []int64{t.N, t.Keys[0]}}, {statement: copyBulk, rows: 2*half + 1, input: input},
		}))
		w.loading.Store(false)
		count := []step{w.read(t.Keys[0]), {statement: sumBulk, args: []int64{t.N}, rows: 2*half + 1}}
		for ctx.Err() == nil && !w.submit(ctx, &w.other, w.atLevel(w.newTxn("count of a bulk load"), false, false, count)) {
			alarm.Sleep(ctx, lockEvery)
		}
		w.submit(ctx, &w.home, w.alone("TRUNCATE", step{statement: emptyBulk}))
	})
}
