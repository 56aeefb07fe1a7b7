package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/wal"
)

// ErrStuck means that a standby's primary sees it make no progress.
var ErrStuck = errors.New("the standby is stuck")

// Follow attaches a fenced standby to upstream, whose history it is on, and returns when it cannot go on or watch returns.
// PostgreSQL stays attached until the next Fence. If watch returns ErrStuck, it is stopped.
func (s *Server) Follow(ctx context.Context, upstream Upstream, history wal.History, watch func(context.Context) error) error {
	if err := s.unsure(ctx); err != nil {
		return err
	}
	if s.goesOn {
		return s.dropTail()
	}
	if err := cmp.Or(s.endCleared(), s.forgetLed()); err != nil {
		return err
	}
	p := s.running.Load()
	if !p.followed {
		p.reserveWAL(ctx)
	}
	p.followed = true
	s.markFollowing(p, history)
	settings, err := s.startRelay(upstream, history)
	if err != nil {
		return err
	}
	if err := s.reload(ctx, p, settings); err != nil {
		return err
	}
	crashpoint.Reach("standby-attached")
	ctx, cancel := p.streams(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { cancel(watch(ctx)) })
	// A fence would wait for ever for replay that is paused.
	if resumed := s.batchReplay(ctx, p); !resumed || errors.Is(context.Cause(ctx), ErrStuck) {
		cancel(errors.New("replay could not be resumed"))
		s.Stop(0)
	}
	return context.Cause(ctx)
}

// Replays reports whether a standby is seen to get further within a moment.
func (s *Server) Replays(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := s.connect(ctx, "")
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	before, err := firstValue(ctx, conn, "SELECT pg_last_wal_replay_lsn()")
	return err == nil && nil == poll(ctx, func() (bool, error) {
		now, err := firstValue(ctx, conn, "SELECT pg_last_wal_replay_lsn()")
		return now != before, err
	})
}

// streams returns a context that also ends, with the reason as its cause, when the standby cannot go on.
func (p *process) streams(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		state, err := p.log.await(ctx, func(state progress) bool { return state.trouble != nil || state.paused })
		cancel(cmp.Or(err, state.trouble, state.pause()))
	}()
	go func() {
		select {
		case <-p.exited:
			cancel(p.log.exitReason())
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// Every flush by a standby's receiver wakes its replay, which then wakes the receiver to report.
// Replay that is paused is not woken, so a busy standby replays in batches.
const (
	// restTime is how much WAL gathers, which a failover must first replay. It is up to twice that on a crowded machine.
	restTime = 200 * time.Millisecond
	// batchTime is the time between two looks at whether a batch is done.
	batchTime = 25 * time.Millisecond
	// busyBytes is the least WAL in a round that is worth the round's own queries.
	busyBytes = 8 << 10
	// bulkBytes in a round, or waiting for replay, are too much for a rest.
	bulkBytes = 16 << 20
	// answerTime is how long the standby may take over one of those queries.
	answerTime = 5 * time.Second
)

// batchReplay runs until ctx ends, and reports whether replay is surely not left paused.
func (s *Server) batchReplay(ctx context.Context, p *process) (resumed bool) {
	// A new primary waits for its standbys to replay their way onto its timeline, so they begin with no pause.
	for alarm.Sleep(ctx, 2*alarm.Period) {
		var conn *pgconn.PgConn
		// A standby takes no connections while a transaction has over 64 subtransactions.
		_, err := p.log.await(ctx, func(state progress) bool { return state.readable })
		if err == nil {
			conn, err = s.connect(ctx, "")
		}
		if err == nil {
			b := batches{conn: conn, replayed: p.tracker.Replayed}
			b.run(ctx)
			_ = conn.Conn().Close()
			if b.paused {
				return false
			}
		}
	}
	return true
}

// batches pauses and resumes one standby's replay.
type batches struct {
	conn *pgconn.PgConn
	// replayed takes how far that has come.
	replayed func(wal.LSN)
	// paused is also set while it is not known whether a pause took effect.
	paused bool
}

// run returns when ctx ends or a query fails.
func (b *batches) run(ctx context.Context) {
	var before wal.LSN
	for {
		sql := "SELECT coalesce(pg_last_wal_receive_lsn(), '0/0'), pg_last_wal_replay_lsn()"
		if b.paused {
			sql += ", pg_wal_replay_resume()"
		}
		row, err := b.query(sql)
		if err != nil {
			return
		}
		b.paused = false
		if ctx.Err() != nil {
			return
		}
		received, _ := wal.ParseLSN(row[0])
		replayed, _ := wal.ParseLSN(row[1])
		b.replayed(replayed)
		// A pause in the first round would hold up the change of timeline that a new primary waits for.
		busy := before != 0 && received >= before+busyBytes
		// A bulk write's messages are few and large, and its writer waits for replay.
		bulk := received >= min(before, replayed)+bulkBytes
		before = received
		if !busy || bulk {
			alarm.Sleep(ctx, 2*alarm.Period)
			continue
		}
		for !b.paused && alarm.Sleep(ctx, batchTime) {
			b.paused = true
			// What was received may end within a record.
			row, err = b.query(fmt.Sprintf("SELECT pg_wal_replay_pause() WHERE pg_last_wal_replay_lsn() + %d >= '%s'", wal.PageSize, received))
			if err != nil {
				return
			}
			b.paused = row != nil
		}
		alarm.Sleep(ctx, min(cores.Stretch(restTime), 2*restTime))
	}
}

// query is not cut short when the standby stops following, so that a pause cannot overtake the resumption after it.
func (b *batches) query(sql string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	return query(ctx, b.conn, sql)
}
