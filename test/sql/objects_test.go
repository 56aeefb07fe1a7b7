package sql_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestCopyTakesObjectsByName(t *testing.T) {
	c := cluster.Connect(t, 0).PgConn()
	for _, sql := range []string{
		"CREATE TABLE named_spread (k int, one regclass, many regclass[])", "CREATE TABLE named_copies (LIKE named_spread)", "CREATE TABLE named_plain (LIKE named_spread)",
		"SELECT create_distributed_table('named_spread', 'k')", "SELECT create_reference_table('named_copies')",
	} {
		if err := c.Exec(t.Context(), sql).Close(); err != nil {
			t.Fatal(err)
		}
	}
	const binaryRow = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x03" +
		"\x00\x00\x00\x04\x00\x00\x00\x01" + "\x00\x00\x00\x04\x00\x00\x50\x00" + "\xff\xff\xff\xff" + "\xff\xff"
	const binaryArray = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x03" + "\x00\x00\x00\x04\x00\x00\x00\x02" + "\xff\xff\xff\xff" +
		"\x00\x00\x00\x1c" + "\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x08\x9d\x00\x00\x00\x01\x00\x00\x00\x01" + "\x00\x00\x00\x04\x00\x00\x50\x00" + "\xff\xff"
	for _, table := range []string{"named_spread", "named_copies", "named_plain"} {
		for _, try := range []struct {
			format, input string
			numbers       bool
		}{
			{"text", "1\tnamed_plain\t{named_plain,pg_class}\n2\t1259\t\\N\n", false},
			{"text", "1\t17000\t{}\n", true},
			{"csv", "1,,\"{pg_class,17000}\"\n", true},
			{"binary", binaryRow, true},
			{"binary", binaryArray, true},
		} {
			_, err := c.CopyFrom(t.Context(), strings.NewReader(try.input), "COPY "+table+" FROM STDIN (FORMAT "+try.format+")")
			e, _ := errors.AsType[*pgconn.PgError](err)
			if refuse := try.numbers && table != "named_plain"; refuse && (e == nil || e.Code != "0A000" || e.Hint == "") || !refuse && err != nil {
				t.Errorf("%s, %q: %v", table, try.input, err)
			}
		}
	}
}
