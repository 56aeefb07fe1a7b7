package shard

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// A standby is judged by its primary, which hears from its receiver even when
// its PostgreSQL takes no connections, and knows what it has been sent.

const (
	methodReplay  = "member.replay"
	methodTrouble = "member.trouble"
	askPause      = 50 * time.Millisecond
)

type standbyQuestion struct {
	Slot   string
	Target wal.LSN
}

// watchStandby tells the member when its standby has caught up, and returns if that gets stuck, before or after.
func (n *node) watchStandby(ctx context.Context, task election.Task, upstream postgres.Upstream) error {
	slot := upstream.Slot
	question := standbyQuestion{Slot: slot.String(), Target: task.Target}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	asking.Go(func() { n.watchLag(ctx, task.Leader, slot) })
	asking.Go(func() { n.keepSpares(ctx, task.Leader) })
	go n.postgres.KeepWarm(ctx, upstream) // a failover must not wait for its reads
	var caughtUp atomic.Bool
	asking.Go(func() {
		if n.askLeader(ctx, task.Leader, methodReplay, question, &struct{}{}) == nil {
			caughtUp.Store(true)
			n.handle(election.CaughtUp{})
			n.keepBounds(ctx, upstream)
		}
	})
	for {
		var trouble string
		if err := n.askLeader(ctx, task.Leader, methodTrouble, question, &trouble); err != nil {
			return err
		}
		// The primary does not hear from a standby that is still replaying an earlier timeline.
		if caughtUp.Load() || !n.postgres.Replays(ctx) {
			return fmt.Errorf("%w: %s", postgres.ErrStuck, trouble)
		}
	}
}

// keepBounds takes the primary's whenever a standby has lost its own, until ctx ends.
func (n *node) keepBounds(ctx context.Context, upstream postgres.Upstream) {
	for ok := true; ok; ok = rest(ctx, upkeepInterval) {
		if !n.postgres.LacksBounds() {
			continue
		}
		if err := n.postgres.InheritBounds(ctx, upstream); err != nil && ctx.Err() == nil {
			slog.Warn("cannot learn from the primary which pages have been written", "error", err)
			alarm.Sleep(ctx, checkupInterval)
		}
	}
}

// askLeader asks until it has an answer. If the leader is gone, the election ends ctx.
func (n *node) askLeader(ctx context.Context, leader election.ID, method string, question, answer any) error {
	for first := true; ; first = false {
		if n.dialer.Call(ctx, n.peer(leader.Index).Addr, method, question, answer) == nil {
			return nil
		}
		if first && ctx.Err() == nil { // this link is the first to break
			go n.noteIfGone(leader.Index)
		}
		if !alarm.Sleep(ctx, askPause) {
			return context.Cause(ctx)
		}
	}
}

func (n *node) answerReplay(ctx context.Context, q standbyQuestion) (none struct{}, err error) {
	log := n.leadingLog()
	if log == nil {
		return none, replicate.ErrEnded
	}
	return none, log.AwaitReplay(ctx, q.Slot, q.Target)
}

func (n *node) answerTrouble(ctx context.Context, q standbyQuestion) (string, error) {
	log := n.leadingLog()
	if log == nil {
		return "", replicate.ErrEnded
	}
	return log.AwaitTrouble(ctx, q.Slot)
}

// leadingLog returns nil unless this member leads. Calls may come before the node has a PostgreSQL.
func (n *node) leadingLog() *replicate.Stream {
	if status, _ := n.current(); status.Task != election.Lead {
		return nil
	}
	return n.postgres.Log()
}

func (n *node) catchesUp(index int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member != nil && n.member.CatchesUp(index)
}

func (n *node) hears(index int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member != nil && n.member.Hears(index)
}
