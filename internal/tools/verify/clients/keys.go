package clients

import (
	"context"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// Members fight over a few names, which are unique across shards. Passes refer to them from any shard. A member lists the
// transactions that have written it, and leaves that list in verify_departed when it goes, so that a lost upsert shows.

const (
	joiners   = 3
	joinEvery = 10 * time.Millisecond
	names     = 6
)

var keyTables = []drive.Table{
	{Name: "verify_passes", Key: "gate", Columns: "gate bigint NOT NULL, member bigint NOT NULL"},
	{Name: "verify_members", Key: "club", Columns: "club bigint NOT NULL, name bigint NOT NULL, writers bigint[] NOT NULL"},
	{Name: "verify_departed", Key: "writer", Columns: "writer bigint NOT NULL"},
}

var keyConstraints = []string{
	"ALTER TABLE verify_members ADD UNIQUE (name)",
	"ALTER TABLE verify_passes ADD FOREIGN KEY (member) REFERENCES verify_members (name) ON DELETE CASCADE",
}

var selectJoined = fmt.Sprintf(` UNION ALL SELECT %d + writer, writer FROM verify_members, unnest(writers) writer
	UNION ALL SELECT %[1]d + writer, writer FROM verify_departed`, firstUnread)

const joinSQL = "INSERT INTO verify_members VALUES ($1, $2, ARRAY[$3::bigint])"

var (
	joinOrFail = client.NewStatement(joinSQL)
	joinOrAdd  = client.NewStatement(joinSQL + " ON CONFLICT (name) DO UPDATE SET writers = verify_members.writers || excluded.writers")
	insertPass = client.NewStatement("INSERT INTO verify_passes VALUES ($1, $2)")
	depart     = client.NewStatement(`WITH gone AS (DELETE FROM verify_members WHERE name = $1 RETURNING writers)
		INSERT INTO verify_departed SELECT unnest(writers) FROM gone`)
	touchMember = client.NewStatement("UPDATE verify_members SET writers = writers WHERE name = $1")
	awaitPasses = client.NewStatement("SELECT pg_sleep(0.05)")
	// countBreaches adds up duplicates, orphans and the imbalance of the books.
	countBreaches = client.NewStatement(`SELECT (SELECT count(*) - count(DISTINCT name) FROM verify_members)
		+ (SELECT count(*) FROM verify_passes WHERE NOT EXISTS (SELECT FROM verify_members WHERE name = member)) + ` + imbalanceSQL)
	lookUpName = client.NewStatement("SELECT count(*) FROM verify_members WHERE name = $1")
	scanName   = client.NewStatement("SELECT count(*) FROM verify_members WHERE name + 0 = $1")
)

func noteBreaches(record *history.Statement, result client.Result) {
	record.Breaches = new(result.Int())
}

// contend writes and audits those tables.
func (w *worker) contend(ctx context.Context) {
	w.repeat(ctx, w.index, joinEvery, func() { w.submit(ctx, &w.home, w.contention()) })
}

// issuePasses keeps new children coming, so that some fall between a departure's snapshot and its update.
func (w *worker) issuePasses(ctx context.Context) {
	w.repeat(ctx, w.index, 2*joinEvery, func() {
		t := w.newTxn("insert of a pass")
		t.MayViolate, t.PerStatement = "23503", true
		w.submit(ctx, &w.home, []step{{statement: insertPass, args: []int64{w.rand.Int64N(w.width), w.rand.Int64N(names)}, txn: t, ends: true}})
	})
}

func (w *worker) contention() []step {
	club, name := w.rand.Int64N(w.width), w.rand.Int64N(names)
	var t *history.Txn
	var write step
	switch choice := w.rand.IntN(12); {
	case choice >= 10:
		t, write = w.posting()
	case choice < 2:
		return w.alone("count of duplicates, orphans and imbalance", step{statement: countBreaches, note: noteBreaches})
	case choice < 3:
		return w.lookupAndScan(name)
	case choice < 5:
		t, write = w.newTxn("departure"), step{statement: depart, args: []int64{name}}
		if choice == 3 { // which leaves the locks of new passes on an older version of the row
			return w.explicit(t, false, []step{w.read(w.cells(1)[0]), {statement: awaitPasses}, {statement: touchMember, args: write.args}, write})
		}
	case choice < 7:
		t, write = w.newTxn("insert of a pass"), step{statement: insertPass, args: []int64{club, name}}
		t.MayViolate = "23503"
	default:
		t, write = w.newTxn("upsert by a global key"), step{statement: joinOrAdd}
		if choice == 7 {
			t.Kind, t.MayViolate, write.statement = "insert of a global key", "23505", joinOrFail
		}
		t.Keys, write.args = []int64{firstUnread + t.N}, []int64{club, name, t.N}
	}
	switch w.rand.IntN(3) {
	case 0:
		write.txn, write.ends, t.PerStatement = t, true, true
		return []step{write}
	case 1: // a read first fixes the snapshot
		return w.explicit(t, false, []step{w.read(w.cells(1)[0]), write})
	}
	return w.explicit(t, true, []step{write})
}

// lookupAndScan looks for a name in both ways, at one snapshot.
func (w *worker) lookupAndScan(name int64) []step {
	var found int64
	return w.atLevel(w.newTxn("lookup by a global key"), false, false, []step{
		{statement: lookUpName, args: []int64{name}, note: func(_ *history.Statement, result client.Result) { found = result.Int() }},
		{statement: scanName, args: []int64{name}, note: func(record *history.Statement, result client.Result) {
			record.Breaches = new(max(result.Int()-found, found-result.Int()))
		}},
	})
}

// countAtEnd notes what the final state breaks, by a query that should count nothing.
func countAtEnd(ctx context.Context, env *drive.Env, h *history.History, sql, what string) error {
	return env.Retry(ctx, 0, func(c *client.Conn) error {
		_, err := c.Stream(sql, func(row client.Row) error {
			if n := row.Int(0); n != 0 {
				h.Stuck = append(h.Stuck, fmt.Sprintf("the tables ended with %d %s", n, what))
			}
			return nil
		})
		return err
	})
}
