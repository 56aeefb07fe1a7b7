package differential

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// TestResults covers what the generator cannot: order, OIDs, limits and pipelines.
func TestResults(t *testing.T) {
	plain := reference.DSN(t)
	for name, test := range map[string]func(*pair){
		"returning": returningFollowsValues, "pipeline": pipelineKeepsOrder, "oids": oidsAreShardZeros,
		"keys": everyKeyTypeRoutes, "export": exportsAreWhole, "gather": gatherSpills, "explain": explainNamesShards, "dates": datesSurviveOrAreRefused,
	} {
		t.Run(name, func(t *testing.T) {
			p := connect(t, sluiceDSN(), plain, "results_"+name)
			p.both("CREATE TABLE t (k bigint PRIMARY KEY, v text)")
			p.must(p.sluice, "SELECT create_distributed_table('t', 'k')")
			test(p)
		})
	}
}

func returningFollowsValues(p *pair) {
	for _, form := range []string{"(%d, 'constant')", "(1000 + %d, 'computed')"} {
		rows := make([]string, 700)
		for i := range rows {
			rows[i] = fmt.Sprintf(form, i*37%701)
		}
		p.agree(statement{sql: "INSERT INTO t VALUES " + strings.Join(rows, ", ") + " RETURNING v, k, repeat('x', 200)", ordered: true})
	}
	p.agree(statement{sql: "INSERT INTO t SELECT -k, v FROM t WHERE k > 0 ORDER BY k DESC RETURNING k", ordered: true})
	p.both("DELETE FROM t WHERE k % 3 = 0")
	rows := make([]string, 60)
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d, 'again')", i*37%61)
	}
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, action := range []string{"NOTHING", "UPDATE SET v = excluded.v WHERE t.k % 2 = 0"} {
			p.both("BEGIN ISOLATION LEVEL " + level)
			p.agree(statement{sql: "INSERT INTO t VALUES " + strings.Join(rows, ", ") + " ON CONFLICT (k) DO " + action + " RETURNING k", ordered: true})
			p.both("ROLLBACK")
		}
	}
}

// pipelineKeepsOrder fails each statement of a pipeline in turn.
func pipelineKeepsOrder(p *pair) {
	p.both("INSERT INTO t SELECT i, '1' FROM generate_series(1, 9) i")
	statements := []string{
		"UPDATE t SET v = (v::int + 1 / $1::int)::text WHERE k = 1 RETURNING v",
		"SELECT v::int / $1::int FROM t WHERE k = 2",
		"SELECT k / $1::int FROM t ORDER BY k LIMIT 3",
		"INSERT INTO t VALUES (3, 'a'), (4, 'b'), (5, (1 / $1::int)::text) ON CONFLICT (k) DO UPDATE SET v = '7'",
		"SELECT sum(v::int) / $1::int FROM t",
		"DELETE FROM t WHERE k = 6 AND 1 / $1::int = 0",
	}
	for bad := -1; bad < len(statements); bad++ {
		run := func(conn *pgconn.PgConn) (answers []string) {
			var batch pgconn.Batch
			for i, sql := range statements {
				batch.ExecParams(sql, [][]byte{fmt.Append(nil, min(1, max(i-bad, bad-i)))}, nil, nil, nil)
			}
			results := conn.ExecBatch(p.t.Context(), &batch)
			for results.NextResult() {
				if a := new(answer); a.read(results.ResultReader()) == nil {
					answers = append(answers, a.String())
				}
			}
			return append(answers, fmt.Sprint(results.Close()))
		}
		if got, want := run(p.sluice), run(p.plain); !slices.Equal(got, want) {
			p.t.Errorf("with statement %d failing:\nSluice:     %q\nPostgreSQL: %q", bad, got, want)
		}
		p.agree(statement{sql: "SELECT * FROM t"})
	}
}

