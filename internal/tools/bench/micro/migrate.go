package micro

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type migrate struct {
	Accounts
	beside int
}

func migrateCommand() *cobra.Command {
	m := &migrate{}
	cmd := m.Command("migrate", "Drop, make, place, alter, index and read a table", 1, m)
	cmd.Flags().IntVar(&m.beside, "beside", 0, "further tables that the schema is to have, which stay")
	return cmd
}

// making returns the statements that make an empty table, which is distributed unless the server is a plain PostgreSQL.
func making(env *drive.Env, table string) []string {
	statements := []string{"CREATE TABLE " + table + " (id bigint PRIMARY KEY, tag bigint NOT NULL)"}
	if env.Layout.System != drive.PostgreSQL {
		statements = append(statements, "SELECT create_distributed_table('"+table+"', 'id')")
	}
	return statements
}

// Prepare also adds the idle tables that are missing.
func (m *migrate) Prepare(ctx context.Context, env *drive.Env) error {
	if err := m.Accounts.Prepare(ctx, env); err != nil {
		return err
	}
	present, err := env.Int(ctx, "SELECT count(*) FROM pg_tables WHERE tablename ^@ 'bench_idle_'")
	for n := int(present); n < m.beside && err == nil; n++ {
		table := making(env, fmt.Sprint("bench_idle_", n))
		err = env.Exec(ctx, strings.Join(table, "; "))
	}
	return err
}

func (m *migrate) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	// Each statement is a transaction. The table of the last round, or of an attempt that has failed, is dropped first.
	steps := func(table string, id int64) (changes []string, read string) {
		return append(making(env, table),
			fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", table, id, Tag(id)),
			fmt.Sprintf("ALTER TABLE %s ADD COLUMN size bigint DEFAULT %d", table, id),
			fmt.Sprintf("CREATE INDEX ON %s (size)", table),
		), fmt.Sprintf("SELECT sum(tag + size) FROM %s WHERE size = %d", table, id)
	}
	changes, _ := steps("", 0)
	return m.NewWorkload(ctx, env, drive.Kind{Name: "migrate", MultiShard: true}, len(changes)+2, func(s *drive.Session) drive.Transaction {
		id, table := s.Rand.Int64N(m.Rows), fmt.Sprint("bench_migrated_", s.Index)
		changes, read := steps(table, id)
		return drive.Transaction{Run: func(c *client.Conn) error {
			for _, sql := range append([]string{"DROP TABLE IF EXISTS " + table}, changes...) {
				if _, err := c.Query(sql); err != nil {
					return err
				}
			}
			result, err := c.Query(read)
			if err == nil && result.Int() != Tag(id)+id {
				return fmt.Errorf("%s has lost its row or its new column's default, or kept an earlier table's rows", table)
			}
			return err
		}}
	})
}
