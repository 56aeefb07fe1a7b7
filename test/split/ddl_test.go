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
