package simulation

import (
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/wal"
)

// database models one run of PostgreSQL: versions of rows, locks, transactions and a WAL.
type database struct {
	// rows has each row's versions, oldest first, and order lists the rows, since a map's order would escape the seed.
	rows  map[rowID][]version
	order []rowID
	// active are running or prepared.
	active []*xact
	// lastXid is the highest given out, and lastEnded the highest that has ended.
	lastXid, lastEnded uint64
	commits            int
	// log has a record at each LSN from 1.
	log     []record
	flushed wal.LSN
	waiters []*task
	// rowLocks has all that were ever granted.
	rowLocks []rowLock
}

type table byte

const (
	accounts table = iota
	tickets
	notifications
	outcomes
	// alterations has a row for each change of the schema.
	alterations
	// advisory holds no rows, and only names locks.
	advisory
)

// rowID names a row: an account by its key, a ticket by its event's key and a number. With the key all, it names a table.
type rowID struct {
	table  table
	key, n int
}

const all = -1

// write is what a transaction did to a row. It is the same value in every database that has it.
type write struct {
	row rowID
	// by is nil for the rows that a schedule starts with, and for fences.
	by            *try
	deletes, adds bool
	outcome       *commit.Outcome
	alters        table
}

type version struct {
	*write
	xact *xact
}

func (v version) live() bool { return v.write != nil && !v.deletes }

type xact struct {
	xid uint64
	// committed is its place among the commits, or zero.
	committed int
	gid       *commit.GID
	// owner is nil once it is prepared.
	owner  *branch
	writes []*write
	locks  []lock
}

type mode byte

// PostgreSQL's modes for tables. Rows and advisory locks are always exclusive here.
const (
	accessShare mode = iota
	rowShare
	rowExclusive
	exclusive
	accessExclusive
)

type lock struct {
	on   rowID
	mode mode
}

func (l lock) conflicts(other lock) bool {
	weak, strong := min(l.mode, other.mode), max(l.mode, other.mode)
	return l.on == other.on && (strong == accessExclusive || strong == exclusive && weak > accessShare)
}

// record is a commit or a prepare, with all that it needs, or the end of a prepared transaction.
type record struct {
	xid     uint64
	gid     *commit.GID
	commits bool
	writes  []*write
	locks   []lock
}

// recoverFrom replays a WAL. As after a crash, the xids that it does not name are used again.
func recoverFrom(log []record) *database {
	db := &database{rows: map[rowID][]version{}, log: slices.Clone(log), flushed: wal.LSN(len(log)), lastXid: 2}
	for _, r := range log {
		x := db.prepared(r.gid)
		finishes := x != nil || r.gid == nil
		if x == nil {
			x = db.begin(nil)
			x.xid, x.gid, x.locks = r.xid, r.gid, r.locks
			for _, w := range r.writes {
				db.put(x, w)
			}
		}
		if finishes {
			db.end(x, r.commits)
		}
		db.lastXid = max(db.lastXid, r.xid)
	}
	db.lastEnded = db.lastXid
	return db
}

func (db *database) lsn() wal.LSN { return wal.LSN(len(db.log)) }

func (db *database) begin(owner *branch) *xact {
	x := &xact{owner: owner}
	db.active = append(db.active, x)
	return x
}

func (db *database) assign(x *xact) {
	if x.xid == 0 {
		db.lastXid++
		x.xid = db.lastXid
	}
}

func (db *database) put(x *xact, w *write) {
	db.assign(x)
	if _, known := db.rows[w.row]; !known {
		db.order = append(db.order, w.row)
	}
	db.rows[w.row] = append(db.rows[w.row], version{w, x})
	x.writes = append(x.writes, w)
}

// rewind keeps only that many of x's writes and locks.
func (db *database) rewind(x *xact, writes, locks int) {
	for _, w := range x.writes[writes:] {
		db.rows[w.row] = slices.DeleteFunc(db.rows[w.row], func(v version) bool { return v.write == w })
	}
	x.writes, x.locks = slices.Clip(x.writes[:writes]), slices.Clip(x.locks[:locks])
	db.wakeWaiters()
}

func (db *database) end(x *xact, commits bool) {
	if commits {
		db.commits++
		x.committed = db.commits
		db.wakeWaiters()
	} else {
		db.rewind(x, 0, 0)
	}
	db.active = slices.DeleteFunc(db.active, func(other *xact) bool { return other == x })
	db.lastEnded = max(db.lastEnded, x.xid)
}

func (db *database) wakeWaiters() {
	for _, t := range db.waiters {
		t.wake()
	}
	db.waiters = db.waiters[:0]
}

// logEnd writes the record of x's commit, or of its rollback if it is prepared.
func (db *database) logEnd(x *xact, commits bool) {
	db.log = append(db.log, record{xid: x.xid, gid: x.gid, commits: commits, writes: x.writes})
}

func (db *database) prepare(x *xact, gid *commit.GID) {
	// A later term gets only the name back.
	parsed, err := commit.ParseGID(gid.String())
	if err != nil {
		panic(err)
	}
	db.assign(x)
	x.gid, x.owner = &parsed, nil
	db.log = append(db.log, record{xid: x.xid, gid: x.gid, writes: x.writes, locks: x.locks})
}

func (db *database) prepared(gid *commit.GID) *xact {
	for _, x := range db.active {
		if gid != nil && x.gid != nil && x.gid.Attempt == gid.Attempt {
			return x
		}
	}
	return nil
}

func (db *database) blockers(x *xact, l lock) (blockers []*xact) {
	for _, other := range db.active {
		if other != x && slices.ContainsFunc(other.locks, l.conflicts) {
			blockers = append(blockers, other)
		}
	}
	return blockers
}

// shows says whether a snapshot has a transaction's writes.
type shows func(*xact) bool

func (db *database) snapshot() shows {
	commits := db.commits
	return func(x *xact) bool { return x.committed != 0 && x.committed <= commits }
}

// find returns the version of a row that x sees, which may be a deletion or none.
func (db *database) find(x *xact, s shows, row rowID) version {
	for _, v := range slices.Backward(db.rows[row]) {
		if v.xact == x || s(v.xact) {
			return v
		}
	}
	return version{}
}

// successor returns the committed version that follows v, if there is one.
func (db *database) successor(v version) (version, bool) {
	versions := db.rows[v.row]
	if i := slices.Index(versions, v) + 1; i < len(versions) && versions[i].xact.committed != 0 {
		return versions[i], true
	}
	return version{}, false
}

// schema returns the version at which a table last changed or, for alterations, the present one.
func (db *database) schema(t table) uint64 {
	version, changed := uint64(1), uint64(1)
	for _, r := range db.log {
		for _, w := range r.writes {
			if w.row.table != alterations || !r.commits || db.find(nil, db.snapshot(), w.row).write != w {
				continue
			}
			if version++; t == alterations || t == w.alters {
				changed = version
			}
		}
	}
	return changed
}

// mark is pg_current_snapshot().
func (db *database) mark() *snapshot.Mark {
	xmax := db.lastEnded + 1
	var running []uint64
	for _, x := range db.active {
		if x.xid != 0 && x.xid < xmax {
			running = append(running, x.xid)
		}
	}
	slices.Sort(running)
	b := binary.BigEndian.AppendUint32(nil, uint32(len(running)))
	for _, xid := range append([]uint64{slices.Min(append(running, xmax)), xmax}, running...) {
		b = binary.BigEndian.AppendUint64(b, xid)
	}
	mark, err := snapshot.DecodeMark(b)
	if err != nil {
		panic(err)
	}
	return mark
}
