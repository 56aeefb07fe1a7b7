package damage

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// JournalFile holds the set of bounds, and SourceFile that of a copy's or a rewind's source until the first has been written.
	JournalFile = "sluice_bounds"
	SourceFile  = JournalFile + "_source"
	// PostgreSQL's copies skip files with newJournalFile's prefix.
	newJournalFile = "pgsql_tmp." + JournalFile
	// Release 0.3.0 wrote these. What its scrub saw says too little of truncations, and is learned again.
	notesFile, scrubNotesFile = "sluice_writes", "sluice_pages"

	// retryTime follows a failure, since the next saving writes the whole set of bounds.
	retryTime = 5 * time.Second
	// slackBytes may lie in a journal beyond twice its set's size, before a new one replaces it.
	slackBytes = 1 << 20
)

var errClosed = errors.New("nothing is tracked")

// journal is the state of JournalFile. Its lock comes before the Tracker's.
type journal struct {
	mu     sync.Mutex
	closed bool
	// at and redo are the set's position and the latest checkpoint's at the last saving.
	at, redo wal.LSN

	// holds is the set of bounds whose next frame belongs at size, if there is one. These two need only the Tracker's lock.
	holds *bounds.Set
	size  int64
}

func (j *journal) close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closed = true
}

// Run follows and saves until ctx ends. It takes a server that is consistent.
func (t *Tracker) Run(ctx context.Context) {
	t.Consistent()
	go t.keep(ctx)
	var load walLoad
	for ok := true; ok; ok = nextPulse(ctx) {
		_ = t.CatchUp() // it is tried again
		t.busy.Store(load.note(wal.LSN(t.passed.Load())))
	}
}

func nextPulse(ctx context.Context) bool {
	select {
	case <-alarm.Pulse():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// keep saves after each checkpoint, and before the WAL that PostgreSQL keeps anyway would not be enough.
func (t *Tracker) keep(ctx context.Context) {
	_ = t.CatchUp()
	var kept wal.LSN
	for ok := true; ok; ok = nextPulse(ctx) {
		saved, err := t.save(wal.LSN(t.options.SaveBytes))
		if err != nil && !errors.Is(err, errClosed) && ctx.Err() == nil {
			slog.Warn("cannot save which pages have been written", "error", err)
			alarm.Sleep(ctx, retryTime)
		}
		if saved != kept && t.server.KeepWAL(ctx, saved) == nil {
			kept = saved
		}
	}
}

// Save returns once JournalFile holds all that PostgreSQL has applied.
func (t *Tracker) Save() error {
	err := t.CatchUp()
	if err == nil {
		_, err = t.save(0)
	}
	return err
}

// save does nothing if there has been no checkpoint and less WAL than interval. It returns how far the journal reaches.
func (t *Tracker) save(interval wal.LSN) (wal.LSN, error) {
	j := &t.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	t.mu.Lock()
	set, redo := t.set, t.control.Redo
	if j.closed || set == nil {
		t.mu.Unlock()
		return j.at, errClosed
	}
	if redo == j.redo && t.scanner.At() < j.at+interval {
		t.mu.Unlock()
		return j.at, nil
	}
	name, size := JournalFile, j.size
	if j.holds != set || size > 2*set.Size()+slackBytes {
		name, size = newJournalFile, 0
		set.BeginJournal()
	}
	j.holds = nil // until it has succeeded
	t.mu.Unlock()

	size, at, err := t.appendFrames(set, name, size)
	if name == newJournalFile {
		err = t.replaceJournal(err)
	}
	if err == nil {
		j.at, j.redo = at, redo
		t.withSet(func() { j.holds, j.size = set, size })
	}
	return j.at, err
}

// appendFrames writes a set's changes after the first bytes of a file. PostgreSQL's reads wait only while a frame is made.
func (t *Tracker) appendFrames(set *bounds.Set, name string, size int64) (_ int64, at wal.LSN, err error) {
	file, err := t.data.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() < size {
		return 0, 0, errors.Join(err, errors.New(name+" has been cut"), t.data.Remove(name))
	}
	err = file.Truncate(size)
	var frame []byte
	for whole := false; !whole && err == nil; size += int64(len(frame)) {
		err = errClosed
		t.withSet(func() {
			if t.set == set {
				frame, whole = set.AppendFrame(frame[:0], bounds.Marks{Noted: t.position(), Horizon: t.horizon})
				at, err = t.scanner.At(), nil
			}
		})
		if err == nil {
			_, err = file.WriteAt(frame, size)
		}
	}
	if err == nil {
		err = file.Sync()
	}
	return size, at, err
}

// replaceJournal takes the outcome of writing newJournalFile.
func (t *Tracker) replaceJournal(failure error) error {
	data := t.data
	if failure == nil {
		failure = t.options.Dir.Give(t.options.Dir.path(newJournalFile))
	}
	if failure != nil {
		return errors.Join(failure, data.RemoveAll(newJournalFile))
	}
	if err := data.Rename(newJournalFile, JournalFile); err != nil {
		return err
	}
	return t.remove(SourceFile, notesFile, scrubNotesFile)
}

// removeSaved drops what a rewind has left, or a copy has brought as it was being written.
func (t *Tracker) removeSaved() error {
	return t.remove(JournalFile, gapFile, notesFile, scrubNotesFile)
}

func (t *Tracker) remove(names ...string) error {
	dir, err := t.data.Open(".")
	if err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, t.data.RemoveAll(name))
	}
	return errors.Join(err, dir.Sync(), dir.Close())
}

