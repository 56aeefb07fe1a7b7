package bounds

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// contents returns all that a set stores.
func (s *Set) contents() map[string]uint64 {
	all := map[string]uint64{}
	for file, t := range s.tables {
		t.each(func(index int, word uint64) { all[fmt.Sprint(file, " ", index)] = word })
		if t.length > 0 {
			all[file.String()] = uint64(t.length)
		}
	}
	return all
}

func save(s *Set, journal []byte) []byte {
	for whole := false; !whole; {
		journal, whole = s.AppendFrame(journal, Marks{})
	}
	return journal
}

// The set changes between the frames, new journals begin, and loaded sets go on.
func TestAnyPrefixOfAJournalIsAStateThatWasSaved(t *testing.T) {
	for seed := range uint64(10) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWriter()
		change := func(times int) {
			for range times {
				switch relation, block := 1+random.Uint32N(3), random.Uint32N(40000); random.IntN(400) {
				case 0:
					w.note(truncation(relation, block))
				case 1:
					w.note(creation(relation))
					w.Tidy(w.at)
				case 2, 3, 4:
					w.note(commit(random.Uint32()))
				default:
					w.note(insert(relation, block))
				}
			}
		}
		var journal []byte
		states := map[int64]map[string]uint64{}
		for range 12 {
			if change(random.IntN(2000)); random.IntN(4) == 0 {
				journal, states = nil, map[int64]map[string]uint64{}
				w.BeginJournal()
			}
			for whole := false; !whole; {
				change(random.IntN(100))
				journal, whole = w.AppendFrame(journal, Marks{})
			}
			states[int64(len(journal))] = w.contents()
			for _, end := range []int{random.IntN(len(journal)), len(journal)} {
				var wanted int64
				for size := range states {
					if size <= int64(end) {
						wanted = max(wanted, size)
					}
				}
				loaded, _, size, err := Load(w.Server, bytes.NewReader(journal[:end]))
				if size != wanted || errors.Is(err, ErrNotWhole) != (wanted == 0) || err == nil && !maps.Equal(loaded.contents(), states[size]) {
					t.Fatalf("seed %d: %d bytes gave another state than that of %d: %d, %v", seed, end, wanted, size, err)
				}
				if end == len(journal) && random.IntN(2) == 0 {
					w.Set = loaded
				}
			}
		}
	}
}

func TestFramesOfTwoJournalsDoNotMix(t *testing.T) {
	var journals [2][]byte
	var first int
	for i := range journals {
		w := newWriter()
		w.note(insert(uint32(1+i), 0))
		journals[i] = save(w.Set, nil)
		first = len(journals[i])
		w.note(insert(3, 0))
		journals[i] = save(w.Set, journals[i])
	}
	if _, _, size, _ := Load(Server{}, bytes.NewReader(append(journals[0][:first], journals[1][first:]...))); size != int64(first) {
		t.Errorf("it took %d bytes, of which only %d belong together", size, first)
	}
}

func TestCostOfAHundredGigabytes(t *testing.T) {
	const pages, changed = 100 << 30 / PageSize, 1000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	w, r := newWriter(), insert(1, 0)
	for block := range uint32(pages) {
		r.Blocks[0].Number = block
		w.note(r)
	}
	whole := len(save(w.Set, nil))
	runtime.GC()
	runtime.ReadMemStats(&after)
	for i := range uint32(changed) {
		w.note(insert(1, i*(pages/changed)))
	}
	memory, later := float64(after.HeapAlloc-before.HeapAlloc)/pages, len(save(w.Set, nil))/changed
	t.Logf("a page takes %.1f bytes of memory and %.1f of a new journal, and %d when it changes", memory, float64(whole)/pages, later)
	if memory > 10 || int64(whole) > w.Size()*5/4 || later > 32 {
		t.Error("that is more than the manual says")
	}
}

func FuzzLoad(f *testing.F) {
	w := newWriter()
	for _, r := range []*wal.Record{insert(1, 70), commit(5), truncation(1, 3), insert(2, 0)} {
		w.note(r)
	}
	f.Add(save(w.Set, nil)[frameHeader:])
	f.Fuzz(func(t *testing.T, operations []byte) {
		frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(operations))), 1)
		frame = binary.LittleEndian.AppendUint32(frame, crc32.Update(crc32.Update(firstSum, castagnoli, frame), castagnoli, operations))
		_, _, _, _ = Load(Server{}, bytes.NewReader(operations))
		s, _, _, err := Load(Server{}, bytes.NewReader(append(frame, operations...)))
		if err != nil {
			return
		}
		s.RollBack(wal.SegmentSize)
		s.Abandon(wal.SegmentSize)
		again, _, _, err := Load(Server{}, bytes.NewReader(save(s, append(frame, operations...))))
		if err != nil || !maps.Equal(again.contents(), s.contents()) {
			t.Errorf("what it saved next gave another set: %v", err)
		}
	})
}
