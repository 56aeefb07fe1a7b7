package simulation

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// shape is what a seed chooses for its whole schedule. A schedule that has few kinds of work,
// or one slow part, reaches corners that an even mix would not.
type shape struct {
	shards, keys, backends int
	clients, transactions  int
	// The usual times of a message, a step in PostgreSQL, a flush, a goroutine's wake-up and a client's pause.
	network, work, disk, wakeUp, thinking time.Duration
	epoch, gap, outage                    time.Duration
	// lag is the most that WAL is delayed beyond those times on its way to a standby.
	lag time.Duration
	// The chances that a delay is much longer, that rows leave early, that a snapshot is left
	// till later, that a transaction is cancelled or looked up, and that a step has a fault.
	jitter, streaming, late, meddling, faultRate float64
	// unseeing is the chance that a transaction is expected to read nothing once it has written.
	unseeing float64
	// lapses is the chance that a transaction loses locks while its client thinks.
	lapses float64
	// beatless is the chance that a Request asks for its own round, as it does while the oracle is late.
	beatless float64
	// serializable is the chance that a transaction is, unless it is at READ COMMITTED.
	serializable float64
	// additive is the chance that an update only adds to a declared column.
	additive float64
	// calm has no faults, no long delays and backends to spare.
	calm      bool
	levels    []attempt.Level
	workloads []workload
}

func (w *world) chooseShape() shape {
	const us, ms = time.Microsecond, time.Millisecond
	s := shape{
		shards: oneOf(w, 1, 2, 2, 2, 3, 3), keys: oneOf(w, 2, 3, 4, 6), backends: oneOf(w, 4, 64, 64, 64),
		network: oneOf(w, 20*us, 100*us, 500*us), work: oneOf(w, 10*us, 50*us, 300*us), disk: oneOf(w, 50*us, 500*us),
		wakeUp: oneOf(w, us, 50*us), thinking: oneOf(w, 10*us, 300*us, 2*ms),
		epoch: oneOf(w, 0, ms, 4*ms), gap: oneOf(w, 0, 0, 0, ms), outage: oneOf(w, 100*ms, 100*ms, 2*time.Second, 12*time.Second),
		jitter: oneOf(w, 0.02, 0.1, 0.2), streaming: oneOf(w, 0, 0.02, 0.3), late: oneOf(w, 0, 0.5, 1),
		meddling: oneOf(w, 0, 0.05, 0.2), faultRate: oneOf(w, 0.001, 0.004), lapses: oneOf(w, 0.05, 0.05, 0.4),
		beatless: oneOf(w, 0, 0, 0, 0.3, 1), unseeing: oneOf(w, 0, 0.5, 1), serializable: oneOf(w, 0, 0, 0, 0.5),
	}
	s.clients, s.transactions = 2+w.IntN(5), 2+w.IntN(5)
	if w.chance(0.2) {
		s.beCalm()
	}
	if s.calm && w.chance(0.2) {
		s.clients, s.transactions, s.streaming = 1, 30, 0
	}
	for range 3 {
		s.levels = append(s.levels, oneOf(w, attempt.RepeatableRead, attempt.RepeatableRead, attempt.ReadCommitted))
	}
	for range 2 + w.IntN(4) {
		s.workloads = append(s.workloads, oneOf(w, workloads...))
	}
	if w.chance(0.25) {
		oneOf(w, specialties...)(&s)
	}
	return s
}

// script is a transaction as its client would write it.
type script struct {
	level            attempt.Level
	prefersCommitted bool
	serializable     bool
	lockTimeout      time.Duration
	trips            []trip
	rollsBack        bool
}

// statement is the parts of one SQL statement.
type statement []*op

// workload returns the statements of a transaction.
type workload func(*world) []statement

var workloads = []workload{
	transfer, transfer, audit, audit, sale, sale, storedSale, storedAudit, lockedUpdate,
	readThenWrite, openOrClose, adoption, sweep, notify, anything, migration, closing, closing, fostering, raid,
	stocktaking,
}

