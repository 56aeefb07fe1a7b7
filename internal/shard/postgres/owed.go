package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// Replay takes a damaged record for the end of the log. So a position counts only if it is known
// to lie beyond all that the member has acknowledged: what it wrote as a primary, or flushed as a standby.

// owed is what the next Fence must find.
type owed struct {
	// wrote is how far this member's last term had flushed its log, if no Fence has found that since.
	wrote atomic.Pointer[wal.Position]
	// receiving is the process that may have acknowledged more than received, if any.
	receiving *process
	received  wal.LSN
}

// noteReceived asks a standby that will acknowledge no more how much it has.
func (s *Server) noteReceived(ctx context.Context, p *process, conn *pgconn.PgConn) error {
	if s.receiving != p {
		return nil
	}
	text, err := firstValue(ctx, conn, "SELECT coalesce(pg_last_wal_receive_lsn(), '0/0')")
	if err == nil {
		s.received, err = wal.ParseLSN(text)
	}
	if err == nil {
		s.receiving = nil
	}
	return err
}

// noteReplayed stands in for noteReceived, for a detached standby that cannot be asked. It goes by the page at which
// replay waits. To doubt every such standby would leave the shard without a primary whenever the old one is gone.
func (s *Server) noteReplayed(p *process) {
	if state, _ := p.log.current(); s.receiving == p && state.awaited > 0 {
		s.receiving, s.received = nil, (state.awaited-1)/wal.PageSize*wal.PageSize
	}
}

// stopStandby is Stop for a server that may have followed a primary.
func (s *Server) stopStandby(patience time.Duration) {
	if p := s.running.Load(); p != nil && s.receiving == p && p.alive() {
		_ = p.Signal(syscall.SIGCONT) // a frozen postmaster could not answer
		ctx, cancel := context.WithTimeout(context.Background(), loginPatience)
		defer cancel()
		if conn, err := s.connect(ctx, ""); err == nil {
			_ = s.noteReceived(ctx, p, conn) // or the next Fence has doubts
			_ = conn.Close(ctx)
		}
	}
	s.Stop(patience)
}

// checkOwed judges the position that a Fence has found.
func (s *Server) checkOwed(at wal.Position) error {
	if at.Empty() {
		return nil
	}
	if wrote := s.wrote.Load(); wrote != nil && wrote.LSN > 0 && s.Replicated {
		short, err := s.endsBefore(at, wrote.LSN)
		if err != nil {
			return err
		}
		// A standby would only fetch the rest again. A primary's files may hold changes that no other member has.
		if short || at.Timeline != wrote.Timeline {
			return s.condemn(fmt.Sprintf("its WAL ends at %s, and had been written up to %s", at, wrote))
		}
	}
	short, err := s.endsBefore(at, s.received)
	if (s.receiving != nil || short || err != nil) && s.Doubt != nil {
		s.Doubt()
	}
	s.wrote.Store(nil)
	s.receiving, s.received = nil, 0
	return nil
}

// endsBefore reports whether replay has stopped at a record that had been flushed whole. A flush ends at a page's end or a record's.
func (s *Server) endsBefore(at wal.Position, flushed wal.LSN) (bool, error) {
	if flushed = wal.EndBefore(flushed); at.LSN >= flushed || flushed%wal.PageSize != 0 {
		return at.LSN < flushed, nil
	}
	history, err := s.readHistory(at.System, at.Timeline)
	if err != nil {
		return false, err
	}
	dir, err := s.root.Open(walDir)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	files := replicate.Segments{Dir: dir, History: history}
	defer files.Close()
	log := wal.Log{History: history, Version: s.Install.Version, ReadAt: files.ReadAt, Needs: s.needsWAL}
	n, err := log.Reader(at.LSN).Read(make([]byte, wal.PageSize), flushed)
	if _, isFault := errors.AsType[*wal.Fault](err); isFault || n > 0 {
		return true, nil
	}
	return false, err
}

// needsWAL reports whether recovery would read the segment that holds a position. PostgreSQL removes no such segment.
func (s *Server) needsWAL(at wal.LSN) bool {
	redo, err := s.redo()
	return err == nil && at/wal.SegmentSize >= redo/wal.SegmentSize
}
