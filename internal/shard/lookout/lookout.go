// Package lookout answers shard 0's backends when a client reads pg_locks or its kin, or signals a session.
// It asks every gateway and primary then, and does nothing in between. The SQL is in catalog/sql/6_views_of_activity.sql.
package lookout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/rollcall"
)

const (
	// patience is how long a look waits for a node, and retryPause lies between two tries of one.
	patience, retryPause = 5 * time.Second, 50 * time.Millisecond
	// freshFor is how long a look serves the statement that asked for it, which may call pg_blocking_pids for each session.
	freshFor = 100 * time.Millisecond
)

// look is what the cluster showed between two times.
type look struct {
	overview.Cluster
	began, ended time.Time
	// missing is why a shard other than 0 is left out, or nil.
	missing error
}

func (l *look) serves(since time.Time) bool {
	return l != nil && !l.began.Before(since) && time.Since(l.ended) < freshFor+l.ended.Sub(l.began)
}

// lookout takes one look at a time, which all who were waiting share.
type lookout struct {
	topology *topology.Client
	// turn guards the rest.
	turn *semaphore.Weighted
	last *look
	xids overview.Aliases
}

// look returns one that began no earlier than since.
func (o *lookout) look(ctx context.Context, since time.Time) (*look, error) {
	if err := o.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer o.turn.Release(1)
	if o.last.serves(since) {
		return o.last, nil
	}
	l := &look{began: time.Now()}
	shards := make([]overview.Shard, o.topology.Current().Settled())
	failures := make([]error, len(shards))
	var asking sync.WaitGroup
	for shard := range shards {
		asking.Go(func() { failures[shard] = o.askShard(ctx, shard, &shards[shard]) })
	}
	lists, err := askGateways[[]overview.Session](ctx, o.topology, overview.AskSessions)
	if asking.Wait(); err != nil {
		return nil, err
	}
	if failures[0] != nil {
		return nil, failures[0]
	}
	for _, failure := range failures {
		if failure != nil {
			l.missing = failure
		}
	}
	var sessions []overview.Session
	for _, list := range lists {
		sessions = append(sessions, list...)
	}
	l.Cluster, l.ended, o.last = overview.Merge(sessions, shards, &o.xids), time.Now(), l
	return l, nil
}

func (o *lookout) askShard(ctx context.Context, shard int, report *overview.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := o.topology.CallPrimary(ctx, shard, overview.MethodLocks, struct{}{}, report)
		if err == nil {
			return nil
		}
		if *report = (overview.Shard{}); !alarm.Sleep(ctx, retryPause) {
			return fmt.Errorf("shard %d has not said which locks it has: %w", shard, err)
		}
	}
}

func (o *lookout) signal(ctx context.Context, s overview.Signal) (receipt overview.Receipt, _ error) {
	answers, err := askGateways[overview.Receipt](ctx, o.topology, s.Question())
	for _, answer := range answers {
		receipt.Role, receipt.Cleared = cmp.Or(receipt.Role, answer.Role), receipt.Cleared || answer.Cleared
	}
	return receipt, err
}

func askGateways[T any](ctx context.Context, nodes *topology.Client, question string) ([]T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var raw []json.RawMessage
	if err := nodes.CallPrimary(ctx, 0, rollcall.MethodAsk, question, &raw); err != nil {
		return nil, fmt.Errorf("the gateways could not be asked: %w", err)
	}
	answers := make([]T, len(raw))
	for i := range raw {
		if err := json.Unmarshal(raw[i], &answers[i]); err != nil {
			return nil, err
		}
	}
	return answers, nil
}
