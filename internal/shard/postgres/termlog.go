package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// termLog is a primary's WAL during one term: its replicate.Stream, and what that needs of PostgreSQL.
type termLog struct {
	term    uint64
	server  *Server
	stream  *replicate.Stream
	dir     *os.File
	tracker *damage.Tracker
	// Flushes and the looks for bulk writers have connections to themselves, since replies wait for both.
	flusher, looker, tender keptConn
	writers                 atomic.Pointer[writers]
}

// Log returns the Stream of the term for which PostgreSQL has been promoted, or nil.
func (s *Server) Log() *replicate.Stream {
	if log := s.log.Load(); log != nil {
		return log.stream
	}
	return nil
}

// logOf returns the Stream of a term, if that is the current one.
func (s *Server) logOf(term uint64) (*replicate.Stream, error) {
	if log := s.log.Load(); log != nil && log.term == term {
		return log.stream, nil
	}
	return nil, replicate.ErrEnded
}

func (s *Server) openLog(history wal.History) error {
	dir, err := s.root.Open(walDir)
	if err != nil {
		return err
	}
	log := &termLog{term: history.Timeline, server: s, dir: dir, flusher: keptConn{server: s}, looker: keptConn{server: s}, tender: keptConn{server: s}}
	log.tracker = s.latest.Load().tracker
	log.tracker.Lead(history)
	if err := log.tracker.WatchFiles(s.latest.Load().lifetime()); err != nil {
		return errors.Join(err, dir.Close())
	}
	log.stream, err = replicate.Start(replicate.Config{
		Primary: log, Floor: &s.floor, Dir: dir, History: history, Version: s.Install.Version,
		Alone: !s.Replicated, KeptBytes: uint64(s.maxWALMB()) << 20,
	})
	if err != nil {
		return errors.Join(err, dir.Close())
	}
	s.log.Store(log)
	return nil
}

func (s *Server) closeLog() {
	if log := s.log.Swap(nil); log != nil {
		log.stream.Close()
		s.wrote.Store(&wal.Position{Timeline: log.term, LSN: log.stream.Written()})
		log.flusher.close()
		log.looker.close()
		log.tender.close()
		_ = log.dir.Close()
	}
}

// HandOver is Stop for a primary, which then gives its standbys as long as sending to take
// all that it wrote. That spares it a rewind, whether or not it has shut down cleanly.
func (s *Server) HandOver(patience, sending time.Duration) {
	defer s.closeLog()
	s.halt(patience)
	if log := s.Log(); log != nil {
		ctx, cancel := context.WithTimeout(context.Background(), sending)
		defer cancel()
		_ = log.Drain(ctx)
	}
}

// flushLog commits, since that is the only way in which SQL can flush the log.
const flushLog = "BEGIN; SELECT pg_logical_emit_message(true, 'sluice', ''); COMMIT;"

// Flush implements replicate.Primary.
func (l *termLog) Flush(ctx context.Context) (wal.LSN, error) {
	return l.flusher.position(ctx, l.term, flushLog)
}

// Flushed implements replicate.Primary.
func (l *termLog) Flushed(ctx context.Context) (wal.LSN, error) {
	return l.tender.position(ctx, l.term, "")
}

// Release implements replicate.Primary. A slot that a copy is using moves by itself.
func (l *termLog) Release(ctx context.Context, member int, upTo wal.LSN) error {
	_, err := l.tender.position(ctx, l.term, fmt.Sprintf(`SELECT pg_replication_slot_advance(slot_name, '%[2]s') FROM pg_replication_slots
		WHERE starts_with(slot_name, '%[1]s') AND NOT active AND restart_lsn < '%[2]s';`, Slot{Member: member}.family(), upTo))
	return err
}

