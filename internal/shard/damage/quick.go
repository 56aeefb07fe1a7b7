package damage

import (
	"errors"

	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// Quick judges as its Tracker does, where that takes no waiting. Its failures say nothing of the files.
type Quick struct{ t *Tracker }

// Quick returns the Tracker's.
func (t *Tracker) Quick() Quick { return Quick{t} }

var errUnsure = errors.New("it cannot be passed at once")

// JudgeRead is the Tracker's.
func (q Quick) JudgeRead(name string, offset int64, asked int, got []byte) error {
	return q.caughtUp(func() error { return q.t.eachRead(name, offset, asked, got, pass, q.passZeros) })
}

func (q Quick) passZeros(file bounds.File, _ int, _ []byte) error {
	if q.t.unsure.Load() || q.t.set.IsUnbuilt(file) {
		return errUnsure
	}
	return nil
}

// JudgeLength is the Tracker's.
func (q Quick) JudgeLength(name string, size func() (int64, error)) error {
	file, known := bounds.ParseFile(name)
	if !known || !file.HasLength() {
		return nil
	}
	return q.caughtUp(func() error { return pass(q.t.testLength(file, size)) })
}

func pass(test test) error {
	if loss, err := test(); loss != nil || err != nil {
		return errUnsure
	}
	return nil
}

// caughtUp runs judge under the lock, if that is free and one step reaches all that PostgreSQL has applied.
func (q Quick) caughtUp(judge func() error) error {
	t := q.t
	if !t.mu.TryLock() {
		return errUnsure
	}
	defer t.mu.Unlock()
	if t.scanner == nil || !t.takeStep() || t.set == nil || t.hardship != nil {
		return errUnsure
	}
	return judge()
}
