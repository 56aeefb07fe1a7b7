package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestCopiesNeverReadTheirOwnClocks(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "clocks")
	p.both("CREATE TABLE r (v text, at timestamptz)")
	p.must(p.sluice, "SELECT create_reference_table('r')")
	update := func(value string) answer {
		return p.run(p.sluice, statement{sql: "UPDATE r SET v = $1, at = $2", extended: true, params: [][]byte{[]byte("now"), []byte(value)}})
	}
	for value, refuses := range map[string]bool{` No"w`: true, " Now": true, "2020-01-01": false} {
		answers := []answer{p.copyIn(p.sluice, "COPY r FROM STDIN", []byte("now\t\\N\nb\t"+value+"\n"), 5)}
		if value != " Now" {
			answers = append(answers, update(value))
		}
		for _, a := range answers {
			if a.refused() != refuses || !refuses && a.err != nil {
				t.Errorf("%q gave %v", value, a)
			}
		}
	}
	p.must(p.plain, "INSERT INTO r VALUES ('now', '2020-01-01'), ('now', '2020-01-01')")
	p.agree(statement{sql: "SELECT * FROM r"})
	// A parameter gets the transaction's time. Each row of d meets the copy on its own shard.
	p.must(p.sluice, "CREATE TABLE d (k int); SELECT create_distributed_table('d', 'k'); INSERT INTO d SELECT generate_series(1, 40)")
	p.must(p.sluice, "BEGIN")
	if a := update(" Now"); a.err != nil || len(p.must(p.sluice, "SELECT k FROM d, r WHERE at = now()")) != 80 {
		t.Errorf("not all copies got the transaction's time: %v", a)
	}
	p.must(p.sluice, "COMMIT")
}

