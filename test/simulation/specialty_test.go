package simulation

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// specialties narrow a shape to a corner that its independent choices reach only once in ten thousand schedules.
var specialties = []func(*shape){
	// Transactions write what others have read.
	func(s *shape) {
		s.only(readThenWrite, readThenWrite, skew, audit)
		s.levels, s.serializable = []attempt.Level{attempt.RepeatableRead}, 1
	},
	// Commits land out of order beneath a function.
	func(s *shape) { s.only(stocktaking) },
	// A statement waits for a lock whose holder's commit it holds back.
	func(s *shape) {
		s.only(renovation)
		s.beCalm()
		s.levels, s.late = []attempt.Level{attempt.RepeatableRead}, 1
	},
	// A foreign key looks for a parent whose decision is late.
	func(s *shape) {
		s.only(fostering)
		s.levels, s.jitter = []attempt.Level{attempt.RepeatableRead}, 0.2
		s.calm = false
	},
	// Locks are lost, and others take them.
	func(s *shape) {
		s.only(raid)
		s.beFaulty()
		s.levels, s.late, s.lapses = []attempt.Level{attempt.RepeatableRead}, 1, 0.4
	},
	// A home is asked about a commit that its standby lacks.
	func(s *shape) {
		s.only(transfer, audit)
		s.beFaulty()
		s.lag = 150 * time.Millisecond
	},
	// An error comes from a commit that a failover may yet lose.
	func(s *shape) {
		s.only(openOrClose)
		s.beFaulty()
		s.keys, s.lag = 2, 10*time.Millisecond
	},
}

func (s *shape) only(work ...workload) {
	s.workloads, s.shards, s.clients, s.transactions = work, max(s.shards, 2), max(s.clients, 4), min(s.transactions, 6)
}

func (s *shape) beCalm() { s.calm, s.backends, s.jitter, s.meddling, s.faultRate = true, 64, 0, 0, 0 }

func (s *shape) beFaulty() { s.calm, s.faultRate = false, 0.004 }

// renovation alters a table beside writers that go on to read all of it.
func renovation(w *world) []statement {
	if w.chance(0.3) {
		return w.alteration(tickets)
	}
	return []statement{w.do(insert, w.newRow(accounts, w.key())), w.do(read, wholeTable(tickets)), w.do(update, wholeTable(accounts))}
}

// skew decides on two writes by a row that it does not lock.
func skew(w *world) []statement {
	return []statement{w.do(read, account(w.key())), w.do(update, account(w.key())), w.do(insert, w.newRow(tickets, w.key()))}
}
