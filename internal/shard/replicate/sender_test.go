package replicate

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/wal"
)

func FuzzReports(f *testing.F) {
	f.Add(pgwire.Append(nil, 'd', append([]byte{'r'}, make([]byte, 33)...)))
	f.Add(pgwire.Append(nil, 'd', []byte{'h'}))
	f.Add(pgwire.Append(nil, 'c', nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		message, err := peekMessage(bufio.NewReader(bytes.NewReader(input)))
		if err != nil {
			return
		}
		if report, _, err := decodeReport(message); report != (Progress{}) && (err != nil || message.Body()[0] != 'r') {
			t.Errorf("%q gave %v, %v", message, report, err)
		}
	})
}

func TestAMessageEndsOnlyAtAFlushOrAPage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from := wal.LSN(rapid.Uint64Range(0, 3*wal.SegmentSize).Draw(t, "from"))
		flushed := from + wal.LSN(rapid.Uint64Range(1, wal.SegmentSize).Draw(t, "more"))
		end := pieceEnd(from, flushed)
		fits := end > from && end <= min(flushed, from+maxPiece) && (end-1)/wal.SegmentSize == from/wal.SegmentSize
		if !fits || end != flushed && end%wal.PageSize != 0 {
			t.Fatalf("it ends at %v", end)
		}
	})
}

func TestARecycledSegmentIsNotSent(t *testing.T) {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	path := filepath.Join(dir.Name(), wal.SegmentName(2, wal.SegmentSize))
	if err := os.WriteFile(path, []byte("first second"), 0o600); err != nil {
		t.Fatal(err)
	}
	log := segments{dir: dir, timeline: 2}
	defer log.close()
	got := make([]byte, 6)
	if err := log.read(got, wal.SegmentSize+6); err != nil || string(got) != "second" {
		t.Fatalf("read %q, %v", got, err)
	}
	if err := os.Rename(path, path+"recycled"); err != nil {
		t.Fatal(err)
	}
	if err := log.read(got, wal.SegmentSize); err == nil || !strings.Contains(err.Error(), "already been removed") {
		t.Errorf("a renamed segment gave %v", err)
	}
}
