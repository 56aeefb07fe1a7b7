package shard

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// A primary can hold its lease and yet be of no use. It examines itself at each
// pulse, and steps down when for several pulses in a row it has failed at
// something that a standby has just done quickly. Trouble that all members
// share, such as a busy machine or meta nodes that are down, moves nothing.
const (
	methodTrial = "member.trial"

	// trialTime is how quick a standby must be.
	trialTime = alarm.Period / 2
	// A member that steps down again within relapseTime first waits twice as long as before.
	relapseTime  = 2 * time.Minute
	maxDoublings = 4
)

type trouble int

const (
	stalled trouble = iota
	noMeta
	unreadable
	troubles
)

var (
	reasons = [troubles]string{"commits do not reach a standby", "the meta nodes are out of reach", "its disk does not read"}
	// strikes are the pulses that each trouble must last.
	strikes = [troubles]int{4, 3, 20}
)

// stalls reports whether the trouble may keep a primary from handing on its log.
func (t trouble) stalls() bool { return t != noMeta }

// fitness is what a node keeps of this across its terms.
type fitness struct {
	// diskTrials holds a token while a trial write is under way.
	diskTrials chan struct{}
	// These belong to the examination, of which one runs at a time.
	steppedDown time.Duration
	doublings   int
}

// attempt is work that may hang, and is not begun again until it has ended.
type attempt[T any] struct{ result chan T }

func (a *attempt[T]) start(work func() T) {
	if a.result == nil {
		a.result = make(chan T, 1)
		go func(result chan T) { result <- work() }(a.result)
	}
}

func (a *attempt[T]) poll() (value T, ended bool) {
	select {
	case value = <-a.result:
		a.result = nil
		return value, true
	default:
		return value, false
	}
}

// examination is one term's watch over its primary.
type examination struct {
	*node
	serving bool
	stats   primary.Stats

	commit     attempt[error]
	replicated wal.LSN

	tick      timestamp.Timestamp
	metaTrial attempt[error]

	read attempt[error]
}

// examine runs until the term ends or this member steps down.
func (n *node) examine(ctx context.Context) {
	e := &examination{node: n}
	var lasted [troubles]int
	for {
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
		status, _ := n.current()
		e.serving, e.stats = status.Serving, n.service.Stats()
		for t, found := range [troubles]bool{e.stalled(ctx), e.lacksMeta(ctx), e.unreadable()} {
			successor, ok := 0, false
			if found {
				successor, ok = n.successor(ctx, trouble(t))
			}
			if lasted[t]++; !ok {
				lasted[t] = 0
			}
			if lasted[t] >= strikes[t]<<n.doubled() && n.stepDown(successor, trouble(t)) {
				return
			}
		}
	}
}

// stalled reports that a commit has waited since the last pulse, while no
// standby got further. An idle primary, or one that commits, is asked nothing.
func (e *examination) stalled(ctx context.Context) bool {
	log := e.postgres.Log()
	if log == nil {
		return true // the promotion has not ended
	}
	before := e.replicated
	e.replicated = log.Durable()
	if _, ended := e.commit.poll(); ended || e.replicated != before {
		return false
	}
	waiting := e.commit.result != nil || !e.serving
	if e.stats.Branches > 0 || !e.serving {
		e.commit.start(func() error { return log.Sync(ctx) })
	}
	return waiting
}

// unreadable reports that a read has waited since the last pulse. Commits could go on from the cache meanwhile. An idle primary is asked nothing.
func (e *examination) unreadable() bool {
	if _, ended := e.read.poll(); ended {
		return false
	}
	waiting := e.read.result != nil
	if e.stats.Branches > 0 {
		e.read.start(e.postgres.TryRead)
	}
	return waiting
}

// lacksMeta reports that a trial of the meta nodes has waited since the last pulse. While ticks arrive, none is made.
func (e *examination) lacksMeta(ctx context.Context) bool {
	before := e.tick
	e.tick = e.service.Oracle().Last()
	if _, ended := e.metaTrial.poll(); ended || e.serving && e.tick != before {
		return false
	}
	waiting := e.metaTrial.result != nil
	e.metaTrial.start(func() error { return e.tryMeta(ctx) })
	return waiting
}

// tryMeta does what a primary needs of the meta nodes, and fails only when ctx ends.
func (n *node) tryMeta(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.service.Oracle().Follow(ctx)
	if _, err := n.service.Oracle().Tick(ctx); err != nil {
		return err
	}
	_, err := n.topology.Read(ctx, n.Shard)
	return err
}

// successor returns a standby that does not have the trouble.
func (n *node) successor(ctx context.Context, t trouble) (index int, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, trialTime)
	defer cancel()
	passed := make(chan int, n.size)
	for i := range n.size {
		if !n.mayStepDown(election.StepDown{To: i, Stalled: t.stalls()}) {
			continue
		}
		go func() {
			if n.dialer.Call(ctx, n.peer(i).Addr, methodTrial, t, &struct{}{}) == nil {
				passed <- i
			}
		}()
	}
	select {
	case i := <-passed:
		return i, true
	case <-ctx.Done():
		return 0, false
	}
}

func (n *node) mayStepDown(step election.StepDown) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member.MayStepDown(step)
}

func (n *node) doubled() int {
	if n.steppedDown == 0 || alarm.Now() > n.steppedDown+relapseTime {
		return 0
	}
	return n.doublings
}

func (n *node) stepDown(to int, t trouble) bool {
	step := election.StepDown{To: to, Stalled: t.stalls()}
	if !n.mayStepDown(step) {
		return false
	}
	n.doublings, n.steppedDown = min(n.doubled()+1, maxDoublings), alarm.Now()
	n.setBack(placement.AfterSlowness)
	n.handle(step)
	n.setProblem("stepped down: " + reasons[t])
	// The log may be on the disk that hangs, so it comes last.
	slog.Warn("stepping down", "reason", reasons[t], "successor", n.peer(to).Name)
	return true
}

// answerTrial does on a standby what its primary cannot.
func (n *node) answerTrial(ctx context.Context, t trouble) (none struct{}, err error) {
	if t == noMeta {
		return none, n.tryMeta(ctx)
	}
	if status, _ := n.current(); status.Term == 0 {
		return none, errors.New("this member's disk is not ready")
	}
	if t == unreadable {
		return none, n.onDisk(ctx, n.postgres.TryRead)
	}
	return none, n.tryDisk(ctx)
}
