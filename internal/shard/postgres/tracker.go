package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	writesFile = dataDir + "/sluice_writes"
	// trackerSlot keeps the WAL that the saved writes do not cover, also while the node is stalled.
	trackerSlot = "tracker"
	// historyTime is how seldom a standby that finds no more WAL looks for another timeline.
	historyTime = 5 * time.Second
)

// tracker reads all the WAL of one run of PostgreSQL, and keeps its writes. In a shard of one it never begins.
type tracker struct {
	server *Server
	system uint64
	// moved wakes the saving.
	moved chan struct{}
	// passed is the scanner's position.
	passed atomic.Uint64
	// savedRedo is that of the saved writes.
	savedRedo atomic.Uint64

	mu sync.Mutex
	writes
	files replicate.Segments
	log   wal.Log
	// scanner is nil while nothing is tracked. It has seen all records since began.
	scanner *wal.Scanner
	began   wal.LSN
	// own says that the history's last timeline is this member's, and leads that no other will follow.
	own, leads bool
	// refusal is the damage that the next record has shown.
	refusal error
	// short has, for files that were once too short, the chunks in which that was so.
	short map[place]int
}

// savedWrites cover the log up to At.
type savedWrites struct {
	Writes writes
	At     wal.Position
}

// newTracker takes a stopped server's control file, and goes on from what was saved if that still applies.
func (s *Server) newTracker(c control) (*tracker, error) {
	t := &tracker{server: s, moved: make(chan struct{}, 1), short: map[place]int{}}
	t.system, _ = strconv.ParseUint(c["Database system identifier"], 10, 64)
	t.log = wal.Log{Version: s.Install.Version, ReadAt: t.files.ReadAt}
	if !s.Replicated || s.exists(labelFile) {
		return t, s.root.RemoveAll(writesFile) // a copy or a rewind has brought another member's
	}
	redo, err := s.redo()
	if err != nil {
		return nil, err
	}
	var saved savedWrites
	text, err := s.root.ReadFile(writesFile)
	if isHardship(err) {
		return nil, err
	}
	defer t.closeFiles()
	if err := t.findHistory(); isHardship(err) {
		return nil, err
	} else if err != nil {
		return t, nil // recovery will say what is wrong
	}
	// Replay may soon remove the WAL before redo, and make files longer again.
	if unseal(text, &saved) {
		if err := t.resume(saved, redo); isHardship(err) {
			return nil, err
		}
	}
	if err := t.reachRedo(redo); err != nil {
		return nil, err
	}
	t.noteShortFiles()
	t.own = s.led // its last records may never have been inspected
	return t, nil
}

// isHardship tells the errors that say nothing of the files.
func isHardship(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// closeFiles leaves the tracker usable.
func (t *tracker) closeFiles() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files.Close(); t.files.Dir != nil {
		_ = t.files.Dir.Close()
		t.files.Dir = nil
	}
}

// begin forgets everything. It and the methods down to reachRedo need the lock.
func (t *tracker) begin(at wal.LSN) {
	t.writes = writes{Relations: map[wal.Relation]*relationWrites{}}
	t.scanner, t.began = t.log.Scanner(at), at
	t.passed.Store(uint64(at))
}

// resume takes on saved writes, if they are of this history and the WAL leads from them to the latest checkpoint's redo point.
func (t *tracker) resume(saved savedWrites, redo wal.LSN) error {
	if saved.At.LSN = min(saved.At.LSN, redo); saved.Writes.Redo > redo || !t.log.History.Contains(saved.At) {
		return nil
	}
	writes, scanner, began, passed := t.writes, t.scanner, t.began, t.passed.Load()
	t.begin(saved.At.LSN)
	maps.Copy(t.Relations, saved.Writes.Relations)
	t.Unfinished = saved.Writes.Unfinished.clone()
	t.settle(saved.At.LSN)
	t.forgetFresh()
	err := t.scan(redo, math.MaxUint64)
	if err != nil {
		slog.Warn("cannot go on from what was known of the written pages", "error", err)
		t.writes, t.scanner, t.began = writes, scanner, began
		t.passed.Store(passed)
	}
	return err
}

