package profiles_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSetConfigWithComputedArguments(t *testing.T) {
	s := newSession(t, `CREATE SCHEMA yard; CREATE TABLE yard.owners (id int PRIMARY KEY, name text);
		SELECT create_distributed_table('yard.owners', 'id'); INSERT INTO yard.owners SELECT n, 'owner ' || n FROM generate_series(1, 5) n`)
	s.Want("yard, public", "SELECT set_config('search_path', 'yard, ' || current_setting('search_path'), false)")
	s.Want("5", "SELECT count(*) FROM owners")
	s.Want("12|12!", "SELECT set_config('yard.a', (3 * 4)::text, false), set_config('yard.' || 'b', current_setting('yard.a') || '!', 1 > 2)")
	s.Want("owner 4", "SELECT set_config('yard.a', name, false) FROM owners WHERE id = 4")
	s.Want("", "SELECT set_config('yard.a', name, false) FROM owners WHERE id = 99")
	s.Want("owner 5; owner 5", "SELECT set_config('yard.a', (SELECT max(name) FROM owners), true); SHOW yard.a")
	s.Want("owner 4|12!", "SELECT DISTINCT current_setting('yard.a'), current_setting('yard.b') FROM owners")

	var first, second string
	row := s.QueryRow(t.Context(), "SELECT set_config('yard.a', $1, $3), set_config('yard.b', ($2 + 1)::text, false)", "x", 41, false)
	testcluster.Check(t, row.Scan(&first, &second))
	s.Want("x|42", "SELECT current_setting('yard.a'), current_setting('yard.b')")

	s.Fails("42883", "SELECT set_config('yard.a', 1 + 1, false)")
	s.Fails("22012", "SELECT set_config('yard.a', 'lost', false), set_config('yard.b', (1 / 0)::text, false)")
	s.Fails("0A000", "SELECT set_config('yard.a', current_setting('yard.a') || name, false) FROM owners")
	s.Want("x", "SHOW yard.a")
}

func TestDroppedTextSearchConfigurationFailsOnlyItsUses(t *testing.T) {
	s := newSession(t, "CREATE TEXT SEARCH CONFIGURATION gone (COPY = simple)", "SET default_text_search_config = gone")
	newSession(t, "DROP TEXT SEARCH CONFIGURATION gone")
	s.Fails("42704", "SELECT to_tsvector('cats')", "SELECT 'cats' @@ 'cat'")
	s.Want("'cat':1; public.gone", "SELECT to_tsvector('english', 'cats'); SHOW default_text_search_config")
	newSession(t, "CREATE TEXT SEARCH CONFIGURATION gone (COPY = simple)")
	s.Want("'cats':1", "SELECT to_tsvector('cats')")
	s.RunEach("SET work_mem = '5MB'", "RESET default_text_search_config")
	s.Want("'cat':1", "SELECT to_tsvector('cats')")
}

func TestValuesThatSluiceAddsCannotOverflowTheParameters(t *testing.T) {
	const most = 65535
	var list strings.Builder
	values := make([][]byte, most)
	for i := range values {
		fmt.Fprintf(&list, ", $%d::int", i+1)
		values[i] = []byte("1")
	}
	s := newSession(t)
	sql := "SELECT cardinality(ARRAY[0" + list.String() + "])"
	result := s.PgConn().ExecParams(t.Context(), sql, values, nil, nil, nil).Read()
	if result.Err != nil || string(result.Rows[0][0]) != "65536" {
		t.Errorf("got %q and %v", result.Rows, result.Err)
	}
	s.Run(`CREATE TABLE most (id serial PRIMARY KEY, n int, at timestamptz DEFAULT now()); SELECT create_distributed_table('most', 'id');
		CREATE TABLE most_copied (n int, at timestamptz DEFAULT now()); SELECT create_reference_table('most_copied');
		CREATE TABLE most_plain (n int, at timestamptz DEFAULT now()); CREATE TABLE most_odd (id int, word text); SELECT create_distributed_table('most_odd', 'id');
		INSERT INTO most_odd VALUES (1, 'a"b'), (2, 'c\d'), (3, 'NULL'), (4, NULL), (5, ''), (6, ' {e''f, $1} ')`)
	rows := "(" + strings.ReplaceAll(list.String()[2:], ", ", "), (") + ")"
	for _, c := range []struct{ sql, want string }{
		{sql + " || ' ' || (now() = transaction_timestamp())", "65536 true"},
		{"INSERT INTO most (n) VALUES " + rows, "INSERT 0 65535"},
		{"INSERT INTO most_copied (n) " + sql, "INSERT 0 1"},
		{"INSERT INTO most_plain (n) " + sql, "INSERT 0 1"},
		{"UPDATE most SET at = now() + interval '1 day' FROM (VALUES " + rows + ") v (id) WHERE most.id = v.id", "UPDATE 1"},
		{"SELECT string_agg(quote_nullable(word), '|' ORDER BY id) || cardinality(ARRAY[0" + list.String() + "]) FROM most_odd", `'a"b'|E'c\\d'|'NULL'|NULL|''|' {e''f, $1} '65536`},
	} {
		result := s.PgConn().ExecParams(t.Context(), c.sql, values, nil, nil, nil).Read()
		got := result.CommandTag.String()
		if len(result.Rows) > 0 {
			got = string(result.Rows[0][0])
		}
		if result.Err != nil || got != c.want {
			t.Errorf("%.50s gave %s and %v, want %s", c.sql, got, result.Err, c.want)
		}
	}
	s.Want("65535|2; 1|1", "SELECT count(*), count(DISTINCT at) FROM most; SELECT count(*), count(DISTINCT at) FROM most_copied WHERE at BETWEEN now() - interval '1 hour' AND now()")
}

func TestMembersDefaultsReachAllShardsAlike(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{"--pg-setting=timezone=Asia/Tokyo"}})
	c.Session(t, 0).Run(`CREATE TABLE stalls (id int PRIMARY KEY); SELECT create_distributed_table('stalls', 'id');
		INSERT INTO stalls SELECT generate_series(1, 12); CREATE TABLE openings (at timestamptz); SELECT create_reference_table('openings')`)
	odd := c.Primary(t, 1).Name
	testcluster.Check(t, c.Stop(odd))
	testcluster.Check(t, c.Start(odd, "--pg-setting=timezone=Europe/Oslo", "--pg-setting=intervalstyle=iso_8601", "--pg-setting=stall.size=9"))
	c.Heal(t)
	s := c.Session(t, 0)
	s.RunEach("SET timezone = 'UTC'", "RESET timezone", "INSERT INTO openings VALUES ('2030-01-01 09:00')")
	s.Want("2030-01-01 00:00:00|1 day|", "SELECT DISTINCT at AT TIME ZONE 'UTC', interval '1 day'::text, current_setting('stall.size', true) FROM stalls, openings")
}
