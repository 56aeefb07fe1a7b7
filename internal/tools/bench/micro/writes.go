package micro

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// logged is the client's own record of what it has put into bench_log.
type logged struct{ rows, amount, unknownRows atomic.Int64 }

func (l *logged) record(outcome drive.Outcome, rows, amount int64) {
	switch outcome {
	case drive.Committed:
		l.rows.Add(rows)
		l.amount.Add(amount)
	case drive.Unknown:
		l.unknownRows.Add(rows)
	}
}

func (l *logged) check(ctx context.Context, env *drive.Env) error {
	own := fmt.Sprintf(" FROM bench_log WHERE process = %d", env.Process)
	rows, err1 := env.Int(ctx, "SELECT count(*)"+own)
	amount, err2 := env.Int(ctx, "SELECT coalesce(sum(amount), 0)"+own)
	err := errors.Join(err1, err2)
	if extra := rows - l.rows.Load(); err == nil && (extra < 0 || extra > l.unknownRows.Load() || extra == 0 && amount != l.amount.Load()) {
		env.Wrong("the log has %d rows worth %d, and %d worth %d were acknowledged", rows, amount, l.rows.Load(), l.amount.Load())
	}
	return err
}

// Isolation is the choice of isolation level that writing scenarios offer.
type Isolation struct{ readCommitted bool }

// Bind adds the flag.
func (i *Isolation) Bind(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&i.readCommitted, "read-committed", false, "run at READ COMMITTED instead of REPEATABLE READ")
}

// Begin returns the statement that starts a transaction.
func (i *Isolation) Begin() *client.Statement {
	if i.readCommitted {
		return client.BeginReadCommitted
	}
	return client.BeginSnapshot
}

type write struct {
	Accounts
	Isolation
}

func writeCommand() *cobra.Command {
	w := &write{}
	cmd := w.Command("write", "Read, update and log one account in an interactive transaction", 64, w)
	w.Bind(cmd)
	return cmd
}

var insertLog = client.NewStatement("INSERT INTO bench_log (id, process, amount) VALUES ($1, $2, $3)")

func (w *write) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	balances, log := w.NewBalances(), &logged{}
	work, err := w.NewWorkload(ctx, env, drive.Kind{Name: "write"}, 3, func(s *drive.Session) drive.Transaction {
		id, amount := s.Rand.Int64N(w.Rows), 1+s.Rand.Int64N(100)
		add := drive.NewStep(Add, id, amount)
		return drive.Transaction{
			Writes: true,
			Run: func(c *client.Conn) error {
				_, err := c.Do(w.Begin())
				if err == nil {
					err = Read(c, id)
				}
				if err == nil {
					err = add.Run(c)
				}
				if err == nil {
					err = drive.NewStep(insertLog, id, int64(env.Process), amount).Run(c)
				}
				if err == nil {
					_, err = c.Do(client.Commit)
				}
				return err
			},
			Done: func(outcome drive.Outcome) {
				balances.Record(outcome, add)
				log.record(outcome, 1, amount)
			},
		}
	})
	work.Check = func(ctx context.Context) error { return errors.Join(balances.Check(ctx, env), log.check(ctx, env)) }
	return work, err
}

type transfer struct {
	Accounts
	Isolation
	span                   int
	pipelined, randomOrder bool
	skew                   float64
}

func transferCommand() *cobra.Command {
	t := &transfer{}
	cmd := t.Command("transfer", "Move money between accounts on several shards", 64, t)
	cmd.Example = `  sluice bench transfer --span 8 --pipelined
  sluice bench transfer --span 8 --skew 0.99 --random-order --sessions 256`
	t.Bind(cmd)
	f := cmd.Flags()
	f.IntVar(&t.span, "span", 2, "shards in each transfer, with one UPDATE on each")
	f.BoolVar(&t.pipelined, "pipelined", false, "send each transfer as one batch")
	f.BoolVar(&t.randomOrder, "random-order", false, "visit the shards in random order, which invites deadlocks")
	f.Float64Var(&t.skew, "skew", 0, "Zipf exponent of the accounts within a shard, below 1")
	return cmd
}

