package feed_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// follows reports whether a subscriber with the same schema can apply an update of the table t.
func follows(t *testing.T, schema, rows, update string) bool {
	s, replica := fresh(t), testcluster.Dial(t, plainpg.Start(t))
	s.RunEach(schema, "SELECT create_distributed_table('t', 'id')", rows, "CREATE PUBLICATION p FOR TABLE t")
	replica.RunEach(schema, "CREATE SUBSCRIPTION s CONNECTION '"+cluster.DSNs()[0]+"' PUBLICATION p WITH (disable_on_error)")
	replica.Await("r", "SELECT srsubstate FROM pg_subscription_rel")
	s.Run(update)
	want, equal := s.Run("TABLE t ORDER BY id"), false
	testcluster.Eventually(t, "the subscriber follows or stops", func() bool {
		equal = replica.Run("TABLE t ORDER BY id") == want
		return equal || replica.Run("SELECT subenabled FROM pg_subscription") == "f"
	})
	return equal
}

func TestAValueIsHandedOnInAnotherSpelling(t *testing.T) {
	if !follows(t, "CREATE TABLE t (id int PRIMARY KEY, rank numeric UNIQUE)", "INSERT INTO t SELECT n, n FROM generate_series(1, 8) n", "UPDATE t SET rank = rank - 1.0") {
		t.Error("the subscriber has stopped")
	}
}

func TestARangeIsHandedOnUnderAnExclusionConstraint(t *testing.T) {
	testcluster.KnownBug(t, "shifted-bookings-stop-subscriber", !follows(t,
		"CREATE EXTENSION btree_gist; CREATE TABLE t (id int PRIMARY KEY, room int, hours int4range, EXCLUDE USING gist (room WITH =, hours WITH &&))",
		"INSERT INTO t SELECT n, 1, int4range(8 + n, 9 + n) FROM generate_series(1, 8) n", "UPDATE t SET hours = int4range(lower(hours) - 1, upper(hours) - 1)"))
}

func TestAPublishedTablesColumnIsReplaced(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE)", "SELECT create_distributed_table('t', 'id')", "CREATE PUBLICATION p FOR TABLE t",
		"ALTER TABLE t DROP COLUMN email, ADD COLUMN email text UNIQUE", "INSERT INTO t VALUES (1, 'a')", "UPDATE t SET email = 'b'")
	s.Want("1|b", "DELETE FROM t RETURNING *")
}

func TestAChangeThatCouldNotBeRelayedIsRefused(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, body bytea)", "ALTER TABLE t REPLICA IDENTITY FULL",
		"INSERT INTO t VALUES (1, convert_to(repeat('x', 130 << 20), 'UTF8'))", "CREATE PUBLICATION p FOR TABLE t")
	s.Fails("54000", "UPDATE t SET id = 2")
	s.Run("UPDATE t SET body = NULL")
}

func TestATransactionDoesNotWaitForItsOwnSlot(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t", "BEGIN", "SELECT pg_current_wal_lsn()", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
	cluster.Session(t, 0).Run("INSERT INTO t VALUES (1)")
	s.Fails("55P03", "SELECT pg_current_wal_lsn()")
	s.RunEach("ROLLBACK", "SELECT pg_current_wal_lsn()")
}

func TestATruncateInCodeHasItsOwnOptions(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id serial PRIMARY KEY)", "CREATE TABLE scratch (id serial)", "CREATE PUBLICATION p FOR TABLE t",
		"CREATE PROCEDURE clear() LANGUAGE plpgsql AS 'BEGIN TRUNCATE \"t\" RESTART IDENTITY CASCADE; END'", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
		"CALL clear()", "DO 'BEGIN TRUNCATE t; TRUNCATE scratch RESTART IDENTITY; END'", "DO $$BEGIN EXECUTE 'TRUNCATE t RESTART ' || 'IDENTITY'; END$$")
	var options []string
	for _, x := range dial(t, cluster.DSNs()[0]).start("s", 0, "p").readTo(position(s)) {
		options = append(options, x.changes[0][len(x.changes[0])-1:])
	}
	if got := strings.Join(options, " "); got != "3 0 2" {
		t.Errorf("the options are %s", got)
	}
}
