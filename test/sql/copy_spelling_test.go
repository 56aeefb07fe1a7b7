package sql_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func (c client) copyText(sql, input string) error {
	_, err := c.PgConn().CopyFrom(c.T.Context(), strings.NewReader(input), sql)
	return err
}

// The gateway writes defaults into the input, where the client's options and settings apply to them.
func TestCopiedDefaultsKeepTheirValues(t *testing.T) {
	c := connect(t)
	version := c.Int("SHOW server_version_num") / 10000
	c.RunEach("CREATE SCHEMA spelled; SET search_path = spelled",
		"CREATE TABLE spans (k int, span tstzrange DEFAULT tstzrange(now(), NULL), made timestamptz DEFAULT now())",
		"CREATE TABLE blanks (k int, name text, note text DEFAULT ''); CREATE TABLE computed (k int, note text DEFAULT lower(''), none text DEFAULT nullif('', ''))",
		"SELECT create_reference_table('spans'), create_reference_table('blanks'), create_reference_table('computed')",
		"CREATE TABLE lines (k int, no serial); SELECT create_distributed_table('lines', 'k')")

	testcluster.Check(t, c.copyText("COPY blanks (k, name) FROM STDIN (NULL '')", "1\t\n"))
	c.Want("t|t", "SELECT name IS NULL, note = '' FROM blanks")
	testcluster.WantError(t, c.copyText("COPY computed (k) FROM STDIN (NULL '')", "1\n"), "0A000")

	if version >= 16 {
		testcluster.Check(t, c.copyKeys("COPY lines (k) FROM STDIN (DEFAULT 'default')", 1))
		c.Want("20", "SELECT count(*) FROM lines WHERE no = k")
	}
	if version >= 17 {
		testcluster.Check(t, c.copyText("COPY computed (k) FROM STDIN (FORMAT csv, FORCE_NULL *)", "2\n"))
		testcluster.Check(t, c.copyText("COPY computed (k) FROM STDIN (FORMAT csv, FORCE_NOT_NULL *)", "3\n"))
		c.Want("2", "SELECT count(*) FROM computed WHERE note = '' AND none IS NULL")
	}

	c.Run("SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Shanghai'")
	testcluster.Check(t, c.copyText("COPY spans (k) FROM STDIN", "1\n"))
	c.Want("t", "SELECT lower(span) = made FROM spans")
	c.Run("DROP SCHEMA spelled CASCADE")
}
