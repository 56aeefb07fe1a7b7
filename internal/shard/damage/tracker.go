package damage

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/throttle"
	"github.com/sluicedb/sluice/internal/wal"
)

// Options describe a stopped server that is about to start.
type Options struct {
	bounds.Server
	Dir Dir
	// Copied says that a copy or a rewind has made the files, and Led that they were last a primary's.
	Copied, Led bool
	// Guarded says that its reads will be judged.
	Guarded bool
	// NeedsBounds makes it damage if the saved bounds have been lost, since other members have them. They once reached Bounded.
	NeedsBounds bool
	Bounded     wal.LSN
	// SaveBytes is how much WAL may pass between two savings.
	SaveBytes uint64
	// WatchesFiles asks for each file that goes from a primary to be judged. CheckUp looks for all of them, once it runs.
	WatchesFiles bool
	CheckUp      func(context.Context) (missing string, _ error)
	// Throttle, if set, holds back a scrub that somebody waits for.
	Throttle *throttle.Throttle
	// AskOthers, if set, returns the answers of those other members that give one soon. There are none to ask during a restore.
	AskOthers func(PageQuestion) (answers []wal.LSN, asked bool)
}

// Tracker lasts for one run of PostgreSQL. Its methods are safe for concurrent use.
type Tracker struct {
	options Options
	server  Server
	// data is the directory that the run began with.
	data *os.Root
	// resumed says that it was opened on a saved set of bounds.
	resumed bool
	// consistent says that no file is ahead of replay any more.
	consistent atomic.Bool
	busy       atomic.Bool
	hasGap     atomic.Bool
	// unsure says that unsureFile is there.
	unsure atomic.Bool
	// complete says that a checkup has found all files.
	complete atomic.Bool
	// replayed is a position that replay is known to have passed, and passed is the scanner's.
	replayed, passed atomic.Uint64
	journal          journal
	// removals is nil unless this is a primary whose files are watched.
	removals atomic.Pointer[removals]

	// Only Quick shares the lock.
	mu      sync.RWMutex
	control control
	files   replicate.Segments
	log     wal.Log
	// The set of bounds and its scanner are nil while nothing is tracked. They never take a record before PostgreSQL has applied it.
	set     *bounds.Set
	scanner *wal.Scanner
	// settled, if not zero, is a limit up to which the scanner has taken all that it can.
	settled wal.LSN
	// horizon is that of bounds.Marks.
	horizon wal.Position
	// own says that the history's last timeline is this member's, and leads that no other will follow.
	own, leads bool
	// inherits says that a copy has yet to take its source's set of bounds.
	inherits bool
	// refusal is the damage that the next record has shown.
	refusal error
	// hardship is what has kept the last scan from the WAL, if anything has.
	hardship error
	// short has, for files that were once too short, how many pages they had.
	short    map[bounds.File]int
	extended extended
}

// step is how much WAL is read before others may have the lock.
const step = 256 << 10

// OpenTracker goes on from what was saved, if that still applies.
func OpenTracker(server Server, options Options) (_ *Tracker, err error) {
	t := &Tracker{options: options, server: server, inherits: options.Copied, short: map[bounds.File]int{}}
	t.log = wal.Log{Version: options.Version, ReadAt: t.files.ReadAt}
	if t.data, err = options.Dir.Root.OpenRoot(options.Dir.Name); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	if t.control.file, err = t.data.Open(controlFile); err != nil {
		return nil, err
	}
	if t.files.Dir, err = t.data.Open("pg_wal"); err != nil {
		return nil, err
	}
	t.unsure.Store(options.AskOthers != nil && options.Dir.exists(unsureFile))
	if options.Copied { // and so its control file does not say yet where replay begins
		return t, t.removeSaved()
	}
	t.hasGap.Store(options.Dir.exists(gapFile))
	if err := t.findHistory(); IsHardship(err) {
		return nil, err
	} else if err != nil {
		return t, nil // recovery will say what is wrong
	}
	// Replay may soon remove the WAL before the redo point, and make files longer again.
	t.control.renew()
	if err := t.resume(); IsHardship(err) || errors.Is(err, ErrDamaged) {
		return nil, err
	}
	t.resumed = t.set != nil
	if err := t.reachRedo(); err != nil {
		return nil, err
	}
	if options.Guarded {
		t.foreseeAll()
	}
	t.measure(context.Background())
	t.own = options.Led // its last records may never have been inspected
	return t, nil
}

// Close returns once the Tracker writes no more.
func (t *Tracker) Close() {
	t.journal.close()
	t.removals.Load().close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files.Close()
	_, _, _ = t.files.Dir.Close(), t.control.file.Close(), t.data.Close()
	t.set, t.scanner, t.files.Dir = nil, nil, nil
}

