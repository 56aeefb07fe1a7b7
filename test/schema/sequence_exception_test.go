package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAValueDrawnInABlockThatFailsIsNotGivenAgain(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, n bigserial, id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2))", "SELECT create_distributed_table('t', 'k')",
		`CREATE FUNCTION load(key int) RETURNS TABLE (serial bigint, identity int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..300 LOOP
			BEGIN
				INSERT INTO t (k) VALUES (key) RETURNING n, id INTO serial, identity;
				IF i % 5 = 0 THEN RAISE check_violation; END IF;
			EXCEPTION WHEN check_violation THEN END;
			RETURN NEXT;
		END LOOP; END $$`)
	key := s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	// A run that was fetched in a failing block is lost, so there may be gaps.
	s.Want("300|300|t", "SELECT count(DISTINCT serial), count(DISTINCT identity), max(serial) < 600 FROM load(%d)", key)
}

func TestAFailedStatementsDrawsAreNotGivenAgain(t *testing.T) {
	s := begin(t)
	defer s.Run(dropCode)
	s.RunEach(numberedByCode, "ALTER TABLE t ADD CHECK (step > 0)")
	last := 0
	// The error's detail shows the row.
	failedDraw := func(shard int) {
		_, err := s.Try(fmt.Sprintf("SELECT add(%d, 0)", s.keyOn(shard)))
		var k, step, id int
		_, err = fmt.Sscanf(testcluster.WantError(t, err, "23514").Detail, "Failing row contains (%d, %d, %d", &k, &step, &id)
		if testcluster.Check(t, err); id <= last {
			t.Errorf("%d came after %d", id, last)
		}
		last = id
	}
	// This locks the sequence, and keeps its file.
	const hold = "BEGIN; ALTER SEQUENCE t_id_seq RENAME TO held"
	for shard := range cluster.Shards() {
		s.RunEach(hold, "SAVEPOINT a")
		failedDraw(shard)
		s.Fails("25P02", "SELECT 1")
		s.Run("ROLLBACK TO a")
		failedDraw(shard)
		s.Want("ROLLBACK", "COMMIT")
		failedDraw(shard)
	}
	s.Want("1", "SELECT seqincrement FROM pg_sequence WHERE seqrelid = 't_id_seq'::regclass")
}

func TestACopyFreezesRowsWhileItsSequenceIsLent(t *testing.T) {
	s := begin(t)
	defer s.Run(dropCode)
	s.RunEach(numberedByCode, "BEGIN", "TRUNCATE t RESTART IDENTITY", "SELECT add(1, 1)")
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("2\n3\n4\n"), "COPY t (k) FROM STDIN (FREEZE)")
	testcluster.Check(t, err)
	s.Want("4", "COMMIT; SELECT count(DISTINCT id) FROM t")
}

func TestAWriteByKeyWaitsForItsRowWhileASequenceIsLent(t *testing.T) {
	s, other := begin(t), open(t, 1)
	defer s.Run(dropCode)
	s.RunEach(numberedByCode, "CREATE TABLE accounts (k int PRIMARY KEY, n int, at timestamptz)", "SELECT create_distributed_table('accounts', 'k')",
		"INSERT INTO accounts SELECT generate_series(1, 100), 0",
		"CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.at := now(); RETURN new; END $$",
		"CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch()")
	defer s.Run("DROP FUNCTION IF EXISTS touch CASCADE")
	for shard := range cluster.Shards() {
		update := fmt.Sprintf("UPDATE accounts SET n = n + 1 WHERE k = %d", s.keyOn(shard))
		id := s.ID()
		s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "ALTER SEQUENCE t_id_seq CACHE 1")
		other.RunEach("BEGIN", update)
		updated := s.Start(update + " RETURNING n")
		other.AwaitBlocked(id)
		other.Run("COMMIT")
		if n, err := updated(); err != nil || n != "2" {
			t.Errorf("on shard %d: got %q, %v", shard, n, err)
		}
		s.Run("COMMIT")
	}
}
