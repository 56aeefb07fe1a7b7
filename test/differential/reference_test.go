package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/test/plainpg"
)

func TestCopiesNeverReadTheirOwnClocks(t *testing.T) {
	p := connect(t, sluiceDSN(), plainpg.Start(t), "clocks")
	p.both("CREATE TABLE r (v text, at timestamptz)")
	p.must(p.sluice, "SELECT create_reference_table('r')")
	for value, refuses := range map[string]bool{" Now": true, "2020-01-01": false} {
		update := statement{sql: "UPDATE r SET v = $1, at = $2", extended: true, params: [][]byte{[]byte("now"), []byte(value)}}
		for _, a := range []answer{p.copyIn(p.sluice, "COPY r FROM STDIN", []byte("now\t\\N\nb\t"+value+"\n"), 5), p.run(p.sluice, update)} {
			if a.refused() != refuses || !refuses && a.err != nil {
				t.Errorf("%q gave %v", value, a)
			}
		}
	}
	p.must(p.plain, "INSERT INTO r VALUES ('now', '2020-01-01'), ('now', '2020-01-01')")
	p.agree(statement{sql: "SELECT * FROM r"})
}

// Writes whose effect depends on their order must still leave every copy the same.
func TestConcurrentWritesKeepCopiesEqual(t *testing.T) {
	p := connect(t, sluiceDSN(), plainpg.Start(t), "copies")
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
					_, err := conn.Exec(t.Context(), fmt.Sprintf(form, fmt.Sprintf(writes[r.IntN(len(writes))], r.IntN(4)))).ReadAll()
					if e, ok := errors.AsType[*pgconn.PgError](err); ok && (e.Code == sqlerr.CodeRestart || e.Code == sqlerr.CodeUnsupported) {
						_, err = conn.Exec(t.Context(), "ROLLBACK").ReadAll()
					} else {
						committed[worker]++
					}
					if err != nil {
						return err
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
