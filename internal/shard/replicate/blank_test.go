package replicate

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

func TestLogIsBlankUntilARecordMayBeWhole(t *testing.T) {
	const start, page = wal.LSN(3 * wal.SegmentSize), wal.PageSize
	const second, last = start + page, start + wal.SegmentSize - page
	for _, c := range []struct {
		name        string
		at          wal.LSN
		length      uint32
		nextAddress wal.LSN
		want        bool
	}{
		{"no record", second - 64, 0, 0, true},
		{"a record that fills its page", second - 64, 64, 0, false},
		{"one that needs a new page", second - 64, 65, 0, true},
		{"or a recycled one", second - 64, 65, second - wal.SegmentSize, true},
		{"one that has it", second - 64, 65, second, false},
		{"one that a crash may have cut off", second - 64, 5 * page, second, false},
		{"no page", second, 0, 0, true},
		{"a page", second, 0, second, false},
		{"one that needs another segment", last + page - 64, 65, 0, false},
		{"the segment's start", start, 0, 0, false},
		{"another segment", start - 64, 0, 0, false},
	} {
		content := make([]byte, wal.SegmentSize)
		binary.NativeEndian.PutUint32(content[c.at%wal.SegmentSize:], c.length)
		binary.NativeEndian.PutUint64(content[page+8:], uint64(c.nextAddress))
		file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
		if err == nil {
			_, err = file.Write(content)
		}
		if err != nil {
			t.Fatal(err)
		}
		segments := Segments{file: file, start: start}
		if got := segments.IsBlank(c.at); got != c.want {
			t.Errorf("%s: blank is %v", c.name, got)
		}
		segments.Close()
	}
}
