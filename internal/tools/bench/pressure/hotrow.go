package pressure

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type hotRow struct {
	micro.Accounts
	micro.Isolation
	pipelined bool
	export    time.Duration
	fetch     int64
}

func hotRowCommand() *cobra.Command {
	h := &hotRow{}
	cmd := h.Command("hotrow", "Have every session update the same row", 1000, h)
	h.Bind(cmd)
	cmd.Flags().BoolVar(&h.pipelined, "pipelined", false, "send BEGIN, UPDATE and COMMIT as one batch instead of using autocommit")
	cmd.Flags().DurationVar(&h.export, "export", 0, "beside them, export all accounts so slowly that it takes this long")
	cmd.Flags().Int64Var(&h.fetch, "fetch", 0, "read that export from a cursor, this many rows at a time")
	return cmd
}

func (h *hotRow) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	balances := h.NewBalances()
	work, err := h.NewWorkload(ctx, env, drive.Kind{Name: "update"}, 1, func(s *drive.Session) drive.Transaction {
		steps := []drive.Step{drive.NewStep(micro.Add, 0, 1+s.Rand.Int64N(100))}
		return change(balances, steps, func(c *client.Conn) error {
			if h.pipelined {
				return drive.Change(c, h.Begin(), steps, true)
			}
			return steps[0].Run(c)
		})
	})
	work.Check = func(ctx context.Context) error { return balances.Check(ctx, env) }
	if h.export > 0 {
		work.Beside = append(work.Beside, func(ctx context.Context) { env.Repeat(ctx, "export", 0, h.exportSlowly) })
	}
	return work, err
}

// exportSlowly reads all accounts, at a pace that makes that last for h.export.
func (h *hotRow) exportSlowly(c *client.Conn) error {
	began, rows := time.Now(), int64(0)
	c.Timeout = 2*h.export + time.Minute
	const query = "SELECT id, tag, balance, filler FROM bench_accounts"
	take := func(row client.Row) error {
		if rows++; row.Int(1) != micro.Tag(row.Int(0)) {
			return fmt.Errorf("row %d is wrong", rows)
		}
		time.Sleep(time.Duration(float64(h.export)*float64(rows)/float64(h.Rows)) - time.Since(began))
		return nil
	}
	var err error
	if h.fetch > 0 {
		err = c.FetchAll(h.Begin(), query, h.fetch, take)
	} else {
		err = c.Export(client.Plain, query, "", take)
	}
	if err == nil && rows != h.Rows {
		return fmt.Errorf("the export ended well with %d of %d rows", rows, h.Rows)
	}
	return err
}
