// Package takeover tells whether a statement has taken over a row's lock, or a unique key, from a commit that its snapshot lacks.
//
// The text of a statement shows only which rows it may have locked. PostgreSQL's WAL names each row that was
// locked, changed or inserted, whatever code did it, and the pages still hold the keys of those that were removed.
// A History follows the WAL, and a Question is put to it. The package does no I/O.
package takeover

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// maxEvents bounds the locks and changes that a History keeps, at 40 bytes each. Past it the oldest commits are forgotten.
	maxEvents = 1 << 21
	// transactionSize is how many events take as much memory as a transaction itself.
	transactionSize = 5
	// maxInserts bounds those of one transaction, which count only while its statement is in question.
	maxInserts = 1 << 17

	// firstUserFile is PostgreSQL's FirstNormalObjectId. No lock on a catalog's row is a user's.
	firstUserFile = 16384
)

// SignaturePrefix is that of the messages by which a subtransaction says whose it is, in 8 bytes. PostgreSQL's own records tell that only at the commit.
const SignaturePrefix = "sluice branch"

// event is what one transaction or subtransaction has done to a row.
type event struct {
	wal.RowEvent
	xid uint32
	at  wal.LSN
}

// transaction is what the WAL has told of one xid. Once it has ended, it includes its subtransactions.
type transaction struct {
	xid uint32
	// signature is what it has signed with, or zero.
	signature uint64
	// events are in the order of the WAL, and so are inserts.
	events, inserts []event
	// lostEvents says that some events were not kept, and lostInserts is the position of the last insert that was not.
	lostEvents  bool
	lostInserts wal.LSN
	// made and dropped are relations' files.
	made, dropped []uint32
	// ended is the position of its commit or abort.
	ended   wal.LSN
	aborted bool
	// freed has the keys that it freed in each table, once somebody has read them.
	freed map[table][]uint64
}

// History has what transactions did to rows, for as long as some snapshot may lack them. It is not safe for concurrent use.
type History struct {
	// version is PostgreSQL's.
	version int
	open    map[uint32]*transaction
	// ended is in the order of the WAL.
	ended []*transaction
	// sharers has the open transactions whose locks on a version pass to the next, when another updates it.
	sharers map[wal.Tuple][]uint32
	// size counts the events and inserts, and the transactions that have ended.
	size int
	// forgotten is the last xid of which something may be missing.
	forgotten uint32
}

// NewHistory returns one for a major version of PostgreSQL. It must be given all records of the transactions after an xid.
func NewHistory(version int, after uint32) *History {
	return &History{version: version, open: map[uint32]*transaction{}, sharers: map[wal.Tuple][]uint32{}, forgotten: after}
}

// precedes compares xids that are less than 2^31 apart, as all are that a snapshot can lack.
func precedes(a, b uint32) bool { return int32(a-b) < 0 }

// Note takes the next record.
func (h *History) Note(r *wal.Record) {
	if r.Commits() || r.Aborts() {
		h.end(r)
		return
	}
	if r.Xid == 0 {
		return
	}
	if signature, signs := r.Message(SignaturePrefix); signs && len(signature) == 8 {
		h.opened(r.Xid).signature = binary.BigEndian.Uint64(signature)
	} else if relation, made := r.Creation(); made {
		t := h.opened(r.Xid)
		t.made = append(t.made, relation.Number)
	} else if !r.EachRow(func(e wal.RowEvent) { h.noteRow(event{e, r.Xid, r.Start}) }) {
		h.opened(r.Xid).lostEvents = true
	}
}

func (h *History) opened(xid uint32) *transaction {
	t := h.open[xid]
	if t == nil {
		t = &transaction{xid: xid}
		h.open[xid] = t
	}
	return t
}

func (h *History) noteRow(e event) {
	if max(e.Old.File, e.New.File) < firstUserFile {
		return
	}
	h.keep(h.opened(e.xid), e)
	if e.Action == wal.Update || e.Action == wal.HeapOnlyUpdate {
		for _, xid := range h.sharers[e.Old] {
			if xid != e.xid {
				h.keep(h.open[xid], event{wal.RowEvent{Old: e.New, Action: wal.Lock, Lock: wal.KeyShare}, xid, e.at})
			}
		}
	}
}

// shares reports whether e may be a lock that lets another update the row.
func (e *event) shares() bool { return e.Action == wal.Lock && (e.Lock == wal.KeyShare || e.Joint) }

func (h *History) keep(t *transaction, e event) {
	for h.size >= maxEvents && len(h.ended) > 0 {
		h.forgetOldest()
	}
	switch full := h.size >= maxEvents; {
	case e.Action == wal.Insert && (full || len(t.inserts) >= maxInserts):
		h.size -= len(t.inserts)
		t.inserts, t.lostInserts = nil, e.at
	case e.Action == wal.Insert:
		h.size++
		t.inserts = append(t.inserts, e)
	case full || t.lostEvents:
		t.lostEvents = true
	default:
		h.size++
		if t.events = append(t.events, e); e.shares() && !slices.Contains(h.sharers[e.Old], t.xid) {
			h.sharers[e.Old] = append(h.sharers[e.Old], t.xid)
		}
	}
}

func (h *History) end(r *wal.Record) {
	ending := r.Ending(h.version)
	t := h.close(ending.Xid)
	ending.EachChild(func(xid uint32) {
		child := h.close(xid)
		t.events, t.inserts, t.made = append(t.events, child.events...), append(t.inserts, child.inserts...), append(t.made, child.made...)
		t.lostEvents, t.lostInserts = t.lostEvents || child.lostEvents, max(t.lostInserts, child.lostInserts)
	})
	slices.SortStableFunc(t.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	// What is rolled back may be a part of a statement that goes on, and that has still waited for those rows.
	if t.ended, t.aborted = r.Start, r.Aborts(); !t.aborted {
		h.size -= len(t.inserts)
		t.inserts = nil
		ending.EachDropped(func(relation wal.Relation) { t.dropped = append(t.dropped, relation.Number) })
	} else {
		for i := range t.events {
			delete(h.sharers, t.events[i].New) // no snapshot keeps that place from another row
		}
	}
	if t.events != nil || t.inserts != nil || t.dropped != nil || t.lostEvents || t.aborted && t.lostInserts != 0 {
		h.size += transactionSize
		h.ended = append(h.ended, t)
	}
}

// close takes a transaction out of the open ones.
func (h *History) close(xid uint32) *transaction {
	t := h.opened(xid)
	delete(h.open, xid)
	for i := range t.events {
		if e := &t.events[i]; e.shares() {
			if h.sharers[e.Old] = slices.DeleteFunc(h.sharers[e.Old], func(other uint32) bool { return other == xid }); len(h.sharers[e.Old]) == 0 {
				delete(h.sharers, e.Old)
			}
		}
	}
	return t
}

func (h *History) forgetOldest() {
	t := h.ended[0]
	h.ended[0], h.ended = nil, h.ended[1:]
	h.size -= len(t.events) + len(t.inserts) + transactionSize
	if precedes(h.forgotten, t.xid) {
		h.forgotten = t.xid
	}
}

// Trim forgets transactions, given that all snapshots show those before xmin as ended.
func (h *History) Trim(xmin uint32) {
	for len(h.ended) > 0 && precedes(h.ended[0].xid, xmin) {
		h.forgetOldest()
	}
	if precedes(h.forgotten, xmin) { // or it would come to seem later again
		h.forgotten = xmin - 1
	}
}
