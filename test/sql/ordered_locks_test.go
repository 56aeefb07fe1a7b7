package sql_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestOrderedLocksOfMoreThanCanBeGathered(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE heavy (k int PRIMARY KEY, body text); SELECT create_distributed_table('heavy', 'k')",
		"INSERT INTO heavy SELECT k, repeat('x', 1 << 20) FROM generate_series(1, 70) k")
	rows, _, err := c.Rows("SELECT * FROM heavy ORDER BY k FOR UPDATE")
	if testcluster.Check(t, err); len(rows) != 70 {
		t.Errorf("got %d rows", len(rows))
	}
	c.Run("DROP TABLE heavy")
}

// Each row that has changed makes the gateway list them all again, here with their large sort keys.
func TestOrderedLocksForgetEarlierLists(t *testing.T) {
	const rows = 12
	c, watcher := connect(t), connect(t)
	c.RunEach("CREATE TABLE relisted (k int PRIMARY KEY, n int, rank text); SELECT create_distributed_table('relisted', 'k')",
		fmt.Sprintf("INSERT INTO relisted SELECT k, 0, lpad(k::text, 2, '0') || repeat('x', 1 << 20) FROM generate_series(1, %d) k", rows))
	var holders []client
	for k := 1; k <= rows; k++ {
		holders = append(holders, connect(t))
		holders[k-1].Run("BEGIN; UPDATE relisted SET n = 1 WHERE k = %d", k)
	}
	c.Run(readCommitted)
	id := c.ID()
	locked := c.Start("SELECT count(*) FROM (SELECT FROM relisted ORDER BY rank FOR UPDATE) l")
	for _, holder := range holders[:5] {
		watcher.Await("t", "SELECT count(*) > 0 FROM sluice.lock_waits WHERE transaction_id = '%s' AND blocked_by = '%s'", id, holder.ID())
		holder.Run("COMMIT")
	}
	for _, holder := range holders[5:] {
		holder.Run("COMMIT")
	}
	if got, err := locked(); got != fmt.Sprint(rows) {
		t.Errorf("got %q, %v", got, err)
	}
	c.Run("COMMIT; DROP TABLE relisted")
}

// The query waits for its first row, so PostgreSQL has locked no other.
func TestOrderedLocksOfAQueryThatGathers(t *testing.T) {
	c, holder, watcher := connect(t), connect(t), connect(t)
	c.RunEach("CREATE TABLE lined (k int PRIMARY KEY, next int); SELECT create_distributed_table('lined', 'k')",
		"INSERT INTO lined SELECT g, g + 1 FROM generate_series(0, 20) g", "CREATE TABLE chosen AS SELECT generate_series(1, 20) AS k")
	defer c.Run("DROP TABLE lined, chosen")
	for _, query := range []string{
		"SELECT k FROM lined WHERE k IN (TABLE chosen) ORDER BY k FOR UPDATE",
		"SELECT k FROM lined JOIN chosen USING (k) ORDER BY chosen.k FOR UPDATE OF lined",
		"SELECT k FROM lined WHERE k IN (SELECT next FROM lined) AND k <= (SELECT max(k) FROM chosen) ORDER BY k FOR UPDATE",
		"SELECT k FROM lined WHERE k IN (TABLE chosen) ORDER BY k LIMIT 20 FOR UPDATE",
		"SELECT k FROM lined WHERE k > 0 AND random() < 2 ORDER BY k FOR UPDATE",
		"WITH picked AS (TABLE chosen) SELECT k FROM lined WHERE k IN (TABLE picked) ORDER BY k FOR UPDATE",
		"WITH own AS (SELECT k FROM lined WHERE k > 0) SELECT k FROM lined JOIN own USING (k) ORDER BY k FOR UPDATE",
		"WITH own AS (SELECT k FROM lined WHERE k > 0) SELECT k FROM lined JOIN own USING (k) WHERE k IN (TABLE own) ORDER BY k FOR UPDATE",
		"WITH RECURSIVE up (k) AS (SELECT 1 UNION SELECT k + 1 FROM up WHERE k < 20) SELECT k FROM lined JOIN up USING (k) ORDER BY k FOR UPDATE",
		"WITH RECURSIVE up (k) AS (SELECT 1 UNION SELECT next FROM lined JOIN up USING (k)) SELECT k FROM lined WHERE k IN (TABLE up) ORDER BY k FOR UPDATE",
	} {
		for _, begin := range []string{readCommitted, "BEGIN"} {
			holder.Run("BEGIN; SELECT FROM lined WHERE k = 1 FOR KEY SHARE")
			c.Run("%s", begin)
			id := c.ID()
			locked := c.Start("%s", query)
			watcher.AwaitBlocked(id)
			for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
				if free := watcher.Int("SELECT count(*) FROM (SELECT FROM lined WHERE k > 1 FOR KEY SHARE SKIP LOCKED) free"); free != 19 {
					t.Fatalf("%s; %s has left %d later rows free", begin, query, free)
				}
			}
			holder.Run("ROLLBACK")
			rows, err := locked()
			if testcluster.Check(t, err); len(strings.Fields(rows)) != 20 || !strings.HasPrefix(rows, "1; 2; 3; 4; 5;") {
				t.Errorf("%s; %s gave %v", begin, query, rows)
			}
			c.Run("EXPLAIN ANALYZE %s; EXPLAIN %[1]s; ROLLBACK", query)
		}
	}
}

