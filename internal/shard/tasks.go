package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/wal"
)

// handoverTime is how long a primary that resigns waits for a clean shutdown, and for its standbys to take the end of its log.
const handoverTime = 200 * time.Millisecond

// attachTime covers the first commit of a new term, on a busy machine.
const attachTime = 2 * time.Second

var errHandover = errors.New("handing over")

// env is the node as its election.Member sees it. The methods run under the node's lock.
type env node

func (e *env) Send(to int, m election.Message) {
	if stream := e.peers[to].Load(); stream != nil {
		stream.Send(envelope{e.Shard, m})
	}
}

func (e *env) Lease(until time.Duration) { e.leasedUntil.Store(int64(until)) }

func (e *env) TakeTerm(from uint64) {
	n := (*node)(e)
	go func() {
		ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
		defer cancel()
		took := n.takeTerm(ctx, from)
		if took.Won {
			slog.Info("term taken", "term", took.Record.Term)
			crashpoint.Reach("term-taken")
		}
		n.handle(took)
	}()
}

func (e *env) Admit(term uint64, peer election.ID, join election.Join) {
	n := (*node)(e)
	go func() {
		admitted := election.Admitted{Term: term, Peer: peer}
		slot := postgres.Slot{Member: peer.Index, Term: term, Incarnation: peer.Incarnation}
		if target, err := n.postgres.Admit(n.ctx, slot); err != nil {
			slog.Warn("cannot admit a standby", "member", n.peer(peer.Index).Name, "error", err)
		} else {
			crashpoint.Reach("standby-admitted")
			covered := join.Discard && n.postgres.Covered(n.ctx, slot, target)
			admitted.Admission = election.Admission{Number: join.Number, Target: target, Covered: covered}
		}
		n.handle(admitted)
	}()
}

func (e *env) Start(task election.Task) {
	n := (*node)(e)
	ctx, cancel := context.WithCancelCause(n.ctx)
	n.cancel = cancel
	go func() {
		defer cancel(nil)
		began := time.Now()
		at, err := n.perform(ctx, task)
		n.judge(task, err, ctx.Err() != nil)
		if err != nil && ctx.Err() == nil {
			slog.Warn(task.Kind.String()+" failed", "term", task.Term, "error", err)
			taskFailures.WithLabelValues(task.Kind.String()).Inc()
			n.setProblem(err.Error())
		} else {
			slog.Info(task.Kind.String()+" ended", "term", task.Term, "position", cmp.Or(at, task.Position).String(), "took", time.Since(began))
		}
		finished := election.Finished{Position: at, Failed: err != nil, Stale: postgres.NeedsCopy(err)}
		finished.Renew = ctx.Err() == nil && n.wantsCopy(ctx, task, err)
		if task.Kind == election.Fence {
			finished.Cleared, finished.Unread, finished.LastCommit = n.postgres.Cleared(), n.postgres.Unread(), n.postgres.LastCommit()
		}
		if finished.Unread {
			n.setProblem("it was the primary, and reads its changed files before it leads or follows")
		}
		n.handle(finished)
	}()
}

// judge keeps the cause of a task's failure if it is likely to come again.
func (n *node) judge(task election.Task, err error, cancelled bool) {
	const hopeless = 3
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case cancelled:
	case errors.Is(err, postgres.ErrUnusable), errors.Is(err, postgres.ErrDamaged):
		n.unsound = err
	case err != nil && (task.Kind == election.Found || task.Kind == election.Lead && !n.status.Serving):
		if n.failedTerms++; n.failedTerms >= hopeless {
			n.unsound = fmt.Errorf("it has failed to serve %d terms in a row: %w", n.failedTerms, err)
		}
	case err == nil && n.failedTerms < hopeless:
		n.unsound = nil
	}
}

// forgiveTerms stops counting this member's failed terms once the shard has a primary.
func (n *node) forgiveTerms(shard topology.Shard) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if shard.Primary != "" && n.failedTerms > 0 {
		n.unsound, n.failedTerms = nil, 0
	}
}

