package simulation

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This file has what the rule for table locks adds to the workloads, the session, PostgreSQL and the checker.

// purchase reads or searches the accounts, and perhaps matches no row, before it writes elsewhere.
func purchase(w *world) (list []statement) {
	if w.chance(0.3) {
		list = append(list, w.do(read, ticketsOf(w.key())))
	}
	absent := w.newRow(accounts, w.key())
	look := oneOf(w, w.do(read, account(w.key())), w.do(read, wholeTable(accounts)), w.do(update, absent), w.do(lockRows, absent))
	return append(list, look, w.do(insert, w.newRow(tickets, w.key())))
}

// closing is a purchase, or else locks the accounts, by a statement, DDL or code, to count the tickets.
func closing(w *world) (list []statement) {
	if w.chance(0.6) {
		return purchase(w)
	}
	if w.chance(0.3) {
		list = append(list, w.anyRead())
	}
	key, lock, count := w.key(), w.do(lockTable, wholeTable(accounts)), w.do(read, wholeTable(tickets))
	mode := oneOf(w, exclusive, accessExclusive, accessExclusive)
	for _, o := range lock {
		o.mode = mode
	}
	switch shard := key % w.shape.shards; w.IntN(5) {
	case 0, 1:
		call := w.do(callCode, account(key))
		call[0].unproved, call[0].body = true, []*op{lock[shard], w.do(read, wholeTable(tickets))[shard]}
		list = append(list, call)
	case 2:
		list = w.alteration(accounts)
	default:
		list = append(list, lock)
	}
	return append(list, []statement{count, w.do(update, account(key))}[w.IntN(2):1+w.IntN(2)]...)
}

const firstOID = 16384

func (t table) oid() uint32 { return uint32(t) + firstOID }

func tableOf(oid uint32) rowID { return wholeTable(table(oid - firstOID)) }

func (m mode) number() shardwire.LockMode {
	return [...]shardwire.LockMode{shardwire.AccessShare, shardwire.RowShare, shardwire.RowExclusive, shardwire.Exclusive, shardwire.AccessExclusive}[m]
}

func (l lock) onWire() shardwire.TableLock {
	return shardwire.TableLock{Table: l.on.table.oid(), Mode: l.mode.number()}
}

func (o *op) locksInCode() bool { return slices.ContainsFunc(o.body, (*op).utility) }

func (o *op) uses() (uses []shardwire.TableUse) {
	for _, part := range append([]*op{o}, o.body...) {
		if part.searches() {
			uses = append(uses, shardwire.TableUse{Table: part.row.table.oid(), Mode: shardwire.AccessShare})
		}
		if l := part.tableLock().onWire(); l.Mode != shardwire.AccessShare {
			uses = append(uses, shardwire.TableUse{Table: l.Table, Mode: l.Mode})
		}
	}
	return uses
}

// announce is package txn's, before a batch or with nil.
func (s *session) announce(next *attempt.Batch) error {
	if !s.core.MustAnnounce(next) {
		return nil
	}
	return cmp.Or(s.operate(s.core.Announce), s.core.Result())
}

// endBatch is what package ddl does after its statement, and then package txn after any.
func (s *session) endBatch(r *run, first *op) error {
	if first.utility() {
		l := lock{first.row, cmp.Or(first.mode, accessExclusive)}
		s.core.Locked(attempt.Locking{Locks: []shardwire.TableLock{l.onWire()}, OnlyDDL: first.verb == alter})
	}
	if r.More {
		return nil
	}
	return s.announce(nil)
}

// spreadLocks is sluice.spread_locks.
func (b *branch) spreadLocks(r *result, sql string) *core.Failure {
	b.takeSnapshot()
	for number := range strings.SplitSeq(sql[strings.Index(sql, "{")+1:strings.Index(sql, "}")], ",") {
		oid, _ := strconv.Atoi(number)
		if f := b.lock(r, lock{tableOf(uint32(oid)), accessExclusive}); f != nil {
			return f
		}
	}
	return nil
}

// runTableLocks does a Job's Relock and WantsTableLocks.
func (b *branch) runTableLocks() *core.Failure {
	for _, oid := range b.Job.Relock {
		l, j, late := lock{tableOf(oid), accessShare}, b.job, false
		// The real limit is a second, which would count as a stall.
		b.after(&b.process, 300*time.Millisecond, func() {
			late = true
			j.wake()
		})
		if f := b.awaitLock(l, func() bool { return late }); f != nil || late {
			return cmp.Or(f, core.Restart(shardwire.Conflict, "a table that the transaction has read is locked by another"))
		}
		b.grant(new(result), l)
	}
	for _, l := range b.backend.xact.locks {
		if b.Job.WantsTableLocks && l.on.key == all {
			b.Result.TableLocks = append(b.Result.TableLocks, l.onWire())
		}
	}
	return nil
}

