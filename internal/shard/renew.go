package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// A member may fail again and again with no proof of damage. It then takes a new copy, in
// the way of one that is too far behind, and unlike a damaged one it lowers no election's quorum.
const (
	methodSize = "member.size"
	// failuresBeforeCopy take about ten seconds.
	failuresBeforeCopy = 8
)

// renewal belongs to the member's tasks, of which one runs at a time.
type renewal struct {
	failures int
	copies   []time.Duration
}

// wantsCopy takes the end of each task that was not cancelled.
func (n *node) wantsCopy(ctx context.Context, task election.Task, err error) bool {
	r, full := &n.renewal, n.full.Load()
	switch {
	case err == nil && task.Kind == election.Fence && full: // a Follow may yet fail for want of room
		return false
	case err == nil, postgres.NeedsCopy(err), n.size == 1, task.Kind != election.Fence && (task.Kind != election.Follow || !full):
		r.failures = 0
		return false
	case errors.Is(err, postgres.ErrUnusable), !full && postgres.IsHardship(err):
		return false
	}
	r.copies = slices.DeleteFunc(r.copies, func(at time.Duration) bool { return alarm.Now() > at+copyPeriod })
	if r.failures++; r.failures < failuresBeforeCopy || len(r.copies) >= maxCopies || full && !n.copyWouldFit(ctx) {
		return false
	}
	slog.Warn("taking a new copy, since this one keeps failing", "error", err)
	r.failures, r.copies = 0, append(r.copies, alarm.Now())
	return true
}

// copyWouldFit reports whether the primary's data has shrunk so far. A full member cannot replay its way there.
func (n *node) copyWouldFit(ctx context.Context) bool {
	status, _ := n.current()
	disk, err := n.postgres.Disk()
	if err != nil || status.Leader == (election.ID{}) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	var needed uint64
	if n.dialer.Call(ctx, n.peer(status.Leader.Index).Addr, methodSize, struct{}{}, &needed) != nil {
		return false
	}
	own, _ := n.postgres.DataBytes()
	return needed+disk.Reserve() <= own+disk.Free
}

func (n *node) answerSize(context.Context, struct{}) (uint64, error) {
	if status, _ := n.current(); !status.Serving {
		return 0, errors.New("this member does not serve")
	}
	_, lasting := n.postgres.DataBytes()
	return lasting, nil
}
