package schema_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// insertBatch sends one INSERT for each step, with keys on many shards, and returns the ids up to the first error.
func (s session) insertBatch(sql string, from, to int, note func(step int) string) (ids []int, err error) {
	var batch pgx.Batch
	for step := from; step <= to; step++ {
		batch.Queue(sql, step*7, step, note(step)).QueryRow(func(row pgx.Row) error {
			var id int
			err := row.Scan(&id)
			if err == nil {
				ids = append(ids, id)
			}
			return err
		})
	}
	err = s.SendBatch(s.T.Context(), &batch).Close()
	return ids, err
}

func TestABatchOfInsertsIsNumberedInOrder(t *testing.T) {
	s := begin(t)
	s.Run(numbered + "; ALTER TABLE t ADD note varchar(2) CHECK (note <> 'no'), ADD at timestamptz DEFAULT now(), ADD UNIQUE (k, step)")
	fine := func(int) string { return "ok" }
	const insert = "INSERT INTO t (k, step, note) VALUES ($1, $2, $3) "
	for round, sql := range []string{insert + "RETURNING id", insert + "RETURNING id", insert + "ON CONFLICT DO NOTHING RETURNING id"} {
		ids, err := s.insertBatch(sql, 40*round+1, 40*round+40, fine)
		testcluster.Check(t, err)
		for i, id := range ids {
			if id != 40*round+i+1 {
				t.Fatalf("round %d gave %v", round, ids)
			}
		}
	}
	var script string
	for step := 121; step <= 130; step++ {
		script += fmt.Sprintf("INSERT INTO t (k, step) VALUES (%d, %d);", step*7, step)
	}
	s.Run(script)
	s.inStep(130)
	s.Want("4", "SELECT count(DISTINCT at) FROM t")

	for bad, code := range map[string]string{"no": "23514", "long": "22001"} {
		ids, err := s.insertBatch(insert+"RETURNING id", 201, 220, func(step int) string {
			if step == 210 {
				return bad
			}
			return "ok"
		})
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != code || len(ids) != 9 {
			t.Errorf("%q in the tenth row gave %v after %d rows", bad, err, len(ids))
		}
	}
	s.inStep(130)
}
