package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A snapshot from before DDL gets its rows or a restart, however the statement reaches the table.
func TestOldSnapshotThroughStoredCode(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	admin, reader := c.Session(t, 0), c.Session(t, 0)
	key := admin.Int("SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = 1")
	admin.RunEach(
		"CREATE TABLE anchor (k int PRIMARY KEY, v bigint); CREATE TABLE stock (k int) PARTITION BY RANGE (k)",
		"SELECT create_distributed_table('anchor', 'k'), create_distributed_table('stock', 'k')",
		"CREATE FUNCTION stocked(key int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN count(*) FROM stock WHERE k = key; END $$",
		"CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := stocked(NEW.k); RETURN NEW; END $$",
		"CREATE TRIGGER recount BEFORE UPDATE ON anchor FOR EACH ROW EXECUTE FUNCTION recount()",
		fmt.Sprintf("INSERT INTO anchor VALUES (%d, 0)", key))
	changes := 0
	for _, ddl := range []string{"TRUNCATE shelf", "ALTER TABLE stock DETACH PARTITION shelf", "DROP TABLE shelf"} {
		for _, read := range []string{"SELECT count(*) FROM stock WHERE k = %d", "SELECT stocked(%d)", "UPDATE anchor SET v = 9 WHERE k = %d RETURNING v"} {
			admin.Run("DROP TABLE IF EXISTS shelf; CREATE TABLE shelf PARTITION OF stock DEFAULT; INSERT INTO stock VALUES (%d)", key)
			reader.RunEach("BEGIN", "SELECT count(*) FROM anchor")
			changes++
			admin.Run("INSERT INTO anchor VALUES (%d, 0)", -changes) // so that the snapshot cannot move forward
			admin.Run(ddl)
			if got, err := reader.Try(read, key); err != nil {
				testcluster.WantError(t, err, "40001")
			} else if got != "1" {
				t.Errorf("after %s, %s gave %s", ddl, read, got)
			}
			reader.Run("ROLLBACK")
		}
	}
}

func TestAMigrationThatReadsNoRowBesideAnOldCheck(t *testing.T) {
	s, other := begin(t), open(t, 0)
	s.RunEach("CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')",
		"CREATE FUNCTION known_kind(k int) RETURNS bool STABLE LANGUAGE sql RETURN EXISTS (SELECT FROM kinds WHERE id = k)",
		"CREATE TABLE t (k int PRIMARY KEY, kind int CHECK (known_kind(kind)), note text)", "SELECT create_distributed_table('t', 'k')",
		"ALTER TABLE t ADD CONSTRAINT later CHECK (NOT known_kind(k)) NOT VALID")
	defer s.RunEach("ROLLBACK", "DROP FUNCTION known_kind CASCADE")
	for migration, passes := range map[string]bool{
		"ALTER TABLE t ALTER note SET DEFAULT ''":         true,
		"ALTER TABLE t ADD n int DEFAULT 1 CHECK (n > 0)": true,
		"ALTER TABLE t RENAME note TO remark":             true,
		"CREATE UNIQUE INDEX ON t (k, lower(note))":       true,
		// The rows break these, which only a newer snapshot shows.
		"ALTER TABLE t VALIDATE CONSTRAINT later":     false,
		"ALTER TABLE t ADD CHECK (NOT known_kind(k))": false,
	} {
		for i, read := range []string{"kinds", "kinds", "kinds, t", "kinds, t"} {
			form := []string{migration, inBlock(migration)}[i%2]
			s.RunEach("DELETE FROM t", "DELETE FROM kinds", "BEGIN", "SELECT count(*) FROM "+read)
			other.RunEach("BEGIN", "INSERT INTO kinds VALUES (0)", "INSERT INTO t SELECT generate_series(1, 30), 0", "INSERT INTO kinds SELECT k FROM t", "COMMIT")
			_, err := s.Try(form)
			if code := testcluster.SQLState(err); passes && err != nil || !passes && code != "40001" && code != "23514" {
				t.Errorf("%s: got %v", form, err)
			}
			s.Run("ROLLBACK")
		}
	}
}
