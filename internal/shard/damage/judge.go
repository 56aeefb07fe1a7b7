package damage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// LostSign begins the sign of damage that PostgreSQL would take for less data.
const LostSign = "it has lost the rows in "

func signOf(loss *bounds.Loss) string { return LostSign + loss.String() }

// askTime is how long a suspected read may wait for another backend, which may need that very page.
// A doubtful read cannot do without that one's answer.
const askTime, doubtTime = 2 * time.Second, 8 * time.Second

var errInDoubt = fmt.Errorf("PostgreSQL has not said which transactions run: %w", syscall.ETIMEDOUT)

// readSteps is how much WAL a standby's read waits for. Only after a recovery is there more, and older bounds hold too.
const readSteps = 64 << 20 / step

// test applies the set of bounds to something. It runs under the lock.
type test func() (*bounds.Loss, error)

// JudgeRead takes what PostgreSQL is reading into its shared memory, before that read returns. It fails with a sign
// of damage, or with an error that IsHardship, after which it may be asked again.
func (t *Tracker) JudgeRead(name string, offset int64, asked int, got []byte) error {
	file, known := bounds.ParseFile(name)
	if !known {
		return nil
	}
	for page, content := range pagesOf(offset, asked, got) {
		err := t.judge(t.testRead(file, page, content))
		if err == nil && isEmptyPage(file, content) {
			err = t.judgeZeros(file, page, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pagesOf gives each page of a read, with as much of it as the file has.
func pagesOf(offset int64, asked int, got []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at := 0; offset%bounds.PageSize == 0 && at+bounds.PageSize <= asked; at += bounds.PageSize {
			if !yield((int(offset)+at)/bounds.PageSize, got[min(at, len(got)):min(at+bounds.PageSize, len(got))]) {
				return
			}
		}
	}
}

func isEmptyPage(file bounds.File, content bounds.Page) bool {
	return file.HasLength() && content.IsZeros()
}

func (t *Tracker) testRead(file bounds.File, page int, content []byte) test {
	return func() (*bounds.Loss, error) { return t.set.JudgeRead(file, page, content, t.control.Redo), nil }
}

// JudgeLength takes a way to measure a file. It fails as JudgeRead does, or with that one's error.
func (t *Tracker) JudgeLength(name string, size func() (int64, error)) error {
	file, known := bounds.ParseFile(name)
	if !known || !file.HasLength() {
		return nil
	}
	test := t.testLength(file, size)
	return t.judge(func() (*bounds.Loss, error) {
		loss, err := test()
		// A rollback empties its files before its record is flushed, and replay may then meet them.
		// Only the catalog can tell, which CheckLengths asks. Their pages keep their bounds meanwhile.
		if _, wasShort := t.short[file]; wasShort && !t.leads {
			return nil, err
		}
		return loss, err
	})
}

func (t *Tracker) testLength(file bounds.File, size func() (int64, error)) test {
	return func() (*bounds.Loss, error) {
		bytes, err := size()
		if err != nil {
			return nil, err
		}
		t.set.LearnLength(file, int(bytes/bounds.PageSize))
		return t.set.JudgeLength(file, int(bytes/bounds.PageSize)), nil
	}
}

func (t *Tracker) judge(test test) error {
	loss, err := t.confirm(test)
	if loss != nil {
		return errors.New(signOf(loss))
	}
	return err
}

// confirm returns a test's loss unless the rest of the WAL explains that, or cannot be read.
func (t *Tracker) confirm(test test) (*bounds.Loss, error) {
	loss, err := t.lookAhead(test, 0)
	if loss == nil {
		return nil, err
	}
	flushed, unasked := t.ask(loss)
	if loss, err = t.lookAhead(test, flushed); loss != nil && loss.Doubtful {
		return nil, unasked
	}
	return loss, err
}

// ask has PostgreSQL say what could explain a loss, and returns how far the WAL is flushed. It fails unless it has learned what is running.
func (t *Tracker) ask(loss *bounds.Loss) (wal.LSN, error) {
	if !loss.Doubtful {
		ctx, cancel := context.WithTimeout(context.Background(), askTime)
		defer cancel()
		return t.server.Flush(ctx), errInDoubt // before 15.11, 16.7 and 17.3, a primary may truncate a file first
	}
	ctx, cancel := context.WithTimeout(context.Background(), doubtTime)
	defer cancel()
	running, flushed, err := t.server.Transactions(ctx)
	if err != nil {
		return 0, errInDoubt
	}
	t.withSet(func() { t.set.NoteParents(running.Next, running.Listed) })
	return flushed, nil
}

// foreseeAll takes the WAL that a stopped server will replay, so that no read has to wait for that. It needs the lock.
func (t *Tracker) foreseeAll() {
	_ = t.log.Scanner(t.scanner.At()).Scan(math.MaxUint64, math.MaxUint64, func(r *wal.Record) error {
		t.set.Foresee(r, nil)
		return nil
	})
}

// lookAhead repeats a test, with more and more of the WAL that is not noted yet, until it passes. That WAL should reach flushed.
func (t *Tracker) lookAhead(test test, flushed wal.LSN) (*bounds.Loss, error) {
	t.lockAfter(readSteps)
	defer t.mu.Unlock()
	if t.set == nil || t.hardship != nil {
		return nil, t.hardship
	}
	loss, err := test()
	if loss == nil {
		return nil, err
	}
	if err := t.findHistory(); IsHardship(err) {
		return nil, err
	} else if err != nil || t.set == nil {
		return nil, nil
	}
	t.control.renew()
	ahead := t.log.Scanner(t.scanner.At())
	foresee := func(r *wal.Record) error {
		t.set.Foresee(r, loss)
		return nil
	}
	// The explanation is mostly in the next record.
	var stop error
	for size := wal.LSN(step); loss != nil && stop == nil; size *= 2 {
		stop = ahead.Scan(ahead.At()+size, math.MaxUint64, foresee)
		loss, err = test()
	}
	if loss == nil {
		return nil, err
	}
	if IsHardship(stop) {
		return nil, stop
	}
	needed := max(flushed, loss.RestsOn, t.control.Redo, t.control.recovered.LSN, wal.LSN(t.replayed.Load()))
	if isWhole := wal.IsFault(stop) && ahead.At() >= wal.EndBefore(needed); !isWhole {
		return nil, nil
	}
	return loss, nil
}
