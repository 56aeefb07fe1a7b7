package replicate

import (
	"context"

	"github.com/sluicedb/sluice/internal/wal"
)

// OpenLog returns the term's log, for the node's own reading. It is whole up to Written. The caller must call done.
func (s *Stream) OpenLog() (log *wal.Log, done func()) {
	log, files := s.openLog()
	return log, files.Close
}

// Flush returns a position that is on the primary's disk, and past all that PostgreSQL had logged before the call.
func (s *Stream) Flush(ctx context.Context) (flushed wal.LSN, err error) {
	var asked uint64
	s.change(func() {
		s.flushesAsked++
		asked = s.flushesAsked
	})
	err = s.await(ctx, func() bool {
		flushed = s.schedule.flushed
		return s.flushesDone >= asked
	})
	return flushed, err
}
