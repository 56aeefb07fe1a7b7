package postgres

import (
	"encoding/binary"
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
	version int
	// committed has a bit for each xid.
	committed map[uint32]uint64
	// All transactions before next had ended when it was logged, but for running.
	next    uint32
	running []uint32
	// unknown says that a commit was too long to read.
	unknown bool
}

// lostCommit returns a transaction that the commit log calls committed and a fenced server's WAL does not, or zero.
func (s *Server) lostCommit(at wal.Position) (uint32, error) {
	redo, err := s.redo()
	if err != nil {
		return 0, err
	}
	e := endings{version: s.Install.Version, committed: map[uint32]uint64{}}
	if err = s.scanWAL(at, redo, e.note); isFault(err) {
		return 0, nil // a restartpoint has removed that WAL
	}
	if err != nil || e.unknown || e.next == 0 {
		return 0, err
	}
	suspects, err := s.committedAmong(e.running, e.next)
	if suspects = slices.DeleteFunc(suspects, e.hasCommitted); err != nil || len(suspects) == 0 {
		return 0, err
	}
	// A backend counts as running for a moment after its commit, and a whole checkpoint may fit into that.
	if err := s.scanWAL(at, s.recordBefore(at, redo), e.note); err != nil && !isFault(err) {
		return 0, err
	}
	if suspects = slices.DeleteFunc(suspects, e.hasCommitted); len(suspects) == 0 || e.unknown {
		return 0, nil
	}
	return suspects[0], nil
}

// recordBefore returns the start of a record one or two segments before another, or as far back as the log reaches.
func (s *Server) recordBefore(end wal.Position, record wal.LSN) wal.LSN {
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
func (s *Server) committedAmong(some []uint32, next uint32) (found []uint32, err error) {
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

func (e *endings) hasCommitted(xid uint32) bool { return e.committed[xid/64]>>(xid%64)&1 != 0 }

func (e *endings) commit(xid uint32) { e.committed[xid/64] |= 1 << (xid % 64) }

func (e *endings) note(r *wal.Record) {
	const logManager, shutdown = 0, 0x00
	const transactionManager, operation, commit, commitPrepared = 1, 0x70, 0x00, 0x30
	const standbyManager, runningXacts = 8, 0x10
	w := words(r.Data)
	switch {
	case r.Manager == logManager && r.Info == shutdown:
		w.skip(6)
		e.next, e.running = w.next(), nil
	case r.Manager == standbyManager && r.Info == runningXacts:
		count := w.next() + w.next()
		w.skip(1)
		e.next, e.running = w.next(), nil
		for w.skip(2); count > 0 && len(w) > 0; count-- {
			e.running = append(e.running, w.next())
		}
	case r.Manager == transactionManager && (r.Info&operation == commit || r.Info&operation == commitPrepared):
		e.unknown = e.unknown || r.Data == nil
		e.noteCommit(r, w)
	}
}

// noteCommit follows PostgreSQL's ParseCommitRecord.
func (e *endings) noteCommit(r *wal.Record, w words) {
	const hasInfo = 0x80
	const database, children, files, invalidations, twoPhase, statistics = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 4, 1 << 8
	e.commit(r.Xid)
	if r.Info&hasInfo == 0 {
		return
	}
	w.skip(2)
	parts := w.next()
	count := func(part uint32) int {
		if parts&part == 0 {
			return 0
		}
		return int(w.next())
	}
	if parts&database != 0 {
		w.skip(2)
	}
	for n := count(children); n > 0 && len(w) > 0; n-- {
		e.commit(w.next())
	}
	w.skip(3 * count(files))
	if e.version < 18 {
		w.skip(3 * count(statistics))
	} else {
		w.skip(4 * count(statistics))
	}
	w.skip(4 * count(invalidations))
	if parts&twoPhase != 0 {
		e.commit(w.next())
	}
}

// words reads a record's data, four bytes at a time. Beyond its end it gives zeros.
type words []byte

func (w *words) skip(n int) { *w = (*w)[min(4*n, len(*w)):] }

func (w *words) next() (word uint32) {
	if len(*w) >= 4 {
		word = binary.NativeEndian.Uint32(*w)
	}
	w.skip(1)
	return word
}
