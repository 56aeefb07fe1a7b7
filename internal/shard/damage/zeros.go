package damage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// A set of bounds that begins on old data knows nothing of its pages, and the scrub takes what it first sees for the truth.
// So until the scrub has been through all files, the other members are asked about each page of zeros. The scrub compares the rest too (outdated.go).

const (
	// unsureFile says that it has not.
	unsureFile = "sluice_unsure"
	// samplePages is how far into a relation a page that is not zeros is looked for.
	samplePages = 2048
)

// PageQuestion asks a member that has applied the log up to Since for the position of a page on its disk.
type PageQuestion struct {
	File  string
	Page  int
	Since wal.Position
	// Have, if set, has the asker's pages from Page on. The question is then for the first of them that Lacks a change before Since.
	Have []bounds.Outline `json:",omitempty"`
}

// ErrBehind means that a Tracker does not know the log to have been applied so far.
var ErrBehind = errors.New("this member has not applied that part of the log")

var errUnanswered = fmt.Errorf("no other member has said whether a page should be zeros: %w", syscall.ETIMEDOUT)

// AnswerPage gives zero for a page that is zeros, has never been logged, or is not there.
func (t *Tracker) AnswerPage(q PageQuestion) (wal.LSN, error) {
	file, known := bounds.ParseFile(q.File)
	if !known || !file.HasLength() {
		return 0, fs.ErrInvalid
	}
	hasApplied := false
	_ = t.CatchUp() // it may be far enough even so
	t.withSet(func() {
		hasApplied = t.consistent.Load() && t.log.History.Contains(q.Since) && t.scanner.At() >= wal.EndBefore(q.Since.LSN)
	})
	if !hasApplied {
		return 0, ErrBehind
	}
	if q.Have != nil {
		return t.findNewer(file, q)
	}
	content, err := t.readPage(file, q.Page)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, io.EOF):
		return 0, nil
	case err != nil:
		return 0, err
	case !content.IsReadable(file.Block(q.Page), t.options.HasChecksums):
		return 0, errors.New("the page is unreadable here")
	case !content.HasPosition():
		return 0, nil
	}
	return content.Position(), nil
}

// IsUnlogged reports whether a relation's page is known to have had no record.
func (t *Tracker) IsUnlogged(name string, page int) (lacks bool) {
	if file, known := bounds.ParseFile(name); known && t.CatchUp() == nil && !t.HasGap() && !t.unsure.Load() {
		t.withSet(func() { _, lacks = t.set.LacksBound(file, page) })
	}
	return lacks
}

func (t *Tracker) readPage(file bounds.File, page int) (bounds.Page, error) {
	opened, err := t.data.Open(file.String())
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content := make(bounds.Page, bounds.PageSize)
	_, err = opened.ReadAt(content, int64(page)*bounds.PageSize)
	return content, err
}

// noteUnsure takes a set of bounds that has just begun. A first timeline has only what initdb has written.
func (t *Tracker) noteUnsure() {
	if dir := t.options.Dir; t.options.AskOthers != nil && t.log.History.Timeline > 1 && !t.unsure.Swap(true) {
		_ = dir.Write(dir.path(unsureFile), "") // a disk that takes no mark takes no journal, and the next run begins anew too
	}
}

// becomeSure takes the end of the scrub's work on that.
func (t *Tracker) becomeSure() {
	if t.Save() == nil && t.remove(unsureFile) == nil {
		t.unsure.Store(false)
	}
}

// askOthers gives a page of zeros a bound, if another member has it written. Only one disk
// is bad, so a second member with zeros settles that it is not. It reports whether any has answered, and whether any could have.
func (t *Tracker) askOthers(file bounds.File, page int) (answered, asked bool) {
	q, isTracked, lacks := PageQuestion{File: file.String(), Page: page}, false, false
	t.withSet(func() {
		history := &t.log.History
		isTracked = true
		q.Since.LSN, lacks = t.set.LacksBound(file, page)
		q.Since.System, q.Since.Timeline = history.System, history.TimelineAt(q.Since.LSN-1)
	})
	if !lacks {
		return isTracked, false
	}
	answers, asked := t.options.AskOthers(q)
	if len(answers) == 0 {
		return false, asked
	}
	if earliest := slices.Min(answers); earliest != 0 {
		t.withSet(func() { t.set.LearnFromOther(file, page, earliest, q.Since.LSN, t.control.Redo) })
	}
	return true, true
}

// judgeZeros takes a page of zeros that has passed the bounds as PostgreSQL reads it.
func (t *Tracker) judgeZeros(file bounds.File, page int, content []byte) error {
	isUnbuilt := false
	t.withSet(func() { isUnbuilt = t.set.IsUnbuilt(file) })
	for i := 0; isUnbuilt && i < samplePages; i++ {
		other, err := t.readPage(file.First(), i)
		if err != nil {
			break
		}
		if !other.IsZeros() && other.IsReadable(i, t.options.HasChecksums) {
			return t.judge(func() (*bounds.Loss, error) { return t.set.JudgeUnlogged(file, page, other), nil })
		}
	}
	if isUnbuilt || !t.unsure.Load() {
		return nil
	}
	answered, asked := t.askOthers(file, page)
	if answered {
		return t.judge(t.testRead(file, page, content))
	}
	// A standby goes on, since after a stop of all members each would wait for the others' replay.
	var err error
	t.withSet(func() {
		if asked && t.leads {
			err = errUnanswered
		}
	})
	return err
}