// onlyDDL reports whether t has used no rows, so that its locks on tables do not count against those who have let go of theirs.
func (t *try) onlyDDL() bool {
	return !slices.ContainsFunc(t.results, func(r *result) bool { return r.op.verb != alter && r.op.verb != lockAdvisory })
}

// lapses reports whether no shard keeps a lock of r's until the commit.
func (r *result) lapses(g grant) bool { return g.mode == accessShare || r.empty() }

func (t *try) wroteOn(shard, shards int) bool {
	return slices.ContainsFunc(t.writes(), func(w *write) bool { return w.row.key%shards == shard })
}

// readBefore reports whether g is a read's on a deposed primary, and other its successor's. Whenever
// such a read runs, it tells of a state from before the successor's start, so it is the earlier holder.
func (g grant) readBefore(other grant) bool { return g.mode == accessShare && g.term < other.term }

// earlierLockers returns the commits of those who had a table that r reads before it, if its transaction has committed writes.
// One that only reads may keep its older snapshot.
func (o *order) earlierLockers(r *result, tries []*try) (commits []*point) {
	if o.commits[r.by] == nil || r.op.verb != read {
		return nil
	}
	own := r.locks[0]
	locks := func(other *result) bool {
		return slices.ContainsFunc(other.flat(), func(part *result) bool {
			return part.op.shard == r.op.shard && slices.ContainsFunc(part.locks, func(g grant) bool { return g.moment < own.moment && !own.readBefore(g) && g.conflicts(own.lock) })
		})
	}
	for _, other := range tries {
		if other != r.by && o.commits[other] != nil && !other.onlyDDL() && slices.ContainsFunc(other.effective(), locks) {
			commits = append(commits, o.commits[other])
		}
	}
	return commits
}

var lockDirections = []direction{
	{"before any election, a table is locked after its reader has voted", []int{0}, func(s *stage) {
		s.voteEarly()
		s.run(20, successorGateway, attempt.ReadCommitted, s.lockAccounts(), s.do(read, ticketsOf(0)))
	}},
	{"the same, by code", []int{0}, func(s *stage) {
		s.voteEarly()
		s.delay(messengerGateway, 1, 400) // the home decides before it hears of the lock
		call := s.do(callCode, account(0))
		call[0].unproved, call[0].body = true, []*op{s.lockAccounts()[0], s.do(read, ticketsOf(0))[0]}
		s.run(20, messengerGateway, attempt.ReadCommitted, call)
	}},
	{"a table is locked, and its reader writes on the successor", []int{0}, func(s *stage) {
		s.delay(readerGateway, 1, 100)
		s.run(0, readerGateway, attempt.ReadCommitted, s.do(read, account(0)), s.do(read, ticketsOf(1)), s.do(insert, s.newRow(tickets, 0)))
		s.run(5, successorGateway, attempt.ReadCommitted, s.lockAccounts(), s.do(read, ticketsOf(0)))
		s.at(50, func() { s.cast[readerGateway].links[0] = nil })
	}},
	{"the deposed primary is read while a table is locked on its successor", []int{0, 1}, (*stage).readDeposed},
}

func (s *stage) readDeposed() {
	s.delay(readerGateway, 0, 200)
	s.run(0, readerGateway, attempt.RepeatableRead, s.do(read, ticketsOf(1)), s.do(read, account(0)), s.do(insert, s.newRow(tickets, 1)))
	s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(1)))
	s.run(80, successorGateway, attempt.ReadCommitted, s.lockAccounts(), s.do(read, ticketsOf(1)))
}

func (w *world) lockAccounts() statement {
	lock := w.do(lockTable, wholeTable(accounts))
	for _, o := range lock {
		o.mode = accessExclusive
	}
	return lock
}

// voteEarly has a reader of the accounts prepare a ticket on shard 0, long before its home hears of the commit.
func (s *stage) voteEarly() {
	s.election, s.primaries[1].callsDue = 4000, 0
	s.delay(readerGateway, 0, 10)
	s.run(0, readerGateway, attempt.ReadCommitted, s.do(insert, s.newRow(tickets, 1)), s.do(read, account(0)), s.do(insert, s.newRow(tickets, 0)))
	s.at(5, func() { s.delay(readerGateway, 1, 200) })
}
