package split_test

import (
	"flag"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var racingSplits = flag.Int("racing-splits", 0, "how many further splits TestEachKindOfDDLAtEachStepOfASplit runs beside DDL that never pauses")

// migration has each kind of DDL. Its objects are in the schema @.
var migration = []string{
	"CREATE SCHEMA @", "CREATE ROLE @", "CREATE TYPE @.mood AS ENUM ('calm')", "ALTER TYPE @.mood ADD VALUE 'keen'", "CREATE SEQUENCE @.numbers",
	"CREATE TABLE @.a (k int PRIMARY KEY, code int); CREATE TABLE @.b (k int, a int); CREATE TABLE @.r (n int); CREATE TABLE @.log (n int)",
	"INSERT INTO @.a SELECT g, g FROM generate_series(1, 60) g; INSERT INTO @.r VALUES (1)",
	"SELECT create_distributed_table('@.a', 'k'), create_distributed_table('@.b', 'k')", "SELECT create_reference_table('@.r')",
	"CREATE UNIQUE INDEX CONCURRENTLY ON @.a (code)", "CREATE INDEX CONCURRENTLY gone ON @.a (code, k)", "DROP INDEX CONCURRENTLY @.gone",
	"ALTER TABLE @.b ADD CONSTRAINT up FOREIGN KEY (a) REFERENCES @.a NOT VALID", "ALTER TABLE @.b VALIDATE CONSTRAINT up",
	"ALTER TABLE @.a ADD how @.mood DEFAULT 'keen', ADD number bigint DEFAULT nextval('@.numbers')", "ALTER TABLE @.a ALTER code TYPE bigint",
	"ALTER TABLE @.a RENAME how TO mood", "REINDEX TABLE @.a", "TRUNCATE @.b", "VACUUM @.a", "GRANT SELECT ON @.a TO @",
	"CREATE FUNCTION @.logged() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @.log VALUES (NEW.k); RETURN NULL; END'",
	"CREATE TRIGGER logged AFTER INSERT ON @.b FOR EACH ROW EXECUTE FUNCTION @.logged()",
	"CREATE VIEW @.v AS SELECT * FROM @.a, @.r", "CREATE MATERIALIZED VIEW @.m AS SELECT count(*) FROM @.a",
}

//test:search
func TestEachKindOfDDLAtEachStepOfASplit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: len(commandSteps) + *racingSplits, CrashPoints: true})
	s, schemas := c.Session(t, 0), 0
	in := func(schema int, sql string) string { return strings.ReplaceAll(sql, "@", "s"+strconv.Itoa(schema)) }
	migrate := func() {
		for _, sql := range migration {
			if _, err := s.Try("%s", in(schemas, sql)); err != nil {
				testcluster.WantError(t, err, "40001")
				s.RunEach(in(schemas, sql))
			}
		}
		schemas++
	}
	for i, step := range commandSteps {
		crashed := c.CrashAt(t, step)
		if out, err := trySplit(c, i); err == nil || !crashed() {
			t.Fatalf("the command did not stop at %s: %s", step, out)
		}
		migrate()
		split(t, c, i)
	}
	for i := range *racingSplits {
		ended := make(chan error, 1)
		go func() {
			_, err := trySplit(c, i)
			ended <- err
		}()
		for len(ended) == 0 {
			migrate()
		}
		testcluster.Check(t, <-ended)
	}
	c.Heal(t)
	for schema := range schemas {
		s.RunEach(in(schema, "INSERT INTO @.b SELECT g, 61 - g FROM generate_series(1, 60) g"))
		s.Want("60; 60; 60", "%s", in(schema, "SELECT count(DISTINCT number) FROM @.v WHERE mood = 'keen'; SELECT count(*) FROM @.log; TABLE @.m"))
		s.Fails("23505", in(schema, "INSERT INTO @.a VALUES (61, 1)"))
		s.Fails("23503", in(schema, "DELETE FROM @.a"))
	}
}

// Each statement that waits would fail or do harm if it met the strays, whose values the rows no longer have.
func TestDDLThatReadsNoStraysDoesNotWaitForTheDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int, gone int)", "CREATE TABLE child (k int REFERENCES t)", "CREATE TABLE named (k int, name int UNIQUE)",
		"CREATE TYPE mood AS ENUM ('calm')", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)", "CREATE TABLE plain AS SELECT 1 AS n", "CREATE INDEX unused ON t (v)",
		"SELECT create_distributed_table('t', 'k'), create_distributed_table('child', 'k'), create_distributed_table('named', 'k')",
		"INSERT INTO t SELECT generate_series(1, 99)", "INSERT INTO named SELECT g, g FROM generate_series(1, 99) g")
	finish := c.SplitAndHold(t, 0)
	s.RunEach("UPDATE t SET v = k WHERE k > 0",
		"ALTER TABLE t ADD how mood NOT NULL DEFAULT 'calm', ADD seen timestamptz DEFAULT now(), DROP gone, ADD CHECK (v > 0) NOT VALID",
		"ALTER TABLE t RENAME seen TO added", "ALTER TABLE named ADD note text", "ALTER TABLE plain RENAME TO ordinary", "DROP INDEX CONCURRENTLY unused",
		"ALTER TYPE mood ADD VALUE 'keen'", "CREATE VIEW v AS TABLE t", "GRANT SELECT ON v TO PUBLIC", "ANALYZE t", "VACUUM t",
		"BEGIN", "CREATE TABLE later (k int PRIMARY KEY REFERENCES t, code int)", "SELECT create_distributed_table('later', 'k')", "CREATE INDEX ON later (code)", "COMMIT",
		"INSERT INTO later SELECT g, g FROM generate_series(1, 99) g")
	for _, sql := range migration {
		if sql = strings.ReplaceAll(sql, "@", "early"); strings.Contains(sql, "UNIQUE") {
			break
		}
		s.RunEach(sql)
	}
	waiting := []string{
		"ALTER TABLE t ALTER v SET NOT NULL", "ALTER TABLE t ADD serial bigserial", "ALTER TABLE t ADD amount positive", "CREATE UNIQUE INDEX ON t (v)",
		"CREATE INDEX CONCURRENTLY ON t (how)", "ALTER TABLE later ALTER k TYPE bigint", "SELECT create_distributed_table('ordinary', 'n')",
		"ALTER TABLE named RENAME name TO title",
		"CREATE TABLE titled (title int REFERENCES named (title))", "ALTER TYPE mood RENAME VALUE 'keen' TO 'eager'", "CREATE STATISTICS sums ON (v + 1), k FROM t",
	}
	s.Run("SET lock_timeout = '50ms'")
	s.Fails("55P03", waiting...)
	s.RunEach("RESET lock_timeout", "BEGIN", "ALTER TABLE t ADD more int")
	s.Fails("40001", waiting[0])
	s.Run("ROLLBACK")
	finish()
	s.RunEach(waiting...)
	s.Want("99|99|1; 99; 1; 60", "SELECT count(*), count(DISTINCT serial), count(DISTINCT added) FROM t; SELECT count(*) FROM later; SELECT count(*) FROM ordinary; SELECT count(*) FROM early.a")
	s.Fails("23505", "INSERT INTO named VALUES (100, 1)")
}

