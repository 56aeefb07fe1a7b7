package replicate

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

func appendReport(b []byte, written, flushed wal.LSN) []byte {
	body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{'r'}, uint64(written)), uint64(flushed))
	return pgwire.Append(b, 'd', append(body, make([]byte, 17)...))
}

// auditor is a primary that compares each report, as it arrives, with what the standby has saved.
type auditor struct {
	saved   floor.Record
	heard   []wal.LSN
	unsaved bool
}

func (a *auditor) Write(p []byte) (int, error) {
	for in := bufio.NewReader(bytes.NewReader(p)); ; {
		message, err := peekMessage(in)
		if err != nil {
			return len(p), nil
		}
		report, _, _ := decodeReport(message)
		a.heard, a.unsaved = append(a.heard, report.Flushed), a.unsaved || report.Flushed > a.saved.At.LSN
		_, _ = in.Discard(len(message))
	}
}

func newAudit() (*auditor, *reports) {
	a, f := new(auditor), new(floor.Floor)
	f.Begin(1, floor.Record{}, func(r floor.Record) { a.saved = r })
	return a, &reports{gate: f.Open(wal.History{Timeline: 1})}
}

func TestEachFlushIsSavedAndThenForwardedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The first report is of WAL that this connection has not carried.
		flushed := wal.LSN(rapid.IntRange(1, 1000).Draw(t, "replayed"))
		input, flushes := appendReport(nil, flushed, flushed), 1
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 1000), 0, 10).Draw(t, "writes") {
			written := flushed + wal.LSN(size)
			input, flushed = appendReport(appendReport(input, written, flushed), written, written), written
			flushes++
		}
		a, r := newAudit()
		receiver := io.Reader(bytes.NewReader(input))
		if rapid.Bool().Draw(t, "in pieces") {
			receiver = iotest.OneByteReader(receiver)
		}
		if err := r.pass(a, receiver); !errors.Is(err, io.EOF) || a.unsaved || len(a.heard) != flushes || a.heard[flushes-1] != flushed {
			t.Errorf("heard %v of %d flushes up to %v, one unsaved: %v; %v", a.heard, flushes, flushed, a.unsaved, err)
		}
	})
}

func TestNoReportPassesAClosedGate(t *testing.T) {
	a, r := newAudit()
	r.gate.Close()
	if err := r.pass(a, bytes.NewReader(appendReport(nil, 9, 9))); !errors.Is(err, ErrEnded) || len(a.heard) > 0 {
		t.Errorf("heard %v; %v", a.heard, err)
	}
}

func FuzzRelay(f *testing.F) {
	f.Add(appendReport(appendReport(nil, 9, 0), 9, 9))
	f.Add(pgwire.Append(nil, 'Q', []byte("IDENTIFY_SYSTEM\x00")))
	f.Fuzz(func(t *testing.T, input []byte) {
		a, r := newAudit()
		if _ = r.pass(a, bytes.NewReader(input)); a.unsaved {
			t.Errorf("%q passed unsaved", input)
		}
	})
}
