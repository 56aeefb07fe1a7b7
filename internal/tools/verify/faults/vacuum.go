package faults

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// churn makes PostgreSQL itself shorten, empty and replace files of every kind, and use them again.
var churn = []string{
	"DROP TABLE IF EXISTS verify_churn",
	`CREATE TABLE verify_churn (k int PRIMARY KEY, p point, a int[], pad text); SELECT create_distributed_table('verify_churn', 'k');
		CREATE INDEX ON verify_churn USING hash (k); CREATE INDEX ON verify_churn USING gist (p); CREATE INDEX verify_spots ON verify_churn USING spgist (p);
		CREATE INDEX ON verify_churn USING gin (a); CREATE INDEX ON verify_churn USING brin (k)`,
	fillChurn, "VACUUM verify_churn", "DELETE FROM verify_churn WHERE k > 1000", "VACUUM",
	fillChurn, "DELETE FROM verify_churn WHERE k % 2 = 0", "VACUUM FULL verify_churn",
	fillChurn, "VACUUM FREEZE verify_churn",
	"DROP INDEX verify_spots", // in which PostgreSQL would read pages from before the TRUNCATE
	"BEGIN; TRUNCATE verify_churn;" + fillChurn + "; TRUNCATE verify_churn;" + fillChurn + "; COMMIT",
	"DELETE FROM verify_churn WHERE k > 1000", // for autovacuum, during later faults
}

const fillChurn = `INSERT INTO verify_churn SELECT k, point(k, k), ARRAY[k], repeat('x', 500) FROM generate_series(1, 4000) k ON CONFLICT DO NOTHING`

// vacuum is no fault, but what it does to files looks like one. A real one may strike meanwhile, and end it.
func vacuum(ctx context.Context, j *Injector) error {
	conn, err := pgconn.Connect(ctx, j.Cluster.DSNs()[0])
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	ended := make(chan error)
	go func() {
		for _, sql := range churn {
			if _, err := conn.Exec(ctx, sql).ReadAll(); err != nil {
				ended <- fmt.Errorf("%.40s: %w", sql, err)
				return
			}
		}
		ended <- nil
	}()
	j.hold(ctx, 100, 9000)
	if err := <-ended; err != nil {
		fmt.Fprintln(j.Log, "the vacuum ended early:", err)
	}
	return nil
}