// A lock leaves its xid in the row, even if it is rolled back.
func TestOrderedLocksTouchNoRowBehindAHeldOne(t *testing.T) {
	c, holder := connect(t), connect(t)
	c.Run("CREATE TABLE queued (k int PRIMARY KEY); SELECT create_distributed_table('queued', 'k'); INSERT INTO queued SELECT generate_series(1, 40)")
	defer c.Run("DROP TABLE queued")
	sharer := connect(t)
	for _, held := range []struct {
		row         int
		lock, share string
	}{
		{1, "SELECT FROM queued WHERE k = %d FOR UPDATE", ""},
		{20, "SELECT FROM queued WHERE k = %d FOR UPDATE", ""},
		{7, "SAVEPOINT s; DELETE FROM queued WHERE k = %d; RELEASE s", ""},
		{33, "SELECT FROM queued WHERE k = %d FOR SHARE", "SELECT FROM queued WHERE k = 33 FOR KEY SHARE"},
	} {
		for _, query := range []string{"SELECT k FROM queued ORDER BY k FOR UPDATE", "SELECT k FROM queued ORDER BY k LIMIT 39 FOR UPDATE"} {
			holder.Run("BEGIN; "+held.lock, held.row)
			sharer.Run("BEGIN; %s; COMMIT", held.share)
			c.Run(readCommitted)
			id := c.ID()
			locked := c.Start("%s", query)
			sharer.AwaitBlocked(id)
			if touched := sharer.Int("SELECT count(*) FROM queued WHERE k > %d AND xmax::text <> '0'", held.row); touched > 0 {
				t.Errorf("%s has locked %d rows behind %+v", query, touched, held)
			}
			holder.Run("ROLLBACK")
			_, err := locked()
			testcluster.Check(t, err)
			c.Run("TRUNCATE queued; INSERT INTO queued SELECT generate_series(1, 40); COMMIT")
		}
	}
}

func TestOrderedLocksOfAQueryWithAVolatileCondition(t *testing.T) {
	c, holder, watcher := connect(t), connect(t), connect(t)
	c.Run("CREATE TABLE drawn_lots (k int PRIMARY KEY); SELECT create_distributed_table('drawn_lots', 'k'); INSERT INTO drawn_lots SELECT generate_series(1, 20)")
	holder.Run("BEGIN; SELECT FROM drawn_lots WHERE k = 1 FOR UPDATE")
	c.Run(readCommitted)
	id := c.ID()
	locked := c.Start("SELECT k FROM drawn_lots WHERE pg_sleep(0) IS NOT NULL ORDER BY k FOR UPDATE")
	watcher.AwaitBlocked(id)
	ahead := false
	for end := time.Now().Add(20 * time.Second); !ahead && time.Now().Before(end); {
		ahead = watcher.Int("SELECT count(*) FROM (SELECT FROM drawn_lots FOR UPDATE SKIP LOCKED) free") < 19
	}
	holder.Run("COMMIT")
	_, err := locked()
	testcluster.Check(t, err)
	c.Run("COMMIT; DROP TABLE drawn_lots")
	testcluster.KnownBug(t, "some-locks-out-of-order", ahead)
}

