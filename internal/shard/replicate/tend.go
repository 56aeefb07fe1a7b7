package replicate

import (
	"context"
	"errors"
	"log/slog"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// tend does the slow work: it finds WAL that no commit has told of, judges the standbys, and lets old WAL go.
func (s *Stream) tend() {
	var released [members]wal.LSN
	for pulse := alarm.Pulse(); ; {
		select {
		case <-s.segments:
		case <-pulse:
			pulse = alarm.Pulse()
			s.examine()
		case <-s.ctx.Done():
			return
		}
		s.keep(s.release(&released))
		_, _ = s.poll(s.ctx) // the next pulse tries again
	}
}

func (s *Stream) poll(ctx context.Context) (wal.LSN, error) {
	flushed, err := s.config.Primary.Flushed(ctx)
	if err == nil {
		s.Flushed(flushed)
	}
	return flushed, err
}

var errSilent = errors.New("the standby's node does not answer")

func (s *Stream) examine() {
	var heard [members]bool
	for i := range heard {
		heard[i] = s.config.Primary.Hears(i)
	}
	s.change(func() {
		for i, k := range s.schedule.standbys {
			if s.places[i].slot != "" {
				s.places[i].backlog.note(alarm.Now(), s.schedule.flushed, k.Replayed)
			}
			if s.places[i].watch.examine(k) {
				s.flushesAsked++
			}
			// A paused node keeps its connection open, and WAL would be kept for it without end.
			if k.attached && !heard[i] && s.places[i].watch.receiving >= silentPulses {
				s.places[i].sender.end(errSilent)
			}
		}
	})
}

// release keeps all the WAL that an attached standby lacks, and gives up on a member that is away and far behind.
// It returns where what each member needs begins.
func (s *Stream) release(released *[members]wal.LSN) (needs [members]wal.LSN) {
	s.mu.Lock()
	now, places := s.schedule, s.places
	s.mu.Unlock()
	kept := wal.LSN(s.config.KeptBytes)
	for i, k := range now.standbys {
		act, position, need := s.config.Primary.Release, k.Flushed, k.Flushed
		// Over many short terms, what is kept for a member that stays away must not add up.
		if places[i].slot == "" {
			need = now.flushed - min(kept, now.flushed)
		}
		needs[i] = need
		away := !k.attached && (!places[i].leftBehind || places[i].watch.receiving >= awayPulses)
		if away && now.flushed > max(k.Flushed, places[i].since)+kept {
			act, position, need = s.config.Primary.Abandon, now.flushed-kept, now.flushed
		}
		if position/wal.SegmentSize != released[i]/wal.SegmentSize {
			if err := act(s.ctx, i, position); err != nil {
				slog.Debug("cannot let go of old WAL", "error", err) // the next pulse tries again
				continue
			}
		}
		released[i], needs[i] = position, need
	}
	return needs
}

// keep moves on the oldest WAL that all members keep, by whole segments.
func (s *Stream) keep(needs [members]wal.LSN) {
	s.mu.Lock()
	before, needed := s.needed, oldestNeeded(s.expected, needs)
	s.mu.Unlock()
	if needed -= needed % wal.SegmentSize; needed > before && s.config.Primary.Keep(s.ctx, needed) == nil {
		s.change(func() { s.needed = needed })
	}
}

var errNotAdmitted = errors.New("the standby has not been admitted under that slot")

// AwaitReplay returns once the standby that was admitted under slot has replayed the log up to target.
func (s *Stream) AwaitReplay(ctx context.Context, slot string, target wal.LSN) error {
	member := -1
	err := s.await(ctx, func() bool {
		member = s.admitted(slot)
		return member < 0 || s.schedule.standbys[member].Replayed >= target
	})
	if member < 0 {
		return errNotAdmitted
	}
	return err
}

// AwaitTrouble returns once the standby that was admitted under slot is stuck, and says how.
// Time before the call does not count: a standby that has been cut off made no progress either.
func (s *Stream) AwaitTrouble(ctx context.Context, slot string) (string, error) {
	for pulses := 1; ; pulses++ {
		if err := s.awaitPulse(ctx); err != nil {
			return "", err
		}
		if trouble, err := s.trouble(slot); trouble != "" && pulses >= stuckPulses || err != nil {
			return trouble, err
		}
	}
}

func (s *Stream) awaitPulse(ctx context.Context) error {
	select {
	case <-alarm.Pulse():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrEnded
	}
}

func (s *Stream) trouble(slot string) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	member := s.admitted(slot)
	if member < 0 {
		return "", errNotAdmitted
	}
	return s.places[member].watch.trouble(), nil
}