func (e *env) Cancel(gently bool) {
	if gently {
		e.cancel(errHandover)
	}
	e.cancel(nil)
}

func (n *node) perform(ctx context.Context, task election.Task) (at wal.Position, err error) {
	upstream := postgres.Upstream{
		Addr: n.peer(task.Leader.Index).PostgresAddr,
		Slot: postgres.Slot{Member: n.id.Index, Term: task.Term, Incarnation: n.id.Incarnation},
	}
	if task.Leader.Incarnation > n.peer(task.Leader.Index).Incarnation {
		shard, err := n.topology.Read(ctx, n.Shard)
		if err != nil {
			return at, err
		}
		upstream.Addr = shard.Members[task.Leader.Index].Named(n.Shard).PostgresAddr
	}
	defer n.outweighFor(task.Kind)()
	switch task.Kind {
	case election.Fence:
		at, err = n.postgres.Fence(ctx)
		crashpoint.Reach("fenced")
	case election.Found:
		err = n.postgres.Init(ctx)
	case election.Lead:
		err = n.lead(ctx, task)
	case election.Follow:
		if err = n.postgres.CheckFork(task.Fork); err == nil {
			err = n.postgres.Follow(ctx, upstream, *task.History, func(ctx context.Context) error { return n.watchStandby(ctx, task, upstream) })
		}
	case election.Rejoin:
		err = n.rejoin(ctx, upstream, task)
	case election.Copy:
		err = n.postgres.Copy(ctx, upstream)
	case election.Fetch:
		err = n.fetch(ctx, task)
	}
	return at, err
}

// outweighFor gives the node more of its machine's processors while a shard's clients wait for it: from its
// promotion on, or while it attaches to a new primary. Neither task starts PostgreSQL, which would inherit that.
func (n *node) outweighFor(kind election.TaskKind) (done func()) {
	if socket.IsLoopback(n.Addr) || kind != election.Lead && kind != election.Follow {
		return func() {}
	}
	done = sync.OnceFunc(cores.Outweigh())
	if kind == election.Follow {
		time.AfterFunc(attachTime, done)
	}
	return done
}

func (n *node) rejoin(ctx context.Context, upstream postgres.Upstream, task election.Task) error {
	if task.Covered {
		// A disk that is full or bad may take no mark, and giving up the data is what mends it.
		if err := n.postgres.MarkCleared(); err != nil {
			slog.Warn("cannot note that the other members hold this one's data", "error", err)
		}
	}
	if task.Diverged {
		err := n.postgres.Rewind(ctx, upstream, task.Fork)
		if err == nil || ctx.Err() != nil || errors.Is(err, postgres.ErrNoUpstream) {
			return err
		}
		slog.Warn("cannot rewind, so taking a new copy", "error", err)
	}
	if err := n.postgres.Discard(); err != nil {
		return err
	}
	return n.postgres.Copy(ctx, upstream)
}

// lead is one term as the primary. PostgreSQL never outlives it: a restart reuses transaction ids.
func (n *node) lead(ctx context.Context, task election.Task) error {
	n.topology.SetPatient(false)
	defer n.topology.SetPatient(true)
	var over atomic.Bool
	watched, cancel := n.postgres.Watch(ctx)
	defer cancel(nil)
	group, term := errgroup.WithContext(watched)
	group.Go(func() error {
		leased := func() bool { return int64(alarm.Now()) < n.leasedUntil.Load() && !over.Load() }
		err := n.serve(term, group, task, leased)
		return cmp.Or(context.Cause(term), err, errors.New("the primary's service ended"))
	})
	if n.size > 1 {
		group.Go(func() error { n.examine(term); return nil })
	}
	<-term.Done()
	over.Store(true)
	n.endTerm(ctx)
	return group.Wait()
}

