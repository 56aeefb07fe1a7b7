package replicate

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

// Relay joins a standby's receiver to its primary, both logged in, until either fails or the gate closes. It closes both.
// No report reaches the primary before its flush has passed the gate.
func Relay(gate *floor.Gate, receiver, primary io.ReadWriteCloser) error {
	ended := make(chan error, 2)
	go func() { ended <- passWAL(receiver, primary) }()
	go func() { ended <- (&reports{gate: gate}).pass(primary, receiver) }()
	err := <-ended
	_, _ = receiver.Close(), primary.Close()
	<-ended
	return err
}

func passWAL(receiver io.Writer, primary io.Reader) error {
	// Hiding the connections' other methods keeps the copy to their own cheap Read and Write.
	_, err := io.CopyBuffer(struct{ io.Writer }{receiver}, struct{ io.Reader }{primary}, make([]byte, MessageSize))
	return err
}

// reports decides which of a receiver's messages go on to the primary.
type reports struct {
	gate *floor.Gate
	// flushed is the last that has.
	flushed wal.LSN
}

// pass sends on, in one write, all that has come together.
func (r *reports) pass(primary io.Writer, receiver io.Reader) error {
	in, out := bufio.NewReaderSize(receiver, 4*maxReport), bufio.NewWriterSize(primary, 4*maxReport)
	for {
		message, err := peekMessage(in)
		if err != nil {
			return err
		}
		if forward, err := r.screen(message); err != nil {
			return err
		} else if forward {
			_, _ = out.Write(message) // Flush repeats any error
		}
		if _, _ = in.Discard(len(message)); in.Buffered() == 0 {
			if err := out.Flush(); err != nil {
				return err
			}
		}
	}
}

// screen notes exactly the flush that a report claims, whatever this connection has carried:
// a receiver's first report is of WAL that it had before, and the primary may count that.
func (r *reports) screen(m pgwire.Message) (forward bool, err error) {
	if m.Type() != 'd' {
		return true, nil
	}
	report, ping, err := decodeReport(m)
	if err != nil || m.Body()[0] != 'r' {
		return err == nil, err
	}
	// A receiver reports each write, and then its flush. The first would only wake the primary.
	if written := wal.LSN(binary.BigEndian.Uint64(m.Body()[1:])); written > report.Flushed && report.Flushed == r.flushed && !ping {
		return false, nil
	}
	if !r.gate.Pass(report.Flushed) {
		return false, ErrEnded
	}
	r.flushed = report.Flushed
	return true, nil
}
