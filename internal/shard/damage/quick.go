package damage

import (
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// Quick judges as its Tracker does, where that takes no waiting. Its failures say nothing of the files.
type Quick struct{ t *Tracker }

// Quick returns the Tracker's.
func (t *Tracker) Quick() Quick { return Quick{t} }

var errUnsure = errors.New("it cannot be passed at once")

// JudgeRead is the Tracker's.
func (q Quick) JudgeRead(name string, offset int64, asked int, got []byte) error {
	t := q.t
	file, known := bounds.ParseFile(name)
	if !known {
		return nil
	}
	return q.shared(func() error {
		for page, content := range pagesOf(offset, asked, got) {
			if t.set.JudgeRead(file, page, content, t.control.Redo) != nil || isEmptyPage(file, content) && (t.unsure.Load() || t.set.IsUnbuilt(file)) {
				return errUnsure
			}
		}
		return nil
	})
}

// JudgeLength is the Tracker's.
func (q Quick) JudgeLength(name string, size func() (int64, error)) error {
	file, known := bounds.ParseFile(name)
	if !known || !file.HasLength() {
		return nil
	}
	return q.caughtUp(func() error {
		if loss, err := q.t.testLength(file, size)(); loss != nil || err != nil {
			return errUnsure
		}
		return nil
	})
}

// shared is caughtUp for a judge that changes nothing. That runs beside others, if no record has to be noted first.
func (q Quick) shared(judge func() error) error {
	if t := q.t; t.mu.TryRLock() {
		if t.leadsAndHasAll() {
			defer t.mu.RUnlock()
			return judge()
		}
		t.mu.RUnlock()
	}
	return q.caughtUp(judge)
}

// soon tries for as long as another thread holds the lock for a commit's records. Sleeping would cost more.
func soon(try func() bool) bool {
	const patience = 10 * time.Microsecond
	if try() {
		return true
	}
	for began := time.Now(); time.Since(began) < patience; {
		if try() {
			return true
		}
	}
	return false
}

// caughtUp runs judge under the lock, if that is soon free and one step reaches all that PostgreSQL has applied.
func (q Quick) caughtUp(judge func() error) error {
	t := q.t
	if !soon(t.mu.TryLock) {
		return errUnsure
	}
	defer t.mu.Unlock()
	if t.scanner == nil || !t.takeStep() || t.set == nil || t.hardship != nil {
		return errUnsure
	}
	return judge()
}