func (w *world) key() int { return w.IntN(w.shape.keys) }

func account(key int) rowID { return rowID{accounts, key, 0} }

func ticketsOf(key int) rowID { return rowID{tickets, key, all} }

func (w *world) newRow(t table, key int) rowID { return rowID{t, key, w.moment()} }

// do returns a statement on the shard of a row's key, or on all.
func (w *world) do(v verb, row rowID) (parts statement) {
	for shard := range w.shape.shards {
		if row.key == all || row.key%w.shape.shards == shard {
			o := &op{id: len(w.ops), verb: v, shard: shard, row: row, joined: parts != nil, large: w.chance(0.05)}
			o.adds = v == update && w.shape.additive > 0 && w.chance(w.shape.additive)
			w.ops, parts = append(w.ops, o), append(parts, o)
		}
	}
	return parts
}

// transfer takes its accounts in any order, and so deadlocks.
func transfer(w *world) (list []statement) {
	for _, key := range w.Perm(w.shape.keys)[:min(2+w.IntN(2), w.shape.keys)] {
		list = append(list, w.do(update, account(key)))
	}
	if w.chance(0.3) {
		list = append(list, w.do(insert, w.newRow(tickets, w.key())))
	}
	return list
}

func (w *world) anyRead() statement {
	key := w.key()
	s := w.do(read, oneOf(w, account(key), account(key), ticketsOf(key), wholeTable(accounts), wholeTable(tickets)))
	s[0].unproved = w.chance(0.05)
	return s
}

func audit(w *world) (list []statement) {
	for range 1 + w.IntN(4) {
		list = append(list, w.anyRead())
	}
	return list
}

// anyLock may be on a shard where its transaction does nothing else.
func (w *world) anyLock() statement {
	switch key := w.IntN(2); w.IntN(6) {
	case 0, 1:
		return w.do(lockRows, account(key))
	case 2:
		return w.do(update, account(key))
	case 3, 4:
		return w.do(lockAdvisory, rowID{advisory, key, 0})
	}
	s, mode := w.do(lockTable, wholeTable(oneOf(w, accounts, tickets))), oneOf(w, exclusive, accessExclusive)
	for _, o := range s {
		o.mode = mode
	}
	return s
}

// sale is "lock, count, insert".
func sale(w *world) (list []statement) {
	event := w.IntN(2)
	if w.chance(0.3) {
		list = append(list, w.anyRead())
	}
	count := w.do(read, oneOf(w, ticketsOf(event), ticketsOf(event), wholeTable(tickets)))
	if w.chance(0.15) { // it fails with a duplicate, and PostgreSQL no longer tells of its lock
		return append(list, w.do(lockAdvisory, rowID{advisory, event, 0}), count, w.do(insert, account(event)))
	}
	return append(list, w.anyLock(), count, w.do(insert, w.newRow(tickets, event)))
}

// lockedUpdate may find no row under its lock.
func lockedUpdate(w *world) []statement {
	return []statement{w.anyLock(), w.do(update, account(w.key()))}
}

// storedSale does the same inside a function.
func storedSale(w *world) (list []statement) {
	event := w.IntN(2)
	call := w.do(callCode, account(event))
	lock := w.do(lockRows, account(event))
	if call[0].unproved = w.chance(0.5); call[0].unproved && w.chance(0.5) {
		lock = w.do(lockAdvisory, rowID{advisory, event, 0})
	}
	call[0].body = slices.Concat(lock, w.do(read, ticketsOf(event)), w.do(insert, w.newRow(tickets, event)))
	if w.chance(0.3) {
		list = append(list, oneOf(w, w.anyRead(), w.do(update, account(w.key()))))
	}
	return append(list, call)
}

