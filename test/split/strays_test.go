package split_test

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAClaimKeepsAwayFromStrays(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE jobs (id int PRIMARY KEY, state text)",
		"SELECT create_distributed_table('jobs', 'id')", "INSERT INTO jobs SELECT g, 'new' FROM generate_series(1, 500) g")
	finish := c.SplitAndHold(t, 0)
	s.Want("UPDATE 500", "WITH c AS (SELECT id FROM jobs WHERE state = 'new' FOR UPDATE SKIP LOCKED) UPDATE jobs SET state = 'taken' FROM c WHERE jobs.id = c.id")
	finish()
	s.Want("500|500", "SELECT count(*), count(DISTINCT id) FROM jobs")
}

func TestAMergeOffTheShardKeyMatchesNoStrays(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT g, g FROM generate_series(1, 40) g")
	finish := c.SplitAndHold(t, 0)
	s.Run("UPDATE t SET v = -v WHERE k > 0")
	s.Want("MERGE 41", `MERGE INTO t USING (SELECT generate_series(1, 40) UNION SELECT -1) s (v) ON t.v = s.v
		WHEN MATCHED THEN UPDATE SET v = 0 WHEN NOT MATCHED THEN INSERT VALUES (s.v + 100, s.v)`)
	finish()
	s.Want("80|40|1", "SELECT count(*), count(*) FILTER (WHERE k = v + 100), count(*) FILTER (WHERE v = 0) FROM t")
}

func TestAnUpdateThatNeedsShardZeroKeepsAwayFromStrays(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE SEQUENCE tickets", "CREATE TABLE jobs (id int PRIMARY KEY, due bool, ticket bigint)",
		"SELECT create_distributed_table('jobs', 'id')", "INSERT INTO jobs SELECT g, true FROM generate_series(1, 500) g")
	finish := c.SplitAndHold(t, 1)
	s.Want("UPDATE 500", "UPDATE jobs SET ticket = nextval('tickets') WHERE due")
	finish()
	s.Want("500|500", "SELECT count(*), count(DISTINCT ticket) FROM jobs")
}

func TestCopiesOfPlainTablesAreStraysToo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')", "INSERT INTO kinds VALUES (1), (2)",
		"CREATE TABLE notes (kind int REFERENCES kinds ON UPDATE CASCADE)", "INSERT INTO notes VALUES (1), (2)")
	finish := c.SplitAndHold(t, 0)
	s.RunEach("DELETE FROM notes WHERE kind = 2", "INSERT INTO kinds VALUES (3)", "SET lock_timeout = '200ms'")
	s.Fails("55P03", "DELETE FROM kinds WHERE id = 2", "UPDATE kinds SET id = 4 WHERE id = 1", "CREATE INDEX ON notes (kind)")
	deleted := c.Session(t, 1).Start("DELETE FROM kinds WHERE id = 2")
	finish()
	if got, err := deleted(); got != "DELETE 1" {
		t.Errorf("the deletion of a row that nothing refers to gave %s, %v", got, err)
	}
	behind(t, c, 1).Want("0", "SELECT count(*) FROM notes")
}

func TestCopiesOfPlainTablesLeaveNoPages(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE venues (id int PRIMARY KEY, name text)", "INSERT INTO venues VALUES (1, 'hall')",
		"CREATE TABLE shows (venue int REFERENCES venues) PARTITION BY LIST (venue)", "CREATE TABLE part PARTITION OF shows DEFAULT", "INSERT INTO shows VALUES (1)",
		"CREATE MATERIALIZED VIEW kept AS TABLE venues", "CREATE UNIQUE INDEX ON kept (id)", "CREATE TABLE busy AS SELECT 1 AS n",
		"CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'a trigger ran'; END$$",
		"CREATE TRIGGER forbid BEFORE TRUNCATE ON venues EXECUTE FUNCTION forbid()", "ALTER TABLE venues ENABLE ALWAYS TRIGGER forbid",
		"CREATE TABLE kinds AS SELECT 1 AS id", "SELECT create_reference_table('kinds')")
	finish := c.SplitAndHold(t, 0)
	child := behind(t, c, 1)
	child.Run("BEGIN; LOCK busy IN ACCESS SHARE MODE")
	finish()
	child.Run("COMMIT")
	child.Want("0; 0; 1", "SELECT sum(pg_relation_size(r)) FROM unnest('{venues,part,kept}'::regclass[]) r; SELECT count(*) FROM busy; SELECT count(*) FROM kinds")
	const catalog = "SELECT relname, relkind, relhasindex, relhastriggers FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1"
	child.Want(behind(t, c, 0).Run(catalog), catalog)
	s.RunEach("ALTER TABLE venues ADD seats int", "REFRESH MATERIALIZED VIEW kept")
	s.Want("1", "SELECT count(*) FROM venues, shows, kept, busy")
}

