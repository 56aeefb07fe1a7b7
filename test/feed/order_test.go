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
	if !follows(t, "CREATE EXTENSION btree_gist; CREATE TABLE t (id int PRIMARY KEY, room int, hours int4range, EXCLUDE USING gist (room WITH =, hours WITH &&))",
		"INSERT INTO t SELECT n, 1, int4range(8 + n, 9 + n) FROM generate_series(1, 8) n", "UPDATE t SET hours = int4range(lower(hours) - 1, upper(hours) - 1)") {
		t.Error("the subscriber has stopped")
	}
}

func TestValuesAreHandedOnUnderOtherKeys(t *testing.T) {
	for name, sql := range map[string][3]string{
		"a computed range with a predicate": {
			`CREATE TYPE state AS ENUM ('held', 'void'); CREATE TABLE t (id int PRIMARY KEY, "from" timestamptz, until timestamptz, state state,
				EXCLUDE USING gist (tstzrange("from", until) WITH &&) WHERE (state <> 'void'))`,
			"INSERT INTO t SELECT n, to_timestamp(60 * n), to_timestamp(60 * n + 60), 'held' FROM generate_series(1, 8) n; INSERT INTO t VALUES (9, '2020-01-01', '2010-01-01', 'void')",
			`UPDATE t SET "from" = "from" - interval '1 us', until = until - interval '1 us'`,
		},
		"two ranges": {
			"CREATE TABLE t (id int PRIMARY KEY, days daterange, band numrange, EXCLUDE USING gist (days WITH &&, band WITH &&))",
			"INSERT INTO t SELECT n, '(,)', numrange(n * 3333.5, (n + 1) * 3333.5, '(]') FROM generate_series(-6, 6) n", "UPDATE t SET band = numrange(lower(band), upper(band), '[)')",
		},
		"an expression": {
			"CREATE TABLE t (id int PRIMARY KEY, doc jsonb); CREATE UNIQUE INDEX ON t ((doc ->> 'rank'))",
			"INSERT INTO t SELECT n, jsonb_build_object('rank', n, 'own', n) FROM generate_series(1, 8) n", "UPDATE t SET doc = doc || jsonb_build_object('rank', id - 1)",
		},
		"in exchange for NULL": {
			"CREATE TABLE t (id int PRIMARY KEY, seat int UNIQUE)",
			"INSERT INTO t SELECT n, CASE WHEN n % 2 = 1 THEN n END FROM generate_series(1, 16) n", "UPDATE t SET seat = CASE WHEN seat IS NULL THEN id - 1 END",
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !follows(t, sql[0], sql[1], sql[2]) {
				t.Error("the subscriber has stopped")
			}
		})
	}
}

func TestAValueIsHandedOnBesideATriggerThatCalls(t *testing.T) {
	for _, when := range []string{"BEFORE", "AFTER"} {
		t.Run(when, func(t *testing.T) {
			if !follows(t, `CREATE TABLE t (id int PRIMARY KEY, rank int UNIQUE); CREATE TABLE log (rank int);
				CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.rank); RETURN NEW; END';
				CREATE TRIGGER audit `+when+" UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audit()",
				"SELECT create_distributed_table('log', 'rank'); CREATE PUBLICATION q FOR TABLE log; INSERT INTO t SELECT n, n FROM generate_series(1, 8) n", "UPDATE t SET rank = rank - 1") {
				t.Error("the subscriber has stopped")
			}
		})
	}
}

func TestOverlappingRangesAreSwapped(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, hours int4range, EXCLUDE USING gist (hours WITH &&))", "SELECT create_distributed_table('t', 'id')",
		"INSERT INTO t SELECT min(n), int4range(5 * shard, 5 * shard + 2) FROM generate_series(1, 20) n, sluice.shard_of(n) shard WHERE shard < 2 GROUP BY shard")
	s.Fails("23P01", "UPDATE t SET hours = int4range(6 - lower(hours), 8 - lower(hours))")
}

func TestTheExpressionOfADroppedIndexIsNotComputed(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, n text)", "SELECT create_distributed_table('t', 'id')", "CREATE PUBLICATION p FOR TABLE t", "INSERT INTO t VALUES (1, '1')")
	for _, key := range []string{"(n::int)", "id, (n::int)"} {
		s.RunEach("CREATE UNIQUE INDEX i ON t ("+key+")", "DROP INDEX CONCURRENTLY i", "UPDATE t SET n = 'x'")
		s.Fails("22P02", "CREATE UNIQUE INDEX CONCURRENTLY i ON t ("+key+")")
		s.RunEach("UPDATE t SET n = '1'", "DROP INDEX IF EXISTS i")
	}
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
		"CALL clear()", "DO 'BEGIN TRUNCATE t; TRUNCATE scratch RESTART IDENTITY; END'", "DO $$BEGIN EXECUTE 'TRUNCATE t RESTART ' || 'IDENTITY'; END$$",
		`CREATE FUNCTION wipe() RETURNS void LANGUAGE sql AS $f$ SELECT ';', E'\';', $$;$$; /* ; /* ; */ ; */ TRUNCATE scratch;; TRUNCATE "t" CASCADE -- ;
			; TRUNCATE scratch RESTART IDENTITY $f$`, "SELECT wipe(), 'restart identity'",
		"DO $$BEGIN EXECUTE 'TRUNCATE scratch RESTART IDENTITY; TRUNCATE public.t; TRUNCATE scratch CASCADE'; END$$")
	s.Fails("0A000", "DO $$BEGIN EXECUTE 'TRUNCATE t; TRUNCATE t RESTART IDENTITY'; END$$")
	var options []string
	for _, x := range dial(t, cluster.DSNs()[0]).start("s", 0, "p").readTo(position(s)) {
		options = append(options, x.changes[0][len(x.changes[0])-1:])
	}
	if got := strings.Join(options, " "); got != "3 0 2 1 0" {
		t.Errorf("the options are %s", got)
	}
}
