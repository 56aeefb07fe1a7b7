package sql_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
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

// The zone is one whose clocks jump a day ahead within a second of the transaction's start.
func TestTodayBesideADigitIsTheTransactionsDay(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE spelled (k int, word text); SELECT create_distributed_table('spelled', 'k')",
		"INSERT INTO spelled VALUES (1, '10:00today'), (2, 'today10:00'), (3, 'today_10:00'), (4, '10:00 today')",
		"CREATE FUNCTION spelled_time(word text) RETURNS timestamp LANGUAGE plpgsql AS 'BEGIN RETURN word; END'")
	zone := c.Run(`BEGIN; SELECT concat('STD0DST-24,', nth, '/', utc - utc::date + '1s', ',', nth, '/72')
		FROM date_trunc('second', now() AT TIME ZONE 'UTC') utc, int4(extract(doy FROM utc) - 1) nth`)
	c.Run("SET LOCAL TIME ZONE '%s'; SELECT pg_sleep(1)", zone)
	c.Want("t", "SELECT clock_timestamp()::date > current_date")
	for _, moment := range []string{"word::timestamp", "spelled_time(word)", "timestamp '10:00today'", "('{10:00today}'::timestamp[])[1]"} {
		c.Want("4", "SELECT count(*) FROM spelled WHERE %s = current_date + time '10:00'", moment)
	}
	c.Fails("0A000", `SELECT * FROM spelled, json_to_record(json_build_object('at', word)) AS r (at timestamp) WHERE k = 1`)
	c.Run("ROLLBACK; DROP TABLE spelled")
}

func TestForeachMeetsANullRowThatHoldsATime(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TYPE visit AS (n int, at timestamptz)",
		"CREATE FUNCTION all_visits() RETURNS visit[] LANGUAGE sql AS $$ SELECT ARRAY[(1, '2001-01-01')::visit, NULL] $$",
		"CREATE FUNCTION last_visit() RETURNS int LANGUAGE plpgsql AS 'DECLARE v visit; BEGIN FOREACH v IN ARRAY all_visits() LOOP END LOOP; RETURN v.n; END'")
	defer c.Run("DROP TYPE visit CASCADE; DROP FUNCTION last_visit")
	c.Want("t", "SELECT last_visit() IS NULL")
	c.Run(`CREATE TYPE told AS (n int, at text); CREATE TYPE noted AS (note text, at timestamptz)`)
	defer c.Run("DROP TYPE told, noted CASCADE; DROP FUNCTION walk")
	for _, test := range []struct{ target, array, want string }{
		{"visit", "ARRAY[NULL, (1, '2001-01-01')::visit, NULL, (2, '2002-01-01')::visit]", "- 2001 - 2002"},
		{"visit", "ARRAY[[NULL, (1, '2001-01-01')::visit], [NULL::visit, NULL]]", "- 2001 - -"},
		{"visit", "ARRAY[ROW(1, '2001-01-01'::text), NULL]", "2001 -"},
		{"visit", "array_agg(x) FROM unnest(all_visits()) x WHERE n = 1", "2001"},
		{"visit", "ARRAY[]::told[]", ""},
		{"noted", "ARRAY[NULL, ROW('not now'::text, '2001-01-01'::text), NULL]", "- 2001 -"},
		{"noted", "ARRAY[[NULL, ('no' || 'w', '2001-01-01')::noted]]", "- 2001"},
		{"visit", "ARRAY[NULL, (1, 'now')::told]", "0A000"},
		{"visit", "ARRAY[NULL, ROW(1, 'to' || 'day')]", "0A000"},
		{"visit", "NULL::told[]", "22004"},
	} {
		c.Run(`CREATE OR REPLACE FUNCTION walk() RETURNS text LANGUAGE plpgsql AS $$DECLARE v %s; seen text[]; BEGIN
			<<rows>> FOREACH v IN ARRAY
				%s LOOP
				seen := seen || coalesce(to_char(v.at + '1 day', 'YYYY'), '-'); CONTINUE rows WHEN NOT FOUND; RETURN 'FOUND has changed';
			END LOOP rows; RETURN coalesce(array_to_string(seen, ' '), ''); END$$`, test.target, test.array)
		got, err := c.Try("SELECT walk()")
		if got += testcluster.SQLState(err); got != test.want {
			t.Errorf("%s: got %q (%v), want %q", test.array, got, err, test.want)
		}
	}
}
