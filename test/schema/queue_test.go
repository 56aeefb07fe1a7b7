package schema_test

import (
	"strings"
	"sync"
	"testing"
)

// Workers claim jobs in each of the usual ways, and each job must go to exactly one.
func TestAJobQueue(t *testing.T) {
	const next = "SELECT id FROM jobs WHERE tries = 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"
	s := begin(t)
	s.RunEach("CREATE TABLE jobs (id serial PRIMARY KEY, tries int)", "SELECT create_distributed_table('jobs', 'id')",
		"INSERT INTO jobs (tries) SELECT 0 FROM generate_series(1, 200)")
	claimed := make(chan string, 1000)
	var wg sync.WaitGroup
	for i, claim := range []string{
		"UPDATE jobs SET tries = tries + 1 WHERE id IN (" + next + ") RETURNING id",
		"UPDATE jobs SET tries = tries + 1 WHERE id = (" + strings.Replace(next, "2", "1", 1) + ") RETURNING id",
		"UPDATE jobs SET tries = tries + 1 WHERE id = ANY (ARRAY(" + next + ")) RETURNING id",
		"WITH c AS (" + next + ") UPDATE jobs j SET tries = tries + 1 FROM c WHERE c.id = j.id RETURNING j.id",
		"UPDATE jobs j SET tries = tries + 1 FROM (" + next + ") c WHERE j.id = c.id RETURNING j.id",
	} {
		for _, statements := range [][]string{{claim}, {"BEGIN ISOLATION LEVEL READ COMMITTED", claim, "COMMIT"}} {
			w := open(t, i%2)
			wg.Go(func() {
				for ids := w.restarting(statements...); ids != "" && ids != "UPDATE 0"; ids = w.restarting(statements...) {
					for id := range strings.SplitSeq(ids, "; ") {
						claimed <- id
					}
				}
			})
		}
	}
	wg.Wait()
	if len(claimed) != 200 {
		t.Errorf("%d jobs were claimed", len(claimed))
	}
	s.Want("1|1", "SELECT min(tries), max(tries) FROM jobs")
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED")
	s.Want("UPDATE 199", "UPDATE jobs SET tries = 2 WHERE id > (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE)")
	s.Want("t", "SELECT array_agg(id) FILTER (WHERE tries <> 2) = ARRAY[min(id)] FROM jobs")
}