// resume takes on a saved set of bounds, if it is of this history and the WAL leads from it to the redo point. It needs the lock.
func (t *Tracker) resume() error {
	set, marks, err := t.load()
	if t.hasLostBounds(marks, err) {
		return fmt.Errorf("%w: it has lost %s, and cannot tell what else", ErrDamaged, JournalFile)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return t.forget(err)
	}
	return t.goOnFrom(set, marks)
}

// goOnFrom takes a set of bounds that was just loaded. It and forget need the lock.
func (t *Tracker) goOnFrom(set *bounds.Set, marks bounds.Marks) error {
	from := marks.Noted
	if from.LSN = min(from.LSN, t.control.Redo); !t.log.History.Contains(from) {
		return t.forget(errors.New("it is of another history"))
	}
	set.RollBack(from.LSN)
	t.begin(set, from.LSN)
	// Both lie on the way to the same history, or else one is dropped.
	for _, horizon := range []wal.Position{marks.Horizon, marks.Noted} {
		earlier := t.horizon
		t.horizon = horizon
		if t.checkHorizon(); earlier.LSN > t.horizon.LSN {
			t.horizon = earlier
		}
	}
	if err := t.scan(t.control.Redo, t.control.Redo); err != nil {
		return t.forget(err)
	}
	return nil
}

// forget drops the set of bounds, and returns the reason.
func (t *Tracker) forget(reason error) error {
	slog.Warn("cannot go on from what was known of the written pages", "error", reason)
	t.set, t.scanner, t.horizon = nil, nil, wal.Position{}
	if startFails := IsHardship(reason) && !t.options.Copied; !startFails {
		t.noteGap()
	}
	return reason
}

// hasLostBounds takes the outcome of load. A journal gets its name only once it is whole, so no crash leaves one that is not.
func (t *Tracker) hasLostBounds(marks bounds.Marks, err error) bool {
	if !t.options.NeedsBounds || t.options.Copied || IsHardship(err) {
		return false
	}
	if _, missing := t.data.Stat(JournalFile); err != nil && missing == nil {
		return true
	}
	return marks.Noted.LSN < t.options.Bounded
}

// Saved returns a position that JournalFile reaches from now on, or zero.
func (t *Tracker) Saved() wal.LSN {
	t.journal.mu.Lock()
	defer t.journal.mu.Unlock()
	return min(t.journal.at, t.journal.redo)
}

// load prefers an earlier release's notes, since that release may have copied another member's journal and never kept it up.
func (t *Tracker) load() (*bounds.Set, bounds.Marks, error) {
	var notes bounds.Notes
	if sealed, err := t.data.ReadFile(notesFile); IsHardship(err) || Unseal(sealed, &notes) {
		return notes.Set(t.options.Server), bounds.Marks{Noted: notes.At}, err
	}
	file, err := t.data.Open(JournalFile)
	inherits := errors.Is(err, fs.ErrNotExist)
	if inherits {
		file, err = t.data.Open(SourceFile)
	}
	if err != nil {
		return nil, bounds.Marks{}, err
	}
	defer file.Close()
	set, marks, size, err := bounds.Load(t.options.Server, file)
	if err == nil && inherits {
		set.Inherit()
	} else if err == nil {
		t.journal.holds, t.journal.size = set, size
	}
	return set, marks, err
}

// Unseal decodes a gob that follows its checksum, and reports whether it is whole.
func Unseal(sealed []byte, value any) bool {
	return len(sealed) >= crc32.Size && crc32.ChecksumIEEE(sealed[crc32.Size:]) == binary.BigEndian.Uint32(sealed) &&
		gob.NewDecoder(bytes.NewReader(sealed[crc32.Size:])).Decode(value) == nil
}

// SettledPages returns, by file, the pages that a node which starts on a data directory knows to have been written.
func SettledPages(dir string) map[string][]int {
	pages := map[string][]int{}
	var c control
	var err error
	if c.file, err = os.Open(filepath.Join(dir, controlFile)); err != nil {
		return pages
	}
	defer c.file.Close()
	c.renew()
	saved, _ := os.ReadFile(filepath.Join(dir, JournalFile))
	if set, _, _, err := bounds.Load(bounds.Server{}, bytes.NewReader(saved)); err == nil {
		for file, settled := range set.SettledPages(c.Redo) {
			pages[file.String()] = settled
		}
	}
	return pages
}
