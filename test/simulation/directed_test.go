package simulation

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// A directed schedule has an order of events that random ones would take too long to find. Its seed only varies the small delays.
//
// Shard 0 has the accounts 0 and 2, and shard 1 has account 1. At 20 ms, shard 0's primary is deposed with its
// clock stopped. Then the successor's gateway commits on both shards. Two other gateways go on using the old primary.
type direction struct {
	name string
	// accounts are the rows at the start.
	accounts []int
	direct   func(*stage)
}

const (
	readerGateway = iota
	successorGateway
	// messengerGateway brings the old primary a timestamp from its successor's term, since its messages reach shard 1 late.
	messengerGateway
)

var directions = []direction{
	{"an update queues for a row, finds none, and is dated by a later clock", []int{1}, queueForNoRow},
	{"the same, while the round of its arrival is still open", []int{1}, func(s *stage) {
		s.delayRounds(4, 250)
		queueForNoRow(s)
	}},
	{"a read comes while a round from before the election is open", []int{0}, func(s *stage) {
		s.delayRounds(4, 250)
		s.run(5, readerGateway, attempt.ReadCommitted, s.do(read, account(0)))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)))
		s.run(100, readerGateway, attempt.ReadCommitted, s.do(read, account(0)))
		s.run(110, readerGateway, attempt.ReadCommitted, s.do(read, account(0)))
	}},
	{"an update is delayed, finds no row, and is dated by a later clock", []int{1}, func(s *stage) {
		s.delay(readerGateway, 0, 300)
		s.run(0, messengerGateway, attempt.ReadCommitted, s.do(read, account(1)), s.do(read, account(0)))
		s.run(5, readerGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(read, account(1)))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(insert, account(0)), s.do(update, account(1)))
	}},
	{"an update waits for a prepared transaction, which commits in a later term", []int{0, 1, 2}, func(s *stage) {
		s.pipeline(0, messengerGateway, s.do(update, account(1)), s.do(update, account(2)))
		s.run(5, readerGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(2)))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(1)))
	}},
	{"an insert fails on the row of such a transaction", []int{0, 1}, func(s *stage) {
		s.pipeline(0, messengerGateway, s.do(update, account(1)), s.do(insert, account(2)))
		s.run(5, readerGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(insert, account(2)))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(1)))
	}},
	{"an update moves its snapshot to such a commit, and is cancelled inside a savepoint", []int{0, 1, 2}, func(s *stage) {
		s.pipeline(0, messengerGateway, s.do(update, account(1)), s.do(update, account(2)))
		s.delayAnswers(readerGateway, 0, 250)
		reader := oneByOne(attempt.RepeatableRead, s.do(read, account(0)), s.do(update, account(2)), s.do(read, account(1)))
		reader.trips[1].guarded = true
		s.begin(5, readerGateway, reader)
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(1)))
		s.at(400, func() { s.cancel(readerGateway) })
	}},
	{"before any election, an update moves its snapshot, and is cancelled during its round", []int{0, 1, 2}, func(s *stage) {
		s.delayAnswers(readerGateway, 0, 8)
		reader := oneByOne(attempt.RepeatableRead, s.do(read, account(0)), s.do(update, account(2)), s.do(read, account(2)), s.do(read, account(1)))
		reader.trips[1].guarded = true
		s.begin(0, readerGateway, reader)
		s.run(1, successorGateway, attempt.RepeatableRead, s.do(update, account(2)), s.do(update, account(1)))
		s.delayRounds(7, 3000)
		s.election = 4000
		s.at(11, func() { s.cancel(readerGateway) })
	}},
	{"before any election, an insert fails while a lock ahead of it is awaited", []int{0, 1}, func(s *stage) {
		s.delay(messengerGateway, 1, 8)
		s.run(0, messengerGateway, attempt.ReadCommitted, s.do(lockRows, account(0)), s.do(remove, account(1)))
		ops := slices.Concat(s.do(update, account(0)), s.do(update, account(1)), s.do(insert, account(1)))
		s.begin(3, readerGateway, script{trips: []trip{{batches: [][]*op{ops}}}})
	}},
	{"both primaries grant one lock, and the old one's holder fails at its commit", []int{1}, func(s *stage) {
		lock := func() statement { return s.do(lockAdvisory, rowID{advisory, 0, 0}) }
		holder := oneByOne(attempt.ReadCommitted, lock(), s.do(read, account(1)))
		holder.rollsBack = true
		s.begin(0, messengerGateway, holder)
		s.run(5, readerGateway, attempt.RepeatableRead, s.do(read, account(1)), lock(), s.do(read, account(1)))
		s.run(50, successorGateway, attempt.RepeatableRead, lock(), s.do(update, account(1)))
	}},
	{"before any election, a backend dies with a row's lock", []int{0, 1}, func(s *stage) {
		s.delayAnswers(readerGateway, 0, 15)
		s.run(0, readerGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(update, account(1)))
		s.at(3, func() { s.primaries[0].killBackend(func(*branch) bool { return true }) })
		s.run(4, successorGateway, attempt.RepeatableRead, s.do(update, wholeTable(accounts)))
	}},
	{"before any election, an update runs ahead of a lock, and its backend dies", []int{0, 1}, func(s *stage) {
		s.delay(readerGateway, 1, 15)
		ops := slices.Concat(s.do(update, account(1)), s.do(update, account(0)))
		s.begin(0, readerGateway, script{level: oneOf(s.world, attempt.RepeatableRead, attempt.ReadCommitted), trips: []trip{{batches: [][]*op{ops}}}})
		s.at(3, func() { s.primaries[0].killBackend(func(*branch) bool { return true }) })
		s.run(4, successorGateway, attempt.ReadCommitted, s.do(update, rowID{accounts, 0, all}))
		s.run(9, successorGateway, attempt.ReadCommitted, s.do(lockRows, account(1)), s.do(insert, s.newRow(tickets, 1)))
	}},
	{"before any election, a branch imports its snapshot ahead of a parent row's decision", []int{0}, func(s *stage) {
		s.delay(messengerGateway, 0, 3)
		s.delay(messengerGateway, 1, 0)
		s.at(1, func() { s.delay(messengerGateway, 1, 14) })
		s.pipeline(0, messengerGateway, s.do(update, account(0)), s.do(insert, account(1)))
		child := s.do(insert, s.newRow(tickets, 1))
		child[0].parent = s.do(read, account(1))[0]
		s.run(6, readerGateway, attempt.RepeatableRead, s.do(read, account(0)), s.do(insert, s.newRow(notifications, 1)), child)
	}},
}

