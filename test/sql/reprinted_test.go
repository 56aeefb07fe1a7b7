package sql_test

import (
	"strings"
	"testing"
)

func TestCopyThatGetsColumnsKeepsItsMeaning(t *testing.T) {
	c := connect(t)
	c.Run(`CREATE TABLE refilled (k int DEFAULT floor(random() * 100), a bool, "B b" bool, s text); SELECT create_distributed_table('refilled', 'k')`)
	defer c.Run("DROP TABLE refilled")
	for _, try := range []struct{ rest, input, want string }{
		{`WHERE (a AND "B b") IS NOT NULL`, "f\t\\N\tx\nt\t\\N\ty\n", "x"},
		{`CSV HEADER QUOTE '''' FORCE NOT NULL s WHERE (a OR "B b") IN (false);`, "a,b,s\nf,f,'it''s'\nt,f,z\nf,f,\n", "it's"},
		{`(FORMAT csv, HEADER 1, FREEZE off, DELIMITER E'\t', NULL '\', FORCE_NULL ("B b", s), ENCODING latin1)`, "h\nt\t\"\\\"\t\xe9\nt\t\\\t\"\\\"\n", "é"},
		{`(FORMAT 'csv', HEADER)`, "h\nt,t,x\n", "x"},
		{`WITH DELIMITER AS '|' NULL AS ''`, "t||x\n", "x"},
	} {
		if _, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(try.input), `COPY refilled (a, "B b", s) FROM STDIN `+try.rest); err != nil {
			t.Errorf("%s: %v", try.rest, err)
		}
		c.Want(try.want, "WITH gone AS (DELETE FROM refilled RETURNING s) SELECT string_agg(s, '') FROM gone")
	}
}