func TestTheDeletionGoesOnUntilItFindsNoStray(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, mover := c.Session(t, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE t (id int, pad text)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 70) g")
	finish := c.SplitAndHold(t, 0)
	mover.Run("BEGIN; UPDATE t SET pad = pad") // to pages that the table did not have
	go func() {
		behind(t, c, 0).Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
		mover.Run("UPDATE t SET pad = pad;" + strings.Repeat("INSERT INTO t SELECT id, pad FROM t WHERE sluice.shard_of(id) = 1;", 6) + "COMMIT")
	}()
	finish()
	s.Want("70", "SELECT count(*) FROM t")
}

func TestAStreamKeepsItsRowsAcrossASecondSplit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 2})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE docs (id int, body text)", "SELECT create_distributed_table('docs', 'id')",
		"INSERT INTO docs SELECT g, repeat('x', 200000) FROM generate_series(1, 600) g")
	finish := c.SplitAndHold(t, 0)
	s.RunEach("BEGIN", "DECLARE export CURSOR FOR TABLE docs", "FETCH 1 FROM export")
	finish()
	split(t, c, 0)
	if rows, _, err := s.Rows("FETCH ALL FROM export"); len(rows) != 599 {
		t.Errorf("the cursor gave %d more rows, and %v", len(rows), err)
	}
}

// A snapshot from before the first deletion has strays of a range that is no longer the next.
func TestAnOldSnapshotShowsNoStraysOfAnEarlierSplit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 2})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 99)")
	lowest, highest := s.Int("SELECT min(id) FROM t WHERE sluice.key_hash(id) >> 62 = 0"), keyOn(s, 1)
	finish := c.SplitAndHold(t, 0)
	s.Want("99", "BEGIN; SELECT count(*) FROM t")
	finish()
	split(t, c, 0)
	s.Want("2", "SELECT count(*) FROM t WHERE id IN (%d, %d)", lowest, highest)
}

func TestASecondSplitWaitsForTheFirstDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 2})
	s, obstacle := c.Session(t, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 99)")
	obstacle.Run("BEGIN; SELECT FROM public.t FOR SHARE")
	ctx, interrupt := context.WithCancel(t.Context())
	finished := make(chan error, 1)
	go func() {
		_, _ = c.Split(ctx, 0, false, io.Discard) // it is interrupted
		_, err := c.Split(t.Context(), 1, false, io.Discard)
		finished <- err
	}()
	obstacle.Await("t", "SELECT strays FROM sluice.layout")
	behind(t, c, 1).Await("f", "SELECT strays FROM sluice.layout")
	testcluster.Eventually(t, "the first split to be settled", func() bool { return !c.Primary(t, 1).Forming })
	interrupt()
	time.Sleep(10 * time.Second)
	obstacle.Want("2", "SELECT cardinality(starts) FROM sluice.layout")
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
	s.Want("99|3", "SELECT count(*), count(DISTINCT sluice.shard_of(id)) FROM t")
}

func TestAnEnumIsHashedByItsLabelWhateverItsCasts(t *testing.T) {
	t.Parallel()
	for name, cast := range map[string]string{"function": "WITH FUNCTION shout", "implicit": "WITH INOUT AS IMPLICIT"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
			s := c.Session(t, 0)
			labels := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
			s.Run(`CREATE TYPE letter AS ENUM ('%s'); CREATE DOMAIN initial AS letter;
				CREATE FUNCTION shout(letter) RETURNS text LANGUAGE sql STABLE AS 'SELECT upper(concat($1))'; CREATE CAST (letter AS text) %s;
				CREATE TABLE routed (k letter DEFAULT 'q', n int); SELECT create_distributed_table('routed', 'k');
				CREATE TABLE moved (k initial, n int); INSERT INTO moved SELECT unnest(enum_range(NULL::letter)); INSERT INTO moved VALUES (NULL);
				SELECT create_distributed_table('moved', 'k');
				CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
				CREATE TABLE guarded (LIKE routed); SELECT create_distributed_table('guarded', 'k');
				CREATE TRIGGER keep BEFORE INSERT ON guarded FOR EACH ROW EXECUTE FUNCTION keep()`, strings.Join(labels, "', '"), cast)
			for _, label := range labels {
				s.Run("INSERT INTO routed VALUES ('%s'); INSERT INTO guarded VALUES ('%[1]s')", label)
			}
			_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY routed (n) FROM STDIN")
			testcluster.Check(t, err)
			s.Want("DELETE 1", "DELETE FROM routed WHERE k = 'q' AND n = 1")
			check := func() {
				t.Helper()
				s.Want("26; 27; 26", "SELECT count(*) FROM routed; SELECT count(*) FROM moved; SELECT count(*) FROM guarded")
				for _, label := range labels {
					s.Want("1; 1", "SELECT count(*) FROM routed WHERE k = '%s'; SELECT count(*) FROM moved WHERE k::letter = '%[1]s'", label)
				}
				for shard := range 2 {
					behind(t, c, shard).Want("0", "SELECT count(*) FROM moved WHERE k IS NOT NULL AND sluice.shard_of(concat(k)) NOT IN (%d, 2 * (1 - %[1]d) + %[1]d)", shard)
				}
			}
			check()
			finish := c.SplitAndHold(t, 0)
			s.Want("26; 27", "SELECT count(*) FROM routed; SELECT count(*) FROM moved")
			finish()
			check()
		})
	}
}

