package movein

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

const (
	// A transaction of the follower's takes the changes of batchTime, or of batchBytes. One of the leader's is never split.
	batchTime  = 200 * time.Millisecond
	batchBytes = 32 << 20
	// idleEvery is how often a position is stored that has brought no changes.
	idleEvery = 5 * time.Second
)

// way is a direction in which changes go.
type way struct{ leader, follower side }

// follower applies the leader's transactions exactly once: each batch commits together with its position.
type follower struct {
	way
	stream *follow.Stream
	batch  *apply.Batch
	writer apply.Writer
	// at is the position that was stored at storedAt.
	at       follow.LSN
	storedAt time.Time
	// settled is the position before which rows may be missing; see script.
	settled follow.LSN
	// held is the beginning of a transaction that was past a limit.
	held *follow.Event
}

var errLostChanges = errors.New("no longer has the changes")

// checkSlot returns the follower's position. A slot would silently begin at its own, if that is later.
func (j *job) checkSlot(ctx context.Context, w way) (follow.LSN, error) {
	at, err := w.follower.position(ctx)
	if err != nil {
		return 0, err
	}
	sound, err := w.leader.texts(ctx, "SELECT '' FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost' AND confirmed_flush_lsn <= $2::text::pg_lsn", j.name, at.String())
	if err == nil && len(sound) == 0 {
		err = fmt.Errorf("the slot %s %w since %v; end this import with --finish", j.name, errLostChanges, at)
	}
	return at, err
}

func (j *job) follow(ctx context.Context, w way) (*follower, error) {
	at, err := j.checkSlot(ctx, w)
	if err != nil {
		return nil, err
	}
	equalities, err := collect(ctx, w.follower, pgx.RowToStructByPos[apply.Equality], apply.EqualitiesSQL)
	if err != nil {
		return nil, err
	}
	writer, err := j.writer(ctx, w.follower)
	if err != nil {
		return nil, err
	}
	f := &follower{way: w, writer: writer, stream: follow.Open(ctx, &w.leader.config.Config, j.name, at), batch: apply.NewBatch(j.state.Tables, equalities), at: at}
	if w.leader.isOld {
		f.settled = j.state.Script.Settled
	}
	return f, nil
}

func (f *follower) close() { _ = f.stream.Close() } // applyBatch reports its error

// applyUpTo applies exactly the transactions that commit before a position.
func (f *follower) applyUpTo(ctx context.Context, limit follow.LSN) (err error) {
	for err == nil && f.at < limit {
		err = f.applyBatch(ctx, limit)
	}
	return err
}

// catchUp applies all that the leader has made durable so far.
func (f *follower) catchUp(ctx context.Context) error {
	var end follow.LSN
	if err := f.leader.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&end); err != nil {
		return err
	}
	return f.applyUpTo(ctx, end)
}

const noLimit = follow.LSN(math.MaxUint64)

func (f *follower) applyBatch(ctx context.Context, limit follow.LSN) error {
	due, through, inside := time.After(batchTime), f.at, false
	for inside || through < limit && f.follower.PgConn().TxStatus() == 'I' {
		e, ok, err := f.next(due, inside)
		if err != nil {
			return err
		} else if !ok {
			break
		}
		if begin, ok := e.Message.(*pglogrepl.BeginMessage); ok && begin.FinalLSN >= limit {
			f.held, through = &e, limit
			break
		}
		through, inside = max(through, min(e.Through, limit)), e.Through == 0
		if err = f.batch.Add(e.Message); err == nil && f.batch.Size >= batchBytes {
			err = f.write(ctx)
		}
		if err != nil {
			return err
		}
	}
	idle := f.batch.Size == 0 && f.follower.PgConn().TxStatus() == 'I'
	if idle && (through == f.at || through < limit && time.Since(f.storedAt) < idleEvery) {
		return nil
	}
	return f.commit(ctx, through)
}

// next waits for an event. Unless that is inside a transaction, it gives up when due.
func (f *follower) next(due <-chan time.Time, inside bool) (e follow.Event, ok bool, err error) {
	if f.held != nil {
		e, f.held = *f.held, nil
		return e, true, nil
	}
	if inside {
		due = nil
	}
	select {
	case <-due:
	case e, ok = <-f.stream.Events:
		if !ok {
			err = f.stream.Close()
		}
	}
	return e, ok, err
}

func (f *follower) write(ctx context.Context) error {
	if f.follower.PgConn().TxStatus() == 'I' {
		// A large statement is written in parts, between which a deferrable key need not hold.
		if err := f.follower.run(ctx, "BEGIN; SET CONSTRAINTS ALL DEFERRED; SET LOCAL search_path = "+f.follower.writingPath()); err != nil {
			return err
		}
		if at, err := f.follower.position(ctx); err != nil {
			return err
		} else if at != f.at {
			return errors.New("another command has applied these changes")
		}
	}
	return f.batch.Write(ctx, f.writer, f.at < f.settled)
}

func (f *follower) commit(ctx context.Context, through follow.LSN) error {
	err := f.write(ctx)
	if err == nil {
		err = f.follower.run(ctx, f.follower.setPosition(through)+"; COMMIT; SET search_path = "+ownPath)
	}
	if err == nil {
		f.at, f.storedAt = through, time.Now()
		f.stream.Confirm(through)
	}
	return err
}
