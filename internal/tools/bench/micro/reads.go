package micro

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type point struct{ Accounts }

func pointCommand() *cobra.Command {
	p := &point{}
	return p.Command("point", "Read one row by its key, in autocommit", 64, p)
}

func (p *point) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	return p.NewWorkload(ctx, env, drive.Kind{Name: "point"}, 1, func(s *drive.Session) drive.Transaction {
		id := s.Rand.Int64N(p.Rows)
		return drive.Transaction{Run: func(c *client.Conn) error { return Read(c, id) }}
	})
}

type connect struct{ Accounts }

func connectCommand() *cobra.Command {
	c := &connect{}
	return c.Command("connect", "Connect, log in, read one row and leave", 16, c)
}

func (o *connect) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	return o.NewWorkload(ctx, env, drive.Kind{Name: "connect"}, 1, func(s *drive.Session) drive.Transaction {
		id := s.Rand.Int64N(o.Rows)
		s.Close() // the frame connects again, within the transaction's time
		return drive.Transaction{Run: func(c *client.Conn) error { return Read(c, id) }}
	})
}

type aggregate struct {
	Accounts
	span int64
}

func aggregateCommand() *cobra.Command {
	a := &aggregate{}
	cmd := a.Command("aggregate", "Count and sum a range of rows that lies on all shards, in groups", 16, a)
	cmd.Flags().Int64Var(&a.span, "range", 1000, "rows in each range")
	return cmd
}

const groups = 4

var groupSums = client.NewStatement(fmt.Sprintf(
	"SELECT tag %% %d AS part, count(*), sum(tag) FROM bench_accounts WHERE id >= $1 AND id < $2 GROUP BY 1 ORDER BY 1", groups))

func (a *aggregate) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if a.span < 1 || a.span > a.Rows {
		return nil, fmt.Errorf("--range lies between 1 and %d", a.Rows)
	}
	return a.NewWorkload(ctx, env, drive.Kind{Name: "aggregate", MultiShard: true}, 1, func(s *drive.Session) drive.Transaction {
		from := s.Rand.Int64N(a.Rows - a.span + 1)
		return drive.Transaction{Run: func(c *client.Conn) error {
			result, err := c.Do(groupSums, from, from+a.span)
			if err != nil {
				return err
			}
			var got [][3]int64
			for _, row := range result.Rows {
				got = append(got, [3]int64{row.Int(0), row.Int(1), row.Int(2)})
			}
			if want := sumTags(from, from+a.span); !slices.Equal(got, want) {
				return fmt.Errorf("the groups from account %d are %v, not %v", from, got, want)
			}
			return nil
		}}
	})
}

func sumTags(from, to int64) [][3]int64 {
	sums := make([][3]int64, groups)
	for id := from; id < to; id++ {
		tag := Tag(id)
		sum := &sums[tag%groups]
		*sum = [3]int64{tag % groups, sum[1] + 1, sum[2] + tag}
	}
	return slices.DeleteFunc(sums, func(sum [3]int64) bool { return sum[1] == 0 })
}

type export struct {
	Accounts
	form string
}

func exportCommand() *cobra.Command {
	e := &export{}
	cmd := e.Command("export", "Read a whole table, at full speed", 1, e)
	cmd.Flags().StringVar(&e.form, "form", string(client.Plain), fmt.Sprintf("one of %v", client.ExportForms))
	return cmd
}

func (e *export) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	form := client.ExportForm(e.form)
	if !slices.Contains(client.ExportForms, form) {
		return nil, fmt.Errorf("--form is one of %v", client.ExportForms)
	}
	return e.NewWorkload(ctx, env, drive.Kind{Name: "export", MultiShard: true}, 1, func(s *drive.Session) drive.Transaction {
		return drive.Transaction{Run: func(c *client.Conn) error {
			seen, rows, began := drive.NewBitmap(e.Rows), int64(0), time.Now()
			err := c.Export(form, "SELECT id, tag, balance, filler FROM bench_accounts", "id", func(row client.Row) error {
				id := row.Int(0)
				if id < 0 || id >= e.Rows || form == client.Ordered && id != rows || !seen.Add(id) || row.Int(1) != Tag(id) {
					return fmt.Errorf("row %d, of account %d, is wrong, doubled or out of order", rows, id)
				}
				if rows++; rows == 1 && began.After(env.Start) {
					env.Observe("first_row_ms", time.Since(began).Seconds()*1000)
				}
				if rows%rowsAtOnce == 0 {
					s.Moved(rowsAtOnce)
				}
				return nil
			})
			s.Moved(rows % rowsAtOnce)
			if err == nil && rows != e.Rows {
				return fmt.Errorf("the export ended well with %d of %d rows", rows, e.Rows)
			}
			return err
		}}
	})
}

// rowsAtOnce is how many rows of an export are counted together.
const rowsAtOnce = 4096
