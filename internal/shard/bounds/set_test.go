package bounds

import (
	"bytes"
	"math"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// These tests force orders that a real server seldom shows. Those in package postgres check the rules against real ones.

// writer gives records their positions.
type writer struct {
	*Set
	at wal.LSN
}

func newWriter() *writer { return &writer{New(Server{Version: 15}, wal.SegmentSize), wal.SegmentSize} }

func (w *writer) place(r *wal.Record) *wal.Record {
	r.Start, r.End = w.at, w.at+64
	w.at = r.End
	return r
}

func (w *writer) note(r *wal.Record) wal.LSN {
	w.Note(w.place(r), false)
	return w.at
}

func words(all ...uint32) (data []byte) {
	for _, word := range all {
		data = order.AppendUint32(data, word)
	}
	return data
}

func named(number uint32) wal.Relation {
	return wal.Relation{Space: defaultSpace, Database: 5, Number: number}
}

func insert(relation, block uint32) *wal.Record {
	return &wal.Record{Manager: wal.HeapManager, Blocks: []wal.Block{{Relation: named(relation), Number: block}}}
}

func image(relation, block uint32) *wal.Record {
	return &wal.Record{Info: 0xB0, Blocks: []wal.Block{{Relation: named(relation), Number: block, Restored: true, Holed: true}}}
}

func creation(relation uint32) *wal.Record {
	return &wal.Record{Manager: wal.StorageManager, Info: 0x10, Data: words(defaultSpace, 5, relation, 0)}
}

func truncation(relation, kept uint32) *wal.Record {
	return &wal.Record{Manager: wal.StorageManager, Info: 0x20, Data: words(kept, defaultSpace, 5, relation, 7)}
}

func commit(xid uint32) *wal.Record { return &wal.Record{Manager: wal.TransactionManager, Xid: xid} }

func running(next uint32, listed ...uint32) *wal.Record {
	oldest := append(listed, next)[0] //nolint:gocritic // only its first is wanted
	return &wal.Record{Manager: wal.StandbyManager, Info: 0x10, Data: append(words(uint32(len(listed)), 0, 0, next, oldest, 0), words(listed...)...)}
}

func pageAt(position wal.LSN) Page {
	page := append(Page(words(uint32(position>>32), uint32(position))), zeroPage[8:]...)
	order.PutUint16(page[lowerAt:], headerSize)
	order.PutUint16(page[upperAt:], PageSize)
	order.PutUint16(page[specialAt:], PageSize)
	return page
}

func parsed(name string) File {
	f, ok := ParseFile(name)
	if !ok {
		panic(name)
	}
	return f
}

var first = parsed("base/5/1")

func expectLoss(t *testing.T, wanted bool, loss *Loss, what string) {
	t.Helper()
	if (loss != nil && !loss.Doubtful) != wanted {
		t.Errorf("%s: the loss is %v", what, loss)
	}
}

func TestLaterFilesOfARelation(t *testing.T) {
	w, third := newWriter(), parsed("base/5/1.2")
	at := w.note(insert(1, 2*filePages+7))
	expectLoss(t, false, w.JudgeRead(third, 7, pageAt(at), 0), "the page")
	expectLoss(t, true, w.JudgeRead(third, 7, pageAt(at-8), 0), "an older one")
	expectLoss(t, true, w.JudgeLength(first.Next(), filePages-1), "a file before it that is not full")
	expectLoss(t, false, w.JudgeLength(third.Next(), 0), "no file after it")
	w.note(truncation(1, 5))
	expectLoss(t, false, w.JudgeLength(third, 0), "after a truncation")
	expectLoss(t, true, w.JudgeLength(first, 4), "less than that has left")
}

func TestNumberOfAnotherRelationIsUsedAgain(t *testing.T) {
	unlogged := creation(1)
	order.PutUint32(unlogged.Data[12:], 3)
	for name, r := range map[string]*wal.Record{
		"a new relation": creation(1), "an unlogged one": unlogged,
		"an abort":       {Manager: wal.TransactionManager, Info: 0xA0, Data: words(0, 0, 4, 1, defaultSpace, 5, 1)},
		"a new database": {Manager: wal.DatabaseManager, Data: words(5, defaultSpace)},
	} {
		w := newWriter()
		w.note(insert(1, 3))
		w.note(r)
		expectLoss(t, false, w.JudgeLength(first, 0), name)
		expectLoss(t, false, w.JudgeRead(first, 3, zeroPage[:], 0), name)
	}
}

func TestPageThatIsLoggedFirstLengthensItsFileOnceItIsThere(t *testing.T) {
	w := newWriter()
	w.note(image(1, 9))
	expectLoss(t, false, w.JudgeLength(first, 2), "before the write")
	w.LearnLength(first, 64)
	expectLoss(t, true, w.JudgeLength(first, 9), "after it")
	expectLoss(t, false, w.JudgeLength(first, 10), "without the empty pages at the end")
}

func TestRollBackKeepsOnlyWhatTheCheckpointWrote(t *testing.T) {
	w := newWriter()
	redo := w.note(insert(1, 0))
	w.note(insert(1, 1))
	w.RollBack(redo)
	expectLoss(t, true, w.JudgeRead(first, 0, zeroPage[:], redo), "the page before")
	expectLoss(t, false, w.JudgeRead(first, 1, zeroPage[:], redo), "the page after")
	expectLoss(t, false, w.JudgeLength(first, 1), "its place in the file")
}

func TestWhatIsLearnedFromTheDisk(t *testing.T) {
	const old = wal.SegmentSize + 8
	for name, c := range map[string]struct {
		position  wal.LSN
		truncated bool
	}{
		"an old page":                           {position: old},
		"a page from after the checkpoint":      {position: 2 * old},
		"a page of an index that is being made": {position: 1},
		"a page that is about to be cut off":    {position: old, truncated: true},
	} {
		w := newWriter()
		redo := w.note(insert(2, 0))
		if c.truncated {
			w.note(truncation(1, 0))
		}
		w.Learn(first, 0, pageAt(c.position), Checkpoint{Redo: redo})
		expectLoss(t, name == "an old page", w.JudgeRead(first, 0, zeroPage[:], redo), name)
	}
}

func TestCopyInheritsNoPositionThatAHintMayHaveGiven(t *testing.T) {
	w := newWriter()
	redo := w.note(insert(1, 1))
	w.Learn(first, 0, pageAt(redo), Checkpoint{Redo: redo})
	expectLoss(t, true, w.JudgeRead(first, 0, pageAt(redo-8), redo), "on the source")
	w.Inherit()
	expectLoss(t, false, w.JudgeRead(first, 0, pageAt(redo-8), redo), "on the copy")
	expectLoss(t, true, w.JudgeRead(first, 0, zeroPage[:], redo), "zeros")
	expectLoss(t, true, w.JudgeRead(first, 1, pageAt(redo-8), redo), "a position from the WAL")
}

// The page is the last before the ids wrap around.
func TestCommitMayStillHaveToReadItsPage(t *testing.T) {
	const xid, page = math.MaxUint32 - 1, logPages - 1
	w, file := newWriter(), parsed("pg_xact/0FFF")
	committed := w.note(commit(xid))
	expectLoss(t, false, w.JudgeRead(file, page, zeroPage[:], 0), "after its record")
	expectLoss(t, true, w.JudgeRead(file, page, zeroPage[:], committed), "after a checkpoint")
	w.note(running(7, xid))
	expectLoss(t, false, w.JudgeRead(file, page, zeroPage[:], 0), "while it runs")
	w.note(running(7, 5))
	expectLoss(t, true, w.JudgeRead(file, page, zeroPage[:], 0), "once it has ended")
	for status := range byte(4) {
		content := append(make([]byte, PageSize-1), status<<4)
		expectLoss(t, status != 1, w.JudgeRead(file, page, content, 0), "with a status")
	}
	w.Abandon(committed - 8)
	expectLoss(t, false, w.JudgeRead(file, page, zeroPage[:], 0), "on a timeline without it")
}

func TestLogsPageBeginsAnewAfterItsNumbersHaveWrapped(t *testing.T) {
	w, file := newWriter(), parsed("pg_xact/0000")
	w.note(commit(40000))
	redo := w.note(&wal.Record{Manager: wal.CommitLogManager, Data: words(1)})
	expectLoss(t, false, w.JudgeRead(file, 1, zeroPage[:], redo), "zeros")
}

func TestMembersOfAMultiXactWrapAround(t *testing.T) {
	const lastPage = math.MaxUint32 / 1636 % logPages
	w, last := newWriter(), parsed("pg_multixact/members/14078")
	w.note(&wal.Record{Manager: wal.MultiXactManager, Info: 0x20, Xid: 9, Data: words(1, math.MaxUint32, 2, 8, 0, 9, 0)})
	expectLoss(t, false, w.JudgeRead(last, lastPage, zeroPage[:], 0), "while it is being made")
	w.note(commit(9))
	expectLoss(t, true, w.JudgeRead(last, lastPage, zeroPage[:], 0), "its first member")
	expectLoss(t, true, w.JudgeRead(parsed("pg_multixact/members/0000"), 0, zeroPage[:], 0), "its second")
}

func TestEntriesAfterTheCheckpointAreNotLearned(t *testing.T) {
	w, file := newWriter(), parsed("pg_xact/0000")
	w.Learn(file, 0, bytes.Repeat([]byte{0x55}, PageSize), Checkpoint{Redo: w.at, NextXid: 4})
	expectLoss(t, false, w.JudgeRead(file, 0, append([]byte{0x55}, zeroPage[1:]...), w.at), "as a promotion leaves it")
	expectLoss(t, true, w.JudgeRead(file, 0, zeroPage[:], w.at), "zeros")
}

func FuzzParseFile(f *testing.F) {
	for _, name := range []string{"base/5/4294967295.3", "global/1262_vm", "pg_xact/0FFF", "pg_multixact/members/14078", "base/5/t3_7", "base/5/7_fsm"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if file, ok := ParseFile(name); ok && parsed(file.String()) != file {
			t.Errorf("%q gave %q", name, file)
		}
	})
}

