package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// tallied makes a table whose inserts, and their rows, are counted in one row of another.
func (c client) tallied(name string) {
	c.Run(strings.ReplaceAll(`CREATE TABLE @ (k int PRIMARY KEY); CREATE TABLE @_tally (k int, statements int, added int);
		SELECT create_distributed_table('@', 'k'), create_distributed_table('@_tally', 'k'); INSERT INTO @_tally VALUES (1, 0, 0);
		CREATE FUNCTION @_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE @_tally SET statements = statements + 1, added = added + (SELECT count(*) FROM rows) WHERE k = 1; RETURN NULL; END $$;
		CREATE TRIGGER count AFTER INSERT ON @ REFERENCING NEW TABLE rows EXECUTE FUNCTION @_count()`, "@", name))
}

func TestAStatementTriggerWaitsForItsRow(t *testing.T) {
	holder, writer := connect(t), connect(t)
	holder.tallied("contested")
	for i, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		holder.Run("BEGIN; INSERT INTO contested SELECT %d + generate_series(1, 10)", 100*i)
		result := writer.start(fmt.Sprintf("BEGIN ISOLATION LEVEL %s; INSERT INTO contested SELECT %d + generate_series(11, 30); COMMIT", level, 100*i))
		holder.Run("COMMIT")
		if got := <-result; got != "COMMIT" {
			t.Errorf("%s: got %s", level, got)
		}
		holder.Want(fmt.Sprintf("%d|%d", 2*(i+1), 30*(i+1)), "SELECT statements, added FROM contested_tally")
	}
}

func TestCopyFiresAStatementTriggerOnce(t *testing.T) {
	c := connect(t)
	c.tallied("copied_once")
	for i, input := range []string{"", "1\n", "2\n3\n4\n5\n6\n7\n8\n9\n"} {
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY copied_once FROM STDIN")
		testcluster.Check(t, err)
		c.Want(fmt.Sprint(i+1, "|t"), "SELECT statements, added = (SELECT count(*) FROM copied_once) FROM copied_once_tally")
	}
	// More than the pieces in which other inserts are poured.
	c.Run("INSERT INTO copied_once SELECT generate_series(10, 100000)")
	c.Want("4|100000", "SELECT statements, added FROM copied_once_tally")
}

func TestWhatAStatementTriggerCannotDo(t *testing.T) {
	c := connect(t)
	c.tallied("truncated")
	c.RunEach("INSERT INTO truncated VALUES (1)", "CREATE FUNCTION truncated_tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'once'; RETURN NULL; END $$",
		"CREATE TRIGGER tell AFTER DELETE OR TRUNCATE ON truncated EXECUTE FUNCTION truncated_tell()")
	c.Fails("0A000", "TRUNCATE truncated", "CREATE TRIGGER alone AFTER TRUNCATE ON truncated EXECUTE FUNCTION truncated_tell()", "ALTER TABLE truncated ENABLE ALWAYS TRIGGER tell")
	c.Run("ALTER TABLE truncated DISABLE TRIGGER tell; TRUNCATE truncated")
	c.Run("CREATE OR REPLACE TRIGGER count AFTER INSERT ON truncated REFERENCING NEW TABLE rows EXECUTE FUNCTION truncated_count()")
	c.Fails("0A000", "CREATE TABLE rows (); INSERT INTO truncated VALUES (1), (2), (3)")
	c.Want("0", "SELECT count(*) FROM truncated")
}

// A write that claimed fewer keys than it changes would let a reader's snapshot move past it.
func TestWritesClaimAllTheirKeys(t *testing.T) {
	c, reader := connect(t), connect(t)
	c.RunEach(`CREATE TABLE claimed (k int PRIMARY KEY, code int, n int); SELECT create_distributed_table('claimed', 'k');
		CREATE FUNCTION claimed_code(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 + 1;
		CREATE UNIQUE INDEX ON claimed (claimed_code(code)); CREATE VIEW claimed_codes AS SELECT code, n FROM claimed`,
		"INSERT INTO claimed SELECT g, g, 0 FROM generate_series(0, 8) g")
	defer c.Run("DROP TABLE claimed CASCADE")
	for _, write := range []string{
		"WITH a AS (UPDATE claimed SET n = n + 1 WHERE k = 8 RETURNING k) UPDATE claimed SET n = n + 1 WHERE k BETWEEN 1 AND (TABLE a)",
		"WITH a AS (DELETE FROM claimed WHERE code > 0 RETURNING *) INSERT INTO claimed SELECT k, code, n + 1 FROM a",
		"INSERT INTO claimed SELECT 100 + g, g FROM generate_series(1, 8) g ON CONFLICT (claimed_code(code)) DO UPDATE SET n = claimed.n + 1",
		"UPDATE claimed_codes SET n = n + 1 WHERE code > 0",
	} {
		for k := 1; k <= 4; k++ {
			reader.Run("BEGIN ISOLATION LEVEL REPEATABLE READ")
			seen := reader.Run("SELECT n FROM claimed WHERE k = %d", k)
			c.RunEach(write, "UPDATE claimed SET n = n + 1 WHERE k = 0")
			if got := reader.try("UPDATE claimed SET n = n + 1 WHERE k = 0"); got != "40001" {
				reader.Want(seen, "SELECT n FROM claimed WHERE k = %d", k)
			}
			reader.Run("ROLLBACK")
		}
	}
}

func TestSessionLocksWithinStatementsKeepOthersOut(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("claimable", 6)
	const claim = "WITH first AS MATERIALIZED (SELECT id FROM claimable ORDER BY id) SELECT id FROM first WHERE pg_try_advisory_lock(9100, id) LIMIT 1"
	a.Want("1", claim)
	b.Want("2", claim)
	wait := b.Start("SELECT id, pg_advisory_lock(9100, id) FROM claimable WHERE k = 1")
	a.Await("1", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 9100 AND NOT granted")
	a.Want("1", "SELECT pg_advisory_unlock(9100, 1)::int")
	_, err := wait()
	testcluster.Check(t, err)
	a.Want("3", claim)
}

func TestAReferenceRowKeepsItsParent(t *testing.T) {
	a, b := connect(t), connect(t)
	a.RunEach(`CREATE TABLE makers (id int PRIMARY KEY); SELECT create_distributed_table('makers', 'id');
		CREATE TABLE makes (maker int REFERENCES makers); SELECT create_reference_table('makes')`, "INSERT INTO makers SELECT generate_series(1, 8)")
	for i, level := range []string{"READ COMMITTED", "REPEATABLE READ", "READ COMMITTED", "REPEATABLE READ"} {
		first, second := fmt.Sprintf("INSERT INTO makes VALUES (%d)", i+1), fmt.Sprintf("DELETE FROM makers WHERE id = %d", i+1)
		if i >= 2 {
			first, second = second, first
		}
		a.Run("BEGIN; " + first)
		result := b.start("BEGIN ISOLATION LEVEL " + level + "; " + second)
		a.Run("COMMIT")
		if got := <-result; got != "23503" {
			t.Errorf("%s at %s: got %s", second, level, got)
		}
		b.Run("ROLLBACK")
	}
}
