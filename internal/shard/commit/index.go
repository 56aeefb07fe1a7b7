package commit

import (
	"hash/maphash"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxCells bounds each of an index's two generations, at about 45 MiB. They fill only while some snapshot is older than all recent commits.
const maxCells = 1 << 19

// An index goes by the modes of locks, and by two more.
const (
	// changed is for all writes, whether or not their tables' locks are listed.
	changed = shardwire.LockModes + iota
	moved
	indexedModes
)

// index says when each table, shard key, row and advisory lock was last used in each mode, by the commits that have left the list of recent ones.
// It keeps keys and rows only while some snapshot may be older, and as far as it has room. Tables it keeps for good.
type index struct {
	young, old generation
	// rough has the commits that are in neither generation.
	rough         [indexedModes]byTable
	roughAdvisory timestamp.Timestamp
}

type generation struct {
	tables [indexedModes]byTable
	// cells go by the hashes of places. Two places with one hash only seem to have been used later.
	cells map[uint64]cell
	// advisory is the last commit that had any such lock, and last the last of all.
	advisory, last timestamp.Timestamp
}

// place is some rows of a table, or an advisory lock, as used in one mode.
type place struct {
	table uint32
	mode  shardwire.LockMode
	scope scope
	_     [2]byte
	name  uint64
}

type scope byte

const (
	// anyKey has every use of the table, allKeysAtOnce those that name no shard key, and oneKey those that name this one.
	anyKey scope = iota
	allKeysAtOnce
	oneKey
	oneRow
	advisoryLock
)

var placeSeed = maphash.MakeSeed()

func (p place) hash() uint64 { return maphash.Comparable(placeSeed, p) }

// cell has the last use of a place that named a row by key, and the last of any other.
type cell struct {
	named, other timestamp.Timestamp
	key          shardwire.UniqueKey
}

func (g *generation) raise(p place, row shardwire.Row, at timestamp.Timestamp) {
	if g.cells == nil {
		g.cells = map[uint64]cell{}
	}
	hash := p.hash()
	c := g.cells[hash]
	switch key := row.Key(); key {
	case 0:
		c.other = timestamp.Max(c.other, at)
	case c.key:
		c.named = timestamp.Max(c.named, at)
	default:
		c = cell{named: at, other: timestamp.Max(c.other, c.named), key: key}
	}
	g.cells[hash] = c
}

// lastUse returns the last use of a place that may have been of this row, or of any if that is zero.
func (g *generation) lastUse(p place, row shardwire.Row) timestamp.Timestamp {
	c := g.cells[p.hash()]
	if row.Key() != 0 && row.Key() == c.key {
		c.named = earlier(c.named, g.cells[place{table: p.table, mode: p.mode, scope: oneRow, name: uint64(row)}.hash()].other)
	}
	return timestamp.Max(c.named, c.other)
}

// rowOf returns the one row that a claim is on, or zero.
func (t *Touch) rowOf(c claim) shardwire.Row {
	if c.onParents || c.mode == shardwire.FreesKey || c.mode == shardwire.StoresKey {
		return 0
	}
	return t.Row
}

func (g *generation) add(t *Touch, c claim, at timestamp.Timestamp) {
	g.tables[c.mode].raise(c.tables, at)
	if c.mode.OnTable() {
		return
	}
	tables, row := c.tables, t.rowOf(c)
	if tables.Endless() {
		tables, row = tables.Within(shardwire.Catalogs), 0
	}
	for oid := range tables.OIDs() {
		g.raise(place{table: oid, mode: c.mode}, row, at)
		if t.Keys.All {
			g.raise(place{table: oid, mode: c.mode, scope: allKeysAtOnce}, row, at)
		}
		for _, key := range t.Keys.Hashes {
			g.raise(place{table: oid, mode: c.mode, scope: oneKey, name: key}, row, at)
		}
		if row.Key() != 0 {
			g.raise(place{table: oid, mode: c.mode, scope: oneRow, name: uint64(row)}, 0, at)
		}
	}
}

func (g *generation) after(mode shardwire.LockMode, t *Touch, c claim, from timestamp.Timestamp) (last timestamp.Timestamp) {
	tables := &g.tables[mode]
	if bound := tables.after(c.tables, from); bound.IsZero() || c.tables.Endless() || mode.OnTable() || c.mode.OnTable() {
		return bound
	}
	row := t.rowOf(c)
	for oid := range c.tables.OIDs() {
		p := place{table: oid, mode: mode, scope: allKeysAtOnce}
		if t.Keys.All {
			p.scope = anyKey
		}
		last = timestamp.Max(last, timestamp.Max(tables.common(oid), g.lastUse(p, row)))
		for _, key := range t.Keys.Hashes {
			last = timestamp.Max(last, g.lastUse(place{table: oid, mode: mode, scope: oneKey, name: key}, row))
		}
	}
	return above(last, from)
}

func (a Advisory) place() place {
	if a.Shared {
		return place{mode: shardwire.Share, scope: advisoryLock, name: a.Key}
	}
	return place{mode: shardwire.Exclusive, scope: advisoryLock, name: a.Key}
}

func (g *generation) lastAdvisory(lock Advisory) timestamp.Timestamp {
	if lock == everyAdvisory {
		return g.advisory
	}
	last := g.lastUse(Advisory{Key: lock.Key}.place(), 0)
	if !lock.Shared {
		last = timestamp.Max(last, g.lastUse(Advisory{Key: lock.Key, Shared: true}.place(), 0))
	}
	return last
}

// add takes a commit. It is kept exactly if a snapshot may be older.
func (x *index) add(e *Entry, exactly bool) {
	exactly = exactly && e.cover == nil
	for i := range e.touches {
		t := &e.touches[i]
		all := append(t.held(new(claims)), claim{tables: t.Writes, mode: changed})
		if t.Moves {
			all = append(all, claim{tables: t.Writes, mode: moved})
		}
		for _, c := range all {
			if exactly {
				x.young.add(t, c, e.At)
			} else {
				x.rough[c.mode].raise(c.tables, e.At)
			}
		}
	}
	for _, lock := range e.advisory {
		if exactly && lock != everyAdvisory {
			x.young.raise(lock.place(), 0, e.At)
			x.young.advisory = timestamp.Max(x.young.advisory, e.At)
		} else {
			x.roughAdvisory = timestamp.Max(x.roughAdvisory, e.At)
		}
	}
	if exactly {
		x.young.last = timestamp.Max(x.young.last, e.At)
	}
	if len(x.young.cells) >= maxCells {
		x.age()
	}
}

// age gives up the details of the old generation.
func (x *index) age() {
	for mode := range x.old.tables {
		tables := &x.old.tables[mode]
		if !tables.all.IsZero() {
			x.rough[mode].raise(Everything.Writes, tables.all)
		}
		for oid, at := range tables.each {
			x.rough[mode].raise(shardwire.Table(oid), at)
		}
	}
	x.roughAdvisory = timestamp.Max(x.roughAdvisory, x.old.advisory)
	x.old, x.young = x.young, generation{}
}

// trim makes room, given that no snapshot is older than horizon.
func (x *index) trim(horizon timestamp.Timestamp) {
	if inUse := !x.old.last.IsZero() || !x.young.last.IsZero(); inUse && !horizon.Less(x.old.last) {
		x.age()
	}
}

// after returns the last commit above from that may have used, in a mode, what one of t's claims is on. Or it returns zero.
func (x *index) after(mode shardwire.LockMode, t *Touch, c claim, from timestamp.Timestamp) timestamp.Timestamp {
	return timestamp.Max(x.rough[mode].after(c.tables, from), timestamp.Max(x.young.after(mode, t, c, from), x.old.after(mode, t, c, from)))
}

// lastChange is after for some tables, and the mode changed or moved.
func (x *index) lastChange(mode shardwire.LockMode, t *Touch, tables shardwire.Tables, from timestamp.Timestamp) timestamp.Timestamp {
	return x.after(mode, t, claim{tables: tables, mode: mode}, from)
}

func (x *index) lastHolders(t *Touch, taken []claim, advisory []Advisory, from timestamp.Timestamp) (h holders) {
	for _, c := range taken {
		for mode := range shardwire.LockModes {
			if !t.awaits(c).Has(mode) {
				continue
			}
			if at := x.after(mode, t, c, from); mode.OnTable() || c.mode.OnTable() {
				h.note(surely, at)
			} else {
				h.note(perhaps, at)
			}
		}
	}
	for _, lock := range advisory {
		h.note(surely, timestamp.Max(x.roughAdvisory, timestamp.Max(x.young.lastAdvisory(lock), x.old.lastAdvisory(lock))))
	}
	return h
}
