// Package upgrade is `sluice upgrade`: it raises a cluster to the level of this program, once all nodes run that.
// It keeps no state, and every step may be repeated, so a run that was cut short is finished by another.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard"
)

const (
	// metaPatience is how long the meta nodes may be away, and shardPatience how long one shard may take to install.
	metaPatience  = 30 * time.Second
	shardPatience = 5 * time.Minute
	retryPause    = 100 * time.Millisecond
	// rounds is in how many turns the shards install, since each install takes a switch.
	rounds = 8
)

// Run tells out what it does.
func Run(ctx context.Context, metaAddrs []string, key secret.Secret, out io.Writer) error {
	dialer := link.NewDialer(key)
	defer dialer.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	nodes := topology.NewClient(metaAddrs, dialer)
	go nodes.Run(ctx) //nolint:errcheck // it returns only nil

	if done, err := begin(ctx, nodes); err != nil {
		return err
	} else if done {
		fmt.Fprintf(out, "The cluster is at level %d already, which is this program's.\n", link.Version)
		return nil
	}
	fmt.Fprintf(out, "Every node supports level %d. From here on there is no way back.\n", link.Version)
	err := installAll(ctx, nodes, out)
	if err == nil {
		err = gateway.UpgradeCatalog(ctx, nodes, dialer, key)
	}
	if err == nil {
		ending, cancel := context.WithTimeout(ctx, metaPatience)
		defer cancel()
		err = nodes.EndRaise(ending, link.Version)
	}
	if err != nil {
		return fmt.Errorf("%w; run `sluice upgrade` again to finish", err)
	}
	fmt.Fprintf(out, "The cluster is at level %d.\n", link.Version)
	return nil
}

func begin(ctx context.Context, nodes *topology.Client) (done bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, metaPatience)
	defer cancel()
	level, err := nodes.Admit(ctx)
	if err != nil || level.Current == link.Version {
		return err == nil, err
	}
	known, err := nodes.Await(ctx)
	if err != nil || level.Committed {
		return false, err
	}
	if known.Settled() < len(known.Shards) {
		return false, errors.New("a split is under way: finish or abandon it first")
	}
	for i := range known.Shards {
		if _, _, serves := known.Primary(i); !serves { // the new program may be why, and the way back is still open
			return false, fmt.Errorf("shard %d has no primary; see `sluice status`", i)
		}
	}
	return false, nodes.BeginRaise(ctx, link.Version)
}

// installAll includes the shards that splits add meanwhile.
func installAll(ctx context.Context, nodes *topology.Client, out io.Writer) error {
	var printing sync.Mutex
	for done := 0; done < len(nodes.Current().Shards); {
		count := len(nodes.Current().Shards)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit((count + rounds - 1) / rounds)
		for i := done; i < count; i++ {
			group.Go(func() error {
				if err := install(ctx, nodes, i); err != nil {
					return fmt.Errorf("shard %d has not installed the new catalog: %w", i, err)
				}
				printing.Lock()
				defer printing.Unlock()
				fmt.Fprintf(out, "Shard %d has the new catalog.\n", i)
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		done = count
	}
	return nil
}

func install(ctx context.Context, nodes *topology.Client, number int) error {
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	for {
		if err := shard.Install(ctx, nodes, number); err == nil || !alarm.Sleep(ctx, retryPause) {
			return err
		}
	}
}