func FuzzNote(f *testing.F) {
	for _, r := range []*wal.Record{creation(1), truncation(1, 1), running(7, 5), {Manager: wal.MultiXactManager, Info: 0x20, Data: words(1, 1, 1, 8, 0)}} {
		f.Add(r.Manager, r.Info, r.Data)
	}
	f.Fuzz(func(t *testing.T, manager, info uint8, data []byte) {
		w := newWriter()
		w.note(insert(1, 2))
		r := w.place(&wal.Record{Manager: manager, Info: info, Xid: 9, Data: data, Blocks: []wal.Block{{Relation: named(1), Number: 2, Restored: true, Image: data, ImageSize: len(data)}}})
		w.JudgeRecord(r)
		w.Foresee(r, &Loss{})
		w.Note(r, false)
		w.note(commit(9))
		if loaded, _, _, err := Load(w.Server, bytes.NewReader(save(w.Set, nil))); err != nil || len(loaded.contents()) != len(w.contents()) {
			t.Errorf("it cannot be stored: %v", err)
		}
	})
}

// No checkpoint syncs what a build writes, and replay measures the file before it adds the build's later pages.
func TestBuildThatSpansACheckpointMayLoseItsLength(t *testing.T) {
	w := newWriter()
	w.note(insert(1, 1))
	redo := w.note(image(1, 5))
	w.LearnLength(first, 6)
	w.RollBack(redo)
	w.Foresee(w.place(image(1, 6)), nil)
	expectLoss(t, false, w.JudgeLength(first, 2), "without the build's pages")
	expectLoss(t, true, w.JudgeLength(first, 1), "without one that went through the buffers")
}

func TestTruncationForgetsJustThePagesThatGo(t *testing.T) {
	const pages = 5*chunkWords + 1
	for _, stride := range []int{1, 2*chunkWords + 1} {
		for kept := range pages + 1 {
			w := newWriter()
			cut := w.table(File{database: 5, relation: 1})
			for block := pages - 1; block >= 0; block -= stride {
				w.put(cut, block, 1)
			}
			w.truncate(cut, kept)
			for block := range pages {
				if want := block < kept && (pages-1-block)%stride == 0; (cut.word(block) != 0) != want {
					t.Fatalf("with one page in %d, a cut at %d leaves page %d with %d", stride, kept, block, cut.word(block))
				}
			}
		}
	}
}
