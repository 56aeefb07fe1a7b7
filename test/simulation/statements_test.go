package simulation

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// backend models a transaction block on one connection to PostgreSQL.
type backend struct {
	// xact is nil once an error has rolled it all back.
	xact *xact
	// repeatable is REPEATABLE READ, whose snapshot is set by an import or by its first query.
	repeatable bool
	snapshot   shows
	savepoints []savepoint
	failed     bool
}

type savepoint struct {
	name          string
	writes, locks int
}

func sqlFailure(code, message string) *core.Failure {
	return &core.Failure{Kind: shardwire.Failed, Err: sqlerr.New(code, "%s", message)}
}

// abort follows an error, which at once undoes the work since the last savepoint.
func (b *branch) abort() {
	be := b.backend
	be.failed = true
	if n := len(be.savepoints); n > 0 {
		b.db.rewind(be.xact, be.savepoints[n-1].writes, be.savepoints[n-1].locks)
	} else {
		b.endXact()
	}
}

func (b *branch) endXact() {
	if be := b.backend; be != nil && be.xact != nil {
		b.db.end(be.xact, false)
		be.xact = nil
	}
}

// dropWork is what PostgreSQL does when a backend dies.
func (b *branch) dropWork() {
	if b.endXact(); b.backend != nil {
		b.backend.savepoints = nil
	}
}

// control runs SAVEPOINT, RELEASE or ROLLBACK TO.
func (b *branch) control(sql string) *core.Failure {
	be, cut := b.backend, strings.LastIndex(sql, " ")
	verb, name := sql[:cut], sql[cut+1:]
	i := slices.IndexFunc(be.savepoints, func(s savepoint) bool { return s.name == name })
	switch {
	case verb == "SAVEPOINT":
		be.savepoints = append(be.savepoints, savepoint{name, len(be.xact.writes), len(be.xact.locks)})
	case i < 0:
		return sqlFailure("3B001", "savepoint does not exist")
	case verb == "RELEASE":
		be.savepoints = be.savepoints[:i]
	default:
		be.savepoints, be.failed = be.savepoints[:i+1], false
		b.db.rewind(be.xact, be.savepoints[i].writes, be.savepoints[i].locks)
	}
	return nil
}

// takeSnapshot returns a query's snapshot.
func (b *branch) takeSnapshot() shows {
	be := b.backend
	if be.snapshot == nil || !be.repeatable {
		be.snapshot = b.db.snapshot()
	}
	b.job.hasSnapshot = true
	return be.snapshot
}

// awaitLock waits until l is free, unless moot says that it is no longer wanted.
func (b *branch) awaitLock(l lock, moot func() bool) (f *core.Failure) {
	b.job.wants = &l
	b.job.await(func() bool {
		if f = b.disturbance(); f != nil || moot != nil && moot() || b.db.blockers(b.backend.xact, l) == nil {
			return true
		}
		b.db.waiters = append(b.db.waiters, b.job.task)
		return false
	})
	b.job.wants = nil
	return f
}

func (b *branch) lock(r *result, l lock) *core.Failure {
	f := b.awaitLock(l, nil)
	if f == nil {
		b.grant(r, l)
	}
	return f
}

func (b *branch) grant(r *result, l lock) {
	x := b.backend.xact
	if l.mode == accessExclusive || l.on.key != all && l.on.table != advisory {
		b.db.assign(x)
		b.db.rowLocks = append(b.db.rowLocks, rowLock{l.on, x, b})
	}
	x.locks = append(x.locks, l)
	r.locks = append(r.locks, grant{l, b.moment(), b.term})
}

// execute runs one part of a client's statement. It calls bound when PostgreSQL would send BindComplete.
func (b *branch) execute(r *result, bound func()) *core.Failure {
	o := r.op
	if o.verb == lockTable {
		bound()
		return b.lock(r, lock{o.row, o.mode})
	}
	b.takeSnapshot() // the planner's
	if o.verb == alter {
		bound()
		return b.alter(r)
	}
	if o.verb != callCode && o.verb != lockAdvisory {
		if f := b.lock(r, o.tableLock()); f != nil {
			return f
		}
		r.altered = b.db.schema(o.row.table)
	}
	b.work()
	s := b.takeSnapshot()
	b.job.hasSnapshot = !o.writes()
	bound()
	if o.writes() {
		b.work()
		s = b.takeSnapshot()
	}
	b.work()
	switch o.verb {
	case lockAdvisory:
		return b.lock(r, lock{o.row, exclusive})
	case insert:
		if f := b.insert(r, &write{row: o.row, by: r.by}); f != nil || o.parent == nil {
			return f
		}
		return b.checkKey(o.parent, r.by)
	case callCode:
		return b.callCode(r)
	}
	return b.search(r, s)
}

