package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestWhatABlockMakesGetsTheTransactionsTimeAtOnce(t *testing.T) {
	s := begin(t)
	s.Run("CREATE TABLE stamps (what text, at timestamptz)")
	const body = `SELECT CURRENT_TIMESTAMP(6) AS current_date WHERE $1 <> 'localtime' AND localtime = now()::time`
	s.RunEach("BEGIN", "SELECT pg_sleep(0.01)", inBlock(
		"EXECUTE format('CREATE FUNCTION built(text) RETURNS timestamptz LANGUAGE sql AS %L', $q$"+body+"$q$)",
		"EXECUTE 'CREATE FUNCTION parsed() RETURNS timestamptz RETURN CURRENT_' || 'TIMESTAMP'",
		"CREATE TABLE seeded (at timestamptz DEFAULT CURRENT_TIMESTAMP)", "INSERT INTO seeded DEFAULT VALUES",
		"CREATE VIEW shown AS SELECT CURRENT_TIMESTAMP AS at",
		"INSERT INTO stamps VALUES ('built', built('')), ('parsed', parsed()), ('seeded', (TABLE seeded)), ('shown', (TABLE shown))"))
	s.Want("built parsed seeded shown", "SELECT string_agg(what, ' ' ORDER BY what) FROM stamps WHERE at = now()")
	s.Want("f", "SELECT prosrc ~ 'sluice' FROM pg_proc WHERE oid = 'built'::regproc")
	s.Run("ROLLBACK")
}

