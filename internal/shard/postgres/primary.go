package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// Watch returns a context that also ends, with the reason as its cause, when the running PostgreSQL exits or freezes, or is found damaged.
func (s *Server) Watch(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	return s.latest.Load().watch(ctx)
}

// Promote makes the standby that is fenced at the given position the primary of a new timeline, numbered term.
func (s *Server) Promote(ctx context.Context, at wal.Position, term uint64) (wal.History, error) {
	if term <= at.Timeline {
		return wal.History{}, fmt.Errorf("term %d is not beyond the data's timeline %d", term, at.Timeline)
	}
	p := s.latest.Load()
	if !p.alive() {
		return wal.History{}, p.log.exitReason()
	}
	if err := s.awaitPages(ctx); err != nil {
		return wal.History{}, err
	}
	p.reserveWAL(ctx)
	p.promoted = true
	if err := cmp.Or(s.endCleared(), s.fillHistory(at, term), s.reload(ctx, p, nil)); err != nil {
		return wal.History{}, err
	}
	crashpoint.Reach("history-written")
	if err := s.write(dataDir+"/promote", "", false); err != nil {
		return wal.History{}, err
	}
	if err := p.Signal(syscall.SIGUSR1); err != nil {
		return wal.History{}, err
	}
	if _, err := p.log.await(ctx, func(state progress) bool { return state.writable }); err != nil {
		return wal.History{}, err
	}
	history, err := s.readHistory(at.System, term)
	if err == nil && (!history.Contains(at) || s.exists(historyFile(term+1))) {
		err = fmt.Errorf("promotion from %s did not lead to timeline %d", at, term)
	}
	if err != nil {
		return history, err
	}
	if err := s.judgeAhead(ctx); err != nil {
		return history, err
	}
	if err := s.forgetLed(); err != nil {
		return history, err
	}
	s.mendOrphans(p, *p.inventory.Load())
	return history, s.openLog(history)
}

// AwaitImages returns once a promoted server has begun a checkpoint. Until then it logs a page's image only at the first
// change since its own last restartpoint. Other members may replay from a later checkpoint, and would lack images.
func (s *Server) AwaitImages(ctx context.Context) error {
	const patience = 50 * time.Millisecond
	p := s.latest.Load()
	// The promotion has asked for one, which waits for any restartpoint. Asking again hurries that.
	defer time.AfterFunc(patience, func() { _ = s.Checkpoint(ctx) }).Stop()
	_, err := p.log.await(ctx, func(state progress) bool { return state.checkpointBegun })
	return err
}

// Barrier commits a record through a standby. From then on all that this primary
// shows is on two members, and on a timeline that wins any later election.
func (s *Server) Barrier(ctx context.Context, term uint64) error {
	log, err := s.logOf(term)
	if err != nil {
		return err
	}
	return log.Sync(ctx)
}

// Admit makes slot the only one of its member, shutting out whoever streamed
// through another, and then returns the end of the log. A new slot holds on to the WAL that the old one did.
func (s *Server) Admit(ctx context.Context, slot Slot) (wal.LSN, error) {
	s.slots.Lock()
	defer s.slots.Unlock()
	if last := s.admitted[slot.Member]; slot.Incarnation < last.Incarnation {
		return 0, fmt.Errorf("%s has been replaced by %s", slot, last)
	}
	log, err := s.logOf(slot.Term)
	if err != nil {
		return 0, err
	}
	s.admitted[slot.Member] = slot
	log.Admit(slot.Member, slot.String())
	return s.onSlots(ctx, slot, `
		LOOP
			PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE starts_with(slot_name, family) AND active;
			BEGIN
				PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
					WHERE starts_with(slot_name, family) AND (wal_status = 'lost' OR restart_lsn IS NULL);
				IF NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = wanted) THEN
					PERFORM pg_copy_physical_replication_slot(slot_name, wanted)
						FROM (SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name, family) LIMIT 1) old;
					IF NOT FOUND THEN
						PERFORM pg_create_physical_replication_slot(wanted, true);
					END IF;
				END IF;
				PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, family) AND slot_name <> wanted;
				EXIT;
			EXCEPTION WHEN object_in_use THEN
				PERFORM pg_sleep(0.005);
			END;
		END LOOP;`)
}

// Reserve keeps WAL for a member that has not asked for a slot yet.
func (s *Server) Reserve(ctx context.Context, member int, term uint64) error {
	s.slots.Lock()
	defer s.slots.Unlock()
	if log, err := s.logOf(term); err == nil && member < firstChildSlot {
		log.Expect(member)
	}
	_, err := s.onSlots(ctx, Slot{Member: member, Term: term}, `
		IF NOT EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, family)) THEN
			PERFORM pg_create_physical_replication_slot(wanted, true);
		END IF;`)
	return err
}

// onSlots runs PL/pgSQL about one member's slots, provided that PostgreSQL is the primary of the slot's term.
func (s *Server) onSlots(ctx context.Context, slot Slot, body string) (wal.LSN, error) {
	conn, err := s.connect(ctx, "")
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	row, err := query(ctx, conn, fmt.Sprintf(`DO $$ DECLARE family text = '%s'; wanted name = '%s'; BEGIN
		IF left(pg_walfile_name(pg_current_wal_lsn()), 8) <> '%08X' THEN RAISE 'the term is over'; END IF;
		%s END $$; SELECT pg_current_wal_flush_lsn()`, slot.family(), slot, slot.Term, body))
	if err != nil {
		return 0, err
	}
	return wal.ParseLSN(row[0])
}

// Covered reports whether a standby other than slot's member has the log up to target on its disk, or soon does.
func (s *Server) Covered(ctx context.Context, slot Slot, target wal.LSN) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	log, err := s.logOf(slot.Term)
	if err != nil {
		return false
	}
	log.Flushed(target)
	return nil == log.AwaitProgress(ctx, func(member int, p replicate.Progress) bool { return member != slot.Member && p.Flushed >= target })
}

// AwaitReplay returns once a member has replayed all that the primary had flushed when the call began.
func (s *Server) AwaitReplay(ctx context.Context, member int) error {
	log := s.Log()
	if log == nil {
		return replicate.ErrEnded
	}
	if err := log.Sync(ctx); err != nil {
		return err
	}
	end := log.Durable()
	return log.AwaitProgress(ctx, func(m int, p replicate.Progress) bool { return m == member && p.Replayed >= end })
}

// Checkpoint writes out PostgreSQL's dirty pages, so that a restart soon after is quick.
func (s *Server) Checkpoint(ctx context.Context) error {
	conn, err := s.connect(ctx, "")
	if err != nil {
		return err
	}
	_, err = query(ctx, conn, "CHECKPOINT")
	return errors.Join(err, conn.Close(ctx))
}
