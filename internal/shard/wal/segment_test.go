package wal

import "testing"

func TestRecordEndSkipsHeaders(t *testing.T) {
	for _, c := range []struct{ start, end LSN }{
		{40, 160},
		{PageSize - 120, PageSize},
		{PageSize - 8, PageSize + 24 + 112},
		{SegmentSize - 8, SegmentSize + 40 + 112},
	} {
		if got := RecordEnd(c.start, 114); got != c.end {
			t.Errorf("a record at %v ends at %v, want %v", c.start, got, c.end)
		}
	}
}
