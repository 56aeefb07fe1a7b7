package wal

import "bytes"

// This file reads what records say of tables' rows. The layouts are those of heapam_xlog.h, the same in 15 to 18.

// Tuple is the place of one version of a row.
type Tuple struct {
	// File is its Relation's Number.
	File, Page uint32
	Item       uint16
}

// RowAction is what a record does to a row.
type RowAction byte

// A HeapOnlyUpdate leaves all indexes as they are.
const (
	Insert RowAction = iota
	Update
	HeapOnlyUpdate
	Delete
	Lock
)

// RowLock is the strongest lock that is on a row's version after a record.
type RowLock byte

// These are PostgreSQL's modes, weakest first.
const (
	KeyShare RowLock = iota
	Share
	NoKeyUpdate
	Exclusive
)

// RowEvent is one row's part in a record.
type RowEvent struct {
	// Old is the version that is locked or replaced, and New the one that is made.
	Old, New Tuple
	Action   RowAction
	// Lock is for Old. If Joint, others have it locked too, and the record's own lock may be weaker.
	Lock  RowLock
	Joint bool
}

func (e *RowEvent) setLock(bits byte) {
	const multi, exclusive, keyShare, keysUpdated = 0x01, 0x04, 0x08, 0x10
	switch e.Joint = bits&multi != 0; {
	case bits&keysUpdated != 0 || e.Action == Delete:
		e.Lock = Exclusive
	case e.Action != Lock || bits&keyShare == 0:
		e.Lock = NoKeyUpdate
	case bits&exclusive != 0:
		e.Lock = Share
	}
}

func (b *Block) tuple(item []byte) Tuple {
	return Tuple{b.Relation.Number, b.Number, order.Uint16(item)}
}

// EachRow visits what a record does to rows. It reports false if the Scanner has not kept enough of it to tell.
func (r *Record) EachRow(visit func(RowEvent)) bool {
	const operation, initsPage = 0x70, 0x80
	const insert, remove, update, heapOnly, lock = 0x00, 0x10, 0x20, 0x40, 0x60
	const multiInsert, lockUpdated = 0x50, 0x60
	const takesBackInsert = 1 << 3
	var e RowEvent
	size, op, data := 8, r.Info&operation, r.Data
	switch heap, heap2 := r.Manager == HeapManager, r.Manager == Heap2Manager; {
	case heap && op == insert:
		size = 3
	case heap2 && op == multiInsert:
		size = 4
	case heap && op == remove:
		e.Action = Delete
	case heap && op == update:
		e.Action, size = Update, 14
	case heap && op == heapOnly:
		e.Action, size = HeapOnlyUpdate, 14
	case heap && op == lock, heap2 && op == lockUpdated:
		e.Action = Lock
	default:
		return true
	}
	if len(data) < size || len(r.Blocks) == 0 {
		return false
	}
	// An update names the page that it leaves only if that is another. Later blocks, if any, are the visibility map's.
	const oldPage = 1
	first, old := &r.Blocks[0], &r.Blocks[0]
	if len(r.Blocks) > 1 && r.Blocks[1].ID == oldPage {
		old = &r.Blocks[1]
	}
	switch {
	case r.Manager == Heap2Manager && e.Action == Insert:
		return first.eachInserted(int(order.Uint16(data[2:])), data[size:], r.Info&initsPage != 0, visit)
	case e.Action == Insert:
		e.New = first.tuple(data)
	case e.Action == Delete && data[7]&takesBackInsert != 0: // as ON CONFLICT does when it has lost a race
		return true
	case e.Action == Delete || e.Action == Lock:
		e.Old = first.tuple(data[4:])
		e.setLock(data[6])
	default:
		e.Old, e.New = old.tuple(data[4:]), first.tuple(data[12:])
		e.setLock(data[6])
	}
	visit(e)
	return true
}

// eachInserted takes a record of many rows, which lists no items if it fills a new page from the first on.
func (b *Block) eachInserted(count int, items []byte, fromFirst bool, visit func(RowEvent)) bool {
	if !fromFirst && len(items) < 2*count {
		return false
	}
	for i := range count {
		if fromFirst {
			visit(RowEvent{New: Tuple{b.Relation.Number, b.Number, uint16(i + 1)}})
		} else {
			visit(RowEvent{New: b.tuple(items[2*i:])})
		}
	}
	return true
}

// Message returns what a record of pg_logical_emit_message says, if it is one with this prefix.
func (r *Record) Message(prefix string) (content []byte, ok bool) {
	const messageManager, header = GenericManager + 1, 24
	if r.Manager != messageManager || len(r.Data) < header {
		return nil, false
	}
	return bytes.CutPrefix(r.Data[header:], append([]byte(prefix), 0))
}
