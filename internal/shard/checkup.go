package shard

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// A checkup looks for what would otherwise show only once a client, or a failover, depends on it.
const (
	checkupInterval = 20 * time.Second
	checkupTime     = time.Minute
	// checkupShare stretches the interval for a catalog so large that a checkup takes long.
	checkupShare = 100
	// A busy member's files are measured every busySizesInterval, and its checkups come every longestInterval.
	// Both are longer on a crowded machine.
	busySizesInterval = 5 * time.Second
	longestInterval   = time.Minute
)

// checkUp runs until ctx ends.
func (n *node) checkUp(ctx context.Context) {
	var last election.Status
	var due, busyDue, sizesDue time.Duration
	for rest(ctx, upkeepInterval) {
		cores.SetCrowding(n.crowding())
		status, _ := n.current()
		changed := status != last
		last = status
		atWork := status.Serving || status.CaughtUp && status.Task == election.Follow
		if !atWork {
			continue
		}
		now, shrank := alarm.Now(), false
		if now >= sizesDue {
			var interval time.Duration
			shrank, interval = n.measureFiles(ctx)
			sizesDue = now + interval
		}
		if !changed && !shrank && (now < due || now < busyDue && n.postgres.IsBusy()) {
			continue
		}
		working, checkup := chore.Begin(ctx)
		n.checkOnce(working)
		interval := min(max(checkupInterval, checkupShare*checkup.Worked()), longestInterval)
		if n.postgres.IsBusy() {
			interval = longestInterval
		}
		now, interval = alarm.Now(), chore.Spread(interval)
		due, busyDue = now+interval, now+cores.Stretch(interval)
	}
}

// measureFiles also says when to do that again.
func (n *node) measureFiles(ctx context.Context) (shrank bool, interval time.Duration) {
	working, measuring := chore.Begin(ctx)
	if n.postgres.IsBusy() {
		ctx, interval = working, chore.Spread(cores.Stretch(busySizesInterval))
	}
	shrank = n.postgres.FilesShrank(ctx)
	return shrank, max(interval, min(checkupShare*measuring.Worked(), checkupInterval))
}

func (n *node) checkOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkupTime)
	defer cancel()
	collation, err := n.examineData(ctx)
	n.stopIfHollow(err)
	if err != nil {
		slog.Debug("no checkup", "error", err) // a standby does not always take connections
		return
	}
	if collation == postgres.Unrecorded {
		collation = "" // no member knows better
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.collation = collation
}

func (n *node) stopIfHollow(err error) {
	if status, _ := n.current(); errors.Is(err, postgres.ErrDamaged) && status.Task == election.Lead {
		slog.Warn("stopping, since answers could lack rows", "reason", err)
		n.interrupt(status, err)
	}
}

func (n *node) examineData(ctx context.Context) (changedCollation string, err error) {
	var both errgroup.Group // a new primary waits for them
	both.Go(func() (err error) {
		changedCollation, err = n.postgres.ChangedCollation(ctx)
		return err
	})
	filesErr := n.postgres.CheckUp(ctx)
	err = errors.Join(filesErr, both.Wait())
	return changedCollation, err
}

// checkBeforeServing keeps a new primary from using files that have lost rows, or indexes that another machine's libraries
// sorted. It looks while the term starts. Those indexes may be locked by prepared transactions, so finish must wait until these are being resolved.
func (n *node) checkBeforeServing(ctx context.Context) (sound func() bool, finish func() error) {
	var changed string
	var passed atomic.Bool
	checked := make(chan error, 1)
	go func() {
		var err error
		changed, err = n.examineData(ctx)
		passed.Store(err == nil)
		checked <- err
	}()
	return passed.Load, func() error {
		if err := <-checked; err != nil || changed == "" {
			return err
		}
		if changed != postgres.Unrecorded {
			slog.Warn("rebuilding the indexes that depend on libraries which have changed", "example", changed)
			n.setProblem("it rebuilds indexes before it serves: " + changed)
		}
		return n.postgres.AdoptCollations(ctx)
	}
}

// vouch has nothing to look for on a shard's only member.
func (n *node) vouch(ctx context.Context, files ...string) error {
	if n.size == 1 {
		return nil
	}
	err := n.postgres.VouchForReads(ctx, files)
	n.stopIfHollow(err)
	return err
}

func (n *node) setProblem(problem string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.problem = problem
}
