// Package pressure holds the benchmarks that push a cluster past what it can
// serve: hot rows, overload, deadlocks and clients that stop reading.
// They use the tables of package micro, and check every balance afterwards.
package pressure

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// Commands returns the scenarios.
func Commands() []*cobra.Command {
	return []*cobra.Command{overloadCommand(), hotRowCommand(), crowdCommand(), deadlockCommand(), stallCommand()}
}

// change returns a transaction of steps whose outcome is recorded.
func change(balances *micro.Balances, steps []drive.Step, run func(*client.Conn) error) drive.Transaction {
	return drive.Transaction{Writes: true, Run: run, Done: func(outcome drive.Outcome) { balances.Record(outcome, steps...) }}
}

type overload struct {
	micro.Accounts
	micro.Isolation
	drive.Kills
	span, contested  int
	interactive      bool
	surge            float64
	surgeAt, surgeTo time.Duration
}

func overloadCommand() *cobra.Command {
	o := &overload{Kills: drive.Kills{CountPrepared: true}}
	cmd := o.Command("overload", "Offer more conflicting transfers than the cluster can serve", 4000, o)
	cmd.Example = `  sluice bench overload --contested 200 --rate 100000
  sluice bench overload --span 2 --rate 2000 --surge 30 --surge-from 5s --surge-until 15s`
	o.Bind(cmd)
	o.BindKills(cmd)
	f := cmd.Flags()
	f.IntVar(&o.span, "span", 8, "shards in each transfer, visited in random order")
	f.IntVar(&o.contested, "contested", 0, "draw from only this many accounts of each shard; fewer make more conflicts")
	f.BoolVar(&o.interactive, "interactive", false, "wait for each answer instead of sending a transfer as one batch")
	f.Float64Var(&o.surge, "surge", 1, "multiply --rate by this for a while")
	f.DurationVar(&o.surgeAt, "surge-from", 5*time.Second, "when the surge begins")
	f.DurationVar(&o.surgeTo, "surge-until", 15*time.Second, "when it ends")
	return cmd
}

func (o *overload) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if o.span < 1 || o.span > env.Layout.Shards || o.contested < 0 || !(o.surge > 0) {
		return nil, fmt.Errorf("--span lies between 1 and the %d shards, and --contested and --surge are positive", env.Layout.Shards)
	}
	ids, err := o.ByShard(env.Layout)
	if err != nil {
		return nil, err
	}
	for shard := range ids {
		if o.contested > 0 {
			ids[shard] = ids[shard][:min(o.contested, len(ids[shard]))]
		}
	}
	balances := o.NewBalances()
	work, err := o.NewWorkload(ctx, env, drive.Kind{Name: "transfer", MultiShard: o.span > 1}, o.span, func(s *drive.Session) drive.Transaction {
		steps := o.steps(s.Rand, ids)
		return change(balances, steps, func(c *client.Conn) error { return drive.Change(c, o.Begin(), steps, !o.interactive) })
	})
	work.Check = func(ctx context.Context) error { return balances.Check(ctx, env) }
	work.Shape = func(at time.Duration) float64 {
		if at >= o.surgeAt && at < o.surgeTo {
			return o.surge
		}
		return 1
	}
	return work, errors.Join(err, o.AddKills(work, env))
}

func (o *overload) steps(random *rand.Rand, ids [][]int64) []drive.Step {
	steps := make([]drive.Step, o.span)
	for i, shard := range random.Perm(len(ids))[:o.span] {
		steps[i] = drive.NewStep(micro.Add, ids[shard][random.IntN(len(ids[shard]))], 1+random.Int64N(100))
	}
	return steps
}

var errNeedsShards = errors.New("this scenario needs two shards, with an account on each for every session")
