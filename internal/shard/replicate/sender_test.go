package replicate

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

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
	log := Segments{Dir: dir, History: wal.History{Timeline: 2}}
	defer log.Close()
	got := make([]byte, 6)
	if err := log.ReadAt(got, wal.SegmentSize+6); err != nil || string(got) != "second" {
		t.Fatalf("read %q, %v", got, err)
	}
	if err := os.Rename(path, path+"recycled"); err != nil {
		t.Fatal(err)
	}
	if _, isFault := errors.AsType[*wal.Fault](log.ReadAt(got, wal.SegmentSize)); !isFault {
		t.Error("a renamed segment was read")
	}
	if err := os.WriteFile(path, []byte("first second"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, isFault := errors.AsType[*wal.Fault](log.ReadAt(got, wal.SegmentSize)); !isFault {
		t.Error("a segment was read although another file has its name")
	}
}

func TestAReaderThatOutlivesItsTermFindsNoDamage(t *testing.T) {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir.Name(), wal.SegmentName(2, wal.SegmentSize)), []byte("x"), 0o600); err != nil {
		t.Fatal(err)
	}
	log := Segments{Dir: dir, History: wal.History{Timeline: 2}}
	defer log.Close()
	if err = log.ReadAt(make([]byte, 1), wal.SegmentSize); err != nil {
		t.Fatal(err)
	}
	go dir.Close()
	for err == nil {
		err = log.ReadAt(make([]byte, 1), wal.SegmentSize)
	}
	if !errors.Is(err, ErrEnded) {
		t.Errorf("got %v, want %v", err, ErrEnded)
	}
}