// storedAudit reads one shard several times inside a volatile function, which may also wait for a row.
func storedAudit(w *world) []statement {
	key := w.key()
	onShard := func(s statement) *op { return s[key%w.shape.shards] }
	call := onShard(w.do(callCode, wholeTable(accounts)))
	call.joined, call.unproved = false, w.chance(0.3)
	for range 2 + w.IntN(3) {
		call.body = append(call.body, onShard(w.do(read, wholeTable(oneOf(w, accounts, accounts, tickets)))))
		if w.chance(0.2) {
			call.body = append(call.body, w.do(lockRows, account(key))...)
		}
	}
	return append(transfer(w)[:w.IntN(2)], statement{call})
}

// stocktaking has a function count one shard's tickets for so long that sales follow each other meanwhile. Those meet
// on another shard's row, which orders them, and have either shard as their home, so they may land out of that order.
func stocktaking(w *world) []statement {
	if w.chance(0.7) {
		till, ticket := w.do(update, account(1)), w.do(insert, w.newRow(tickets, 0))
		return oneOf(w, []statement{till, ticket}, []statement{ticket, till})
	}
	call := w.do(callCode, ticketsOf(0))
	for range 20 {
		call[0].body = append(call[0].body, w.do(read, ticketsOf(0))...)
	}
	call[0].pause = oneOf(w, time.Millisecond/2, 2*time.Millisecond)
	// After a write it has a backend of its own, of which the shard can ask whether it has a snapshot.
	return []statement{w.do(insert, w.newRow(notifications, 0)), call}[w.IntN(4)/3:]
}

// readThenWrite has to move its snapshot, or fail.
func readThenWrite(w *world) []statement {
	return []statement{w.anyRead(), w.do(update, account(w.key())), w.anyRead()}[:2+w.IntN(2)]
}

// openOrClose makes other statements find no row, or a duplicate.
func openOrClose(w *world) []statement {
	return append([]statement{w.do(oneOf(w, insert, insert, remove), account(w.key()))}, transfer(w)[:w.IntN(2)]...)
}

// adoption inserts a parent row, or a child of the last one, which may or may not have committed.
func adoption(w *world) []statement {
	other := w.do(update, account(w.key()))
	if w.lastParent.n == 0 || w.chance(0.4) {
		w.lastParent = w.newRow(accounts, w.key())
		return []statement{other, w.do(insert, w.lastParent)}
	}
	child := w.do(insert, w.newRow(tickets, w.lastParent.key))
	child[0].parent = w.do(read, w.lastParent)[0]
	look := w.do(oneOf(w, read, update), w.lastParent)
	sibling := w.do(insert, w.newRow(notifications, w.lastParent.key)) // it begins the branch, and waits for nothing
	return oneOf(w, []statement{child}, []statement{look, child}, []statement{other, look, child}, []statement{sibling, child})
}

// fostering is an adoption whose child's branch imports a snapshot before it comes to the parent, whose home is another shard.
func fostering(w *world) []statement {
	if w.lastParent.n == 0 || w.chance(0.5) {
		w.lastParent = w.newRow(accounts, w.key())
		return []statement{w.do(insert, w.newRow(notifications, w.lastParent.key+1)), w.do(insert, w.lastParent)}
	}
	key := w.lastParent.key
	child := w.do(insert, w.newRow(tickets, key))
	child[0].parent = w.do(read, w.lastParent)[0]
	return []statement{w.do(read, ticketsOf(key+1)), w.do(insert, w.newRow(notifications, key)), child}
}

// raid queues for no turn, and so gets at once the rows that a transfer has lost with its backend.
func raid(w *world) []statement {
	if w.chance(0.5) {
		return transfer(w)
	}
	return []statement{w.do(update, wholeTable(accounts))}
}

func sweep(w *world) []statement {
	rows := oneOf(w, wholeTable(accounts), ticketsOf(w.key()))
	return append(audit(w)[:w.IntN(2)], w.do(oneOf(w, update, update, lockRows), rows))
}

// notify has an effect that returns nothing, ahead of statements that are often retried.
func notify(w *world) []statement {
	return append([]statement{w.do(insert, w.newRow(notifications, w.key()))}, transfer(w)...)
}