func oidsAreShardZeros(p *pair) {
	// A type that only shard 0 makes and drops puts its OIDs ahead of the others'.
	p.must(p.sluice, "CREATE TABLE plain (a text); INSERT INTO plain SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i")
	p.must(p.sluice, "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE entry AS (m mood, ms mood[]); ALTER TABLE t ADD ms mood[], ADD es entry[]")
	p.must(p.sluice, `INSERT INTO t SELECT i, '', '{sad,NULL}', ARRAY[('glad', '{sad}')::entry] FROM generate_series(1, 20) i`)
	const columns = "SELECT ms, es, es[1], ROW(ms[1], es), ms[1] FROM t"
	want := p.sluice.ExecParams(p.t.Context(), `SELECT ms, es, es[1], ROW(ms[1], es), ms[1]
		FROM (SELECT '{sad,NULL}'::mood[] ms, ARRAY[('glad', '{sad}')::entry] es FROM plain) s`, nil, nil, nil, []int16{1}).Read()
	if want.Err != nil {
		p.t.Fatal(want.Err)
	}
	arrayType := []uint32{want.FieldDescriptions[0].DataTypeOID}
	for _, filter := range []string{"true", "k = 1", "k = 2", "k = 3", "k = 5", "true ORDER BY k"} {
		got := p.sluice.ExecParams(p.t.Context(), columns+" WHERE ms = $1 AND "+filter, want.Rows[0][:1], arrayType, []int16{1}, []int16{1}).Read()
		if got.Err != nil || len(got.Rows) == 0 {
			p.t.Fatalf("%s: %d rows, %v", filter, len(got.Rows), got.Err)
		}
		for _, row := range got.Rows {
			if !slices.EqualFunc(row, want.Rows[0], bytes.Equal) {
				p.t.Fatalf("%s: got %x, want %x", filter, row, want.Rows[0])
			}
		}
	}
}

func exportsAreWhole(p *pair) {
	p.both("INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 30000) i")
	for _, sql := range []string{
		"SELECT * FROM t", "COPY t TO STDOUT (FORMAT csv, HEADER)", "COPY (SELECT * FROM t WHERE v = '') TO STDOUT (FORMAT binary)",
		"SELECT * FROM t ORDER BY k DESC", "SELECT k FROM t ORDER BY v OFFSET 20000 LIMIT 5000", "COPY (SELECT * FROM t ORDER BY v) TO STDOUT (FORMAT binary)",
	} {
		p.agree(statement{sql: sql, ordered: strings.Contains(sql, "ORDER BY")})
	}
	var dump bytes.Buffer
	if _, err := p.sluice.CopyTo(p.t.Context(), &dump, "COPY t TO STDOUT (FORMAT binary)"); err != nil {
		p.t.Fatal(err)
	}
	p.must(p.plain, "TRUNCATE t")
	if loaded := p.copyIn(p.plain, "COPY t FROM STDIN (FORMAT binary)", dump.Bytes(), 1<<16); loaded.err != nil {
		p.t.Fatal(loaded)
	}
	p.agree(statement{sql: "SELECT * FROM t"})
}

func gatherSpills(p *pair) {
	p.both("INSERT INTO t SELECT i, repeat('x', 1 << 20) FROM generate_series(1, 70) i")
	// A plain INSERT ... SELECT has no limit, and does not read its own rows.
	p.both("BEGIN; INSERT INTO t VALUES (0, '')")
	p.agree(statement{sql: "INSERT INTO t SELECT k + 100, v FROM t"})
	p.agree(statement{sql: "SELECT count(*), sum(k * length(v)) FROM t"})
	p.both("ROLLBACK")
	// Five runs would pass the gateway's limit on memory, if they kept their rows there.
	for range 5 {
		p.agree(statement{sql: "SELECT length(string_agg(v, '' ORDER BY k)) FROM t"})
	}
	p.agree(statement{sql: "SELECT length(string_agg(v, '' ORDER BY k)) FROM t WHERE k < 20"})
}

