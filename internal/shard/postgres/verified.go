package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/throttle"
	"github.com/sluicedb/sluice/internal/wal"
)

// verified passes PostgreSQL's answers on to a member. PostgreSQL's sender checks no record, and a receiver
// writes what it gets over its own copy. So that sender only says how far to go, and a Reader supplies the WAL.
type verified struct {
	// request is the member's latest query, until its first WAL comes.
	request atomic.Pointer[streamRequest]
	reader  *replicate.Reader
	buffer  []byte
	// files is set once the member has asked for a base backup.
	files atomic.Pointer[throttle.Worker]
}

// copy returns when either connection fails.
func (v *verified) copy(ctx context.Context, member net.Conn, local io.Reader) error {
	const bufferSize = 256 << 10
	defer v.start(new(streamRequest))
	in, out := bufio.NewReaderSize(local, bufferSize), bufio.NewWriterSize(member, bufferSize)
	for {
		if in.Buffered() < pgwire.HeaderSize {
			if err := out.Flush(); err != nil {
				return err
			}
		}
		header, err := in.Peek(pgwire.HeaderSize)
		if err != nil {
			return err
		}
		if request := v.request.Swap(nil); request != nil {
			v.start(request)
		}
		to, size := io.Writer(out), pgwire.Size(header)
		const positions = pgwire.HeaderSize + 1 + 3*8
		if v.reader != nil && header[0] == 'd' && size > positions {
			if header, err = in.Peek(positions); err != nil {
				return err
			}
			if body := header[pgwire.HeaderSize:]; body[0] == 'w' {
				end := wal.LSN(binary.BigEndian.Uint64(body[1:])) + wal.LSN(size-positions)
				if err := v.send(out, end, wal.LSN(binary.BigEndian.Uint64(body[9:]))); err != nil {
					_ = out.Flush()
					return refuse(member, "58P01", err)
				}
				to = io.Discard
			}
		}
		if err := pass(to, in, size); err != nil {
			return err
		}
		if worker := v.files.Load(); worker != nil {
			worker.Rest(ctx)
		}
	}
}

// pass is io.CopyN without a buffer of its own.
func pass(to io.Writer, from *bufio.Reader, size int) error {
	for size > 0 {
		piece, err := from.Peek(min(size, max(from.Buffered(), 1)))
		if err == nil {
			_, err = to.Write(piece)
		}
		if err != nil {
			return err
		}
		_, _ = from.Discard(len(piece)) // they are buffered
		size -= len(piece)
	}
	return nil
}

func (v *verified) start(request *streamRequest) {
	if v.reader != nil {
		v.reader.Close()
		v.reader = nil
	}
	if request.stream != nil {
		v.reader, v.buffer = request.stream.Reader(request.start), make([]byte, 0, replicate.MessageSize)
	}
}

// send writes the WAL before end, as far as its records are whole within flushed.
func (v *verified) send(out io.Writer, end, flushed wal.LSN) error {
	for {
		message, err := v.reader.AppendMessage(v.buffer, end, flushed)
		if len(message) == 0 {
			return err
		}
		if _, err := out.Write(message); err != nil {
			return err
		}
	}
}
