package primary

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	watchInterval = 10 * time.Millisecond
	// A wait is searched for a deadlock once it is watchInterval old, and again at this interval.
	probeInterval = 40 * time.Millisecond
	// pushAfter is how long statements wait for a decision before the home is asked for them.
	pushAfter = 30 * time.Millisecond
)

// waits is what is known of the running request's waits.
type waits struct {
	// since is when the request arrived or last got a turn.
	since  time.Time
	probed time.Time
	// turn is the turn awaited, or zero.
	turn uint64
	// blockers hold the locks that the backend waited for at the last look.
	blockers []*branch

	// gaveWay says that the request was interrupted because its wait held commits back.
	gaveWay bool

	pump        bell
	pumpStopped bool
}

// rouseWatchdog needs t.mu.
func (t *term) rouseWatchdog() {
	if t.dozing {
		t.dozing = false
		bell(t.rouse).signal()
	}
}

// watch does everything that depends on time passing, and sleeps while the shard is idle.
func (t *term) watch() {
	timer, err := alarm.New()
	if err != nil {
		t.end(err)
		return
	}
	context.AfterFunc(t.ctx, timer.Close)
	looking := make(chan struct{}, 1)
	for timer.Set(alarm.Now() + watchInterval); timer.Wait(); timer.Set(alarm.Now() + watchInterval) {
		cores.Adjust()
		now := time.Now()
		t.mu.Lock()
		var slow []slowRequest
		for b := range t.branches {
			if b.inspect(now) {
				slow = append(slow, slowRequest{b, b.request, b.pid, b.hold.state == holdingBound})
			}
		}
		t.inspectLanes(now)
		dozing := len(t.branches) == 0 && len(t.lanes.byKey) == 0
		t.dozing = dozing
		t.mu.Unlock()
		if len(slow) > 0 && len(looking) == 0 {
			looking <- struct{}{}
			go func() {
				t.lookAt(slow)
				<-looking
			}()
		}
		if dozing {
			select {
			case <-t.rouse:
			case <-t.ctx.Done():
			}
		}
	}
}

// inspect reports whether PostgreSQL should be asked about the branch's backend. It needs t.mu.
func (b *branch) inspect(now time.Time) bool {
	if !b.deadline.IsZero() && now.After(b.deadline) || b.doomed(now) {
		b.signal()
	}
	b.limitHold(now)
	b.dropGuesses(now)
	if e := b.entry; e != nil {
		// A follower that holds commits back may be what the home is waiting for.
		overdue := now.Sub(b.entered) > pushAfter || slices.ContainsFunc(b.followers, func(f *branch) bool { return f.hold.gate != nil })
		if e.State == commit.Proposed && len(b.followers) > 0 && !b.asking && overdue {
			b.push()
		}
		return false
	}
	if b.canceled || b.closed {
		b.interrupt() // PostgreSQL ignores a signal that comes between two messages
		return false
	}
	w := &b.waits
	if b.executing != nil && now.Sub(w.since) > watchInterval {
		b.executing.Roam() // a long statement gains nothing from being near the node
	}
	due := b.running && now.Sub(w.since) > watchInterval && now.Sub(w.probed) > probeInterval
	if due && w.turn != 0 {
		b.probeTurn(now)
	}
	return b.executing != nil && (due || b.hold.state == holdingBound)
}

// probeTurn searches from a wait for a turn, unless the queue is moving or the branch can hold nothing.
func (b *branch) probeTurn(now time.Time) {
	holder := b.t.turns.Holder(b.waits.turn)
	alone := b.flags&shardwire.Starting != 0 && b.request.Then == shardwire.Commit && b.pid == 0 && len(b.turns) == 0
	if !alone && holder.entry == nil && now.Sub(holder.waits.since) > watchInterval {
		b.probe(now)
	}
}

// probe starts a search for a cycle through this branch's wait.
func (b *branch) probe(now time.Time) {
	b.waits.probed = now
	b.forward(shardwire.Probe{Origin: b.request.Attempt, Age: b.request.Age, Round: rand.Uint64()})
}

// forward passes a probe to the gateways of the branches that b waits for. It needs t.mu.
func (b *branch) forward(p shardwire.Probe) {
	blockers := b.waits.blockers
	if b.waits.turn != 0 {
		blockers = []*branch{b.t.turns.Holder(b.waits.turn)}
	}
	for _, other := range blockers {
		// A branch that has begun to commit waits for no lock. A lock may have many blockers, so the younger are left to their own searches.
		r := other.request
		if other != b && other.entry == nil && (b.waits.turn != 0 || !shardwire.Older(p.Age, p.Origin.Key, r.Age, r.Attempt.Key)) {
			other.stream.Send(p)
		}
	}
}

type slowRequest struct {
	branch  *branch
	request *shardwire.Request
	pid     int
	held    bool
}

// lookAt asks PostgreSQL whom some backends wait for, and whether they have taken a snapshot.
func (t *term) lookAt(slow []slowRequest) {
	pids := make([]int, len(slow))
	for i, s := range slow {
		pids[i] = s.pid
	}
	type state struct {
		hasSnapshot bool
		blockers    []int
	}
	states := map[int]state{}
	// Whoever extends a table or holds a page lets go without waiting for any transaction, so such a wait is in no cycle.
	rows, _ := t.db.Query(t.ctx, `
		SELECT pid, backend_xmin IS NOT NULL,
			CASE WHEN wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page') THEN pg_blocking_pids(pid) END
		FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1)`, pids)
	defer rows.Close()
	for rows.Next() {
		var pid int
		var s state
		if rows.Scan(&pid, &s.hasSnapshot, &s.blockers) == nil {
			states[pid] = s
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	byPID := map[int]*branch{}
	for b := range t.branches {
		if b.pid != 0 {
			byPID[b.pid] = b
		}
	}
	now := time.Now()
	for _, s := range slow {
		b := s.branch
		if b.request != s.request || b.executing == nil {
			continue
		}
		if s.held && states[s.pid].hasSnapshot && b.hold.state == holdingBound {
			b.openGate()
		}
		b.waits.blockers = nil
		for _, pid := range states[s.pid].blockers {
			if other := byPID[pid]; other != nil {
				b.waits.blockers = append(b.waits.blockers, other)
			}
		}
		b.giveWay()
	}
	for _, s := range slow {
		if s.branch.request == s.request && s.branch.executing != nil {
			s.branch.probe(now)
		}
	}
}
