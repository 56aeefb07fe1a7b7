package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/wal"
)

// lookTime bounds a look at how far replay has come.
const lookTime = 200 * time.Millisecond

// Member is one node's part in one attempt at a restore. Its work outlasts the calls that begin it.
type Member struct {
	ctx    context.Context
	plan   topology.Restore
	shard  int
	server *postgres.Server
	// save makes a mark durable.
	save func(Mark) error
	// fetched and replayed are only for showing progress.
	fetched, replayed atomic.Uint64

	// working is held by whatever uses the server or changes the mark.
	working sync.Mutex
	// promoted is nil unless the server runs as a primary.
	promoted *primary

	mu   sync.Mutex
	mark Mark
	// recovering is set while run's recovery is under way, and failure is how that ended.
	run        string
	recovering bool
	failure    error
}

// NewMember takes the mark that a directory has. Once ctx has ended, Close must be called.
func NewMember(ctx context.Context, plan topology.Restore, shard int, server *postgres.Server, mark Mark, save func(Mark) error) *Member {
	return &Member{ctx: ctx, plan: plan, shard: shard, server: server, mark: mark, save: save}
}

// ID is that of the restore.
func (m *Member) ID() string { return m.plan.ID }

// Close returns when the server is no longer in use. A standby that has replayed to the point is left running.
func (m *Member) Close() {
	m.working.Lock()
	defer m.working.Unlock()
	m.demote(0)
}

// work runs a step that needs the server, unless its caller has given up before its turn.
func (m *Member) work(ctx context.Context, step func() error) error {
	m.working.Lock()
	defer m.working.Unlock()
	if m.ctx.Err() != nil || ctx.Err() != nil {
		return errNotReady
	}
	return step()
}

func (m *Member) currentMark() Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mark
}

func (m *Member) stage() Stage {
	if mark := m.currentMark(); mark.ID == m.plan.ID {
		return mark.Stage
	}
	return Fetching
}

func (m *Member) reach(stage Stage) error { return m.setMark(Mark{ID: m.plan.ID, Stage: stage}) }

func (m *Member) setMark(mark Mark) error {
	if err := m.save(mark); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mark = mark
	return nil
}

// Describe says what the member does, and why it has failed if it has.
func (m *Member) Describe() (state string, failure error) {
	stage := m.stage()
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case !m.recovering:
		return "restoring: waiting for `sluice restore`", m.failure
	case stage == Fetching:
		return fmt.Sprintf("restoring: %d MiB fetched", m.fetched.Load()>>20), nil
	}
	return "restoring: replaying", nil
}

func (m *Member) recover(ctx context.Context, order Order) (Progress, error) {
	stage := m.stage()
	m.mu.Lock()
	if !m.recovering && stage < Replayed && (m.failure == nil || m.run != order.Run) {
		m.recovering, m.failure = true, nil
		go m.recoverAside(order.Patience)
	}
	m.run = order.Run
	recovering, failure := m.recovering, m.failure
	m.mu.Unlock()

	p := Progress{Stage: stage, Fetched: m.fetched.Load()}
	if place := m.plan.Place; order.Measures && recovering && p.Stage == Replaying {
		ctx, cancel := context.WithTimeout(ctx, lookTime)
		defer cancel()
		if replayed := m.server.Replayed(ctx); replayed != 0 {
			m.replayed.Store(uint64(replayed))
		}
		p.ReplayLeft = uint64(place.LSN - min(max(wal.LSN(m.replayed.Load()), place.Base.Start), place.LSN))
	}
	return p, failure
}

func (m *Member) recoverAside(patience time.Duration) {
	err := m.work(m.ctx, func() (err error) {
		if m.stage() == Fetching {
			err = timed("fetched from the archive", func() error { return m.fetch(patience) })
		}
		if err == nil && m.stage() == Replaying {
			err = timed("replayed to the point", m.replay)
		}
		return err
	})
	if err != nil && m.ctx.Err() == nil {
		slog.Error("cannot restore", "error", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recovering, m.failure = false, err
}

func timed(what string, step func() error) error {
	began := time.Now()
	err := step()
	if err == nil {
		slog.Info(what, "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

// replay may go on from wherever an earlier one was cut short.
func (m *Member) replay() error {
	at, err := m.server.ReplayAll(m.ctx)
	crashpoint.Reach("restore-replayed")
	place := m.plan.Place
	switch {
	case err == nil && at.Timeline == place.Timeline && at.LSN == place.LSN:
		return m.reach(Replayed)
	case err == nil:
		err = fmt.Errorf("replay ended at %s, in WAL segment %s, and not at %s of timeline %d", at, wal.SegmentName(at.Timeline, at.LSN), place.LSN, place.Timeline)
	case !postgres.NeedsCopy(err):
		return err
	}
	return errors.Join(err, m.reach(Fetching))
}