// IsHardship tells the errors that say nothing of the files.
func IsHardship(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, errInDoubt) ||
		errors.Is(err, errUnanswered)
}

// begin takes on a set of bounds. It and the methods down to notePrepared need the lock.
func (t *Tracker) begin(set *bounds.Set, at wal.LSN) {
	t.set, t.scanner, t.settled = set, t.log.Scanner(at), 0
	t.passed.Store(uint64(at))
}

// findHistory takes the newest timeline, as recovery does.
func (t *Tracker) findHistory() error {
	if t.leads {
		return nil
	}
	history, err := t.server.History()
	if err == nil && history.Timeline != t.log.History.Timeline {
		t.setHistory(history)
	}
	return err
}

func (t *Tracker) setHistory(history wal.History) {
	if t.scanner != nil && !history.Contains(t.position()) {
		t.set, t.scanner = nil, nil
	}
	t.files.Close()
	t.log.History, t.files.History, t.own, t.settled = history, history, false, 0
	t.checkHorizon()
}

// checkHorizon drops what rests on records of an earlier run that the history has left behind.
func (t *Tracker) checkHorizon() {
	if t.set != nil && !t.horizon.Empty() && !t.log.History.Contains(t.horizon) {
		t.set.Abandon(t.log.History.ForkFrom(t.horizon))
		t.horizon = wal.Position{}
	}
}

func (t *Tracker) position() wal.Position {
	history, at := &t.log.History, t.scanner.At()
	return wal.Position{System: history.System, Timeline: history.TimelineAt(at - 1), LSN: at}
}

// scan notes the records that begin before until and end by limit. The log's end is a Fault.
func (t *Tracker) scan(until, limit wal.LSN) error {
	if t.scanner == nil || t.refusal != nil {
		return t.refusal
	}
	err := t.scanner.Scan(until, limit, t.note)
	t.passed.Store(uint64(t.scanner.At()))
	if t.hardship = nil; err != nil && !wal.IsFault(err) && IsHardship(err) {
		t.hardship = err
	}
	return err
}

func (t *Tracker) note(r *wal.Record) error {
	forks := t.log.History.Forks
	isOwn := t.own && len(forks) > 0 && r.Start >= forks[len(forks)-1].At
	if isOwn {
		if loss := t.set.JudgeRecord(r); loss != nil {
			t.refusal = t.server.Condemn(signOf(loss))
			return t.refusal
		}
	}
	if watcher := t.removals.Load(); watcher != nil && r.Manager == wal.SequenceManager {
		watcher.draws.logged(r)
	}
	if t.set.Note(r, !isOwn || !t.leads); isOwn && t.leads && !t.options.Alone {
		t.extended.note(r)
	}
	return nil
}

// applied returns a position by which a record must end for PostgreSQL to have applied it. A primary
// keeps a record's pages in its buffers until it has, so none of those is read before.
func (t *Tracker) applied() wal.LSN {
	if t.leads {
		return math.MaxUint64
	}
	if !t.consistent.Load() {
		return 0
	}
	if t.control.renew(); t.control.recovered.Timeline > t.log.History.Timeline {
		_ = t.findHistory() // it is tried again
	}
	beforeCurrent := max(t.control.recovered.LSN, 1) - 1
	return max(beforeCurrent, t.control.Redo, wal.LSN(t.replayed.Load()))
}

// reachRedo begins anew at the latest checkpoint, if the WAL that leads there cannot be had.
func (t *Tracker) reachRedo() error {
	redo := t.control.Redo
	if t.files.Dir == nil || t.scanner != nil && t.scanner.At() >= wal.EndBefore(redo) {
		return nil
	}
	err := t.findHistory()
	if err == nil {
		err = t.scan(redo, redo)
	}
	if err != nil && !wal.IsFault(err) {
		return err
	}
	if err != nil {
		slog.Warn("forgetting which pages have been written, since the WAL has a gap", "error", err)
		t.noteGap()
	}
	if err != nil || t.scanner == nil {
		t.begin(bounds.New(t.options.Server, redo), redo)
		t.notePrepared()
		t.noteUnsure()
	}
	return nil
}

// notePrepared takes the only transactions that can have written before a set of bounds began, and yet commit after this member's promotion.
func (t *Tracker) notePrepared() {
	states, _ := fs.Glob(t.data.FS(), "pg_twophase/*")
	for _, name := range states {
		state, _ := t.data.ReadFile(name) // it may just have ended
		wal.EachPrepared(state, t.set.Unfinished.Add)
	}
}

// lockCaughtUp notes all that PostgreSQL has applied, and lets others have the lock meanwhile.
func (t *Tracker) lockCaughtUp() { t.lockAfter(math.MaxInt) }

