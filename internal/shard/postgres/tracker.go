package postgres

import (
	"context"
	"path"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// trackerSlot keeps the WAL that the saved bounds do not cover, also while the node is stalled.
const trackerSlot = "tracker"

// tracker is the damage.Tracker of one run of PostgreSQL, with what that needs of the server.
type tracker struct {
	*damage.Tracker
	server *Server
	system uint64
	// process is nil until that has started.
	process atomic.Pointer[process]
	// flushing admits one flush at a time, since its login may meet the same damage and ask for another.
	flushing chan struct{}
}

// newTracker takes a stopped server's control file.
func (s *Server) newTracker(c control) (*tracker, error) {
	s.closeTracker()
	t := &tracker{server: s, flushing: make(chan struct{}, 1)}
	t.system, _ = strconv.ParseUint(c["Database system identifier"], 10, 64)
	data, err := s.root.OpenRoot(dataDir)
	if err != nil {
		return nil, err
	}
	guard, _ := s.Guard()
	logsHints, replaysThem := s.Replicated || c.hasChecksums(), s.Install.Version > 15 || s.Install.Minor >= 2
	t.Tracker, err = damage.Open(t, damage.Options{
		Server: bounds.Server{Version: s.Install.Version, HasChecksums: c.hasChecksums(), DatesVisible: logsHints && replaysThem},
		Data:   data, Copied: s.exists(labelFile), Led: s.led, Guarded: guard == GuardOn,
		SaveBytes: uint64(s.maxWALMB()) << 20 / 8,
	})
	if err != nil {
		return nil, err
	}
	s.tracker = t
	return t, nil
}

// closeTracker takes a stopped server. Its tracker has had to outlast it, to inspect the last of its WAL.
func (s *Server) closeTracker() {
	if s.tracker != nil {
		s.tracker.Close()
		s.tracker = nil
	}
}

// run returns when the process has exited.
func (t *tracker) run(p *process) {
	t.process.Store(p)
	ctx := p.lifetime()
	if _, err := p.log.await(ctx, func(state progress) bool { return state.consistent }); err == nil {
		go t.server.keepWrittenMark(ctx, p)
		t.Run(ctx)
	}
}

// askReplayed returns how far a standby has replayed, and lets the tracker follow.
func (t *tracker) askReplayed(ctx context.Context, conn *pgconn.PgConn) (wal.LSN, error) {
	text, err := firstValue(ctx, conn, "SELECT coalesce(pg_last_wal_replay_lsn(), '0/0')")
	if err != nil {
		return 0, err
	}
	replayed, err := wal.ParseLSN(text)
	t.Replayed(replayed)
	return replayed, err
}

// History implements damage.Server.
func (t *tracker) History() (wal.History, error) {
	files, err := t.server.listWAL()
	if err != nil {
		return wal.History{}, err
	}
	return t.server.readHistory(t.system, files.written)
}

// Flush implements damage.Server. The term's own connection may be the one that waits for the verdict.
func (t *tracker) Flush(ctx context.Context) wal.LSN {
	log := t.server.log.Load()
	if log == nil || log.tracker != t {
		return 0
	}
	flushed := log.stream.Written()
	select {
	case t.flushing <- struct{}{}:
		defer func() { <-t.flushing }()
		conn := keptConn{server: t.server}
		defer conn.close()
		end, _ := conn.position(ctx, log.term, flushLog)
		return max(flushed, end)
	case <-ctx.Done():
		return flushed
	}
}

// KeepWAL implements damage.Server. A standby's slot moves only as far as it has replayed.
func (t *tracker) KeepWAL(ctx context.Context, from wal.LSN) error {
	p := t.process.Load()
	if p == nil {
		return errNotRunning
	}
	if state, _ := p.log.current(); !state.readable && !state.writable {
		return errNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := t.server.connect(ctx, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = query(ctx, conn, keepFrom(trackerSlot, from))
	return err
}

// reserveWAL makes the slot before a standby gets any WAL, whose restartpoints could remove what the node
// has not read. A login may hang, and a new primary may be waiting, so after a moment that is left to Run.
func (t *tracker) reserveWAL(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, alarm.Period)
	defer cancel()
	_ = t.KeepWAL(ctx, 0)
}

// Listed implements damage.Server.
func (t *tracker) Listed(ctx context.Context, names ...string) (listed []string, err error) {
	byDatabase := map[string][]string{}
	for _, name := range names {
		database := t.server.databaseOf(name)
		byDatabase[database] = append(byDatabase[database], name)
	}
	for database, names := range byDatabase {
		some, err := t.server.listedIn(ctx, database, selectRelationFiles+finishedOnly, names)
		if err != nil {
			return nil, err
		}
		listed = append(listed, some...)
	}
	return listed, nil
}

// databaseOf returns the one whose catalog may list a file.
func (s *Server) databaseOf(name string) string {
	if strings.HasPrefix(name, "base/5/") { // its number since 15
		return "postgres"
	}
	return s.Database
}

// Condemn implements damage.Server.
func (t *tracker) Condemn(sign string) error { return t.server.condemn(sign) }

// Give implements damage.Server.
func (t *tracker) Give(name string) error { return t.server.give(path.Join(dataDir, name)) }