// However a clock word reaches a time, the write is refused or all copies get one value.
func TestClockWordsLeaveCopiesEqual(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "words")
	p.must(p.sluice, `CREATE TYPE note AS (body text, at timestamptz); CREATE DOMAIN moment AS time;
		CREATE FUNCTION parse(text) RETURNS timestamptz STABLE LANGUAGE sql AS 'SELECT $1::timestamptz';
		CREATE TABLE r (id int PRIMARY KEY, v text, at timestamptz, ats timestamptz[], span tstzrange, note note, m moment, ms time[]);
		SELECT create_reference_table('r'); INSERT INTO r (id, v) VALUES (1, 'now');
		CREATE TABLE d (k int); SELECT create_distributed_table('d', 'k'); INSERT INTO d SELECT generate_series(1, 40)`)
	check := func(what string, a answer, mayRefuse bool) {
		t.Helper()
		if a.err != nil && (!mayRefuse || !a.refused() || a.err.Hint == "") {
			t.Errorf("%s gave %v", what, a)
		}
		if versions := p.must(p.sluice, "SELECT DISTINCT k * 0, r::text FROM d, r"); len(versions) != 1 {
			t.Fatalf("%s left the copies different: %s", what, versions)
		}
	}
	for column, value := range map[string]string{"ats": `{n\ow}`, "span": "[now,)", "note": `(a,"no"w)`, "m": "now", "ms": "{NOW}"} {
		for _, extended := range []bool{false, true} {
			for _, form := range []string{"UPDATE r SET %s = '%s'", "DELETE FROM r; INSERT INTO r (id, v, %s) VALUES (1, 'now', '%s')"} {
				sql := fmt.Sprintf(form, column, value)
				if before, after, ok := strings.Cut(sql, ";"); ok {
					p.must(p.sluice, before)
					sql = after
				}
				a := p.run(p.sluice, statement{sql: sql, extended: extended})
				p.must(p.sluice, "INSERT INTO r (id, v) VALUES (1, 'now') ON CONFLICT DO NOTHING")
				check(sql, a, !extended)
			}
		}
		check(value, p.run(p.sluice, statement{sql: "UPDATE r SET " + column + " = $1", extended: true, params: [][]byte{[]byte(value)}}), true)
		check(value, p.copyIn(p.sluice, "COPY r (id, "+column+") FROM STDIN", []byte("2\t"+strings.ReplaceAll(value, `\`, `\\`)+"\n"), 5), true)
	}
	for _, expr := range []string{"v::timestamptz", "timestamptz(v)", "parse(v)", "('n' || 'ow')::timestamptz", "(ROW(v, v)::note).at"} {
		check(expr, p.run(p.sluice, statement{sql: "UPDATE r SET at = " + expr}), false)
	}
	// Equal copies are not enough here: a document's "now" would be shard 0's time, not the transaction's.
	document := p.run(p.sluice, statement{sql: "UPDATE r SET at = (jsonb_populate_record(NULL::note, jsonb_build_object('at', v))).at"})
	if check("a document", document, true); document.err == nil {
		t.Error(`a document's "now" was not refused`)
	}
	check("a document's prose", p.run(p.sluice, statement{
		sql: "UPDATE r SET note = jsonb_populate_record(NULL::note, jsonb_build_object('body', v, 'at', '2020-01-02'))",
	}), false)
	// Words in text, and casts among times, are not held against a write that cannot be evaluated first.
	for _, set := range []string{"v = 'call now'", "v = concat('see you ', r.id, ' tomorrow!')", "at = (r.at + interval '1 day')::date"} {
		check(set, p.run(p.sluice, statement{sql: "INSERT INTO r VALUES (1) ON CONFLICT (id) DO UPDATE SET " + set, extended: true}), false)
	}
	for _, sql := range []string{
		"INSERT INTO r VALUES (1) ON CONFLICT (id) DO UPDATE SET ats = '{now}'",
		"ALTER TABLE r ADD a timestamptz DEFAULT 'now'",
		"CREATE DOMAIN born AS timestamptz DEFAULT 'now'; ALTER TABLE r ADD e born",
		"DO $$BEGIN ALTER TABLE r ALTER at SET DEFAULT 'now'; END$$; DELETE FROM r; INSERT INTO r VALUES (1)",
		"ALTER TABLE r ADD b timestamptz[] DEFAULT '{now}'",
		"ALTER TABLE r ADD c text; UPDATE r SET c = 'now'; ALTER TABLE r ALTER c TYPE timestamptz USING c::timestamptz",
		"ALTER TABLE r ALTER ms SET DEFAULT '{now}'; DELETE FROM r; INSERT INTO r VALUES (1)",
	} {
		check(sql, p.run(p.sluice, statement{sql: sql, extended: sql[0] == 'I'}), true)
	}
}

// Writes whose effect depends on their order must still leave every copy the same.
func TestConcurrentWritesKeepCopiesEqual(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "copies")
	p.must(p.sluice, `CREATE TABLE r (id int PRIMARY KEY, n int); SELECT create_reference_table('r');
		CREATE TABLE d (k int); SELECT create_distributed_table('d', 'k'); INSERT INTO d SELECT generate_series(1, 40)`)
	writes := []string{
		"INSERT INTO r VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET n = r.n * 3 %% 1009",
		"INSERT INTO r VALUES (%d, 2) ON CONFLICT DO NOTHING",
		"UPDATE r SET n = n + 1 WHERE n %% 2 = %d %% 2",
		"UPDATE r SET n = (SELECT sum(n) %% 1009 FROM r) WHERE id = %d",
		"DELETE FROM r WHERE id = %d AND n %% 3 = 0",
	}
	for round := range 6 {
		var group errgroup.Group
		committed := make([]int, 6)
		for worker := range committed {
			group.Go(func() error {
				conn, err := pgconn.Connect(t.Context(), sluiceDSN()+"?search_path=copies")
				if err != nil {
					return err
				}
				defer conn.Close(t.Context())
				r := rand.New(rand.NewPCG(*seed, uint64(round<<8|worker)))
				form := []string{"%s", "BEGIN ISOLATION LEVEL READ COMMITTED; %s; COMMIT", "BEGIN; %s; COMMIT"}[worker%(round%3+1)]
				for range 15 {
					sql := fmt.Sprintf(form, fmt.Sprintf(writes[r.IntN(len(writes))], r.IntN(4)))
					_, err := conn.Exec(t.Context(), sql).ReadAll()
					// Each is one batch, so no conflict may show. Only a write of several steps at READ COMMITTED may be refused.
					severalSteps := strings.Contains(sql, "READ COMMITTED") && strings.Contains(sql, "SELECT")
					if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlerr.CodeUnsupported && severalSteps {
						_, err = conn.Exec(t.Context(), "ROLLBACK").ReadAll()
					} else {
						committed[worker]++
					}
					if err != nil {
						return fmt.Errorf("%s: %w", sql, err)
					}
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		// Each row of d meets the copy on its own shard.
		copies := p.must(p.sluice, "SELECT DISTINCT string_agg(r::text, '' ORDER BY id) FROM d LEFT JOIN r ON id < k + 100 GROUP BY k")
		if len(copies) != 1 || committed[0] == 0 {
			t.Fatalf("round %d: after %v commits the copies are %q", round, committed, copies)
		}
	}
}
