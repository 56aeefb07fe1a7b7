package postgres

import (
	"errors"
	"fmt"
	"os"

	"github.com/sluicedb/sluice/internal/wal"
)

// ReadTail returns a fenced member's verified log, from a record's end or a segment's start to the end of that segment or of the log.
// It may run beside any other method.
func (s *Server) ReadTail(end wal.Position, from wal.LSN) ([]byte, error) {
	if p := s.latest.Load(); p != nil && p.search != nil && p.tracker.OwesCheckup() && s.LastCommit().Empty() {
		return nil, errors.New("its files have not been looked for")
	}
	log, release, err := s.stoppedLog(end)
	if err != nil {
		return nil, err
	}
	defer release()
	reader, piece := log.Reader(from), make([]byte, wal.SegmentSize-from%wal.SegmentSize)
	for size := 0; ; {
		n, err := reader.Read(piece[size:], end.LSN)
		if size += n; n == 0 || size == len(piece) {
			return piece[:size], err
		}
	}
}

// Extend lengthens the log of a standby that is fenced at a position, on the same timeline, with what read gets from another member's ReadTail.
// Without a receiver PostgreSQL makes and recycles no segment, and its replay looks for more in the files.
func (s *Server) Extend(at wal.Position, to wal.LSN, read func(from wal.LSN) ([]byte, error)) error {
	if s.led || s.goesOn {
		return errors.New("the end of its own log is in doubt")
	}
	for from := at.LSN; from < to; {
		piece, err := read(from)
		if err != nil {
			return err
		}
		if size := wal.LSN(len(piece)); size == 0 || from%wal.SegmentSize+size > wal.SegmentSize {
			return fmt.Errorf("it was sent %d bytes of WAL at %s", size, from)
		}
		if err := s.writeWAL(segmentFile(at.Timeline, from), from%wal.SegmentSize, piece); err != nil {
			return err
		}
		from += wal.LSN(len(piece))
	}
	return nil
}

func (s *Server) writeWAL(segment string, offset wal.LSN, piece []byte) error {
	if offset == 0 && !s.exists(segment) {
		return s.write(segment, string(piece)+string(make([]byte, wal.SegmentSize-len(piece))), true)
	}
	file, err := s.root.OpenFile(segment, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, int64(offset))
	return errors.Join(err, file.Close())
}

// History returns that of the log which ends at a position.
func (s *storage) History(end wal.Position) (wal.History, error) {
	return s.readHistory(end.System, end.Timeline)
}

// AddTimelines is Extend for a standby that is at the end of one of another member's earlier timelines. It adds all later ones.
// Replay turns to a timeline once it finds its history, so those files come last.
func (s *Server) AddTimelines(after uint64, history wal.History, end wal.Position, read func(end wal.Position, from wal.LSN) ([]byte, error)) error {
	for i, fork := range history.Forks {
		to := end
		if fork.Timeline < after {
			continue
		} else if i+1 < len(history.Forks) {
			to.Timeline, to.LSN = history.Forks[i+1].Timeline, history.Forks[i+1].At
		}
		start := wal.Position{Timeline: to.Timeline, LSN: fork.At - fork.At%wal.SegmentSize}
		if err := s.Extend(start, to.LSN, func(from wal.LSN) ([]byte, error) { return read(to, from) }); err != nil {
			return err
		}
	}
	for timeline := end.Timeline; timeline > after; timeline-- {
		if err := s.write(historyFile(timeline), history.File(timeline), true); err != nil {
			return err
		}
	}
	return nil
}
