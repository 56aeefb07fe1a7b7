package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// copyKeys sends a COPY the keys from 1 to 20, as often on each line as it has columns.
func (c client) copyKeys(sql string, columns int) error {
	var input strings.Builder
	for k := 1; k <= 20; k++ {
		fmt.Fprintln(&input, strings.Repeat(fmt.Sprint(k, "\t"), columns-1)+fmt.Sprint(k))
	}
	_, err := c.PgConn().CopyFrom(c.T.Context(), strings.NewReader(input.String()), sql)
	return err
}

func TestCopyRunsCodeWhereItsRowsAre(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE SCHEMA copied_code; SET search_path = copied_code",
		"CREATE TABLE setup AS SELECT 20 AS tax", "CREATE FUNCTION tax() RETURNS int STABLE LANGUAGE sql AS 'SELECT tax FROM setup'",
		"CREATE TABLE orders (k int, tax int DEFAULT tax()); SELECT create_distributed_table('orders', 'k')")
	testcluster.Check(t, c.copyKeys("COPY orders (k) FROM STDIN", 1))
	c.Want("20|20", "SELECT count(tax), max(tax) FROM orders")

	c.Run("CREATE TABLE coded (k serial, code bigint DEFAULT currval('coded_k_seq')); SELECT create_distributed_table('coded', 'k'); ALTER TABLE coded ADD n int")
	testcluster.Check(t, c.copyKeys("COPY coded (n) FROM STDIN", 1))
	c.Want("20", "SELECT count(*) FROM coded WHERE code = k AND k = n")

	c.RunEach("CREATE FUNCTION ordered(who int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT count(*) > 0 FROM orders WHERE k = who'",
		"CREATE TABLE gifts (k int, payee int, known bool DEFAULT ordered(7)); SELECT create_distributed_table('gifts', 'k')",
		"CREATE TABLE payments (k int, payee int); SELECT create_distributed_table('payments', 'k')",
		"CREATE TABLE tickets (k int, id serial, code bigint DEFAULT currval('tickets_id_seq')); SELECT create_distributed_table('tickets', 'k')",
		"CREATE TABLE ranks (k int, no int); SELECT create_reference_table('ranks')",
		"CREATE FUNCTION next_rank() RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM ranks'; ALTER TABLE ranks ALTER no SET DEFAULT next_rank()")
	testcluster.Check(t, c.copyKeys("COPY payments FROM STDIN WHERE ordered(k)", 2))
	c.Want("20", "SELECT count(*) FROM payments")
	for sql, columns := range map[string]int{
		"COPY payments FROM STDIN WHERE ordered(payee)": 2, "COPY gifts (k) FROM STDIN": 1, "COPY tickets (k) FROM STDIN": 1, "COPY ranks (k) FROM STDIN": 1,
	} {
		if err := c.copyKeys(sql, columns); testcluster.SQLState(err) != "0A000" {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	c.Run("DROP SCHEMA copied_code CASCADE")
}

func TestCopyKeepsTheBindingsOfDefaults(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE SCHEMA copied_names; SET search_path = copied_names",
		"CREATE TABLE keyed (k text DEFAULT quote_literal(1), n int); SELECT create_distributed_table('keyed', 'k')",
		"CREATE TABLE copies (k text DEFAULT quote_literal(1), n int, day date DEFAULT '2001-02-03'); SELECT create_reference_table('copies')",
		"CREATE FUNCTION quote_literal(int) RETURNS text LANGUAGE sql AS $$SELECT 'other'$$",
		"CREATE FUNCTION other_day(json, text[]) RETURNS text LANGUAGE sql AS $$SELECT '1999-01-01'$$",
		"CREATE OPERATOR #>> (LEFTARG = json, RIGHTARG = text[], FUNCTION = other_day); CREATE DOMAIN text AS varchar(1)",
		"SET search_path = copied_names, pg_catalog")
	for _, table := range []string{"keyed", "copies"} {
		testcluster.Check(t, c.copyKeys("COPY "+table+" (n) FROM STDIN", 1))
		c.Want("'1'", "SELECT k FROM %s WHERE n = 1", table)
	}
	c.Run("CREATE TABLE days (day pg_catalog.date); SELECT create_distributed_table('days', 'day')")
	_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("Feb 3 2001\n"), "COPY days FROM STDIN")
	testcluster.Check(t, err)
	c.Want("2001-02-03", "TABLE days")
	c.Want("2001-02-03", "SELECT day FROM copies WHERE n = 1")
	c.Run("DROP SCHEMA copied_names CASCADE")
}