// endTerm stops the primary's PostgreSQL. The context is that of its task.
func (n *node) endTerm(ctx context.Context) {
	planned := errors.Is(context.Cause(ctx), errHandover)
	if !planned {
		n.setBack(placement.AfterOutage)
	}
	if deposed := ctx.Err() != nil && !planned; deposed {
		n.postgres.Stop(0)
		return
	}
	// A clean shutdown takes longer than none, but shortens the restart. Clients wait for that only if the election needs this member.
	var patience time.Duration
	if planned && !n.othersCanElect() {
		patience = handoverTime
	}
	if planned {
		n.postgres.AbortMakers(handoverTime)
	}
	n.postgres.HandOver(patience, handoverTime)
	crashpoint.Reach("handed-over")
}

func (n *node) othersCanElect() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member.OthersCanElect()
}

func (n *node) serve(ctx context.Context, group *errgroup.Group, task election.Task, leased func() bool) error {
	began := time.Now()
	crashpoint.Reach("appointed")
	history, err := n.postgres.Promote(ctx, task.Position, task.Term)
	if err != nil {
		return err
	}
	crashpoint.Reach("promoted")
	n.handle(election.Promoted{History: history})
	if err := n.postgres.AwaitImages(ctx); err != nil {
		return err
	}
	promoted := time.Since(began)
	sound, finishCheck := n.checkBeforeServing(ctx)
	// The service starts while the standbys attach.
	var barrier time.Duration
	awaitBarrier := sync.OnceValue(func() error {
		if err := n.postgres.Barrier(ctx, task.Term); err != nil {
			return err
		}
		crashpoint.Reach("barrier-committed")
		barrier = time.Since(began) - promoted
		return nil
	})
	group.Go(awaitBarrier)
	var level atomic.Int32
	go n.keepRoom(ctx, &level) // outside the group, since a disk may hang
	ready := func() {
		group.Go(func() error {
			if err := finishCheck(); err != nil {
				return err
			}
			if err := n.publish(ctx, task.Term); err != nil {
				return err
			}
			crashpoint.Reach("published")
			n.parenting.history.Store(&history)
			n.handle(election.Serving{})
			slog.Info("serving", "term", task.Term, "promotion", promoted, "barrier", barrier, "start", time.Since(began)-promoted-barrier)
			go n.tendChild(ctx, task.Term)
			go n.startArchiving(ctx, history)
			n.prepareForRejoins(ctx, task.Term)
			return nil
		})
	}
	n.installs.Store(n.topology.Current().Level.Installs())
	return n.service.Serve(ctx, primary.Term{
		Number: task.Term, DataDir: n.postgres.DataDir(), Snapshots: n.postgres.Snapshots(),
		Log: n.postgres.Log(), Dial: n.postgres.Dial, Leased: leased, Rounds: n.startRounds(ctx, task.Term), AwaitBarrier: awaitBarrier, Ready: ready,
		Sound: sound, Vouch: n.vouch, Throttle: n.postgres.Throttle, ShowsCut: n.postgres.ShowsCut, FirstDead: n.postgres.FirstDead, KeepsCatalog: !n.installs.Load(),
		DeadWorker: n.postgres.DeadWorker, Room: func() room.Level { return room.Level(level.Load()) },
	})
}

// prepareForRejoins spares members a whole new copy where it can.
func (n *node) prepareForRejoins(ctx context.Context, term uint64) {
	for i := range n.size {
		if i == n.id.Index {
			continue
		}
		if err := n.postgres.Reserve(ctx, i, term); err != nil && ctx.Err() == nil {
			slog.Warn("cannot keep WAL for a member", "member", n.peer(i).Name, "error", err)
		}
	}
	// A rewind would otherwise force this checkpoint, at whatever moment it comes; see journal/rejoining.md.
	if n.size > 1 && n.postgres.Install.Version < 16 {
		_ = n.postgres.CheckpointWhenCalm(ctx)
	}
}
