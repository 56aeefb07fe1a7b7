package postgres

import (
	"cmp"
	"context"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// trackerSlot keeps the WAL that the saved bounds do not cover, also while the node is stalled.
const trackerSlot = "tracker"

// search is the search for damage during one run of PostgreSQL. It is the damage.Server of its parts.
type search struct {
	server  *soundness
	system  uint64
	extents *damage.Extents
	tracker *damage.Tracker
	// scrub is nil until a Fence has ended.
	scrub     atomic.Pointer[damage.Scrub]
	inventory atomic.Pointer[damage.Inventory]
	// process is nil until that has started.
	process atomic.Pointer[process]
	// asking admits one query at a time, since its login may meet the same damage and ask for another.
	asking chan struct{}
}

func (s *storage) data() damage.Dir {
	write := func(name, text string) error { return s.write(name, text, true) }
	return damage.Dir{Root: s.root, File: s.dir, Name: dataDir, Write: write, Give: s.give}
}

func (s *storage) redo() (wal.LSN, error) { return s.data().Redo() }

// openSearch takes a stopped server's control file, before anything has changed its files.
func (s *soundness) openSearch(ctx context.Context, c control) error {
	s.closeSearch()
	t := &search{server: s, asking: make(chan struct{}, 1)}
	t.system, _ = strconv.ParseUint(c["Database system identifier"], 10, 64)
	nextOID, err := strconv.ParseUint(c["Latest checkpoint's NextOID"], 10, 32)
	if err != nil {
		return err
	}
	s.search = t
	t.extents, err = damage.OpenExtents(ctx, t, s.data(), damage.Start{
		Copied: s.exists(labelFile), Deposed: s.Replicated && c.ledLast(), NextOID: uint32(nextOID),
		ScanReplay: func(visit func(*wal.Record)) error { return s.scanReplay(c, visit) },
	})
	return err
}

// closeSearch takes a stopped server. Its tracker has had to outlast it, to inspect the last of its WAL.
func (s *soundness) closeSearch() {
	t := s.search
	if t == nil {
		return
	}
	s.search = nil
	if t.extents.Close(); t.tracker != nil {
		t.tracker.Close()
	}
}

// prepare comes last before the start.
func (t *search) prepare(ctx context.Context, c control) error {
	s := t.server
	// Without the checkpoint, which older releases of pg_rewind leave to be streamed, the inventory covers nothing.
	start, _ := s.startingCheckpoint(ctx, c)
	files, err := t.extents.Inventory(cmp.Or(start.oldestRunning, uint32(start.nextXid)))
	if err != nil {
		return err
	}
	t.inventory.Store(&files)
	guard, _ := s.Guard()
	logsHints, replaysThem := s.Replicated || c.hasChecksums(), s.Install.Version > 15 || s.Install.Minor >= 2
	t.tracker, err = damage.OpenTracker(t, damage.Options{
		Server: bounds.Server{Version: s.Install.Version, HasChecksums: c.hasChecksums(), DatesVisible: logsHints && replaysThem, Alone: !s.Replicated},
		Dir:    s.data(), Copied: s.exists(labelFile), Led: s.led, Guarded: guard == GuardOn,
		SaveBytes: uint64(s.maxWALMB()) << 20 / 8, WatchesFiles: s.watchesFiles(), CheckUp: s.checkUp,
		NeedsBounds: s.NeedsBounds, Bounded: t.extents.Bounded(), AskOthers: s.AskOthers, Throttle: s.Throttle,
	})
	return err
}

// run returns when the process has exited.
func (t *search) run(p *process) {
	ctx := p.lifetime()
	if _, err := p.log.await(ctx, func(state progress) bool { return state.consistent }); err != nil {
		return
	}
	go t.tracker.Run(ctx)
	for seen := -1; ; {
		state, err := p.log.await(ctx, func(state progress) bool { return state.checkpoints > seen })
		if err != nil {
			return
		}
		seen = state.checkpoints
		t.extents.NoteBounded(t.tracker.Saved())
		saving, _ := chore.Begin(ctx)
		if err := t.extents.Save(saving); err != nil && ctx.Err() == nil {
			slog.Warn("cannot save the sizes of PostgreSQL's files", "error", err)
		}
	}
}

// startScrub takes a fenced standby.
func (t *search) startScrub(ctx context.Context, p *process) {
	if t.scrub.Load() == nil {
		t.scrub.Store(damage.StartScrub(ctx, p.lifetime(), t.tracker, t.extents, !t.server.scrubbed))
		t.server.scrubbed = true
	}
}

// check looks for lost and cut files. It returns one that is missing, if there is one.
func (t *search) check(ctx context.Context) (missing string, err error) {
	conn, err := t.Connect(ctx, true)
	if conn == nil {
		return "", err
	}
	defer conn.Close(ctx)
	now, lost, err := t.server.data().FindLosses(ctx, conn, *t.inventory.Load())
	if err != nil {
		return "", err
	}
	if lost.Hollow != "" {
		return "", t.Condemn(damage.LostSign + lost.Hollow)
	}
	if err := t.extents.Check(ctx, conn); err != nil {
		return "", err
	}
	if _, err := t.askReplayed(ctx, conn); err != nil {
		return "", err
	}
	if err := t.tracker.CheckLengths(ctx); err != nil {
		return "", err
	}
	t.inventory.Store(&now)
	return lost.Missing, nil
}

// askReplayed returns how far a standby has replayed, and lets the tracker follow.
func (t *search) askReplayed(ctx context.Context, conn *pgconn.PgConn) (wal.LSN, error) {
	text, err := firstValue(ctx, conn, "SELECT coalesce(pg_last_wal_replay_lsn(), '0/0')")
	if err != nil {
		return 0, err
	}
	replayed, err := wal.ParseLSN(text)
	t.tracker.Replayed(replayed)
	return replayed, err
}

// History implements damage.Server.
func (t *search) History() (wal.History, error) {
	files, err := t.server.listWAL()
	if err != nil {
		return wal.History{}, err
	}
	return t.server.readHistory(t.system, files.written)
}

// askAside runs a query for a read that waits. The term's own connections may be among those that do.
func (t *search) askAside(ctx context.Context, sql string) (string, error) {
	select {
	case t.asking <- struct{}{}:
		defer func() { <-t.asking }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	conn, err := t.server.connect(ctx, "")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if !t.Running() {
		return "", errNotRunning
	}
	return firstValue(ctx, conn, sql)
}

// Flush implements damage.Server.
func (t *search) Flush(ctx context.Context) wal.LSN {
	log := t.server.log.Load()
	if log == nil || log.tracker != t.tracker {
		return 0
	}
	text, _ := t.askAside(ctx, flushLog+"SELECT pg_current_wal_flush_lsn()")
	flushed, _ := wal.ParseLSN(text)
	return max(flushed, log.stream.Written())
}

// Transactions implements damage.Server. A snapshot leaves out vacuum's.
func (t *search) Transactions(ctx context.Context) (_ wal.Running, flushed wal.LSN, err error) {
	text, err := t.askAside(ctx, `SELECT array_to_string(pg_snapshot_xmax(s)::xid || ARRAY(SELECT pg_snapshot_xip(s)::xid) ||
		ARRAY(SELECT backend_xid FROM pg_stat_get_activity(NULL)), ' ') || ';' || pg_logical_emit_message(true, 'sluice', '')
		FROM pg_current_snapshot() s`)
	if err != nil {
		return wal.Running{}, 0, err
	}
	list, position, _ := strings.Cut(text, ";")
	var xids []uint32
	for field := range strings.FieldsSeq(list) {
		xid, _ := strconv.ParseUint(field, 10, 32)
		xids = append(xids, uint32(xid))
	}
	flushed, err = wal.ParseLSN(position)
	return wal.Running{Next: xids[0], Listed: xids[1:], Overflowed: true}, flushed, err
}

// OldestNeeded implements damage.Server. Its own snapshot stands for the prepared transactions.
func (t *search) OldestNeeded(ctx context.Context) (uint32, error) {
	text, err := t.askAside(ctx, "SELECT backend_xmin FROM pg_stat_get_activity(NULL) ORDER BY age(backend_xmin) DESC NULLS LAST LIMIT 1")
	xid, _ := strconv.ParseUint(text, 10, 32)
	return uint32(xid), err
}

// SecureWAL implements damage.Server.
func (t *search) SecureWAL(ctx context.Context) (err error) {
	if log := t.server.log.Load(); log != nil && t.server.Replicated {
		_, err = log.Flush(ctx)
	}
	return err
}

// KeepWAL implements damage.Server. A standby's slot moves only as far as it has replayed.
func (t *search) KeepWAL(ctx context.Context, from wal.LSN) error {
	return t.keepWAL(ctx, trackerSlot, from)
}

func (t *search) keepWAL(ctx context.Context, slot string, from wal.LSN) error {
	return t.tendSlots(ctx, keepFrom(slot, from))
}

func (t *search) tendSlots(ctx context.Context, statements string) error {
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
	_, err = query(ctx, conn, statements)
	return err
}

// reserveWAL makes the slot before a member gets or writes any WAL, since checkpoints could remove what the node
// has not read. A login may hang, and an election may be waiting, so after a moment that is left to Run.
func (t *search) reserveWAL(ctx context.Context) {
	if t.server.exists(slotDir + "/" + trackerSlot) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, alarm.Period)
	defer cancel()
	_ = t.KeepWAL(ctx, 0)
}

// SearchWAL implements damage.Server.
func (t *search) SearchWAL(ctx context.Context, since wal.LSN, options []string, found func(string) bool) (bool, error) {
	return t.server.searchWAL(ctx, since, options, found)
}

// Running implements damage.Server.
func (t *search) Running() bool {
	p := t.process.Load()
	return p != nil && t.server.running.Load() == p
}

// Connect implements damage.Server.
func (t *search) Connect(ctx context.Context, clients bool) (*pgconn.PgConn, error) {
	if !clients {
		return t.server.connect(ctx, "")
	}
	conn, err := t.server.connectTo(ctx, t.server.Database, "")
	if lacksDatabase(err) {
		return nil, nil
	}
	return conn, err
}

// NoteDamage implements damage.Server.
func (t *search) NoteDamage(sign string) { t.process.Load().log.noteDamage(sign) }

// IsDamaged implements damage.Server.
func (t *search) IsDamaged() bool { return t.server.Damage() != nil }

// Condemn implements damage.Server.
func (t *search) Condemn(sign string) error { return t.server.condemn(sign) }
