package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// Replay takes a damaged record for the end of the log. So a position counts only if it lies
// beyond all that the member has acknowledged: what it wrote as a primary, or flushed as a standby.

// owed is what the next Fence must find.
type owed struct {
	// wrote is how far this member's last term had flushed its log, if no Fence has found that since.
	wrote atomic.Pointer[wal.Position]
	floor floor.Floor
	// relayEnd is nil unless the standby may acknowledge more.
	relayEnd atomic.Pointer[func()]
}

// writtenMark has how far a primary had flushed its log a moment ago, for a node that starts anew. Not every change leaves its
// position in a page: the commit log has none, and nor has a row's hint that its transaction committed.
const writtenMark = dataDir + "/sluice_flushed"

// keepWrittenMark runs until ctx ends, and keeps the sharedMark too. The mark need not be durable, since the log is.
func (s *soundness) keepWrittenMark(ctx context.Context, p *process) {
	var marked, shared wal.Position
	var clock clockNote
	for {
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
		log := s.log.Load()
		if log == nil || !s.Replicated {
			continue
		}
		at := wal.Position{System: p.system, Timeline: log.term, LSN: log.stream.Written()}
		if at != marked && s.saveSealed(p, writtenMark, at) == nil {
			marked = at
		}
		clock = s.keepClockMark(p, clock, at)
		if at := s.floor.Record().Shared; at != shared && s.saveSealed(p, sharedMark, at) == nil {
			shared = at
		}
	}
}

// markedWritten returns zero unless this member last led the timeline of a position.
func (s *soundness) markedWritten(at wal.Position) (marked wal.Position) {
	text, _ := s.root.ReadFile(writtenMark)
	if !s.led || !damage.Unseal(text, &marked) || marked.System != at.System || marked.Timeline != at.Timeline {
		return wal.Position{}
	}
	return marked
}

// Floor returns the position that this member's disk must reach, and whether it counts if it does.
func (s *soundness) Floor() *floor.Floor { return &s.floor }

// checkOwed judges the position that a Fence has found.
func (s *soundness) checkOwed(at wal.Position) error {
	log, release, err := s.stoppedLog(at)
	if err != nil {
		return err
	}
	defer release()
	if wrote := cmp.Or(s.wrote.Load(), new(s.markedWritten(at))); wrote.LSN > 0 && s.Replicated {
		short, err := endsBefore(log, at.LSN, wrote.LSN)
		if err != nil {
			return err
		}
		// A standby would only fetch the rest again. A primary's files may hold changes that no other member has.
		if short || at.Timeline != wrote.Timeline {
			return s.condemn(fmt.Sprintf("its WAL ends at %s, and had been written up to %s", at, wrote))
		}
	}
	gap, err := s.hasGap(at)
	if err != nil {
		return err
	}
	s.fencedAt, s.goesOn = at, gap || log.GoesOn(at.LSN, s.led)
	s.wrote.Store(nil)
	s.explainShortfall(log, at)
	return nil
}

// explainShortfall looks at a log that ends below the floor. It may lack nothing but the rest of a record.
func (s *soundness) explainShortfall(log *wal.Log, at wal.Position) {
	owed := s.floor.Record()
	if !owed.Trusted || at.Compare(owed.At) >= 0 {
		return
	}
	if short, err := endsBefore(log, at.LSN, owed.At.LSN); at.Timeline == owed.At.Timeline && !short && err == nil {
		s.floor.Torn(at.LSN)
		return
	}
	slog.Warn("this member does not count until it has caught up: it has acknowledged more than its disk holds", "holds", at.String(), "acknowledged", owed.At.String())
}

// stoppedLog opens a log that ends at a position.
func (s *storage) stoppedLog(at wal.Position) (_ *wal.Log, release func(), err error) {
	history, err := s.readHistory(at.System, at.Timeline)
	if err != nil {
		return nil, nil, err
	}
	dir, err := s.root.Open(walDir)
	if err != nil {
		return nil, nil, err
	}
	files := &replicate.Segments{Dir: dir, History: history}
	return &wal.Log{History: history, Version: s.Install.Version, ReadAt: files.ReadAt, Needs: s.needsWAL}, func() {
		files.Close()
		_ = dir.Close()
	}, nil
}

// scanWAL visits the records of such a log, from the start of one on.
func (s *storage) scanWAL(end wal.Position, from wal.LSN, visit func(*wal.Record)) error {
	log, release, err := s.stoppedLog(end)
	if err != nil {
		return err
	}
	defer release()
	scanner := log.Scanner(from)
	scanner.Keeps = 64 << 20 // enough for any list of running transactions
	return scanner.Scan(end.LSN, end.LSN, func(r *wal.Record) error {
		visit(r)
		return nil
	})
}

// endsBefore reports whether replay has stopped at a record that had been flushed whole. A flush ends at a page's end or a record's.
func endsBefore(log *wal.Log, end, flushed wal.LSN) (bool, error) {
	if flushed = wal.EndBefore(flushed); end >= flushed || flushed%wal.PageSize != 0 {
		return end < flushed, nil
	}
	n, err := log.Reader(end).Read(make([]byte, wal.PageSize), flushed)
	if _, isFault := errors.AsType[*wal.Fault](err); isFault || n > 0 {
		return true, nil
	}
	return false, err
}

// needsWAL reports whether recovery would read the segment that holds a position. PostgreSQL removes no such segment.
func (s *storage) needsWAL(at wal.LSN) bool {
	redo, err := s.redo()
	return err == nil && at/wal.SegmentSize >= redo/wal.SegmentSize
}
