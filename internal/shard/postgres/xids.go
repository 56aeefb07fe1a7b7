package postgres

import (
	"encoding/binary"
	"maps"
	"math/bits"

	"github.com/sluicedb/sluice/internal/wal"
)

// This file reads what the WAL says of transactions, and does no I/O.

// xids is a set of transactions, with a bit for each.
type xids map[uint32]uint64

func (x xids) has(xid uint32) bool { return x[xid/64]>>(xid%64)&1 != 0 }

func (x xids) add(xid uint32) { x[xid/64] |= 1 << (xid % 64) }

func (x xids) remove(xid uint32) {
	if x[xid/64] &^= 1 << (xid % 64); x[xid/64] == 0 {
		delete(x, xid/64)
	}
}

func (x xids) without(others xids) (rest []uint32) {
	for word, mask := range x {
		for mask &^= others[word]; mask != 0; mask &= mask - 1 {
			rest = append(rest, word*64+uint32(bits.TrailingZeros64(mask)))
		}
	}
	return rest
}

// unfinished has the transactions and subtransactions that have written to an unbroken stretch of the WAL, and not ended there.
// PostgreSQL's own lists leave out all subtransactions while any transaction has over 64.
type unfinished struct {
	// AtCheckpoint is what Now was at the last checkpoint's record, which is at Checkpoint. Unlike Now, it outlasts a commit that is then lost.
	Now, AtCheckpoint xids
	Checkpoint        wal.LSN
}

func (u *unfinished) note(r *wal.Record, version int) {
	if u.Now == nil {
		u.Now = xids{}
	}
	if r.Xid != 0 {
		u.Now.add(r.Xid)
	}
	if commits(r) || aborts(r) {
		endedBy(r, version, u.Now.remove)
	} else if running, ok := runningAt(r); ok { // a crash ends transactions without a record
		maps.DeleteFunc(u.Now, func(word uint32, _ uint64) bool { return int32(word*64+63-running.oldest) < 0 })
	}
	// A node that starts reads the records since the redo point again.
	if r.Manager == logManager && (r.Info == shutdownCheckpoint || r.Info == onlineCheckpoint) && r.Start != u.Checkpoint {
		u.AtCheckpoint, u.Checkpoint = maps.Clone(u.Now), r.Start
	}
}

func (u *unfinished) clone() unfinished {
	return unfinished{maps.Clone(u.Now), u.AtCheckpoint, u.Checkpoint}
}

// These are records of the logManager.
const shutdownCheckpoint, onlineCheckpoint = 0x00, 0x10

// running says that all transactions before next had ended, but for those listed, and their subtransactions if it has overflowed.
type running struct {
	oldest, next uint32
	listed       []uint32
	overflowed   bool
}

func runningAt(r *wal.Record) (list running, ok bool) {
	const standbyManager, runningXacts = 8, 0x10
	w := words(r.Data)
	switch {
	case r.Manager == logManager && r.Info == shutdownCheckpoint:
		w.skip(6)
		list.next = w.next()
		list.oldest = list.next
	case r.Manager == standbyManager && r.Info == runningXacts && len(r.Data) > 8:
		count := w.next() + w.next()
		list.overflowed = r.Data[8] != 0
		w.skip(1)
		list.next, list.oldest = w.next(), w.next()
		for w.skip(1); count > 0 && len(w) > 0; count-- {
			list.listed = append(list.listed, w.next())
		}
	default:
		return list, false
	}
	return list, true
}

func prepares(r *wal.Record) bool {
	const operation, prepare = 0x70, 0x10
	return r.Manager == wal.TransactionManager && r.Info&operation == prepare
}

func commits(r *wal.Record) bool {
	const operation, commit, commitPrepared = 0x70, 0x00, 0x30
	return r.Manager == wal.TransactionManager && (r.Info&operation == commit || r.Info&operation == commitPrepared)
}

func aborts(r *wal.Record) bool {
	const operation, abort, abortPrepared = 0x70, 0x20, 0x40
	return r.Manager == wal.TransactionManager && (r.Info&operation == abort || r.Info&operation == abortPrepared)
}

// endedBy visits all that a commit or an abort ends. It follows PostgreSQL's ParseCommitRecord and ParseAbortRecord.
func endedBy(r *wal.Record, version int, visit func(xid uint32)) {
	const hasInfo = 0x80
	const database, children, files, invalidations, twoPhase, statistics = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 4, 1 << 8
	visit(r.Xid)
	if r.Info&hasInfo == 0 {
		return
	}
	w := words(r.Data)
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
		visit(w.next())
	}
	w.skip(3 * count(files))
	if version < 18 {
		w.skip(3 * count(statistics))
	} else {
		w.skip(4 * count(statistics))
	}
	w.skip(4 * count(invalidations))
	if parts&twoPhase != 0 {
		visit(w.next())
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
