package postgres

import (
	"errors"
	"fmt"
	"os"

	"github.com/sluicedb/sluice/internal/wal"
)

// Behind a damaged record lies the rest of the log, which replay cannot reach. Once a primary has sent that
// record again it could, and would run on beyond the fork. A former primary's files may also hold changes
// from there already, which no rewind would look for. A loss of power can leave the same traces on a sound one.
// So it takes a new copy, but is damaged only if a page shows that; see ahead.go.

// tail is what the last Fence found out about the end of the log.
type tail struct {
	fencedAt wal.Position
	// goesOn says that there are traces of records after that.
	goesOn bool
	// led says that the files were last a primary's.
	led bool
	// lastWrites spares some of them the search for pages that are ahead, in the first run after that term.
	lastWrites lastWrites
	// ahead has those of them with pages from after fencedAt, which are still to be judged.
	ahead []string
}

var errGoesOn = errors.New("its WAL goes on behind a damaged record")

// dropTail stops a standby whose log goes on, and discards that part. Its primary has all that counts.
func (s *Server) dropTail() error {
	s.Stop(0)
	at := s.fencedAt
	files, err := s.listWAL()
	if err != nil {
		return err
	}
	for _, name := range files.names[at.Timeline] {
		if match := walFileName.FindStringSubmatch(name); match[2] != ".history" && match[2] > segmentNumber(at.LSN-1) {
			err = errors.Join(err, s.root.Remove(walDir+"/"+name))
		}
	}
	if offset := at.LSN % wal.SegmentSize; offset > 0 && err == nil {
		var file *os.File
		if file, err = s.root.OpenFile(segmentFile(at.Timeline, at.LSN), os.O_WRONLY, 0); err == nil {
			_, err = file.WriteAt(make([]byte, wal.SegmentSize-offset), int64(offset))
			err = errors.Join(err, file.Sync(), file.Close())
		}
	}
	return errors.Join(errGoesOn, err, s.sync(walDir))
}

// CheckFork takes where a member's new primary left its timeline, if it has. A primary sends
// only what is on its disk, so a former one that stands before that has lost the end of its log.
func (s *soundness) CheckFork(fork wal.LSN) error {
	if s.led && s.fencedAt.LSN < fork {
		return fmt.Errorf("%w: it ends at %s, and had been sent up to %s", ErrUnsure, s.fencedAt, fork)
	}
	return nil
}

// hasGap reports whether a segment that has been begun lies behind one that is missing, from a position on.
func (s *soundness) hasGap(at wal.Position) (bool, error) {
	if s.running.Load().followed {
		return false, nil // it had none then, and looking takes a failover's time
	}
	segments, err := s.segmentsSince(at.LSN)
	next := at.LSN - at.LSN%wal.SegmentSize
	for _, segment := range segments {
		if segment.Timeline != at.Timeline {
			continue
		}
		if segment.LSN != next {
			return true, nil
		}
		next += wal.SegmentSize
	}
	return false, err
}
