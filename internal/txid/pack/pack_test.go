package pack

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

func byKey(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Seq, b.Seq))
}

func TestPacksLoseNothing(t *testing.T) {
	anyRecord := rapid.Custom(func(t *rapid.T) (r Record) {
		r.Session = rapid.Uint64Range(0, 2).Draw(t, "session")
		r.Seq = rapid.OneOf(rapid.Uint64Range(0, 3*MaxSpan), rapid.Uint64()).Draw(t, "seq")
		r.Issued, r.N = rapid.Uint32().Draw(t, "issued"), rapid.Uint32().Draw(t, "n")
		r.At = timestamp.Timestamp{Tick: rapid.Uint64().Draw(t, "tick"), Counter: rapid.Uint64().Draw(t, "counter")}
		r.Result = rapid.OneOf(rapid.SampledFrom([]string{"", "INSERT 0 1"}), rapid.StringN(0, 128, 128)).Draw(t, "result")
		return r
	})
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(anyRecord, 0, 300).Draw(t, "records")
		slices.SortFunc(records, byKey)
		var read []Record
		for p := range All(slices.Values(records)) {
			held, err := Unpack(p.First.Key, p.Commits)
			if err != nil || p.Last.Seq-p.First.Seq >= MaxSpan || slices.ContainsFunc(held, func(r Record) bool { return r.Issued > p.Issued }) {
				t.Fatalf("%+v reads as %v, %v", p, held, err)
			}
			read = append(read, held...)
		}
		if !slices.Equal(read, records) {
			t.Fatalf("read %v", read)
		}
	})
}

func TestTheStoredFormatStays(t *testing.T) {
	const stored = "\x00\xd0\x0f\x12\x02\x00\x00\x02ok" + "\x03\x01\x00\x00\x01\x01\x00" + "\x01\x02\x01\x00\x00\x00"
	commitOf := func(seq uint64, issued, n uint32, tick, counter uint64, result string) Record {
		return Record{txid.Attempt{ID: txid.ID{Key: txid.Key{Session: 7, Seq: seq}, Issued: issued}, N: n}, timestamp.Timestamp{Tick: tick, Counter: counter}, result}
	}
	want := []Record{commitOf(5, 9, 0, 1000, 2, "ok"), commitOf(8, 9, 1, 999, 0, ""), commitOf(9, 8, 0, 1000, 0, "ok")}
	if got, err := Unpack(want[0].Key, []byte(stored)); !slices.Equal(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte("\x00\xd0\x0f\x12\x02\x00\x00\x02ok"))
	f.Fuzz(func(t *testing.T, commits []byte) {
		records, err := Unpack(txid.Key{}, commits)
		if err != nil || len(records) == 0 {
			return
		}
		var p Pack
		for _, r := range records {
			p.add(r)
		}
		if again, err := Unpack(p.First.Key, p.Commits); !slices.Equal(again, records) {
			t.Errorf("%v reads as %v, %v", records, again, err)
		}
	})
}
