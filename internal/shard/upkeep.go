package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// A member that works may still need to stop for a while: to restart PostgreSQL
// on upgraded programs, or to replace damaged files. A primary first hands
// over. A standby asks its primary, which lets one go at a time.
const (
	methodExcuse = "member.excuse"

	upkeepInterval = time.Second
	// excuseTime is how long a primary allows for news that an excused standby has gone.
	excuseTime = 3 * time.Second
	// restartPatience is how long a restart waits for a standby that is away.
	restartPatience = time.Minute
	// Damage that maxCopies copies have not mended within copyPeriod is on every member, and is only reported.
	// That cannot be so if it condemns the member.
	maxCopies  = 2
	copyPeriod = time.Hour
)

// upkeep is what a node knows of its own need for that.
type upkeep struct {
	mu sync.Mutex
	needs
	// excused is the standby that this primary last let go, at excusedAt.
	excused   int
	excusedAt time.Duration

	// These belong to keepUp.
	restartWanted time.Duration
	boundsYieldAt time.Duration
	copies        map[string][]time.Duration
}

// needs are nil in a member that needs nothing.
type needs struct {
	restart, damage error
	// unusable is why the programs that are installed now could not be started.
	unusable error
}

func (n needs) any() error { return cmp.Or(n.damage, n.unusable, n.restart) }

func (n *node) needs() needs {
	n.upkeep.mu.Lock()
	defer n.upkeep.mu.Unlock()
	return n.upkeep.needs
}

// keepUp runs until ctx ends.
func (n *node) keepUp(ctx context.Context) {
	n.upkeep.copies = map[string][]time.Duration{}
	for rest(ctx, upkeepInterval) {
		found := n.findNeeds(ctx)
		status, _ := n.current()
		switch {
		case found.damage != nil && n.size > 1 && n.mayCopy(found.damage):
			n.replaceData(ctx, status, found.damage)
		case found.restart != nil:
			n.restartPostgres(ctx, status, found.restart)
		case status.Serving && n.postgres.LacksBounds():
			n.yieldForBounds(ctx)
		}
	}
}

func (n *node) findNeeds(ctx context.Context) needs {
	found := needs{damage: n.postgres.Damage()}
	if err := n.postgres.NeedsRestart(ctx); errors.Is(err, postgres.ErrUnusable) {
		found.unusable = err
	} else {
		found.restart = err
	}
	before := n.needs()
	if before.restart == nil {
		n.upkeep.restartWanted = alarm.Now()
	}
	if before.any() == nil && found.any() != nil {
		slog.Warn("this member needs upkeep", "reason", found.any())
	}
	n.upkeep.mu.Lock()
	defer n.upkeep.mu.Unlock()
	n.upkeep.needs = found
	return found
}

func (n *node) mayCopy(damage error) bool {
	for sign, times := range n.upkeep.copies {
		if alarm.Now() > times[0]+copyPeriod {
			delete(n.upkeep.copies, sign)
		}
	}
	return len(n.upkeep.copies[damage.Error()]) < maxCopies || n.postgres.Condemned()
}

func (n *node) replaceData(ctx context.Context, status election.Status, damage error) {
	if status.Task == election.Lead {
		if to, ok := n.soundStandby(ctx); ok {
			n.handle(election.StepDown{To: to})
		}
		return
	}
	if n.isExcused(ctx, status) && n.interrupt(status, damage) {
		n.upkeep.copies[damage.Error()] = append(n.upkeep.copies[damage.Error()], alarm.Now())
	}
}

// yieldForBounds hands over, since only a standby can take another member's bounds. That can fail on all of them, so it is rationed.
func (n *node) yieldForBounds(ctx context.Context) {
	if alarm.Now() < n.upkeep.boundsYieldAt {
		return
	}
	if to, ok := n.soundStandby(ctx); ok && n.canYield(to) {
		n.upkeep.boundsYieldAt = alarm.Now() + copyPeriod
		slog.Warn("handing over, since this member has forgotten which pages have been written")
		n.handle(election.Yield{To: to})
	}
}

func (n *node) restartPostgres(ctx context.Context, status election.Status, reason error) {
	overdue := alarm.Now() > n.upkeep.restartWanted+restartPatience
	switch {
	case status.Serving && n.size == 1:
		n.awaitLongTransactions(ctx, placement.ExportPatience)
		_ = n.postgres.Checkpoint(ctx) // it only shortens the restart
		n.interrupt(status, errHandover)
	case status.Serving:
		if to, ok := n.soundStandby(ctx); ok && (overdue || n.standbysRestarted(ctx)) {
			n.awaitLongTransactions(ctx, placement.ExportPatience)
			_ = n.prepareHandover(ctx, to) // the same
			n.handle(election.Yield{To: to})
		}
	case n.isExcused(ctx, status) || overdue:
		n.postgres.Retire()
		n.interrupt(status, reason)
	}
}

// interrupt ends the member's task with the given failure, unless that task is over.
func (n *node) interrupt(status election.Status, cause error) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.status != status || status.Task != election.Follow && status.Task != election.Lead {
		return false
	}
	n.cancel(cause)
	return true
}

// standbys asks the other members how they are, and leaves out those that do not answer.
func (n *node) standbys(ctx context.Context) map[int]Status {
	answers := askEach(ctx, n.members(), func(ctx context.Context, i int) (Status, error) {
		return AskStatus(ctx, n.dialer, n.peer(i).Addr)
	})
	delete(answers, n.id.Index)
	return answers
}

// soundStandby returns one that has caught up and needs no upkeep. One with no problem at all comes first.
func (n *node) soundStandby(ctx context.Context) (index int, ok bool) {
	for i, status := range n.standbys(ctx) {
		if status.CaughtUp && !status.Unsound && !status.Restarting && (!ok || status.Problem == "") {
			index, ok = i, true
		}
	}
	return index, ok
}

// standbysRestarted reports whether both are back, and neither is still to restart.
func (n *node) standbysRestarted(ctx context.Context) bool {
	back := 0
	for _, status := range n.standbys(ctx) {
		if status.CaughtUp && !status.Restarting {
			back++
		}
	}
	return back == n.size-1
}

func (n *node) isExcused(ctx context.Context, status election.Status) (excused bool) {
	if status.Task != election.Follow {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err := n.dialer.Call(ctx, n.peer(status.Leader.Index).Addr, methodExcuse, n.id.Index, &excused)
	return err == nil && excused
}

// answerExcuse says whether commits can go on without the standby at index.
func (n *node) answerExcuse(_ context.Context, index int) (bool, error) {
	others := false
	for i := range election.MaxMembers {
		others = others || i != index && n.canYield(i)
	}
	u := &n.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	if !others || u.excused != index && alarm.Now() < u.excusedAt+excuseTime {
		return false, nil
	}
	u.excused, u.excusedAt = index, alarm.Now()
	return true, nil
}

func (n *node) canYield(index int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member != nil && n.member.CanYield(index)
}

// rest waits for about d, on the timer that costs an idle node least. It reports false if ctx ended first.
func rest(ctx context.Context, d time.Duration) bool {
	for until := alarm.Now() + d - alarm.Period/2; alarm.Now() < until; {
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return false
		}
	}
	return true
}
