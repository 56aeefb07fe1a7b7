package sql_test

import (
	"fmt"
	"strings"
	"testing"
)

// The second step runs long after the statement has begun, and the first waits for the very commit that it must not see.
func TestTheStepsOfOneWriteShareASnapshot(t *testing.T) {
	holder, writer := connect(t), connect(t)
	holder.table("shared_sight", 8)
	holder.Want("UPDATE 1", "BEGIN; UPDATE shared_sight SET n = 5 WHERE k = 1")
	writer.Want("1", readCommitted+"; SELECT 1")
	result := writer.start(`WITH a AS (UPDATE shared_sight SET n = n + 1 WHERE k = 1 RETURNING n),
		b AS (UPDATE shared_sight SET n = n + 10 RETURNING n) SELECT (TABLE a), count(*), sum(n), (SELECT sum(n) FROM shared_sight) FROM (TABLE a UNION ALL TABLE b) both_writes`)
	holder.Want("COMMIT", "INSERT INTO shared_sight SELECT generate_series(11, 18), 0, 100; UPDATE shared_sight SET n = 1 WHERE k BETWEEN 2 AND 8; COMMIT")
	if got := <-result; got != "6|8|83|0" {
		t.Errorf("got %s", got)
	}
	writer.Want("COMMIT", "COMMIT")
}

// A row that changes shards is deleted, so a statement with an older snapshot would pass over it without a word.
func TestARowMovesWhileAStatementWaitsElsewhere(t *testing.T) {
	holder, writer := connect(t), connect(t)
	holder.table("awaited", 1)
	for i, write := range []string{
		"WITH a AS (UPDATE awaited SET n = 1 WHERE k = 1 RETURNING n), b AS (UPDATE @ SET n = 0 WHERE false) UPDATE @ SET n = (TABLE a)",
		"UPDATE @ SET n = touch_awaited()",
	} {
		name := fmt.Sprint("passed_over_", i)
		holder.table(name, 0)
		holder.Want("CREATE FUNCTION", `CREATE OR REPLACE FUNCTION touch_awaited() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			UPDATE awaited SET n = 1 WHERE id = 1; RETURN 1; END $$`)
		const firstKey = "(SELECT min(g) FROM generate_series(2, 99) g WHERE sluice.shard_of(g) NOT IN (sluice.shard_of(1), %s))"
		near := holder.try("SELECT " + fmt.Sprintf(firstKey, "-1"))
		far := holder.try("SELECT " + fmt.Sprintf(firstKey, "sluice.shard_of("+near+")"))
		holder.Want("INSERT 0 2", fmt.Sprintf("INSERT INTO %s VALUES (%s, 1, 0), (%[2]s, 2, 0)", name, near))
		holder.Want("UPDATE 1", "BEGIN; UPDATE awaited SET n = 0 WHERE k = 1")
		writer.Want("1", readCommitted+"; SELECT 1")
		result := writer.start(strings.ReplaceAll(write, "@", name))
		connect(t).Want("UPDATE 1", fmt.Sprintf("UPDATE %s SET k = %s WHERE id = 2", name, far))
		holder.Want("COMMIT", "COMMIT")
		if got := <-result; got != "40001" && got != "UPDATE 2" {
			t.Errorf("%s: got %s", write, got)
		}
		writer.try("ROLLBACK")
	}
}

// The row was sent to the shard of its match, where it must not be inserted.
func TestAMergeWhoseMatchGoes(t *testing.T) {
	holder, writer := connect(t), connect(t)
	holder.table("merged", 1)
	far := holder.try("SELECT min(g) FROM generate_series(2, 99) g WHERE sluice.shard_of(g) <> sluice.shard_of(1)")
	holder.Want("DELETE 1", "BEGIN; DELETE FROM merged")
	result := writer.start(readCommitted + "; MERGE INTO merged t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = 1 " +
		"WHEN NOT MATCHED THEN INSERT VALUES (" + far + ", s.id, 2)")
	holder.Want("COMMIT", "COMMIT")
	if got := <-result; got != "MERGE 1" {
		t.Errorf("got %s", got)
	}
	writer.Want("COMMIT", "COMMIT")
	writer.Want("2", "SELECT n FROM merged WHERE k = "+far)
}

func TestAMergeThatSyncsATable(t *testing.T) {
	c := connect(t)
	if c.try("SHOW server_version_num") < "170000" {
		t.Skip("NOT MATCHED BY SOURCE is new in PostgreSQL 17")
	}
	c.table("synced", 12)
	const clauses = " WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (g, g, 0) WHEN NOT MATCHED BY SOURCE THEN DELETE"
	c.Want("MERGE 13", "MERGE INTO synced USING generate_series(12, 13) g ON k = g"+clauses)
	c.Want("13|13|13|1; 14|14|14|0; NULL|12|12|1", "WITH m AS (MERGE INTO synced USING generate_series(13, 14) g ON id = g"+clauses+
		" RETURNING *) SELECT coalesce(g::text, 'NULL'), k, id, n FROM m ORDER BY 1")
	c.Want("13|1; 14|0", "SELECT k, n FROM synced ORDER BY k")
	c.Want("MERGE 1", "WITH a AS (UPDATE synced SET n = 5 WHERE k = 13 RETURNING id) MERGE INTO synced t USING a ON t.id = a.id + 1 WHEN MATCHED THEN DELETE")
	c.Want("13|5", "SELECT k, n FROM synced")
}

// One source row matches many keys on each shard, and a snapshot must not move past the change of any.
func TestAMergeOffTheShardKeyConflictsWithReadersOfAllItsMatches(t *testing.T) {
	c, reader := connect(t), connect(t)
	c.RunEach("CREATE TABLE matched (k int PRIMARY KEY, kind int, n int); SELECT create_distributed_table('matched', 'k')",
		"INSERT INTO matched SELECT generate_series(1, 40), 0, 0 UNION ALL SELECT 0, 1, 0")
	defer c.Run("DROP TABLE matched")
	for k := 31; k <= 40; k++ {
		reader.Run("BEGIN")
		seen := reader.Run("SELECT n FROM matched WHERE k = %d", k)
		c.Run(`MERGE INTO matched m USING (VALUES (0)) s (kind) ON m.kind = s.kind
			WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (100, s.kind, 0)`)
		c.Run("UPDATE matched SET n = n + 1 WHERE k = 0")
		if _, err := reader.Try("UPDATE matched SET n = n + 1 WHERE k = 0"); err == nil {
			reader.Want(seen, "SELECT n FROM matched WHERE k = %d", k)
		} else if !strings.Contains(err.Error(), "40001") {
			t.Error(err)
		}
		reader.Run("ROLLBACK")
	}
}
