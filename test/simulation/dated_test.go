package simulation

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// dates: an answer that is spared its beat is a success, and shows no commit after its Request's beat.
const dates check = "dates"

// fickleBeats leaves some Requests to their primaries' rounds.
type fickleBeats struct {
	*beater
	// named is the last beat that NextBeat has given, for which an answer may come to wait.
	named uint64
}

func (b *fickleBeats) AskBeat() uint64 {
	if b.chance(b.shape.beatless) && b.named <= b.asker.Confirmed() {
		return 0
	}
	return b.askBeat()
}

func (b *fickleBeats) NextBeat() uint64 {
	if b.chance(b.shape.beatless) {
		return 0
	}
	b.named = b.asker.Next()
	return b.named
}

func (b *branch) noteCommitTime() {
	switch job := &b.Job; job.End {
	case core.Commit:
		b.tries[b.Request.Attempt].at = job.At
	case core.CommitPrepared:
		b.tries[job.GID.Attempt].at = b.landingAt()
	}
}

// checkDate judges an answer that is leaving. The history cannot, since the primary's round covers later commits too.
func (b *branch) checkDate(done *shardwire.Done) {
	r := b.Request
	if !done.Stands || !r.Flags.Has(shardwire.Dated) || b.DropsRows {
		return
	}
	if b.counts[spared]++; done.Failure != shardwire.None {
		b.broke(dates, "%s is spared its beat for an error", b)
	}
	commutes := r.Tries() || r.Pays() // only the row's existence counts
	for _, result := range b.readResults(done.Rows) {
		for _, write := range slices.Concat(result.observed(), result.reached) {
			if write.by != nil && write.by != result.by && write.by.at.Tick > r.Beat.Tick && !commutes {
				b.broke(dates, "%s is spared its beat, and shown %v, which committed after %d", b, write, r.Beat.Tick)
			}
		}
	}
}

// In each of these the reader's gateway knows only beats from before the election when it asks the old primary.
var datedDirections = []direction{
	{"a READ COMMITTED transaction goes on to a row that the successor has deleted", []int{0, 1}, func(s *stage) {
		s.goOnLate(1, oneByOne(attempt.ReadCommitted, s.do(update, account(1)), s.do(update, account(0))))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)))
	}},
	{"a REPEATABLE READ transaction does so, and then reads another shard", []int{0, 1, 2}, func(s *stage) {
		s.goOnLate(0, oneByOne(attempt.RepeatableRead, s.do(update, account(2)), s.do(update, account(0)), s.do(read, account(1))))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)), s.do(update, account(1)))
	}},
	{"the same, and then updates the deleter's other row", []int{0, 1, 2}, func(s *stage) {
		s.goOnLate(0, oneByOne(attempt.RepeatableRead, s.do(update, account(2)), s.do(update, account(0)), s.do(update, account(1))))
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)), s.do(update, account(1)))
	}},
	{"a session's next transaction begins after the election", []int{0, 1}, func(s *stage) {
		scripts := []script{oneByOne(attempt.RepeatableRead, s.do(update, account(1))), oneByOne(attempt.RepeatableRead, s.do(update, account(0)))}
		scripts[0].rollsBack = true
		s.delayAnswers(readerGateway, 1, 100)
		s.gateways = s.cast[readerGateway : readerGateway+1]
		s.addClient(len(scripts), func(*world) (next script) {
			next = scripts[0]
			scripts = scripts[min(1, len(scripts)-1):]
			return next
		})
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)))
	}},
	{"a first statement has its own shard's round in place of a beat", []int{0, 1}, func(s *stage) {
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)))
		s.run(100, readerGateway, attempt.RepeatableRead, s.do(update, account(1)), s.do(update, account(0)))
	}},
	{"the same, since a beat from before the election is late, and then comes", []int{0, 1}, func(s *stage) {
		beats := s.cast[readerGateway].beats
		beats.answersDue = s.now + 110*time.Millisecond
		s.at(10, func() { beats.askBeat() })
		s.run(50, successorGateway, attempt.RepeatableRead, s.do(remove, account(0)))
		s.at(90, func() { beats.answersDue = s.now + 300*time.Millisecond })
		s.delayAnswers(readerGateway, 1, 112)
		s.run(100, readerGateway, attempt.RepeatableRead, s.do(update, account(1)), s.do(update, account(0)))
	}},
	{"before any election, an update waits for a commit, and a read follows it in one Request", []int{0, 1, 2}, func(s *stage) {
		s.delay(messengerGateway, 1, 12)
		s.run(0, messengerGateway, attempt.ReadCommitted, s.do(update, account(0)), s.do(read, account(1)))
		both := slices.Concat(s.do(update, account(0)), s.do(read, account(2)))
		s.run(2, readerGateway, attempt.RepeatableRead, s.do(update, account(2)), s.do(read, account(2)), both)
	}},
}

// goOnLate has a transaction's first statement run on a shard before the election, and its second sent well after.
func (s *stage) goOnLate(shard int, what script) {
	s.delayAnswers(readerGateway, shard, 100)
	s.begin(0, readerGateway, what)
}

var datedBugs = []plantedBug{
	{"a READ COMMITTED statement is spared its beat", realTime,
		edit{attemptDir + "stream.go", "a.view.dated && r.Datable()", "(a.view.dated || a.level == ReadCommitted && a.trips > 1) && r.Datable()"}},
	{"a first statement is spared its beat", realTime,
		edit{attemptDir + "stream.go", "a.view.dated && r.Datable()", "a.level == RepeatableRead && r.Datable()"}},
	{"a beat serves the session's next transaction too", realTime,
		edit{attemptDir + "view.go", "return view{sightings:", "return view{dated: v.dated, sightings:"}},
	{"a round on one shard stands for a beat", realTime,
		edit{proofDir + "stream.go", "return s.serial != 0 && ", "return "}},
	{"a beat that has not come back dates a transaction", realTime,
		edit{proofDir + "stream.go", " && s.serial <= s.keeper.serial", ""}},
	{"an answer that shows a later commit is spared its beat", dates,
		edit{ledgerDir + "shown.go", "if s.mayShow(e) {", "if false && s.mayShow(e) {"}},
	{"an error is spared its beat", dates,
		edit{coreDir + "proof.go", "(shardwire.Dated) && b.failure == nil &&", "(shardwire.Dated) &&"}},
	{"only an answer's last statements count for its date", dates,
		edit{coreDir + "proof.go", "b.runs == 1 &&", ""}},
	{"an answer waits for a beat that nobody asks for", progress,
		edit{proofDir + "stream.go", "defer k.beats.AskBeat()", ""}},
}
