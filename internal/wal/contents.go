package wal

import "time"

// This file reads what records say of transactions and files. The layouts are the same in 15 to 18 unless a version is asked for.

// Words reads a record's data, four bytes at a time. Beyond its end it gives zeros.
type Words []byte

// Skip passes over n words.
func (w *Words) Skip(n int) { *w = (*w)[min(4*n, len(*w)):] }

// Next returns one word.
func (w *Words) Next() (word uint32) {
	if len(*w) >= 4 {
		word = order.Uint32(*w)
	}
	w.Skip(1)
	return word
}

func (w *Words) relation() Relation { return Relation{w.Next(), w.Next(), w.Next()} }

// These are records of the LogManager.
const shutdownCheckpoint, onlineCheckpoint = 0x00, 0x10

// IsCheckpoint reports whether a record ends a checkpoint.
func (r *Record) IsCheckpoint() bool {
	return r.Manager == LogManager && (r.Info == shutdownCheckpoint || r.Info == onlineCheckpoint)
}

// Running says that all transactions before Next had ended, but for those listed, and their subtransactions if it has overflowed.
type Running struct {
	Oldest, Next uint32
	Listed       []uint32
	Overflowed   bool
}

// Running returns the list that a record holds, if it holds one.
func (r *Record) Running() (list Running, ok bool) {
	const runningXacts = 0x10
	w := Words(r.Data)
	switch {
	case r.Manager == LogManager && r.Info == shutdownCheckpoint:
		w.Skip(6)
		list.Next = w.Next()
		list.Oldest = list.Next
	case r.Manager == StandbyManager && r.Info == runningXacts && len(r.Data) > 8:
		count := w.Next() + w.Next()
		list.Overflowed = r.Data[8] != 0
		w.Skip(1)
		list.Next, list.Oldest = w.Next(), w.Next()
		for w.Skip(1); count > 0 && len(w) > 0; count-- {
			list.Listed = append(list.Listed, w.Next())
		}
	default:
		return list, false
	}
	return list, true
}

// EachLock visits the exclusive locks on relations that a record has standbys take. One too long to be kept has none.
func (r *Record) EachLock(visit func(xid, relation uint32)) {
	const locks = 0x00
	if r.Manager != StandbyManager || r.Info != locks {
		return
	}
	w := Words(r.Data)
	for w.Skip(1); len(w) > 0; {
		xid, _ := w.Next(), w.Next()
		visit(xid, w.Next())
	}
}

// transactionOperation masks the Info of the TransactionManager's records.
const transactionOperation = 0x70

// Prepares reports whether a record is of PREPARE TRANSACTION.
func (r *Record) Prepares() bool {
	const prepare = 0x10
	return r.Manager == TransactionManager && r.Info&transactionOperation == prepare
}

// EachPrepared visits a transaction and its subtransactions, given the data of the record that Prepares it, or its state file.
func EachPrepared(state []byte, visit func(xid uint32)) {
	const xidAt, childrenAt, nameSizeAt, headerSize = 8, 28, 54, 72
	if len(state) < headerSize {
		return
	}
	visit(order.Uint32(state[xidAt:]))
	w := Words(state[headerSize:])
	w.Skip(aligned(int(order.Uint16(state[nameSizeAt:]))) / 4)
	for count := order.Uint32(state[childrenAt:]); count > 0 && len(w) > 0; count-- {
		visit(w.Next())
	}
}

// Commits reports whether a record commits a transaction, prepared or not.
func (r *Record) Commits() bool {
	const commit, commitPrepared = 0x00, 0x30
	return r.Manager == TransactionManager && (r.Info&transactionOperation == commit || r.Info&transactionOperation == commitPrepared)
}

// CommitTime returns the time that a commit's backend read just before it made the record.
func (r *Record) CommitTime() (_ time.Time, ok bool) {
	const unixTimeOf2000 = 946_684_800_000_000
	if !r.Commits() || len(r.Data) < 8 {
		return time.Time{}, false
	}
	return time.UnixMicro(unixTimeOf2000 + int64(order.Uint64(r.Data))), true
}

// Aborts is the other way for a record to end a transaction.
func (r *Record) Aborts() bool {
	const abort, abortPrepared = 0x20, 0x40
	return r.Manager == TransactionManager && (r.Info&transactionOperation == abort || r.Info&transactionOperation == abortPrepared)
}

// Ending is a commit or an abort. It lasts as long as its record.
type Ending struct {
	Xid               uint32
	children, dropped Words
}

// Ending takes a record that Commits or Aborts, of a major version. It follows PostgreSQL's ParseCommitRecord and ParseAbortRecord.
func (r *Record) Ending(version int) Ending {
	const hasInfo = 0x80
	const database, children, files, invalidations, twoPhase, statistics = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 4, 1 << 8
	e := Ending{Xid: r.Xid}
	if r.Info&hasInfo == 0 {
		return e
	}
	w := Words(r.Data)
	w.Skip(2)
	parts := w.Next()
	list := func(part uint32, itemWords int) Words {
		if parts&part == 0 {
			return nil
		}
		count := int(w.Next())
		items := w
		w.Skip(count * itemWords)
		return items[:len(items)-len(w)]
	}
	if parts&database != 0 {
		w.Skip(2)
	}
	e.children, e.dropped = list(children, 1), list(files, 3)
	if version < 18 {
		list(statistics, 3)
	} else {
		list(statistics, 4)
	}
	list(invalidations, 4)
	if parts&twoPhase != 0 {
		e.Xid = w.Next()
	}
	return e
}

// EachChild visits the subtransactions that end.
func (e Ending) EachChild(visit func(xid uint32)) {
	for len(e.children) > 0 {
		visit(e.children.Next())
	}
}

// EachXid visits the transaction and those.
func (e Ending) EachXid(visit func(xid uint32)) {
	visit(e.Xid)
	e.EachChild(visit)
}

// EachDropped visits the relations whose files go.
func (e Ending) EachDropped(visit func(Relation)) {
	for len(e.dropped) > 0 {
		visit(e.dropped.relation())
	}
}

// Creation returns the relation that a record makes, if it makes one.
func (r *Record) Creation() (_ Relation, ok bool) {
	// Of an unlogged relation, only the fork that resets it is logged.
	const create, dataFork, initFork = 0x10, 0, 3
	if r.Manager != StorageManager || r.Info != create {
		return Relation{}, false
	}
	w := Words(r.Data)
	name, fork := w.relation(), w.Next()
	return name, fork == dataFork || fork == initFork
}

// Truncation returns how many pages a record leaves in a relation, if it truncates one.
func (r *Record) Truncation() (_ Relation, pages uint32, ok bool) {
	const truncate, ofData = 0x20, 1
	if r.Manager != StorageManager || r.Info != truncate {
		return Relation{}, 0, false
	}
	w := Words(r.Data)
	pages = w.Next()
	return w.relation(), pages, w.Next()&ofData != 0
}
