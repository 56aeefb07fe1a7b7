package sql_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A JSON path has three sources of text: its document, its variables and its own constants.
func TestNoPartOfAJSONPathHidesAWordOfTheClock(t *testing.T) {
	c := inSchema(t, "json_words")
	if c.Int("SHOW server_version_num") < 170000 {
		t.Skip("JSON_VALUE came with PostgreSQL 17")
	}
	c.Run("CREATE TABLE given (word text); INSERT INTO given VALUES ('now')")
	for i, value := range []string{
		`JSON_VALUE('1', '$x' PASSING word AS x RETURNING timestamptz)`,
		`JSON_VALUE('1', '$y' PASSING 1 AS x, jsonb_build_array(word) -> 0 FORMAT JSON AS y RETURNING timestamptz)`,
		`JSON_VALUE('1', CASE WHEN word IS NOT NULL THEN '"' || word || '"' END RETURNING timestamptz NULL ON EMPTY)`,
		`JSON_VALUE(jsonb_build_object('a', word), '$.a' RETURNING timestamptz)`,
		`JSON_QUERY('1', '$x' PASSING word AS x RETURNING timestamptz OMIT QUOTES)`,
		`(SELECT a FROM JSON_TABLE('1', '$' AS root PASSING word AS x COLUMNS (a timestamptz PATH '$x')))`,
		`(SELECT a FROM JSON_TABLE('1', '$x' PASSING word AS x COLUMNS (NESTED PATH '$' COLUMNS (a timestamptz PATH '$'))))`,
	} {
		c.Run("UPDATE given SET word = 'now'")
		uses := usesOf(c, i, "SELECT "+value+" = '2020-01-02' FROM given")
		c.Fails("0A000", uses...)
		c.Run("UPDATE given SET word = '2020-01-02'")
		for _, use := range uses {
			c.Want("t", use)
		}
	}
	c.Fails("0A000", usesOf(c, 10, `SELECT JSON_VALUE('1', '"now"' RETURNING timestamptz)`)...)
	c.Fails("0A000", usesOf(c, 11, `SELECT a FROM JSON_TABLE('1', '$' COLUMNS (a timestamptz PATH 'strict "\u006eow"'))`)...)
	c.Fails("0A000", `SELECT JSON_VALUE('1', '$x' PASSING 'now' AS x RETURNING timestamptz)`)
	for _, use := range slices.Concat(
		usesOf(c, 12, `SELECT JSON_VALUE('1', '$.a' RETURNING timestamptz DEFAULT lower('NO' || 'W') ON EMPTY) = now()`),
		usesOf(c, 13, `SELECT JSON_VALUE(jsonb_build_array(word), '$[*] ? (@ != "now")' RETURNING date) = '2020-01-02' FROM given`),
	) {
		c.Want("t", use)
	}
}

// usesOf returns a query by itself, as a view and as a function.
func usesOf(c testcluster.Session, n int, query string) []string {
	c.Run("CREATE VIEW v%d (answer) AS %s", n, query)
	c.Run("CREATE FUNCTION f%d() RETURNS v%[1]d LANGUAGE sql STABLE AS $$%s$$", n, query)
	return []string{query, fmt.Sprint("TABLE v", n), fmt.Sprintf("SELECT answer FROM f%d()", n)}
}