// Abandon implements replicate.Primary.
func (l *termLog) Abandon(ctx context.Context, member int, before wal.LSN) error {
	if s := l.server; s.vouching.Load() > 0 || s.CatchesUp != nil && s.CatchesUp(member) {
		return errors.New("a copy may need that WAL")
	}
	_, err := l.tender.position(ctx, l.term, fmt.Sprintf(`SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE starts_with(slot_name, '%s') AND NOT active AND restart_lsn < '%s';`, Slot{Member: member}.family(), before))
	return err
}

// Hears implements replicate.Primary.
func (l *termLog) Hears(member int) bool { return l.server.Hears == nil || l.server.Hears(member) }

// Needs implements replicate.Primary.
func (l *termLog) Needs(at wal.LSN) bool { return l.server.needsWAL(at) }

// Inspect implements replicate.Primary.
func (l *termLog) Inspect(end, flushed wal.LSN) error { return l.tracker.Inspect(end, flushed) }

// Damaged implements replicate.Primary. It ends the term, for good, if other members have the log.
// A member on its own would only replay up to the fault, so it leaves that behind with a checkpoint.
func (l *termLog) Damaged(fault *wal.Fault) {
	s := l.server
	if s.Replicated {
		slog.Warn("stopping, since the WAL cannot be sent", "reason", s.condemn(fault.Error()))
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), cleanStop)
	defer cancel()
	_, err := l.tender.position(ctx, l.term, "SELECT pg_switch_wal();")
	slog.Warn("writing a checkpoint, so as not to need damaged WAL", "fault", fault, "error", cmp.Or(err, s.Checkpoint(ctx)))
}

// KeepForArchive keeps a term's WAL from a position on, within the limit on all slots.
func (s *Server) KeepForArchive(ctx context.Context, term uint64, from wal.LSN) error {
	return s.tend(ctx, term, keepFrom("archive", from))
}

// keepFrom returns the statements that move a slot, and make it anew if it is missing or has been given up.
func keepFrom(slot string, from wal.LSN) string {
	return fmt.Sprintf(`SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%[2]s' AND restart_lsn IS NULL;
		SELECT pg_create_physical_replication_slot('%[2]s', true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '%[2]s');
		SELECT pg_replication_slot_advance(slot_name, '%[1]s') FROM pg_replication_slots WHERE slot_name = '%[2]s' AND restart_lsn < '%[1]s';`, from, slot)
}

// ReleaseFromArchive undoes KeepForArchive.
func (s *Server) ReleaseFromArchive(ctx context.Context, term uint64) error {
	return s.tend(ctx, term, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'archive';")
}

func (s *Server) tend(ctx context.Context, term uint64, statements string) error {
	log := s.log.Load()
	if log == nil || log.term != term {
		return replicate.ErrEnded
	}
	_, err := log.tender.position(ctx, term, statements)
	return err
}

// keptConn is a connection that is made when it is first needed and then kept,
// since starting a backend takes long on a machine that is merely busy.
type keptConn struct {
	server *Server
	mu     sync.Mutex
	conn   *pgconn.PgConn
}

// position runs statements on the primary of a term, and returns how far its log is flushed after them.
func (k *keptConn) position(ctx context.Context, term uint64, statements string) (wal.LSN, error) {
	row, err := k.query(ctx, term, statements+"SELECT pg_current_wal_flush_lsn()")
	if err != nil {
		return 0, err
	}
	return wal.ParseLSN(row[0])
}

// query runs SQL on the primary of a term.
func (k *keptConn) query(ctx context.Context, term uint64, sql string) ([]string, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.conn == nil || k.conn.IsClosed() {
		conn, err := k.server.connect(ctx, "")
		if err != nil {
			return nil, err
		}
		// The term's Stream ends before any later PostgreSQL starts.
		if _, err := k.server.logOf(term); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
		k.conn = conn
	}
	row, err := query(ctx, k.conn, sql)
	if err != nil {
		_ = k.conn.Close(ctx) // it may be within a failed transaction
	}
	return row, err
}

func (k *keptConn) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.conn != nil {
		_ = k.conn.Conn().Close()
	}
}
