package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/sluicedb/sluice/internal/wal"
)

// The commit log is written only after the WAL too, but its pages have no position. So a former primary looks there
// for the transactions that its WAL leaves unfinished or never begins. A row's hint needs no check: a page that
// was written since the checkpoint has an image, which replay restores, or whose position is beyond the log's end.

// xidsPerFile is for the commit log, which has two bits for each.
const xidsPerFile = 32 * pageSize * 4

// endings is what a stretch of WAL says of transactions.
type endings struct {
	version          int
	wrote, committed wal.Xids
	// Running is the last list.
	wal.Running
}

// lostCommit returns a transaction that the commit log calls committed and a fenced server's WAL does not, or zero.
func (s *soundness) lostCommit(at wal.Position) (uint32, error) {
	redo, err := s.redo()
	if err != nil {
		return 0, err
	}
	e := endings{version: s.Install.Version, wrote: wal.Xids{}, committed: wal.Xids{}}
	if err = s.scanWAL(at, redo, e.note); wal.IsFault(err) {
		return 0, nil // a restartpoint has removed that WAL
	}
	if err != nil || e.Next == 0 {
		return 0, err
	}
	suspects, err := s.committedAmong(append(e.unlisted(s.running.Load().tracker.OpenAtCheckpoint(redo, at.LSN)), e.Listed...), e.Next)
	if suspects = slices.DeleteFunc(suspects, e.committed.Has); err != nil || len(suspects) == 0 {
		return 0, err
	}
	// A backend counts as running for a moment after its commit, and a whole checkpoint may fit into that.
	if err := s.scanWAL(at, s.recordBefore(at, redo), e.note); err != nil && !wal.IsFault(err) {
		return 0, err
	}
	if suspects = slices.DeleteFunc(suspects, e.committed.Has); len(suspects) == 0 {
		return 0, nil
	}
	return suspects[0], nil
}

// recordBefore returns the start of a record one or two segments before another, or as far back as the log reaches.
func (s *soundness) recordBefore(end wal.Position, record wal.LSN) wal.LSN {
	log, release, err := s.stoppedLog(end)
	if err != nil {
		return record
	}
	defer release()
	segment := record - record%wal.SegmentSize
	for _, from := range []wal.LSN{segment - wal.SegmentSize, segment} {
		if first, err := log.RecordNear(from); err == nil {
			return min(first, record)
		}
	}
	return record
}

// committedAmong returns those that the commit log's files call committed, of some transactions and of all from next on.
func (s *soundness) committedAmong(some []uint32, next uint32) (found []uint32, err error) {
	files := map[uint32][]byte{}
	look := func(xid uint32) (exists bool) {
		const committed = 1
		file, known := files[xid/xidsPerFile]
		if !known && err == nil {
			if file, err = s.root.ReadFile(path.Join(dataDir, commitDir, fmt.Sprintf("%04X", xid/xidsPerFile))); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
			files[xid/xidsPerFile] = file
		}
		at := int(xid % xidsPerFile / 4)
		if at < len(file) && file[at]>>(xid%4*2)&3 == committed {
			found = append(found, xid)
		}
		return at < len(file)
	}
	for _, xid := range some {
		look(xid)
	}
	for look(next) {
		next++
	}
	return found, err
}

func (e *endings) note(r *wal.Record) {
	if r.Xid != 0 {
		e.wrote.Add(r.Xid)
	}
	if running, ok := r.Running(); ok {
		e.Running = running
	} else if r.Commits() {
		r.Ending(e.version).EachXid(e.committed.Add)
	}
}

// unlisted returns the transactions that have written and not committed, if the last list may have left out some such.
func (e *endings) unlisted(beforeCheckpoint wal.Xids) []uint32 {
	if !e.Overflowed || !slices.ContainsFunc(e.Listed, func(xid uint32) bool { return !e.committed.Has(xid) }) {
		return nil
	}
	return append(beforeCheckpoint.Without(e.committed), e.wrote.Without(e.committed)...)
}
