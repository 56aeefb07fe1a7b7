package simulation

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// In each of these the old primary has a wrong answer ready, which only the gateway's beat keeps from the client.
var beatDirections = []direction{
	{"a read follows the election, and another the beat that has told of it", []int{0}, readAfterElection},
	{"the same, with the oracle deposed before the election", []int{0}, func(s *stage) {
		s.at(10, func() { s.deposeOracle(70 * time.Millisecond) })
		readAfterElection(s)
	}},
	{"the same, with a witness that has forgotten that", []int{0}, func(s *stage) {
		s.at(10, func() { s.deposeOracle(70 * time.Millisecond) })
		s.at(90, func() { s.restartWitnesses(500 * time.Millisecond) })
		readAfterElection(s)
	}},
	{"the same, with the oracle deposed after the election", []int{0}, func(s *stage) {
		s.at(70, func() { s.deposeOracle(70 * time.Millisecond) })
		readAfterElection(s)
	}},
	{"the same, with no meta nodes", []int{0}, func(s *stage) {
		s.at(90, func() {
			for _, m := range s.metas {
				s.pause(&m.process, time.Second)
			}
		})
		readAfterElection(s)
	}},
	{"the same, while a round that stood in for a late beat is open", []int{0}, func(s *stage) {
		s.election = 40
		s.delayRounds(0, 250)
		s.cast[readerGateway].beats.answersDue = s.now + 27*time.Millisecond
		s.run(1, readerGateway, attempt.ReadCommitted, s.do(read, account(0)))
		readAfterElection(s)
	}},
	{"rows leave ahead of their answer", []int{0}, func(s *stage) {
		large := s.do(read, account(0))
		large[0].large, s.shape.streaming = true, 1
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)))
		s.run(100, readerGateway, attempt.ReadCommitted, large)
	}},
	{"a foreign key misses the successor's row", []int{0}, func(s *stage) {
		child := s.do(insert, s.newRow(tickets, 2))
		child[0].parent = s.do(read, account(2))[0]
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(insert, account(2)))
		s.run(100, readerGateway, attempt.ReadCommitted, child)
	}},
	{"both primaries grant one lock, and the old one is asked only to confirm it", []int{0, 1}, func(s *stage) {
		lock := func() statement { return s.do(lockAdvisory, rowID{advisory, 0, 0}) }
		holder := oneByOne(attempt.ReadCommitted, lock(), s.do(read, account(1)))
		holder.rollsBack = true
		s.begin(0, messengerGateway, holder)
		s.run(5, readerGateway, attempt.ReadCommitted, slices.Concat(lock(), s.do(read, account(0))))
		s.run(50, successorGateway, attempt.ReadCommitted, lock(), s.do(update, account(0)))
	}},
}

// readAfterElection reads in autocommit, which brings the shard no timestamp but its beat's.
func readAfterElection(s *stage) {
	s.run(50, successorGateway, attempt.RepeatableRead, s.do(update, account(0)))
	for _, ms := range []int{100, 140} {
		s.begin(ms, readerGateway, script{level: attempt.Autocommit, trips: []trip{{batches: [][]*op{s.do(read, account(0))}, commits: true}}})
	}
}
