package sweep

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/wal"
)

func TestChooseTellsNullFromAnEmptyKey(t *testing.T) {
	places, keys := []byte("\x00\x00\x00\x01\x00\x01\x00\x01\x00\x00\x00\x02\x00\x00\x00\x03\x01\x00"), []byte("\x00\xff\x007\x00")
	for hash, want := range map[uint64]pgtype.TID{
		shardkey.Sum(nil):         {BlockNumber: 1, OffsetNumber: 1, Valid: true},
		shardkey.NullHash:         {BlockNumber: 1 << 16, OffsetNumber: 2, Valid: true},
		shardkey.Sum([]byte("7")): {BlockNumber: 3, OffsetNumber: 256, Valid: true},
	} {
		if got, err := choose(places, keys, func(h uint64) bool { return h == hash }); err != nil || len(got) != 1 || got[0] != want {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
}

func FuzzChoose(f *testing.F) {
	f.Add([]byte("123456"), []byte("a\x00"))
	f.Add([]byte("123456"), []byte("a\x00b\x00"))
	f.Add([]byte("1234567"), []byte("a"))
	f.Fuzz(func(t *testing.T, places, keys []byte) {
		all, err := choose(places, keys, func(uint64) bool { return true })
		fits := len(places) == 6*bytes.Count(keys, []byte{0}) && (len(keys) == 0 || keys[len(keys)-1] == 0)
		if fits != (err == nil) || fits && 6*len(all) != len(places) {
			t.Errorf("got %d places and %v", len(all), err)
		}
	})
}

func TestArrivalsCoverEveryPageThatGotARow(t *testing.T) {
	var a Arrivals
	watched := file{Table: 1, Number: 7}
	a.watch(watched)
	arrive := func(action wal.RowAction, file, page uint32) {
		a.noteRow(wal.RowEvent{Action: action, New: wal.Tuple{File: file, Page: page}})
	}
	arrive(wal.Insert, 7, 0)
	arrive(wal.Update, 7, 15)
	arrive(wal.Insert, 7, 100)
	arrive(wal.HeapOnlyUpdate, 7, 50)
	arrive(wal.Insert, 8, 60)
	if spans, hasGap := a.take(); hasGap || !reflect.DeepEqual(spans, []span{{watched, 0, 16}, {watched, 96, 104}}) {
		t.Errorf("got %v, and a gap: %v", spans, hasGap)
	}
	a.Miss()
	if spans, hasGap := a.take(); !hasGap || spans != nil {
		t.Errorf("then got %v, and a gap: %v", spans, hasGap)
	}
}

func TestPiecesCoverTheirSpansOnce(t *testing.T) {
	q := queue{spans: wholeOf([]file{{Table: 1, Pages: 5}, {Table: 2}, {Table: 3, Pages: 2}})}
	var got [][3]int64
	for piece, ok := q.take(2); ok; piece, ok = q.take(2) {
		got = append(got, [3]int64{int64(piece.file.Table), piece.first, piece.beyond})
	}
	if want := [][3]int64{{1, 0, 2}, {1, 2, 4}, {1, 4, 5}, {3, 0, 2}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
