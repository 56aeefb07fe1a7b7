package sql_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestCopyDefaultsHaveTransactionTime(t *testing.T) {
	c := connect(t)
	for name, place := range map[string]string{
		"copy_plain": "''", "copy_reference": "create_reference_table('copy_reference')",
		"copy_by_k": "create_distributed_table('copy_by_k', 'k')", "copy_by_id": "create_distributed_table('copy_by_id', 'id')",
		"copy_by_time": "create_distributed_table('copy_by_time', 'a')",
	} {
		c.Want("CREATE TABLE", "CREATE TABLE "+name+" (k int, id serial, a timestamptz DEFAULT now(), b time DEFAULT LOCALTIME, c text DEFAULT CURRENT_TIMESTAMP)")
		c.Want("", "SELECT "+place)
		c.Want("", "BEGIN; SELECT pg_sleep(0.01)")
		for options, input := range map[string]string{"": "1\n2\n3\n4\n", "(FORMAT csv, HEADER MATCH)": "k\n5\n6\n7\n8"} {
			if _, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY "+name+" (k) FROM STDIN "+options); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := c.CopyFrom(t.Context(), pgx.Identifier{name}, []string{"k"}, pgx.CopyFromRows([][]any{{9}, {10}})); err != nil {
			t.Fatal(err)
		}
		c.Want("55", "SELECT sum(k) FROM "+name+" WHERE a = now() AND b = LOCALTIME AND c = now()::text")
		c.Want("DROP TABLE", "COMMIT; DROP TABLE "+name)
	}
}
