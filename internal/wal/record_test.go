package wal

import (
	"math"
	"slices"
	"testing"
)

func TestXidsBeforeOneAreRemovedAcrossTheWrap(t *testing.T) {
	set := Xids{}
	for _, xid := range []uint32{math.MaxUint32 - 100, math.MaxUint32, 3, 69, 70, 71, 1 << 30} {
		set.Add(xid)
	}
	set.RemoveBefore(70)
	if left := slices.Sorted(slices.Values(set.Without(nil))); !slices.Equal(left, []uint32{70, 71, 1 << 30}) {
		t.Errorf("%d are left", left)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(uint8(TransactionManager), uint8(0x80), []byte{255, 20, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 1, 0, 0, 0, 9, 0, 0, 0})
	f.Add(uint8(HeapManager), uint8(0), []byte{0, 0x30, 1, 0, 2, 0, 0, 0, 2, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0, 7, 7, 7})
	f.Fuzz(func(t *testing.T, manager, info uint8, body []byte) {
		kept := append(make([]byte, recordHeader), body...)
		order.PutUint32(kept, uint32(len(kept)))
		kept[recordManager], kept[recordInfo] = manager, info
		var r Record
		r.decode(8, 16, kept)
		EachPrepared(body, func(uint32) {})
		r.Creation()
		r.Truncation()
		running, _ := r.Running()
		items, ending := len(r.Blocks), r.Ending(18)
		ending.EachChild(func(uint32) { items++ })
		ending.EachDropped(func(Relation) { items++ })
		if max(items, len(running.Listed)) > len(body) {
			t.Errorf("%d bytes hold %d items", len(body), items)
		}
	})
}
