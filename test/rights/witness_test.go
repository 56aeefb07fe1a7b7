package rights_test

import (
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
	"github.com/sluicedb/sluice/test/witness"
)

// The owner's statements must run its code as that role. So must all that sluice does in ways in which PostgreSQL runs code as the owner or not at all.
// Upgrades and restores are in test/upgrade, and the import is in test/movein.
func TestCodeRunsOnlyAsItsOwnerInEveryKindOfWork(t *testing.T) {
	s := newScene(t, testcluster.Options{Splits: 1})
	files, log := s.cluster.LogFile("*"), witness.NewLog(t)
	run := func(who testcluster.Session, statements ...string) {
		t.Helper()
		for _, sql := range statements {
			who.Run("%s", sql)
			log.Check(sql, files)
		}
	}
	run(s.tenant, witness.Code, witness.Namesakes)
	for _, table := range []string{"spread", "copied", "single", "moving"} {
		s.tenant.Run(witness.Table, table, "")
	}
	s.tenant.Run(witness.Table, "parted", "PARTITION BY RANGE (name, saw('key', k + saw('key', 0))); CREATE TABLE part PARTITION OF parted DEFAULT")
	run(s.tenant, "SELECT create_distributed_table('spread', 'k'), create_distributed_table('parted', 'k'), create_reference_table('copied')",
		"ALTER TABLE spread ADD UNIQUE (name), ADD UNIQUE (k), ADD tag size, ADD UNIQUE (tag) DEFERRABLE",
		"CREATE TABLE notes (id int, name text REFERENCES spread (name) ON UPDATE CASCADE ON DELETE CASCADE, k age REFERENCES spread (k) INITIALLY DEFERRED)",
		"SELECT create_distributed_table('notes', 'id'); CREATE STATISTICS on_notes ON (id + saw('statistics', 0)) FROM notes")
	run(s.admin, "CREATE PUBLICATION p FOR TABLE notes; ALTER TABLE notes REPLICA IDENTITY FULL", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
	run(s.tenant, "INSERT INTO spread (k, name, size, tag) VALUES (21, 'a', 'large', 'large'), (22, 'b', 'small', 'small')",
		"INSERT INTO notes SELECT k, name, k FROM spread WHERE k < 9", "UPDATE spread SET name = name || '!' WHERE k < 5",
		"UPDATE spread SET k = k + 100 WHERE k > 15", "UPDATE parted SET age = 32", "UPDATE notes SET id = id + 1", "UPDATE copied SET age = 31",
		"INSERT INTO spread (k, name) VALUES (50, 'a') ON CONFLICT (name) DO UPDATE SET age = 40", "DELETE FROM spread WHERE k = 3",
		"MERGE INTO spread t USING single s ON t.k = s.k WHEN MATCHED THEN UPDATE SET age = s.age", "SELECT k FROM spread JOIN parted USING (k) FOR UPDATE",
		"WITH gone AS (DELETE FROM parted WHERE k = 2 RETURNING k) INSERT INTO single (k) TABLE gone",
		"DO $$BEGIN UPDATE spread SET age = 33; INSERT INTO notes VALUES (77, 'a', 1); END$$", "SELECT pg_notify('c', name) FROM spread",
		"ALTER TABLE parted FORCE ROW LEVEL SECURITY", "SELECT count(*) FROM parted",
		"CREATE MATERIALIZED VIEW far AS SELECT saw('view', k) AS k FROM spread")

	run(s.admin, "SELECT create_distributed_table_concurrently('moving', 'k')", "CREATE UNIQUE INDEX CONCURRENTLY ON moving (name)",
		"SELECT alter_distributed_table('moving', 'age', force => true)", "SELECT undistribute_table('moving')", "REFRESH MATERIALIZED VIEW far", "VACUUM ANALYZE spread, notes")
	startStream(t, s)
	log.Check("the feed's start", files)
	_, err := s.cluster.Split(t.Context(), 0, false, io.Discard)
	testcluster.Check(t, err)
	log.Check("a split", files)
	for _, place := range witness.Places {
		if !log.Seen[place] {
			t.Errorf("the %s never ran", place)
		}
	}

	// The planted bug has the superuser plan a move's statements.
	s.onShards(`CREATE OR REPLACE FUNCTION pg_sluice.call_runner(target regclass, statement text, subjects text[], path text) RETURNS text[]
		LANGUAGE sql AS 'SELECT pg_sluice.runner(statement, subjects, path)'`)
	s.admin.Run("SELECT create_distributed_table_concurrently('moving', 'k')")
	if lines, _ := log.Strangers(files); lines == nil {
		t.Error("the planted bug was missed")
	}
}

// startStream has the feed ask a shard how the consumer's settings spell values, and print some.
func startStream(t *testing.T, s scene) {
	config, err := pgconn.ParseConfig(s.cluster.DSNs()[0])
	testcluster.Check(t, err)
	config.RuntimeParams["replication"], config.RuntimeParams["datestyle"] = "database", "German"
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	conn.Exec(t.Context(), "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')")
	for range 2 { // the start of the copy, and its first message
		_, err = conn.Frontend().Receive()
		testcluster.Check(t, err)
	}
}