func TestTheDeletionRunsNoUsersCode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 2})
	s := c.Session(t, 0)
	s.RunEach(
		"CREATE FUNCTION same(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN v; END'",
		"CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'a trigger ran as %', current_user; END$$",
		"CREATE TABLE t (id int, v int CHECK (v >= same(0))) PARTITION BY RANGE (same(v + same(0)))", "CREATE TABLE part PARTITION OF t DEFAULT",
		"SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT g, g FROM generate_series(1, 99) g",
		"CREATE TABLE plain AS SELECT 1 AS v", "CREATE MATERIALIZED VIEW kept AS TABLE plain",
		"CREATE TRIGGER forbid BEFORE DELETE ON part FOR EACH ROW EXECUTE FUNCTION forbid()", "ALTER TABLE part ENABLE ALWAYS TRIGGER forbid",
		"CREATE TRIGGER forbid BEFORE DELETE ON plain EXECUTE FUNCTION forbid()", "ALTER TABLE plain ENABLE REPLICA TRIGGER forbid",
		"ALTER TABLE plain ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "REVOKE DELETE ON part FROM sluice",
	)
	for _, table := range []string{"part", "plain", "kept"} {
		s.Run("CREATE INDEX ON %s ((v + same(1))) WHERE v > same(0); CREATE STATISTICS on_%[1]s ON (v + same(2)) FROM %[1]s", table)
	}
	s.Run("CREATE OR REPLACE FUNCTION same(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'a function ran as %', current_user; END$$")
	const catalog = `SELECT relname, relkind, relhasindex, relhastriggers, relhasrules, relforcerowsecurity, relacl, stxname
		FROM pg_class c LEFT JOIN pg_statistic_ext ON stxrelid = c.oid WHERE relnamespace = 'public'::regnamespace ORDER BY 1`
	before := behind(t, c, 0).Run(catalog)
	for shard := range 2 {
		split(t, c, shard)
	}
	s.Run("CREATE OR REPLACE FUNCTION same(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN v; END'")
	s.Want("99; 1", "SELECT count(*) FROM t; SELECT count(*) FROM kept")
	for shard := range 3 {
		behind(t, c, shard).Want(before, catalog)
		behind(t, c, shard).Want(fmt.Sprint(1-min(shard, 1)), "SELECT count(*) FROM plain")
	}
}

// Several backends delete from one table, and each changes its row in pg_class for a moment.
func TestTheDeletersOfOneTableDoNotDeadlock(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	for _, table := range []string{"indexed", "secured"} {
		s.RunEach("CREATE TABLE "+table+" (id int, pad text) WITH (fillfactor = 10)", "SELECT create_distributed_table('"+table+"', 'id')",
			"INSERT INTO "+table+" SELECT g, repeat('x', 500) FROM generate_series(1, 4000) g")
	}
	s.RunEach("CREATE FUNCTION zero() RETURNS int LANGUAGE sql IMMUTABLE RETURN 0", "CREATE INDEX ON indexed (id) WHERE id > zero()", "CREATE INDEX ON secured (lower(pad)) WHERE id > 0",
		"ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "CREATE POLICY everyone ON secured USING (true)")
	c.SplitAndHold(t, 0)()
	s.Want("4000; 4000", "SELECT count(*) FROM indexed; SELECT count(*) FROM secured")
	for shard := range 2 {
		behind(t, c, shard).Want("0", "SELECT sum(deadlocks) FROM pg_stat_database")
	}
}

func TestTheWaitForTheDeletionUsesUpNoTimeForRetries(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 99)", "GRANT SELECT (id) ON t TO PUBLIC",
		"CREATE TABLE others (id int)", "SELECT create_distributed_table('others', 'id')")
	finish := c.SplitAndHold(t, 1)
	obstacle, child := behind(t, c, 1), behind(t, c, 2)
	obstacle.Run("BEGIN; SELECT FROM public.t FOR SHARE")
	s.RunEach("SELECT count(id) FROM t", "SET lock_timeout = '50ms'")
	s.Fails("55P03", "SELECT count(*) FROM t") // which need not have the right to the key
	s.RunEach("RESET lock_timeout", "SET sluice.retry_timeout = '5s'")
	counted := s.Start("SELECT count(*) FROM t")
	// A write moves both halves' clocks past the snapshot that waits.
	writer := c.Session(t, 0)
	const write = "INSERT INTO others SELECT generate_series(1, 99)"
	time.Sleep(time.Second)
	writer.Run(write)
	go func() {
		child.Await("f", "SELECT strays FROM sluice.layout")
		time.Sleep(7 * time.Second)
		writer.Run(write)
		obstacle.Run("ROLLBACK")
	}()
	finish()
	if got, err := counted(); got != "99" {
		t.Errorf("it gave %s, %v", got, err)
	}
}