func TestDDLDoesNotWaitForTheDeletionFromALargerTable(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, obstacle := c.Session(t, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE large (k int PRIMARY KEY, pad text) WITH (fillfactor = 10)", "CREATE TABLE small (k int, v int)",
		"SELECT create_distributed_table('large', 'k'), create_distributed_table('small', 'k')",
		"INSERT INTO large SELECT g, repeat('x', 500) FROM generate_series(1, 1000) g", "INSERT INTO small SELECT generate_series(1, 50)")
	obstacle.Run("BEGIN; SELECT FROM public.large FOR SHARE")
	finished := make(chan error, 1)
	go func() {
		_, err := trySplit(c, 0)
		finished <- err
	}()
	obstacle.Await("{large}", "SELECT array_agg(relation::regclass) FROM sluice.unswept")
	behind(t, c, 1).Await("f", "SELECT strays FROM sluice.layout")
	s.RunEach("UPDATE small SET v = k WHERE k > 0", "ALTER TABLE small ALTER v SET NOT NULL, ALTER v TYPE bigint", "CREATE INDEX CONCURRENTLY ON small (k)", "CREATE UNIQUE INDEX ON small (v)")
	s.Fails("23505", "INSERT INTO small VALUES (51, 1)")

	s.Run("SET lock_timeout = '50ms'")
	s.Fails("55P03", "CREATE INDEX ON large (pad)")
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
	s.Want("1000; 50", "SELECT count(*) FROM large; SELECT count(*) FROM small")
}

// An event trigger stands in for a read that the statement's text does not show.
func TestDDLThatHasReadStraysIsRunAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 99)")
	finish := c.SplitAndHold(t, 1)
	s.RunEach("ALTER TABLE t ADD v int", "SET lock_timeout = '50ms'")
	behind(t, c, 1).Run(`CREATE FUNCTION sluice.peek() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count(*) FROM public.t; END';
		CREATE EVENT TRIGGER peek ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION sluice.peek()`)
	s.Fails("55P03", "ALTER TABLE t ADD w int")
	finish()
	s.RunEach("RESET lock_timeout", "ALTER TABLE t ADD w int")
}

// The deletion waits for the DDL, that for the writer, and the writer for the deletion.
func TestADeadlockThroughTheDeletionIsFound(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, writer, migrator := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
	s.RunEach("CREATE TABLE venues (id int PRIMARY KEY)", "SELECT create_reference_table('venues')", "INSERT INTO venues VALUES (1), (2)",
		"CREATE TABLE t (k int PRIMARY KEY, venue int REFERENCES venues, v int)", "SELECT create_distributed_table('t', 'k')",
		"INSERT INTO t SELECT generate_series(1, 99), 1, 0")
	finish := c.SplitAndHold(t, 0)
	// The first scan has the gateway learn of the split.
	s.Want("99", "SELECT count(*) FROM t")
	migrator.Run("BEGIN; CREATE TABLE older ()")
	writer.Run("BEGIN; UPDATE t SET v = 1 WHERE k > 0")
	id := migrator.ID()
	migrated := migrator.Start("ALTER TABLE t ADD note text; COMMIT")
	s.AwaitBlocked(id)
	writer.Fails("40001", "DELETE FROM venues WHERE id = 2")
	writer.Run("ROLLBACK")
	_, err := migrated()
	testcluster.Check(t, err)
	finish()
	s.Want("99|0|0", "SELECT count(*), sum(v), count(note) FROM t")
}

// Such keys lie outside their pages, so a piece's would together be too long for one value.
func TestTheDeletionListsLongKeysByTheirHashes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k text)", "SELECT create_distributed_table('t', 'k')",
		"INSERT INTO t SELECT g || repeat('é', n) FROM generate_series(10, 49) g, unnest('{0, 127, 128, 100000}'::int[]) n")
	behind(t, c, 0).Want("t", "SELECT length(keys) < 160 * 257 FROM sluice.list_keys('public.t'::regclass, pg_relation_filenode('public.t'), 0, 512)")
	split(t, c, 0)
	s.Want("160|160", "SELECT count(*), count(DISTINCT k) FROM t")
	for shard := range 2 {
		behind(t, c, shard).Want("t", "SELECT bool_and(sluice.shard_of(k) = %d) FROM public.t", shard)
	}
}
