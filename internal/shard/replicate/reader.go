package replicate

import (
	"encoding/binary"
	"errors"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// maxPiece is the most WAL in one message, as in PostgreSQL's own sender.
	maxPiece = 128 << 10
	// dataHeader is what comes before it: the message's kind, two positions and a time.
	dataHeader = pgwire.HeaderSize + 1 + 3*8
	// MessageSize is that of the largest message with WAL.
	MessageSize = dataHeader + maxPiece
)

// Reader is the only way in which a primary's WAL leaves it. It tells the Primary of any damage that it finds.
type Reader struct {
	log    *wal.Reader
	files  *Segments
	stream *Stream
}

func (s *Stream) openLog() (*wal.Log, *Segments) {
	files := &Segments{Dir: s.config.Dir, History: s.config.History}
	return &wal.Log{History: files.History, Version: s.config.Version, ReadAt: files.ReadAt, Needs: s.config.Primary.Needs}, files
}

// Reader returns one that starts at a segment's beginning, or where an earlier one stopped. The caller must Close it.
func (s *Stream) Reader(from wal.LSN) *Reader {
	log, files := s.openLog()
	return &Reader{log: log.Reader(from), files: files, stream: s}
}

// At returns the position of the next byte.
func (r *Reader) At() wal.LSN { return r.log.At() }

// Read is that of a wal.Reader, until the term ends.
func (r *Reader) Read(p []byte, upTo wal.LSN) (int, error) {
	n, err := r.log.Read(p, upTo)
	if n > 0 && r.stream.ctx.Err() == nil {
		if err := r.stream.config.Primary.Inspect(r.At(), upTo); err != nil {
			return 0, err
		}
	}
	// After the term the files may be rewound.
	if r.stream.ctx.Err() != nil {
		return 0, ErrEnded
	}
	if fault, ok := errors.AsType[*wal.Fault](err); ok {
		r.stream.config.Primary.Damaged(fault)
	}
	return n, err
}

// Close releases the Reader's file.
func (r *Reader) Close() { r.files.Close() }

// AppendMessage reads the next piece, up to end at most, and appends it as an XLogData message if it is not empty.
// B needs MessageSize bytes of room. The message's time is left zero, since only a view shows it.
func (r *Reader) AppendMessage(b []byte, end, flushed wal.LSN) ([]byte, error) {
	from, data := r.At(), b[len(b)+dataHeader:len(b)+MessageSize]
	if from >= end {
		return b, nil
	}
	n, err := r.Read(data[:min(end-from, maxPiece)], flushed)
	if n == 0 {
		return b, err
	}
	b = binary.BigEndian.AppendUint32(append(b, 'd'), uint32(dataHeader-1+n))
	b = binary.BigEndian.AppendUint64(append(b, 'w'), uint64(from))
	b = binary.BigEndian.AppendUint64(b, uint64(flushed))
	b = binary.BigEndian.AppendUint64(b, 0)
	return b[:len(b)+n], nil
}