func TestASplitSaysHowLongAWriteWaitedForItsDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, obstacle := c.Session(t, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 99)")
	obstacle.Run("BEGIN; SELECT FROM public.t FOR SHARE")
	var said strings.Builder
	finished := make(chan error, 1)
	go func() {
		_, err := c.Split(t.Context(), 0, false, &said)
		finished <- err
	}()
	obstacle.Await("t", "SELECT strays FROM sluice.layout")
	deleted := s.Start("DELETE FROM t")
	c.Session(t, 0).Await("t", "SELECT count(*) > 0 FROM sluice.sessions WHERE query = 'DELETE FROM t' AND state_change < now() - interval '3 s'")
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
	if got, err := deleted(); got != "DELETE 99" {
		t.Errorf("it gave %s, %v", got, err)
	}
	if !regexp.MustCompile(`waited up to [0-9.]+ s`).MatchString(said.String()) {
		t.Errorf("the command said:\n%s", &said)
	}
}

// The rows arrive in a table that the deletion has been through, while it waits in the next.
func TestTheDeletionGoesBackToPagesThatHaveGotRows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, obstacle, mover := c.Session(t, 0), behind(t, c, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE first (id text); CREATE TABLE second (id text)", "SELECT create_distributed_table('first', 'id'), create_distributed_table('second', 'id')",
		"INSERT INTO first SELECT generate_series(1, 98) UNION ALL SELECT NULL", "INSERT INTO first VALUES (''), ('é  ')", "INSERT INTO second SELECT generate_series(1, 999)")
	obstacle.Run("BEGIN; SELECT FROM public.second FOR SHARE")
	finished := make(chan error, 1)
	go func() {
		_, err := trySplit(c, 0)
		finished <- err
	}()
	mover.Await("t", "SELECT count(*) < 101 FROM public.first")
	mover.Run("INSERT INTO public.first SELECT g FROM generate_series(1, 98) g WHERE sluice.shard_of(g::text) = 1")
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
	s.Want("101; 1; 1; 1", "SELECT count(*) FROM first; SELECT count(*) FROM first WHERE id IS NULL; SELECT count(*) FROM first WHERE id = ''; SELECT count(*) FROM first WHERE id = 'é  '")
}

func TestALockingJoinDoesNotWaitForTheDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE halls (id int PRIMARY KEY, open bool); CREATE TABLE seats (id int PRIMARY KEY, hall int)",
		"SELECT create_distributed_table('halls', 'id'), create_distributed_table('seats', 'id')",
		"INSERT INTO halls SELECT g, true FROM generate_series(1, 40) g; INSERT INTO seats SELECT g, 41 - g FROM generate_series(1, 40) g")
	finish := c.SplitAndHold(t, 0)
	s.RunEach("SET lock_timeout = '20s'", "UPDATE halls SET open = false WHERE id > 3", "DELETE FROM seats WHERE id < 38")
	for _, from := range []string{"seats s JOIN halls h ON h.id = s.hall", "halls h JOIN seats s ON h.id = s.hall JOIN halls twin ON twin.id = h.id AND twin.open"} {
		s.Want("40|1; 39|2; 38|3", "SELECT s.id, h.id FROM "+from+" ORDER BY h.id FOR UPDATE")
	}
	s.Want("1|40; 2|39; 3|38", "SELECT h.id, s.id FROM halls h LEFT JOIN seats s ON h.id = s.hall WHERE open ORDER BY h.id FOR UPDATE OF h")
	s.Want("3|3", "SELECT count(*), count(h.xmin) FROM halls h LEFT JOIN seats s USING (id) WHERE open")
	finish()
}
