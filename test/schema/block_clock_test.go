package schema_test

import (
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
	s.RunEach("CREATE TABLE converted_stamps (at timestamptz)", "BEGIN", "SELECT pg_sleep(0.01)", inBlock(
		"EXECUTE format('CREATE FUNCTION converting(word text) RETURNS timestamptz LANGUAGE plpgsql AS %L', 'BEGIN RETURN word; END')",
		"INSERT INTO converted_stamps SELECT converting('no' || 'w')"))
	same := s.Run("SELECT at = now() FROM converted_stamps")
	s.Run("ROLLBACK")
	testcluster.KnownBug(t, "built-function-converts-by-shards-clock", same == "f")
}