func queueForNoRow(s *stage) {
	s.run(0, messengerGateway, attempt.ReadCommitted,
		s.do(insert, account(0)), s.do(update, account(0)), s.do(read, account(1)), s.do(read, account(0)))
	s.run(5, readerGateway, attempt.RepeatableRead, s.do(update, account(0)), s.do(read, account(1)))
	s.run(50, successorGateway, attempt.RepeatableRead, s.do(insert, account(0)), s.do(update, account(1)))
}

// stage is a world under direction. Its times are milliseconds from the start.
type stage struct {
	*world
	cast     []*gateway
	election int
}

func (s *stage) at(ms int, f func()) { s.after(&s.outside, time.Duration(ms)*time.Millisecond, f) }

// delay holds back what a gateway sends to a shard.
func (s *stage) delay(gateway, shard, ms int) {
	s.cast[gateway].links[shard].far.due = s.now + time.Duration(ms)*time.Millisecond
}

func (s *stage) delayAnswers(gateway, shard, ms int) {
	s.cast[gateway].links[shard].near.due = s.now + time.Duration(ms)*time.Millisecond
}

// delayRounds holds back the standbys' answers to shard 0's first primary.
func (s *stage) delayRounds(from, to int) {
	n, due := s.primaries[0], s.now+time.Duration(to)*time.Millisecond
	s.at(from, func() { n.repliesDue = due })
}

func (s *stage) begin(ms, gateway int, what script) {
	s.at(ms, func() {
		s.gateways = s.cast[gateway : gateway+1]
		s.addClient(1, func(*world) script { return what })
	})
}

func (s *stage) cancel(gateway int) {
	for _, session := range s.cast[gateway].sessions {
		session.canceled = true
		session.wake()
	}
}

func (s *stage) run(ms, gateway int, level attempt.Level, statements ...statement) {
	s.begin(ms, gateway, oneByOne(level, statements...))
}

func oneByOne(level attempt.Level, statements ...statement) script {
	what := script{level: level}
	for _, parts := range statements {
		what.trips = append(what.trips, trip{batches: [][]*op{parts}})
	}
	return what
}

// pipeline sends all statements with the commit. The first one's shard is the home.
func (s *stage) pipeline(ms, gateway int, statements ...statement) {
	s.begin(ms, gateway, script{trips: []trip{{batches: [][]*op{slices.Concat(statements...)}, commits: true}}})
}

func (d direction) setUp(w *world) {
	const us = time.Microsecond
	w.faults.over = true
	w.shape = shape{shards: 2, keys: 3, backends: 64, clients: 3, network: 100 * us, work: 50 * us, disk: 50 * us, wakeUp: us, thinking: 10 * us, late: 1}
	w.shape.beatless, w.shape.unseeing = oneOf(w, 0, 0.5, 1), oneOf(w, 0.0, 1)
	for shard := range w.shape.shards {
		w.load(shard, func(key int) bool { return slices.Contains(d.accounts, key) })
	}
	w.runOut()
	s := &stage{w, []*gateway{w.newGateway(), w.newGateway(), w.newGateway()}, 20}
	for _, linked := range []int{readerGateway, messengerGateway} {
		s.run(0, linked, attempt.ReadCommitted, s.do(read, account(0)), s.do(read, account(1)))
	}
	w.runOut()
	old := w.primaries[0]
	s.delay(messengerGateway, 1, 200)
	w.primaries[1].callsDue = w.now + 300*time.Millisecond // or the successor would have the home abort what it finds prepared
	d.direct(s)
	s.at(s.election, func() { w.depose(old, overslept, int(old.replicated), 0) })
	s.at(8000, old.die)
}

func TestDirectedSchedulesKeepEveryPromise(t *testing.T) {
	first, last := uint64(1), uint64(100)
	var trace io.Writer
	if *onlySeed != 0 {
		first, last, trace = *onlySeed, *onlySeed, os.Stdout
	}
	for _, d := range slices.Concat(directions, beatDirections, datedDirections, lockDirections) {
		t.Run(d.name, func(t *testing.T) {
			for seed := first; seed <= last && !t.Failed(); seed++ {
				for c, what := range play(seed, trace, d.setUp).violations {
					t.Errorf("-seed %d breaks %s: %s", seed, c, what)
				}
			}
		})
	}
}
