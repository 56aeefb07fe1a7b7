package sql_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// batch sends a statement once for each value, with one Sync, and returns each one's first value, and then any SQLSTATE.
func (c client) batch(sql string, values ...string) string {
	var b pgconn.Batch
	for _, v := range values {
		b.ExecParams(sql, [][]byte{[]byte(v)}, nil, nil, nil)
	}
	results, err := c.PgConn().ExecBatch(c.T.Context(), &b).ReadAll()
	var answers []string
	for _, r := range results {
		if r.Err == nil && len(r.Rows) > 0 {
			answers = append(answers, string(r.Rows[0][0]))
		}
	}
	if err != nil {
		answers = append(answers, cmp.Or(testcluster.SQLState(err), err.Error()))
	}
	return strings.Join(answers, " ")
}

func (c client) wantBatch(want, sql string, values ...string) {
	c.T.Helper()
	if got := c.batch(sql, values...); got != want {
		c.T.Errorf("%s with %s: got %q, want %q", sql, values, got, want)
	}
}

func TestBatchWithDefaultKeys(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE numbered (id serial PRIMARY KEY, n int CHECK (n > 0))", "SELECT create_distributed_table('numbered', 'id')")
	const insert = "INSERT INTO numbered (n) VALUES (60 / $1::int) RETURNING "
	c.wantBatch("1 2 3 4 5", insert+"id", "1", "2", "3", "4", "5")
	// An error comes in its own place, whichever step meets it.
	c.wantBatch("60 30 20 22012", insert+"n", "1", "2", "3", "0", "5")
	c.wantBatch("60 23514", insert+"n", "1", "-1", "3", "0", "5")
	c.wantBatch("60 30 23514", insert+"n", "1", "2", "-3", "4", "5")
	c.Run(readCommitted + "; SAVEPOINT s")
	c.wantBatch("60 30 20", insert+"n", "1", "2", "3")
	c.Run("ROLLBACK TO s")
	c.wantBatch("3 2 1", insert+"n", "20", "30", "60")
	c.Run("COMMIT")
	c.Want("60; 30; 20; 15; 12; 3; 2; 1", "SELECT n FROM numbered ORDER BY id")
	c.wantBatch("60 30 20 15 12", "SELECT n FROM numbered WHERE id = $1", "1", "2", "3", "4", "5")
}

func TestBatchAtReadCommitted(t *testing.T) {
	c, other := connect(t), connect(t)
	c.table("batched", 6)
	const read = "SELECT sum(n) FROM batched WHERE k = $1"
	keys := []string{"1", "2", "3", "4", "5", "6"}
	c.Run(readCommitted)
	c.wantBatch("0 0 0 0 0 0", read, keys...)
	other.Run("UPDATE batched SET n = k")
	c.wantBatch("1 2 3 4 5 6", read, keys...)
	c.wantBatch("1 2 3 4 5 6", "INSERT INTO batched VALUES ($1, 0, 10) RETURNING k", keys...)
	other.Run("UPDATE batched SET n = n + 1")
	c.wantBatch("12 13 14 15 16 17", read, keys...)
	c.wantBatch("1 2 22012", "INSERT INTO batched VALUES ($1, 1 / ($1 - 3), 10) RETURNING k", keys...)
	c.Run("ROLLBACK")
	c.Want("6", "SELECT count(*) FROM batched")
}

func TestLookupThroughAnotherTableUsesOneShard(t *testing.T) {
	c := connect(t)
	c.table("lookup", 20)
	c.Run("UPDATE lookup SET n = 21 - k")
	for _, query := range []string{
		"SELECT b.id FROM lookup a JOIN lookup b ON b.k = a.n WHERE a.k = 3",
		"SELECT id FROM lookup WHERE k = (SELECT n FROM lookup WHERE k = 3)",
		"UPDATE lookup SET id = id WHERE k IN (SELECT n FROM lookup WHERE k = 3) RETURNING id",
	} {
		c.Want("18", query)
		plan := strings.Join(strings.Fields(c.Run("EXPLAIN (ANALYZE, FORMAT JSON) "+query)), "")
		if want := fmt.Sprintf(`"Shards":[%d]`, c.Int("SELECT sluice.shard_of(18)")); !strings.Contains(plan, want) || strings.Contains(plan, "[0,1,2,3]") {
			t.Errorf("%s has the plan %s", query, plan)
		}
	}
}

func TestBinaryArraysAreDealtOut(t *testing.T) {
	c := connect(t)
	c.table("dealt", 1)
	keys, values := []int{2, 3, 4, 5, 6, 7}, []*int{new(20), nil, new(40), new(50), nil, new(70)}
	if _, err := c.Exec(t.Context(), "INSERT INTO dealt (n, k) SELECT * FROM unnest($2::int[], $1::int[])", keys, values); err != nil {
		t.Fatal(err)
	}
	var got string
	err := c.QueryRow(t.Context(), "SELECT string_agg(concat(k, ':', n), ' ' ORDER BY k) FROM dealt WHERE k = ANY ($1)", keys).Scan(&got)
	if err != nil || got != "2:20 3: 4:40 5:50 6: 7:70" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAForeignKeyIsCheckedAfterAnEarlierInsertsWait(t *testing.T) {
	c, other := connect(t), connect(t)
	c.Run(`CREATE TABLE sires (k int PRIMARY KEY); CREATE TABLE foals (k int);
		SELECT create_distributed_table('sires', 'k'), create_distributed_table('foals', 'k');
		ALTER TABLE foals ADD FOREIGN KEY (k) REFERENCES sires; INSERT INTO sires VALUES (1)`)
	elsewhere := c.Run("SELECT min(k) FROM generate_series(2, 99) k WHERE sluice.shard_of(k) <> sluice.shard_of(1)")
	other.Run("BEGIN; SELECT FROM sires WHERE k = 1 FOR UPDATE")
	c.Run(readCommitted)
	id, answer := c.ID(), make(chan string)
	go func() { answer <- c.batch("INSERT INTO foals VALUES ($1) RETURNING k", "1", elsewhere) }()
	connect(t).AwaitBlocked(id)
	other.Run("INSERT INTO sires VALUES (%s); COMMIT", elsewhere)
	if got := <-answer; got != "1 "+elsewhere {
		t.Errorf("the batch gave %q", got)
	}
}