func migration(w *world) []statement {
	if w.chance(0.5) {
		return anything(w)
	}
	return w.alteration(oneOf(w, accounts, tickets))
}

func (w *world) alteration(t table) []statement {
	const schemaLock = 6 // on shard 0, however many there are
	ddl, unproved := w.do(alter, wholeTable(t)), w.chance(0.5)
	for _, o := range ddl {
		o.unproved = unproved
	}
	return []statement{w.do(lockAdvisory, rowID{advisory, schemaLock, 0}), ddl}
}

func anything(w *world) (list []statement) {
	for range 2 + w.IntN(4) {
		from := oneOf(w, transfer, audit, sale, storedSale, openOrClose, sweep)(w)
		list = append(list, oneOf(w, from...))
	}
	return list
}

// anyScript sends some workload's statements one at a time, all at once, or in between.
func anyScript(w *world) script {
	statements := oneOf(w, w.shape.workloads...)(w)
	s := script{level: oneOf(w, w.shape.levels...), rollsBack: w.chance(0.05)}
	s.serializable = s.level == attempt.RepeatableRead && w.chance(w.shape.serializable)
	if w.chance(0.05) {
		s.lockTimeout = w.upTo(5*time.Millisecond) + 1
	}
	if one := oneOf(w, statements...); w.chance(0.15) && !one[0].utility() {
		trips := []trip{{batches: w.inSteps(one), commits: true}}
		return script{level: attempt.Autocommit, serializable: s.serializable, prefersCommitted: !s.serializable && w.chance(0.5), trips: trips}
	}
	together, guards := oneOf(w, 0, 0.5, 1), w.chance(0.15)
	for i, parts := range statements {
		batches := w.inSteps(parts)
		alone := len(batches) > 1 || parts[0].utility()
		if i > 0 && !alone && w.chance(together) && s.trips[len(s.trips)-1].takesMore() {
			last := s.trips[len(s.trips)-1].batches
			last[0] = append(last[0], parts...)
			continue
		}
		guarded := guards && parts[0].verb != alter && w.chance(0.5)
		s.trips = append(s.trips, trip{batches: batches, guarded: guarded, undone: guarded && w.chance(0.5)})
	}
	// An open cursor has a backend of its own, so its transaction would deadlock with itself over a table's lock.
	plain := !guards && !slices.ContainsFunc(statements, func(s statement) bool { return s[0].utility() || s[0].locksInCode() })
	if first := &s.trips[0]; len(s.trips) > 1 && s.level == attempt.RepeatableRead && plain && first.onlyReads() {
		first.cursor = w.chance(0.3)
	}
	last := &s.trips[len(s.trips)-1]
	last.commits = !s.rollsBack && !s.trips[0].cursor && !last.guarded && !last.batches[0][0].utility() && w.chance(max(together, 0.2))
	return s
}

func (t *trip) onlyReads() bool {
	return len(t.batches) == 1 && !slices.ContainsFunc(t.batches[0][1:], func(o *op) bool { return !o.joined }) && t.batches[0][0].verb == read
}

func (t *trip) takesMore() bool { return len(t.batches) == 1 && !t.batches[0][0].utility() }

// inSteps may turn a read into the first step of a statement such as a join, or INSERT ... SELECT.
func (w *world) inSteps(first statement) [][]*op {
	if first[0].verb != read || !w.chance(0.1) {
		return [][]*op{slices.Clone(first)}
	}
	second := oneOf(w, w.anyRead(), w.do(update, account(w.key())), w.do(insert, w.newRow(tickets, w.key())))
	second[0].joined = true
	for _, o := range slices.Concat(first, second) {
		o.step = true
	}
	return [][]*op{first, second}
}

// lastScript touches every row. It must commit, once the faults and the other clients have ended.
func lastScript(w *world) script {
	ops := slices.Concat(w.do(update, wholeTable(accounts)), w.do(read, wholeTable(tickets)), w.do(read, wholeTable(notifications)))
	return script{trips: []trip{{batches: [][]*op{ops}, commits: true}}}
}
