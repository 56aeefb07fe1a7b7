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
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// lookTime bounds a look at how far replay has come.
	lookTime = 200 * time.Millisecond
	// maxFetches tells this disk's damage from the archive's, which every replay meets.
	maxFetches = 2
)

// Member is one node's part in one attempt at a restore. Its work outlasts the calls that begin it.
type Member struct {
	ctx    context.Context
	plan   topology.Restore
	shard  int
	server *postgres.Server
	dialer *link.Dialer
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
func NewMember(ctx context.Context, plan topology.Restore, shard int, server *postgres.Server, dialer *link.Dialer, mark Mark, save func(Mark) error) *Member {
	return &Member{ctx: ctx, plan: plan, shard: shard, server: server, dialer: dialer, mark: mark, save: save}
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
		for range maxFetches {
			if m.stage() == Fetching {
				if err := timed("fetched from the archive", func() error { return m.fetch(patience) }); err != nil {
					return err
				}
			}
			if m.stage() != Replaying {
				return nil
			}
			if err = timed("replayed to the point", m.replay); m.stage() != Fetching {
				break
			}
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
	case err != nil:
		return m.startOverIfDamaged(err)
	case at.Timeline == place.Timeline && at.LSN == place.LSN:
		return m.reach(Replayed)
	}
	return m.startOver(fmt.Errorf("replay ended at %s, in WAL segment %s, and not at %s of timeline %d", at, wal.SegmentName(at.Timeline, at.LSN), place.LSN, place.Timeline))
}

// startOver gives up the member's data, and returns the reason.
func (m *Member) startOver(reason error) error {
	slog.Warn("giving up what was fetched", "reason", reason)
	m.demote(0)
	return errors.Join(reason, m.reach(Fetching))
}

func (m *Member) startOverIfDamaged(err error) error {
	if postgres.NeedsCopy(err) {
		return m.startOver(err)
	}
	return err
}
