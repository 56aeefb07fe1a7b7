package postgres

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// verified passes PostgreSQL's answers on to a member. PostgreSQL's sender checks no record, and a receiver
// writes what it gets over its own copy. So that sender only says how far to go, and a Reader supplies the WAL.
type verified struct {
	// request is the member's latest query, until its first WAL comes.
	request atomic.Pointer[streamRequest]
	reader  *replicate.Reader
	buffer  []byte
}

// copy returns when either connection fails.
func (v *verified) copy(member net.Conn, local io.Reader) error {
	const bufferSize = 64 << 10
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
		if _, err := io.CopyN(to, in, int64(size)); err != nil {
			return err
		}
	}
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