func (b *branch) alter(r *result) *core.Failure {
	f := b.lock(r, lock{r.op.row, accessExclusive})
	if f == nil {
		b.put(r, &write{row: rowID{alterations, b.shard, b.moment()}, by: r.by, alters: r.op.row.table})
	}
	return f
}

func (b *branch) callCode(r *result) *core.Failure {
	for _, o := range r.op.body {
		inner := &result{op: o, by: r.by, planned: r.planned}
		r.inner = append(r.inner, inner)
		if f := b.execute(inner, func() {}); f != nil {
			return f
		}
		if r.op.pause > 0 {
			b.job.sleep(b.about(r.op.pause))
		}
	}
	return nil
}

// search reads the rows that a statement names, and locks or changes them if it is to.
func (b *branch) search(r *result, s shows) *core.Failure {
	o := r.op
	var found []version
	for _, row := range b.db.order {
		if !o.covers(row) {
			continue
		}
		if v := b.db.find(b.backend.xact, s, row); v.write != nil {
			r.saw, found = append(r.saw, v.write), append(found, v)
		}
	}
	for _, v := range found {
		if o.verb != read && v.live() {
			if f := b.change(r, v); f != nil {
				return f
			}
		}
	}
	return nil
}

// change locks a row. If that was changed since the snapshot, READ COMMITTED follows it and REPEATABLE READ fails.
func (b *branch) change(r *result, v version) *core.Failure {
	l := lock{v.row, exclusive}
	superseded := func() bool {
		_, is := b.db.successor(v)
		return is
	}
	for v.live() {
		if f := b.awaitLock(l, superseded); f != nil {
			return f
		}
		if !superseded() {
			break
		}
		if b.backend.repeatable {
			return core.Restart(shardwire.Conflict, "could not serialize access due to concurrent update")
		}
		v, _ = b.db.successor(v)
	}
	r.reached = append(r.reached, v.write)
	if !v.live() {
		return nil
	}
	b.grant(r, l)
	if r.op.verb != lockRows {
		b.put(r, &write{row: v.row, by: r.by, deletes: r.op.verb == remove, adds: r.op.adds})
	}
	return nil
}

// insert checks the unique key against the latest state, whatever the snapshot.
func (b *branch) insert(r *result, w *write) *core.Failure {
	l := lock{w.row, exclusive}
	settled := func() bool { // a lock alone does not make the check wait
		versions := b.db.rows[w.row]
		return len(versions) > 0 && versions[len(versions)-1].live() && versions[len(versions)-1].xact.committed != 0
	}
	if f := b.awaitLock(l, settled); f != nil {
		return f
	}
	if v := b.db.find(b.backend.xact, b.db.snapshot(), w.row); v.live() {
		f := sqlFailure(duplicateKey, "duplicate key")
		f.Err.Detail = strconv.Itoa(b.register(&result{reached: []*write{v.write}}))
		return f
	}
	b.grant(r, l)
	b.put(r, w)
	return nil
}

// checkKey looks for a parent row. It does not wait for one that is being inserted. Its lock is not modelled.
func (b *branch) checkKey(parent *op, by *try) *core.Failure {
	r := &result{op: parent, by: by}
	if f := b.search(r, b.takeSnapshot()); f != nil || !r.empty() {
		return f
	}
	f := sqlFailure(missingParent, "the key is not present")
	f.Err.Detail = strconv.Itoa(b.register(r))
	return f
}

const duplicateKey, missingParent = "23505", "23503"

func (b *branch) put(r *result, w *write) {
	b.db.put(b.backend.xact, w)
	r.wrote = append(r.wrote, w)
}

// reportLocks is the node's query of pg_locks.
func (b *branch) reportLocks() {
	for _, l := range b.backend.xact.locks {
		if l.mode == accessShare {
			continue
		}
		if b.Result.Locks == nil {
			b.Result.Locks = new(commit.Locks)
		}
		switch locks := b.Result.Locks; {
		case l.on.table == advisory:
			locks.Advisory = append(locks.Advisory, commit.Advisory{Key: l.on.hash()})
		case l.on.key == all:
			locks.Tables[l.mode.number()].Add(l.on.table.set())
			b.Result.Drew = b.Result.Drew || l.mode == rowExclusive
		}
	}
}
