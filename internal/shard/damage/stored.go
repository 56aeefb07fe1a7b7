package damage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// This file compares the set of bounds with what lies on the disk, which PostgreSQL may not read for months. A crash
// can leave an unfinished relation without pages that it had logged, so the catalog has the last word here.

// checkpoint returns the latest.
func (t *Tracker) checkpoint() bounds.Checkpoint {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.control.renew()
	return t.control.Checkpoint
}

// errUnlisted means that nothing may be expected of a file.
var errUnlisted = errors.New("the file is of no finished relation")

// checkPages takes the readable pages of a logged relation's or a log's file, with nil for the others,
// as they were read after a checkpoint. It learns from them, and condemns the member if one is lost.
func (t *Tracker) checkPages(ctx context.Context, file bounds.File, first int, pages []bounds.Page, after bounds.Checkpoint) error {
	var suspects []int
	t.lockCaughtUp()
	for i, content := range pages {
		switch {
		case content == nil || t.set == nil || t.scanner.At() < after.Redo:
		case t.set.JudgeStored(file, first+i, content, after.Redo) != nil:
			suspects = append(suspects, first+i)
		default:
			t.set.Learn(file, first+i, content, after)
		}
	}
	t.mu.Unlock()
	for _, page := range suspects {
		if err := t.convict(ctx, file, t.testStored(file, page)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) testStored(file bounds.File, page int) test {
	return func() (*bounds.Loss, error) {
		opened, err := t.data.Open(file.String())
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		content := make([]byte, bounds.PageSize)
		n, err := opened.ReadAt(content, int64(page)*bounds.PageSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if mayBeHalfWritten := !file.IsLog() && !bounds.Page(content).IsReadable(file.Block(page), t.options.HasChecksums); mayBeHalfWritten {
			return nil, nil
		}
		return t.set.JudgeStored(file, page, content[:n], t.control.Redo), nil
	}
}

// convict condemns the member if a file fails a test, and does so again once its relation is known to be finished.
func (t *Tracker) convict(ctx context.Context, file bounds.File, test test) error {
	loss, err := t.lookAhead(test, 0)
	if loss == nil {
		return err
	}
	if !file.IsLog() {
		if listed, err := Finished(ctx, t.server, file.String()); err != nil {
			return err
		} else if len(listed) == 0 {
			return errUnlisted
		}
	}
	if loss, err = t.confirm(test); loss == nil {
		return err
	}
	return t.server.Condemn(signOf(loss))
}

// size takes a missing file for an empty one, as PostgreSQL does unless it is a relation's first.
func (t *Tracker) size(file bounds.File) (int64, error) {
	size, err := t.options.Dir.Size(file.String())
	if errors.Is(err, fs.ErrNotExist) && !file.IsLog() && file != file.First() {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return size, nil
}

// withSet calls use under the lock, unless nothing is tracked.
func (t *Tracker) withSet(use func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.set != nil {
		use()
	}
}

// measure notes the files that are too short, and returns those that are missing.
func (t *Tracker) measure(ctx context.Context) (missing []bounds.File) {
	var files []bounds.File
	t.withSet(func() { files = t.set.Files() })
	for _, file := range files {
		for goesOn := true; goesOn; file = file.Next() {
			chore.Rest(ctx)
			goesOn = false
			t.withSet(func() {
				loss, err := t.testLength(file, func() (int64, error) { return t.size(file) })()
				if errors.Is(err, fs.ErrNotExist) {
					missing = append(missing, file)
				} else if had, was := t.short[file]; loss != nil && (!was || loss.Page < had) {
					t.short[file] = loss.Page
				}
				goesOn = err == nil && t.set.Reaches(file.Next())
			})
		}
	}
	return missing
}

// CheckLengths condemns the member if a file lacks pages that were written, or has had them made anew by replay.
func (t *Tracker) CheckLengths(ctx context.Context) error {
	if err := t.CatchUp(); err != nil {
		return err
	}
	redo := t.checkpoint().Redo
	missing := t.measure(ctx)
	var short map[bounds.File]int
	t.withSet(func() { short = maps.Clone(t.short) })
	var names []string
	for _, file := range slices.AppendSeq(slices.Clone(missing), maps.Keys(short)) {
		names = append(names, file.String())
	}
	listed, err := Finished(ctx, t.server, names...)
	if err != nil {
		return err
	}
	for file, had := range short {
		if slices.Contains(listed, file.String()) {
			if err := t.checkShort(ctx, file, had); err != nil && !errors.Is(err, errUnlisted) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		t.withSet(func() { delete(t.short, file) })
	}
	t.withSet(func() {
		for _, file := range missing {
			if !slices.Contains(listed, file.String()) { // the inventory finds the others
				t.set.Gone(file, redo)
			}
		}
		t.set.Tidy(redo)
	})
	return nil
}

func (t *Tracker) checkShort(ctx context.Context, file bounds.File, had int) error {
	err := t.convict(ctx, file, t.testLength(file, func() (int64, error) { return t.size(file) }))
	least := 0
	t.withSet(func() { least = t.set.LeastPages(file) })
	for page := had; page < least && err == nil; page++ {
		err = t.convict(ctx, file, t.testStored(file, page))
	}
	return err
}

// IsCut reports whether a file is shorter than the WAL has made it.
func (t *Tracker) IsCut(name string) bool {
	file, known := bounds.ParseFile(name)
	if !known {
		return false
	}
	loss, _ := t.confirm(t.testLength(file, func() (int64, error) { return t.size(file) }))
	return loss != nil
}