// findHistory takes the newest timeline that has any WAL, as recovery does.
func (t *tracker) findHistory() error {
	if t.leads {
		return nil
	}
	files, err := t.server.listWAL()
	if err != nil || files.written == t.log.History.Timeline {
		return err
	}
	history, err := t.server.readHistory(t.system, files.written)
	if err == nil {
		t.setHistory(history)
	}
	return err
}

func (t *tracker) setHistory(history wal.History) {
	if t.scanner != nil && !history.Contains(t.position()) {
		t.scanner = nil // it has read records that replay has not
	}
	t.files.Close()
	t.log.History, t.files.History, t.own = history, history, false
}

func (t *tracker) position() wal.Position {
	return wal.Position{System: t.system, Timeline: t.log.History.Timeline, LSN: t.scanner.At()}
}

// scan reads on to a position, or to the log's end, which is a Fault.
func (t *tracker) scan(until, limit wal.LSN) (err error) {
	if t.scanner == nil || t.refusal != nil {
		return t.refusal
	}
	if t.files.Dir == nil {
		if t.files.Dir, err = t.server.root.Open(walDir); err != nil {
			return err
		}
	}
	err = t.scanner.Scan(until, limit, t.visit)
	t.passed.Store(uint64(t.scanner.At()))
	return err
}

func (t *tracker) visit(r *wal.Record) error {
	if forks := t.log.History.Forks; t.own && len(forks) > 0 && r.Start >= forks[len(forks)-1].At {
		if name, block, found := t.contradicted(r, t.log.Version); found {
			file, first := place{name, block / chunkPages}.file()
			t.refusal = t.server.condemn(fmt.Sprintf("%spage %d of %s, as its write at %s shows", hollowSign, first+block%chunkPages, file, r.Start))
			return t.refusal
		}
	}
	t.note(r, t.log.Version)
	return nil
}

// reachRedo settles all before a checkpoint's redo point. If that WAL cannot be had, it begins anew there.
func (t *tracker) reachRedo(redo wal.LSN) error {
	if t.scanner == nil || t.scanner.At() < redo {
		err := t.findHistory()
		if err == nil {
			err = t.scan(redo, math.MaxUint64)
		}
		if err != nil && !isFault(err) {
			return err
		}
		// A rewind's first restartpoint may overtake it, but then its source's knowledge is still to come.
		if err != nil && t.server.inherited.Load() == nil {
			slog.Warn("forgetting which pages have been written, since the WAL has a gap", "error", err)
		}
		if err != nil || t.scanner == nil {
			t.begin(redo)
		}
	}
	if redo > t.Redo {
		t.settle(redo)
	}
	return nil
}

func isFault(err error) bool {
	_, is := errors.AsType[*wal.Fault](err)
	return is
}

// catchUp reads all the WAL that there is now, and lets others have the lock meanwhile.
func (t *tracker) catchUp(ctx context.Context) {
	const step = 256 << 10
	for err := error(nil); err == nil && ctx.Err() == nil; {
		t.mu.Lock()
		if err = t.scan(wal.LSN(t.passed.Load())+step, math.MaxUint64); t.scanner == nil {
			err = errNotRunning
		}
		t.mu.Unlock()
	}
}

// renew goes on to the newest timeline and the latest checkpoint.
func (t *tracker) renew(lookForTimeline bool) error {
	redo, err := t.server.redo()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && lookForTimeline {
		err = t.findHistory()
	}
	if err != nil {
		return err
	}
	// A copy's files hold what its source's did once it has passed the same checkpoint.
	if source := t.server.inherited.Load(); source != nil && source.Writes.Redo <= redo && t.findHistory() == nil &&
		t.server.inherited.CompareAndSwap(source, nil) {
		_ = t.resume(*source, redo)
		t.savedRedo.Store(0)
	}
	return t.reachRedo(redo)
}

// run returns when the process has exited.
func (t *tracker) run(p *process) {
	if !t.server.Replicated {
		return
	}
	ctx := p.lifetime()
	defer t.closeFiles()
	// Until then the control file of a copy does not say where replay begins.
	if _, err := p.log.await(ctx, func(state progress) bool { return state.consistent || t.passed.Load() != 0 }); err != nil {
		return
	}
	go t.keep(ctx, p)
	var nextLook time.Duration
	for ctx.Err() == nil {
		look := alarm.Now() >= nextLook
		if look {
			nextLook = alarm.Now() + historyTime
		}
		t.catchUp(ctx)
		_ = t.renew(look) // it is tried again
		t.wake()
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
		}
	}
}

