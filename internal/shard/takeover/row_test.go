package takeover

import (
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// pageWith returns a page whose first item is a row of transaction 7, with these columns' bytes and no nulls.
func pageWith(columns int, data ...byte) []byte {
	const at, header = 64, 24
	page := make([]byte, at+header, 256)
	order.PutUint16(page[12:], 28)
	order.PutUint32(page[24:], uint32(at|1<<15|(header+len(data))<<17))
	page[at], page[at+18], page[at+22] = 7, byte(columns), header
	return append(page, data...)
}

var (
	made    = version{wal.Tuple{File: firstUserFile, Item: 1}, 7, true}
	columns = []Column{{Size: 1, Alignment: 1}, {Size: -1, Alignment: 4}, {Size: -1, Alignment: 4}, {Size: 4, Alignment: 4}, {Size: 4, Alignment: 4, Missing: true}}
	sample  = pageWith(4, 1, 2<<1|1, 'a', 0, 6<<2, 0, 0, 0, 'b', 'c', 0, 0, 9, 0, 0, 0)
)

func TestValuesAreFoundBehindHeadersAndPadding(t *testing.T) {
	row, err := readRow(sample, made, columns)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []value{{plain, []byte{1}}, {plain, []byte("a")}, {plain, []byte("bc")}, {plain, []byte{9, 0, 0, 0}}, {form: hidden}} {
		if !row[i].same(want) {
			t.Errorf("column %d is %v, want %v", i+1, row[i], want)
		}
	}
	if _, err := readRow(sample, version{made.Tuple, 8, true}, columns); err == nil {
		t.Error("another transaction's row in that place passes for the one that was asked for")
	}
}

func FuzzReadRow(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, page []byte) {
		if row, err := readRow(page, made, columns); err == nil && len(row) != len(columns) {
			t.Errorf("the row has %d values", len(row))
		}
	})
}
