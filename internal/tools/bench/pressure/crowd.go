package pressure

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// The kinds of transaction in a crowd.
const (
	inCrowd = iota
	bystanderRead
	bystanderWrite
	straggler
)

type crowd struct {
	micro.Accounts
	micro.Isolation
	hot, cold, bystanders int
	pause, straggle       time.Duration
	readFirst             bool
	// held has the times from a transaction's first answer about its hot row to that of its commit, while measuring is set.
	held      drive.Histogram
	measuring atomic.Bool
}

func crowdCommand() *cobra.Command {
	w := &crowd{}
	cmd := w.Command("crowd", "Have slow transactions change cold rows and then a hot one, beside unrelated work", 3000, w)
	w.Bind(cmd)
	f := cmd.Flags()
	f.IntVar(&w.hot, "hot", 4, "hot rows")
	f.IntVar(&w.cold, "cold", 2, "cold rows that each transaction changes first")
	f.DurationVar(&w.pause, "pause", 5*time.Millisecond, "time between a transaction's statements")
	f.BoolVar(&w.readFirst, "read-first", false, "read the hot row before changing it")
	f.IntVar(&w.bystanders, "bystanders", 4, "sessions that read and change cold rows instead")
	f.DurationVar(&w.straggle, "straggler", 0, "have one more session take this long to reach the hot row")
	return cmd
}

func (w *crowd) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if w.hot < 1 || int64(w.hot) > w.Rows/2 || w.cold < 0 {
		return nil, errors.New("--hot lies between 1 and half of --rows, and --cold is not negative")
	}
	balances := w.NewBalances()
	work, err := w.NewWorkload(ctx, env, drive.Kind{}, 1, func(s *drive.Session) drive.Transaction {
		if s.Index < w.bystanders {
			return w.standBy(s.Rand, balances)
		}
		if s.Index == w.bystanders && w.straggle > 0 {
			return w.join(s.Rand, balances, straggler, w.straggle)
		}
		return w.join(s.Rand, balances, inCrowd, 0)
	})
	work.Kinds = []drive.Kind{{Name: "crowd", MultiShard: true}, {Name: "bystander, read"}, {Name: "bystander, write"}, {Name: "straggler", MultiShard: true}}
	work.Beside = append(work.Beside, func(ctx context.Context) { w.watchHotRows(ctx, env) })
	work.Check = func(ctx context.Context) error { return balances.Check(ctx, env) }
	return work, err
}

// watchHotRows compares the hot rows' commits with what they could have had, if each were always held.
func (w *crowd) watchHotRows(ctx context.Context, env *drive.Env) {
	w.held = drive.Histogram{}
	w.measuring.Store(alarm.Sleep(ctx, time.Until(env.Start)))
	<-ctx.Done()
	w.measuring.Store(false)
	if w.held.Count() == 0 {
		return
	}
	rate := float64(w.held.Count()) / time.Since(env.Start).Seconds()
	held := float64(w.held.Quantile(0.5))
	env.Observe("hot_commits_a_second", rate)
	env.Observe("hot_row_held_ms", held)
	env.Observe("hot_rows_use_percent", 100*rate*held/1000/float64(w.hot))
}

func (w *crowd) coldRow(random *rand.Rand) int64 {
	return int64(w.hot) + random.Int64N(w.Rows-int64(w.hot))
}

func (w *crowd) standBy(random *rand.Rand, balances *micro.Balances) drive.Transaction {
	id := w.coldRow(random)
	if random.IntN(2) == 0 {
		return drive.Transaction{Kind: bystanderRead, Run: func(c *client.Conn) error { return micro.Read(c, id) }}
	}
	step := drive.NewStep(micro.Add, id, 1)
	t := change(balances, []drive.Step{step}, step.Run)
	t.Kind = bystanderWrite
	return t
}

// join returns a transaction that waits for delay just before it comes to its hot row.
func (w *crowd) join(random *rand.Rand, balances *micro.Balances, kind int, delay time.Duration) drive.Transaction {
	var steps []drive.Step
	for range w.cold {
		steps = append(steps, drive.NewStep(micro.Add, w.coldRow(random), 1))
	}
	hot := random.Int64N(int64(w.hot))
	cold, last := steps, drive.NewStep(micro.Add, hot, 1)
	t := change(balances, append(steps, last), func(c *client.Conn) error {
		if _, err := c.Do(w.Begin()); err != nil {
			return err
		}
		for _, step := range cold {
			if err := step.Run(c); err != nil {
				return err
			}
			time.Sleep(w.pause)
		}
		time.Sleep(delay)
		return w.finish(c, hot, last)
	})
	t.Kind = kind
	return t
}

// finish changes the hot row and commits.
func (w *crowd) finish(c *client.Conn, hot int64, step drive.Step) error {
	var reached time.Time
	if w.readFirst {
		if err := micro.Read(c, hot); err != nil {
			return err
		}
		reached = time.Now()
		time.Sleep(w.pause)
	}
	if err := step.Run(c); err != nil {
		return err
	}
	reached = cmp.Or(reached, time.Now())
	time.Sleep(w.pause)
	_, err := c.Do(client.Commit)
	if err == nil && w.measuring.Load() {
		w.held.Add(time.Since(reached))
	}
	return err
}