// The result is that of one moment, after the wait.
func TestOrderedLocksGatherAgainAfterWaiting(t *testing.T) {
	c, holder, watcher := connect(t), connect(t), connect(t)
	c.RunEach("CREATE TABLE queued (k int PRIMARY KEY, n int); SELECT create_distributed_table('queued', 'k')",
		"INSERT INTO queued SELECT generate_series(1, 20), 0", "CREATE TABLE tally AS SELECT 0 AS n")
	holder.Run("BEGIN; SELECT FROM queued WHERE k = 1 FOR UPDATE")
	c.Run(readCommitted)
	id := c.ID()
	locked := c.Start("SELECT k FROM queued WHERE n = (TABLE tally) ORDER BY k FOR UPDATE")
	watcher.AwaitBlocked(id)
	holder.Run("UPDATE queued SET n = 1 WHERE k > 1; UPDATE tally SET n = 1; COMMIT")
	rows, err := locked()
	if testcluster.Check(t, err); len(strings.Fields(rows)) != 19 {
		t.Errorf("it gave %v", rows)
	}
	c.Run("COMMIT; DROP TABLE queued, tally")
}

// The query tries later rows together with the one that is held, and must give them up before it waits.
func TestOrderedLocksWaitWithExactlyTheEarlierRows(t *testing.T) {
	const rows = 300
	c, holder, watcher := connect(t), connect(t), connect(t)
	c.Run("CREATE TABLE tried (k int PRIMARY KEY, n int); SELECT create_distributed_table('tried', 'k'); INSERT INTO tried SELECT generate_series(0, %d), 0", rows)
	defer c.Run("DROP TABLE tried")
	const free = "SELECT count(*), min(k) FROM (SELECT k FROM tried FOR UPDATE SKIP LOCKED) free"
	for _, begin := range []string{readCommitted, "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE"} {
		for _, limit := range []string{"", "LIMIT 1000"} {
			for _, held := range []int{1, 151, rows - 1} {
				holder.Run("BEGIN; SELECT FROM tried WHERE k = %d FOR UPDATE", held)
				c.RunEach(begin, "UPDATE tried SET n = n + 1 WHERE k = 0 RETURNING n", "SAVEPOINT own")
				id := c.ID()
				locked := c.Start("SELECT k FROM tried WHERE k > 0 ORDER BY k %s FOR UPDATE", limit)
				watcher.AwaitBlocked(id)
				watcher.Want(fmt.Sprintf("%d|%d", rows-held, held+1), free)
				holder.Run("ROLLBACK")
				got, err := locked()
				testcluster.Check(t, err)
				watcher.Want(got, "SELECT generate_series(1, %d)", rows)
				watcher.Want("0", "SELECT count(*) FROM (SELECT FROM tried FOR UPDATE SKIP LOCKED) free")
				c.Run("ROLLBACK TO own")
				watcher.Want(fmt.Sprintf("%d|1", rows), free)
				c.Run("COMMIT")
			}
		}
	}
	c.Want("18", "SELECT n FROM tried WHERE k = 0")

	c.RunEach("BEGIN", "UPDATE tried SET n = 0 WHERE k = 0 RETURNING n")
	c.Fails("22012", "SELECT 1 / (k - 200) FROM tried WHERE k > 0 ORDER BY k LIMIT 1000 FOR UPDATE")
	watcher.Await(fmt.Sprintf("%d|0", rows+1), free)
	c.Fails("25P02", "SELECT")
	c.Run("ROLLBACK")
}

func TestOrderedLocksOfFreeRowsKeepOthersOut(t *testing.T) {
	c := connect(t)
	c.Run("CREATE TABLE swept (k int PRIMARY KEY, n int); SELECT create_distributed_table('swept', 'k'); INSERT INTO swept SELECT generate_series(1, 60), 0")
	var all sync.WaitGroup
	for i := range 4 {
		worker := connect(t)
		all.Go(func() {
			for range 10 {
				worker.Run(readCommitted)
				seen := worker.Run("SELECT n FROM swept WHERE k >= %d ORDER BY k FOR UPDATE", 1+10*i)
				last := seen[strings.LastIndex(seen, " ")+1:]
				worker.Run("UPDATE swept SET n = %s + 1 WHERE k >= %d; COMMIT", last, 1+10*i)
			}
		})
	}
	all.Wait()
	c.Want("40", "SELECT n FROM swept WHERE k = 60")
	c.Run("DROP TABLE swept")
}
