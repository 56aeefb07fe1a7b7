package sql_test

import (
	"io"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnExportThatCombinesShardsChecksItsOptions(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE exported (k int); SELECT create_distributed_table('exported', 'k')", "INSERT INTO exported SELECT generate_series(1, 9)")
	defer c.Run("DROP TABLE exported")
	export := func(query, options string) string {
		_, err := c.PgConn().CopyTo(t.Context(), io.Discard, "COPY ("+query+") TO STDOUT "+options)
		return testcluster.SQLState(err)
	}
	for options, valid := range map[string]bool{
		`(FORMAT 'CSV')`: false, `(DELIMITER '\t')`: false, `(FORMAT csv, DELIMITER '§')`: false, `(FORMAT csv, headers)`: false, `(FORMAT csv, FORCE_QUOTE (n))`: false,
		`(HEADER match)`: false, `(FORMAT csv, FORCE_NULL (k))`: false, `(FORMAT csv, FORMAT csv)`: false, `BINARY HEADER`: false, `(QUOTE '"')`: false,
		`CSV HEADER FORCE QUOTE k NULL AS ''''`: true, `(FORMAT binary)`: true, `(FORMAT csv, HEADER 1, FORCE_QUOTE *, ESCAPE '\')`: true, `(DELIMITER E'\t', ENCODING 'utf8')`: true,
	} {
		want := export("SELECT 1 AS k", options)
		if (want == "") != valid {
			t.Fatalf("%s gave %q on one shard", options, want)
		}
		for _, begin := range []string{"SELECT", "BEGIN; DELETE FROM exported WHERE k = 0"} {
			c.Run(begin)
			if got := export("TABLE exported ORDER BY k", options); got != want {
				t.Errorf("%s gave %q, want %q", options, got, want)
			}
			c.Run("ROLLBACK")
		}
		if !valid && export("WITH gone AS (DELETE FROM exported RETURNING *) TABLE gone ORDER BY k", options) != want {
			t.Errorf("%s was taken beside a write", options)
		}
	}
	c.Want("9", "SELECT count(*) FROM exported")
}