// ByShard lists the ids of each shard.
func (a *Accounts) ByShard(layout *drive.Layout) ([][]int64, error) {
	ids := make([][]int64, layout.Shards)
	for id := range a.Rows {
		shard := layout.ShardOf(id)
		ids[shard] = append(ids[shard], id)
	}
	for shard := range ids {
		if len(ids[shard]) == 0 {
			return nil, fmt.Errorf("shard %d has no account; use more --rows", shard)
		}
	}
	return ids, nil
}

func (t *transfer) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if t.span < 2 || t.span > env.Layout.Shards || !(t.skew >= 0 && t.skew < 1) {
		return nil, fmt.Errorf("--span lies between 2 and the %d shards, and --skew from 0 to below 1", env.Layout.Shards)
	}
	ids, err := t.ByShard(env.Layout)
	if err != nil {
		return nil, err
	}
	ranks := make([]drive.Zipf, len(ids))
	for shard := range ids {
		ranks[shard] = drive.NewZipf(int64(len(ids[shard])), t.skew)
	}
	balances := t.NewBalances()
	work, err := t.NewWorkload(ctx, env, drive.Kind{Name: "transfer", MultiShard: true}, t.span, func(s *drive.Session) drive.Transaction {
		steps := t.steps(s.Rand, ids, ranks)
		return drive.Transaction{
			Writes: true,
			Run:    func(c *client.Conn) error { return drive.Change(c, t.Begin(), steps, t.pipelined) },
			Done:   func(outcome drive.Outcome) { balances.Record(outcome, steps...) },
		}
	})
	work.Check = func(ctx context.Context) error {
		total, err := env.Int(ctx, "SELECT sum(balance) FROM bench_accounts")
		if err == nil && total != 0 {
			env.Torn("the balances sum to %d", total)
		}
		return errors.Join(err, balances.Check(ctx, env))
	}
	return work, err
}

// steps has the first account pay each of the others.
func (t *transfer) steps(random *rand.Rand, ids [][]int64, ranks []drive.Zipf) []drive.Step {
	steps := make([]drive.Step, 0, t.span)
	amount := 1 + random.Int64N(100)
	for shard := range ids {
		if random.IntN(len(ids)-shard) < t.span-len(steps) {
			steps = append(steps, drive.NewStep(Add, ids[shard][ranks[shard].Rank(random.Float64())], amount))
		}
	}
	steps[0].Args[1] = -amount * int64(t.span-1)
	if t.randomOrder {
		random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	}
	return steps
}

type copyIn struct {
	Accounts
	batch int64
}

func copyCommand() *cobra.Command {
	c := &copyIn{}
	cmd := c.Command("copy", "Load rows of about 100 bytes by COPY", 1, c)
	cmd.Flags().Int64Var(&c.batch, "batch", 100_000, "rows in each COPY")
	return cmd
}

func (o *copyIn) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if o.batch < 1 {
		return nil, errors.New("--batch is at least 1")
	}
	log := &logged{}
	work, err := o.NewWorkload(ctx, env, drive.Kind{Name: "copy", MultiShard: true}, 1, func(s *drive.Session) drive.Transaction {
		from := s.Rand.Int64N(1 << 40)
		var amount int64
		return drive.Transaction{
			Writes: true,
			Run: func(c *client.Conn) error {
				amount = 0
				result, err := c.CopyIn("COPY bench_log FROM STDIN", drive.Lines(from, from+o.batch, func(b []byte, id int64) []byte {
					amount += Tag(id)
					return append(append(drive.AppendInts(b, id, int64(env.Process), Tag(id)), '\t'), filler...)
				}))
				if err == nil && result.Count != o.batch {
					return fmt.Errorf("COPY took %d of %d rows", result.Count, o.batch)
				}
				return err
			},
			Done: func(outcome drive.Outcome) {
				if log.record(outcome, o.batch, amount); outcome == drive.Committed {
					s.Moved(o.batch)
				}
			},
		}
	})
	work.Check = func(ctx context.Context) error { return log.check(ctx, env) }
	return work, err
}
