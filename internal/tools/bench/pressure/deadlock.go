package pressure

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type deadlock struct{ micro.Accounts }

func deadlockCommand() *cobra.Command {
	d := &deadlock{}
	return d.Command("deadlock", "Close cycles of waits across two shards, and time their end", 4, d)
}

func (d *deadlock) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	ids, err := d.ByShard(env.Layout)
	if err != nil || len(ids) < 2 {
		return nil, errors.Join(err, errNeedsShards)
	}
	var rivals sync.Map // by session: a second client, on another server
	work, err := d.NewWorkload(ctx, env, drive.Kind{Name: "deadlock", MultiShard: true}, 4, func(s *drive.Session) drive.Transaction {
		rival, _ := rivals.LoadOrStore(s.Index, &client.Session{Servers: env.Servers, At: s.At + 1})
		return drive.Transaction{Run: func(c *client.Conn) error {
			if s.Index >= min(len(ids[0]), len(ids[1])) {
				return errNeedsShards
			}
			other, err := rival.(*client.Session).Conn(ctx)
			if err != nil {
				return err
			}
			return cycle(env, [2]*client.Conn{c, other}, [2]int64{ids[0][s.Index], ids[1][s.Index]})
		}}
	})
	work.Check = func(context.Context) error {
		for _, rival := range rivals.Range {
			rival.(*client.Session).Close()
		}
		return nil
	}
	return work, err
}

// cycle has each client lock one account and then ask for the other's. Exactly one must be the victim.
// It times the deadlock apart, since a kind of transaction that always deadlocks also waits to start.
func cycle(env *drive.Env, clients [2]*client.Conn, accounts [2]int64) error {
	defer clients[1].Rollback() //nolint:errcheck // a failure loses the connection, and the next cycle makes another
	for i, c := range clients {
		if _, err := c.Do(client.BeginReadCommitted); err != nil {
			return err
		}
		if err := drive.NewStep(micro.Add, accounts[i], 1).Run(c); err != nil {
			return err
		}
	}
	var ends [2]error
	var both sync.WaitGroup
	began := time.Now()
	for i, c := range clients {
		both.Go(func() { ends[i] = drive.NewStep(micro.Add, accounts[1-i], 1).Run(c) })
	}
	both.Wait()
	env.Observe("deadlock_ms", time.Since(began).Seconds()*1000)
	if code := client.Code(errors.Join(ends[:]...)); (ends[0] == nil) == (ends[1] == nil) || code != "40001" && code != "40P01" {
		return fmt.Errorf("a deadlock ended in %q", fmt.Sprint(ends))
	}
	return clients[0].Rollback()
}
