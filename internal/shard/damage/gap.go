package damage

import (
	"errors"
	"io"

	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// No bound outlasts a gap in the WAL, which may have held a truncation. What the scrub
// then learns could be damage, so the member takes the bounds of another, as a copy does.

// gapFile says that it has yet to.
const gapFile = "sluice_gap"

func (t *Tracker) noteGap() {
	if dir := t.options.Dir; !t.options.Alone && !t.hasGap.Swap(true) {
		_ = dir.Write(dir.path(gapFile), "") // a disk that takes no mark takes no journal, and the next run meets the same gap
	}
}

// HasGap reports whether the bounds of older pages are from this disk alone, although other members have them.
func (t *Tracker) HasGap() bool { return t.hasGap.Load() }

// Inherit replaces a standby's set of bounds by that in its primary's journal.
func (t *Tracker) Inherit(journal io.ReaderAt) error {
	set, marks, _, err := bounds.Load(t.options.Server, journal)
	if err = errors.Join(err, t.CatchUp()); err != nil {
		return err
	}
	set.Inherit()
	err = errors.New("the primary's bounds do not reach this member's checkpoint")
	t.journal.mu.Lock()
	t.withSet(func() {
		if !t.leads && marks.Noted.LSN >= t.control.Redo {
			t.journal.redo = 0 // so that it is saved
			err = t.goOnFrom(set, marks)
		}
	})
	t.journal.mu.Unlock()
	if err == nil {
		err = t.Save()
	}
	if err != nil {
		return err
	}
	t.hasGap.Store(false)
	return t.remove(gapFile)
}