// everyKeyTypeRoutes stores keys from parameters and literals, and looks for each on its shard.
func everyKeyTypeRoutes(p *pair) {
	p.both("CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd'); CREATE DOMAIN id AS int8; CREATE DOMAIN cents AS numeric(6,2)")
	for key, values := range map[string][]string{
		"id": {"1", "2", "3", "4"}, "cents": {"1.005", "2", "NaN", "-3.999"}, "mood": {"a", "b", "c", "d"}, "char(3)": {"a", "b ", "", "é"},
		"bytea": {`\x00`, `a\001`, "", "b"}, "bool": {"t", "off", "ye", "0"}, "uuid": {strings.Repeat("a", 32), strings.Repeat("B", 32), strings.Repeat("1", 32), strings.Repeat("2", 32)},
		"timestamp(0)": {"2020-01-01", "2020-01-01 01:02:03.5", "infinity", "Jan 5 44 BC"}, "timestamptz": {"2020-01-01", "2020-01-01 01:02:03.5Z", "-infinity", "epoch"},
	} {
		p.both("DROP TABLE t; CREATE TABLE t (k " + key + ")")
		p.must(p.sluice, "SELECT create_distributed_table('t', 'k')")
		var params [][]byte
		for _, v := range values {
			params = append(params, []byte(v))
			p.agree(statement{sql: "INSERT INTO t VALUES (" + quote(v) + ")"})
			p.agree(statement{sql: "INSERT INTO t VALUES ($1)", extended: true, params: params[len(params)-1:]})
		}
		p.agree(statement{sql: "INSERT INTO t VALUES ($1), ($2), ($3), ($4) RETURNING k", extended: true, params: params, ordered: true})
		p.agree(statement{sql: "INSERT INTO t SELECT * FROM t ORDER BY k LIMIT 9"})
		p.checkPlacement("t")
		p.agree(statement{sql: "SELECT k, count(*) FROM t GROUP BY k"})
	}
}

func datesSurviveOrAreRefused(p *pair) {
	p.both("ALTER TABLE t ADD at timestamptz; INSERT INTO t VALUES (4, '', '2024-01-02 03:04Z'), (5, '', '2024-02-01 03:04Z')")
	for style, refuses := range map[string]bool{"SQL, DMY": true, "ISO, DMY": false} {
		p.both("SET TimeZone = 'Asia/Kolkata'; SET DateStyle = '" + style + "'")
		p.agree(statement{sql: "SELECT count(at) FROM t"})
		p.agree(statement{sql: "SELECT at FROM t ORDER BY at", ordered: true})
		if latest := (statement{sql: "SELECT extract(epoch FROM max(at)) FROM t"}); !refuses {
			p.agree(latest)
		} else if a := p.run(p.sluice, latest); !a.refused() {
			p.t.Errorf("%s gave %v", style, a)
		}
	}
}

func explainNamesShards(p *pair) {
	for sql, want := range map[string]string{
		"EXPLAIN SELECT * FROM t WHERE k = 5":                        "Sluice: Run on shard 2\n  Index Scan using t_pkey",
		"EXPLAIN SELECT * FROM t ORDER BY k LIMIT 1":                 "Sluice: Merge and limit on all 3 shards",
		"EXPLAIN ANALYZE SELECT count(*) FROM t":                     "Sluice step 1: Gather on all 3 shards (actual rows=",
		"EXPLAIN INSERT INTO t VALUES (4, ''), (5, '')":              "Sluice: Split rows on shards 0, 2",
		"EXPLAIN ANALYZE INSERT INTO t VALUES (4, 'a'), (5, 'b')":    "Sluice: Split rows on shards 0, 2",
		"EXPLAIN (FORMAT json) SELECT v, count(*) FROM t GROUP BY v": "[\n  {\n    \"Sluice\": {\"Action\":\"Gather\",\"Shards\":[0,1,2]",
	} {
		var lines []string
		for _, row := range p.must(p.sluice, sql) {
			lines = append(lines, string(row[0]))
		}
		if got := strings.Join(lines, "\n"); !strings.HasPrefix(got, want) || want[0] == '[' && !json.Valid([]byte(got)) {
			p.t.Errorf("%s:\n%s", sql, got)
		}
	}
	p.must(p.plain, "INSERT INTO t VALUES (4, 'a'), (5, 'b')")
	p.agree(statement{sql: "SELECT * FROM t"})
}