// lockAfter does the same, but a standby's Tracker takes only so many steps.
func (t *Tracker) lockAfter(steps int) {
	for t.mu.Lock(); t.scanner != nil && (steps > 0 || t.leads); t.mu.Lock() {
		steps--
		if t.takeStep() {
			return
		}
		t.mu.Unlock()
	}
}

// takeStep needs the lock, and a scanner.
func (t *Tracker) takeStep() (isLast bool) {
	until, limit := t.scanner.At()+step, t.applied()
	if t.leadsAndHasAll() || t.hardship == nil && limit == t.settled {
		return true
	}
	err := t.scan(until, limit)
	if isLast = err != nil || t.scanner == nil || t.scanner.At() < until; isLast && err == nil && !t.leads {
		t.settled = limit
	}
	return isLast
}

// leadsAndHasAll reports whether a primary has written no record that is not noted. It changes nothing, so the lock may be shared.
func (t *Tracker) leadsAndHasAll() bool {
	return t.leads && t.scanner != nil && t.hardship == nil && t.files.IsBlank(t.scanner.At())
}

// Consistent tells the Tracker that PostgreSQL has reached a consistent state.
func (t *Tracker) Consistent() { t.consistent.Store(true) }

// Replayed takes a position that a consistent standby has replayed.
func (t *Tracker) Replayed(end wal.LSN) {
	t.Consistent()
	for known := t.replayed.Load(); known < uint64(end) && !t.replayed.CompareAndSwap(known, uint64(end)); {
		known = t.replayed.Load()
	}
}

// CatchUp goes on to the newest timeline, the latest checkpoint and the last record that is applied.
func (t *Tracker) CatchUp() error {
	if !t.consistent.Load() {
		return nil
	}
	t.lockCaughtUp()
	t.control.renew()
	var err error
	if isBehind := t.scanner == nil || t.scanner.At() < wal.LSN(t.replayed.Load()); isBehind {
		err = t.findHistory()
	}
	if err == nil && t.inherits && t.files.Dir != nil {
		t.inherits = false
		_ = t.resume() // it has said what it has lost
	}
	if err == nil {
		err = t.reachRedo()
	}
	t.mu.Unlock()
	t.lockCaughtUp()
	t.mu.Unlock()
	return err
}

// Lead takes the history of a member that has just been promoted.
func (t *Tracker) Lead(history wal.History) {
	_ = t.CatchUp() // so that no read has to wait for a long replay's records
	t.mu.Lock()
	t.setHistory(history)
	t.own, t.leads = true, true
	t.mu.Unlock()
	t.Consistent()
	_ = t.CatchUp() // Run tries again
}

// WatchFiles judges each file that goes from a primary, until ctx ends with its PostgreSQL. One for which it fails must not serve.
func (t *Tracker) WatchFiles(ctx context.Context) error {
	if !t.options.WatchesFiles {
		return nil
	}
	r, err := watchRemovals(t)
	if err == nil {
		t.removals.Store(r)
		go r.run(ctx)
	}
	return err
}

// Inspect is replicate.Primary's. A Fault is for the caller's own reader to find.
func (t *Tracker) Inspect(end, flushed wal.LSN) error {
	err := t.removals.Load().await()
	if err == nil && uint64(end) > t.passed.Load() {
		t.mu.Lock()
		err = t.scan(end, flushed)
		t.mu.Unlock()
	}
	if err != nil && !wal.IsFault(err) {
		return err
	}
	return t.judgeExtended()
}

// KeepsFiles reports that no file which PostgreSQL needs has gone before the call.
func (t *Tracker) KeepsFiles() bool {
	r := t.removals.Load()
	return r == nil || r.look() == nil
}

// FoundAllFiles takes a checkup's result.
func (t *Tracker) FoundAllFiles() { t.complete.Store(true) }

// OwesCheckup reports whether the log's end may have a handler's doing: a primary's node can die before it has judged a removal.
func (t *Tracker) OwesCheckup() bool {
	return t.options.WatchesFiles && t.options.Led && !t.complete.Load()
}

// SuspectsLog reports whether a primary's last records may stem from damage that no read has shown.
func (t *Tracker) SuspectsLog(ctx context.Context) (suspects bool) {
	t.withSet(func() { suspects = t.refusal != nil })
	return suspects || len(t.measure(ctx)) > 0
}

// OpenAtCheckpoint returns transactions that had written and not ended at some point of the log between two positions.
func (t *Tracker) OpenAtCheckpoint(from, to wal.LSN) wal.Xids {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.set == nil || t.set.Unfinished.Checkpoint < from || t.set.Unfinished.Checkpoint >= to {
		return nil
	}
	return t.set.Unfinished.AtCheckpoint
}