func TestABuiltFunctionGetsTheTransactionsTimeHoweverItQuotes(t *testing.T) {
	// Beside another test's distributed table, the string that goes on after a comment is refused.
	s := testcluster.Start(t, testcluster.Options{Gateways: 1}).Session(t, 0)
	s.Run("CREATE TABLE quoted_stamps (word text, at timestamptz)")
	for text, want := range map[string]string{
		`$a$it's localtime$b$ $a$`:                  "it's localtime$b$ ",
		`$é$current_date$é$ || $$'$$`:               "current_date'",
		`E'it\'s localtime''\\'`:                    `it's localtime'\`,
		"E'a' -- it's\n'\\' localtime'":             "a' localtime",
		`/* it's /* nested */ " */ 'localtime\'`:    `localtime\`,
		`/*/ ' */ name'\'::text AS/**/current_date`: `\`,
		`'/*' AS a$b$`:                              "/*",
		`'--' AS "it's ""localtime"""`:              "--",
		`'' AS localtime$`:                          "",
	} {
		body := "SELECT " + text + ", CURRENT_TIMESTAMP /* digits */ (6)"
		s.RunEach("BEGIN", "SELECT pg_sleep(0.01)", `DO $do$ BEGIN
			EXECUTE format('CREATE FUNCTION quoting(OUT text, OUT timestamptz) LANGUAGE sql AS %L', $q$`+body+`$q$);
			INSERT INTO quoted_stamps SELECT * FROM quoting(); END $do$`)
		if got := s.Run("SELECT word, at = now(), prosrc ~ 'sluice' FROM quoted_stamps, pg_proc WHERE oid = 'quoting'::regproc"); got != want+"|t|f" {
			t.Errorf("%s gave %s", body, got)
		}
		s.Run("ROLLBACK")
	}
}

func TestABuiltFunctionThatTurnsTextIntoATime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE converted_stamps (way text, at timestamptz)",
		"CREATE FUNCTION earlier(word text) RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN word; END'")
	for way, body := range map[string]string{
		"result":   "BEGIN RETURN word; END",
		"default":  "DECLARE at timestamptz := word; BEGIN RETURN at; END",
		"into":     "DECLARE r converted_stamps; BEGIN SELECT '', word INTO r; RETURN r.at; END",
		"constant": "BEGIN RETURN 'now'; END",
		"array":    "DECLARE ats timestamptz[] := '{' || word || '}'; BEGIN RETURN ats[1]; END",
		"range":    "DECLARE span tstzrange := '[' || word || ',)'; BEGIN RETURN lower(span); END",
		"row":      "BEGIN RETURN (('(,' || word || ')')::converted_stamps).at; END",
		"json":     "BEGIN RETURN (json_populate_record(NULL::converted_stamps, json_build_object('at', word))).at; END",
		"local":    "DECLARE at timestamp := word; BEGIN RETURN at; END",
		"time":     "DECLARE at time := word; zoned timetz := word; BEGIN RETURN now() WHERE at = now()::time AND zoned = now()::timetz; END",
	} {
		// The backend has converted text before, and keeps what it used for that.
		s.RunEach("BEGIN", "SELECT pg_sleep(0.01)", "INSERT INTO converted_stamps SELECT 'earlier', earlier('2020-01-01')", inBlock(
			"EXECUTE format('CREATE FUNCTION converting(word text) RETURNS timestamptz LANGUAGE plpgsql AS %L', $q$"+body+"$q$)",
			"INSERT INTO converted_stamps SELECT '"+way+"', converting('no' || 'w')", "DROP FUNCTION converting"))
		s.Want(way, "SELECT way FROM converted_stamps WHERE at = now()")
		s.Want("timestamptz_in", "SELECT typinput FROM pg_type WHERE oid = 'timestamptz'::regtype")
		s.Run("COMMIT")
	}
}

func TestAFunctionWhoseTargetABlockMakesATime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE retyped (word text, seen text)",
		"CREATE FUNCTION copying() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.seen := NEW.word; RETURN NEW; END'",
		"CREATE TRIGGER copying BEFORE INSERT ON retyped FOR EACH ROW EXECUTE FUNCTION copying()",
		"BEGIN", "SELECT pg_sleep(0.01)", inBlock("ALTER TABLE retyped ALTER seen TYPE timestamptz USING NULL", "INSERT INTO retyped VALUES ('no' || 'w')"))
	s.Want("t", "SELECT seen = now() FROM retyped")
	s.Run("COMMIT")
}

func TestABuiltFunctionFillsAllShardsRowsWithOneTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE worded (k int, at text)", "SELECT create_distributed_table('worded', 'k')",
		"INSERT INTO worded SELECT k, 'now' FROM generate_series(1, 30) k", "BEGIN", "SELECT pg_sleep(0.01)", inBlock(
			"EXECUTE format('CREATE FUNCTION reading(word text) RETURNS timestamptz STABLE LANGUAGE plpgsql AS %L', 'BEGIN RETURN word; END')",
			"ALTER TABLE worded ALTER at TYPE timestamptz USING reading(at)"))
	s.Want("30", "SELECT count(*) FROM worded WHERE at = now()")
	s.Run("COMMIT")
}

func TestANewCheckTestsRowsByTheTransactionsTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE DOMAIN moment AS timestamptz", "CREATE TABLE t (k int, at moment)", "SELECT create_distributed_table('t', 'k')")
	const fill = "BEGIN; INSERT INTO t SELECT generate_series(1, 20), now()"
	for _, add := range []string{
		"ALTER TABLE t ADD CHECK (at %s CURRENT_TIMESTAMP)", "ALTER DOMAIN moment ADD CHECK (VALUE %s CURRENT_TIMESTAMP)",
		"ALTER TABLE t ADD n int CHECK (at %s LOCALTIMESTAMP)", inBlock("ALTER TABLE t ADD CHECK (at %s CURRENT_TIMESTAMP)"),
		inBlock("EXECUTE $q$ALTER TABLE t ADD CHECK (at %s CURRENT_TIMESTAMP)$q$"), inBlock("EXECUTE $q$ALTER DOMAIN moment ADD CHECK (VALUE %s CURRENT_TIMESTAMP)$q$"),
	} {
		s.Run(fill)
		s.Fails("23514", fmt.Sprintf(add, "<"))
		s.Run("ROLLBACK; " + fill)
		s.Run(add, "=")
		s.Want("1", "SELECT count(*) FROM pg_constraint WHERE connamespace = current_schema()::regnamespace AND pg_get_constraintdef(oid) ~ 'TIMESTAMP' AND pg_get_constraintdef(oid) !~ 'sluice'")
		s.Run("ROLLBACK")
	}
}