// keep saves the writes after each checkpoint, and before the WAL that PostgreSQL keeps anyway would not be enough.
func (t *tracker) keep(ctx context.Context, p *process) {
	interval := wal.LSN(t.server.maxWALMB()) << 20 / 8
	var savedAt, keptFrom wal.LSN
	for {
		select {
		case <-t.moved:
		case <-ctx.Done():
			return
		}
		t.server.markWritten(p)
		var saved savedWrites
		t.mu.Lock()
		if t.scanner != nil && (uint64(t.Redo) != t.savedRedo.Load() || t.scanner.At() >= savedAt+interval) {
			saved = savedWrites{t.clone(), t.position()}
		}
		t.mu.Unlock()
		if !saved.At.Empty() && t.server.saveSealed(p, writesFile, saved, true) == nil {
			savedAt = saved.At.LSN
			t.savedRedo.Store(uint64(saved.Writes.Redo))
		}
		needed := savedAt
		if source := t.server.inherited.Load(); source != nil {
			needed = min(needed, source.At.LSN)
		}
		if state, _ := p.log.current(); keptFrom != needed && (state.readable || state.writable) && t.server.keepWAL(ctx, needed) == nil {
			keptFrom = needed
		}
	}
}

// awaitSaved returns once the saved writes reach the latest checkpoint, or after a moment.
func (t *tracker) awaitSaved(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	redo, _ := t.server.redo()
	_ = t.renew(false)
	t.wake()
	_ = poll(ctx, func() (bool, error) { return !t.server.Replicated || t.savedRedo.Load() >= uint64(redo), nil })
}

func (t *tracker) wake() {
	select {
	case t.moved <- struct{}{}:
	default:
	}
}

// reserveWAL makes the tracker's slot before a standby gets any WAL, whose restartpoints could remove what the node
// has not read. A login may hang, and a new primary may be waiting, so after a moment that is left to the tracker.
func (s *Server) reserveWAL(ctx context.Context, p *process) {
	ctx, cancel := context.WithTimeout(ctx, alarm.Period)
	defer cancel()
	if state, _ := p.log.current(); state.readable && s.Replicated {
		_ = s.keepWAL(ctx, 0)
	}
}

// keepWAL moves the tracker's slot, as far as a standby has replayed.
func (s *Server) keepWAL(ctx context.Context, from wal.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := s.connect(ctx, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = query(ctx, conn, keepFrom(trackerSlot, from))
	return err
}

// lead takes the history of a member that has just been promoted.
func (t *tracker) lead(history wal.History) {
	if !t.server.Replicated {
		return
	}
	t.mu.Lock()
	t.setHistory(history)
	t.own, t.leads = true, true
	t.mu.Unlock()
	_ = t.renew(false) // run tries again
}

// inspect is replicate.Primary's Inspect. A Fault is for the caller's own reader to find.
func (t *tracker) inspect(end, flushed wal.LSN) error {
	if !t.server.Replicated || uint64(end) <= t.passed.Load() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.scan(end, flushed); !isFault(err) {
		return err
	}
	return nil
}

// settled returns what a chunk must hold on the disk. That lasts as long as the mark is the same.
func (t *tracker) settled(at place) (_ owedPages, mark wal.LSN) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.Relations[at.Relation]
	if t.scanner == nil || r == nil || at.index >= len(r.Chunks) {
		return owedPages{}, 0
	}
	return r.Chunks[at.index].owed(), max(r.cut, t.began)
}

// openAtCheckpoint returns transactions that had written and not ended at some point of the log between two positions.
func (t *tracker) openAtCheckpoint(from, to wal.LSN) xids {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := t.Unfinished.Checkpoint; t.scanner == nil || at < from || at >= to {
		return nil
	}
	return t.Unfinished.AtCheckpoint
}

// noteFilled takes what the scrub has read since redo was the latest checkpoint's.
func (t *tracker) noteFilled(at place, filled uint64, redo wal.LSN) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if filled != 0 && t.scanner != nil && t.began <= redo && redo <= t.Redo {
		t.writes.noteFilled(at, filled, redo)
	}
}
