package sql_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestCopyIsRefusedWhereItWouldNotBePostgreSQLs(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE loaded (id uuid DEFAULT gen_random_uuid(), note text, secret text)", "SELECT create_distributed_table('loaded', 'id')",
		"CREATE TABLE dated (at timestamptz)", "CREATE ROLE loader ROLE sluice", "GRANT INSERT (note) ON loaded TO loader", "GRANT ALL ON dated TO loader", "SET ROLE loader")
	for _, try := range []struct{ into, input, code string }{
		{"dated", "2020-01-01", ""},
		{"dated", "now", "0A000"},
		{"loaded (note)", "a", "0A000"},
		{"loaded (secret)", "a", "42501"},
	} {
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(try.input+"\n"), "COPY "+try.into+" FROM STDIN")
		if testcluster.SQLState(err) != try.code {
			t.Errorf("COPY of %q into %s gave %v, want %q", try.input, try.into, err, try.code)
		}
	}
}
