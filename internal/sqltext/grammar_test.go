package sqltext

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestParseFollowsTheShardsVersion(t *testing.T) {
	defer FollowVersion(0)
	for _, c := range []struct {
		version int
		// want is text that means the same to every version, or the start of an error.
		text, want string
	}{
		{15, `SELECT System_User, t.json AS json_table FROM t`, `SELECT "system_user", t."json" AS "json_table" FROM t`},
		{15, `SELECT json_value(1, 'json_value'), json_array(2)`, `SELECT "json_value"(1, 'json_value'), "json_array"(2)`},
		{15, `CREATE FUNCTION merge_action(json int) RETURNS int RETURN 1`, `CREATE FUNCTION "merge_action"("json" int) RETURNS int RETURN 1`},
		{15, `SELECT E'a\vb\\v\'', 'c\v'`, `SELECT 'avb\v''', 'c\v'`},
		{15, `SELECT 'é' IS JSON`, `42601 syntax error at or near "JSON"`},
		{15, `SELECT 0x1F`, `42601 trailing junk`},
		{15, `SELECT 1_000`, `42601 trailing junk`},
		{15, `SELECT json(1), j$on`, `0A000`},
		{16, `SELECT json(1), json_scalar(1), 0x1F, a IS JSON, system_user`, `SELECT "json"(1), "json_scalar"(1), 31, a IS JSON, SYSTEM_USER`},
		{17, `SELECT E'\v'`, `SELECT E'\013'`},
		{17, `CREATE TABLE t (a int GENERATED ALWAYS AS (1) VIRTUAL)`, `42601`},
		{18, `CREATE TABLE t (a int GENERATED ALWAYS AS (1) VIRTUAL)`, `0A000`},
		{18, `CREATE TABLE t (a int CHECK (a > 0) NOT ENFORCED)`, `0A000`},
		{18, `CREATE TABLE t (PRIMARY KEY (a, b WITHOUT OVERLAPS))`, `0A000`},
		{18, `DELETE FROM t RETURNING WITH (OLD AS o) o.a`, `0A000`},
		{18, `CREATE TABLE t (NOT NULL a, CONSTRAINT n not null"B c" NO INHERIT, d int NOT NULL NO INHERIT CHECK (NOT NULL OR d > 0))`,
			`CREATE TABLE t (NOT NULL (a), CONSTRAINT n NOT NULL ("B c") NO INHERIT, d int NOT NULL NO INHERIT CHECK`},
		{18, `ALTER TABLE t ADD NOT NULL no, ADD b int CONSTRAINT n NOT NULL NO INHERIT`, `ALTER TABLE t ADD NOT NULL (no), ADD COLUMN b int CONSTRAINT n NOT NULL NO INHERIT`},
		{18, `ALTER TABLE t ADD NOT NULL a NOT VALID`, `42601`},
		{18, `ALTER TABLE t ADD NOT NULL a NO INHERIT NOT VALID`, `42601`},
		{18, `CREATE TABLE t (NOT NULL user)`, `42601`},
		{18, `SELECT a IS NOT NULL NO INHERIT`, `42601`},
		{17, `CREATE TABLE t (NOT NULL a)`, `42601`},
		{18, `SELECT virtual FROM t WHERE`, `42601`},
	} {
		got := reading(c.version, c.text)
		if !strings.HasPrefix(got, c.want) && got != reading(parserVersion, c.want) {
			t.Errorf("%d reads %s as %s", c.version, c.text, got)
		}
	}
}

func reading(version int, text string) string {
	FollowVersion(version)
	statements, err := Parse(text)
	if err != nil {
		return sqlerr.From(err).Code + " " + sqlerr.From(err).Message
	}
	empty, _ := pg.Parse("")
	printed, err := pg.Deparse(&pg.ParseResult{Version: empty.Version, Stmts: statements})
	if err != nil {
		return err.Error()
	}
	return printed
}

func FuzzTranslate(f *testing.F) {
	f.Add(`SELECT json(E'\v'), 1_0`)
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := translate(text, 15); err == nil && len(got.text) != len(text) {
			t.Errorf("%q becomes %q", text, got.text)
		}
	})
}
