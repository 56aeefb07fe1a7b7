package history

import (
	"slices"
	"testing"
)

func TestASoundDatabasePassesEveryCheck(t *testing.T) {
	for seed := range uint64(100) {
		verdict := runModel(seed, noBug).Check()
		for _, violation := range verdict.Violations {
			t.Fatalf("seed %d: %s: %s", seed, violation.Check, violation.Evidence)
		}
		for _, promise := range Promises {
			if verdict.Examined[promise.Check] == 0 {
				t.Fatalf("seed %d: %s examined nothing", seed, promise.Check)
			}
		}
	}
}

func TestEachCheckCatchesItsBugs(t *testing.T) {
	bugs := map[Check][]bug{
		LostWrite:       {forgetsCommit, commitsOneShard},
		FailedWrite:     {commitsAfterError},
		DirtyRead:       {readsUncommitted, hidesOwnWrite},
		TornSum:         {sumsShardByShard},
		Snapshot:        {snapshotsOnArrival, overwritesNewer, revealsShardByShard},
		RealTime:        {servesOldSnapshots, readsOldStandby},
		Copies:          {skipsACopy},
		Schema:          {altersOneShard, keepsFailedSchema, servesOldSchema},
		Rows:            {repeatsRow, endsStreamEarly},
		Replay:          {replaysAfterExposure, appliesTwice},
		NeedlessRestart: {neverRetries},
		WrongLookup:     {guessesAborted, guessesCommitted, skipsAnID},
		Locks:           {keepsLocks},
		LockRule:        {missesLastHolder, countsUncommitted},
		Keys:            {leavesOrphan},
		Additions:       {dropsAddition},
		Sequence:        {drawsAgain, drawsFromCache},
		Notifications:   {dropsNotification, notifiesTwice, notifiesOutOfOrder, notifiesOfFailure},
		Feed:            {feedDrops, feedSplits, feedReorders},
		Serial:          {allowsSkew},
		Dropped:         {dropsClient, hangs},
		StrayError:      {leaksDeadlock, doubtsForNothing, doubtsTooSoon, refusesLate},
		Recovery:        {leavesPrepared},
		FalseAlarm:      {criesWolf},
	}
	for _, promise := range Promises {
		if len(bugs[promise.Check]) == 0 && promise.Check != StrictOrder { // which has a test of its own
			t.Errorf("no bug is planted for %s", promise.Check)
		}
		for _, planted := range bugs[promise.Check] {
			for seed := range uint64(5) {
				if verdict := runModel(seed, planted).Check(); verdict.Broken[promise.Check] == 0 {
					t.Errorf("seed %d: %s passed a database that %s; broken: %v", seed, promise.Check, planted, verdict.Broken)
				}
			}
		}
	}
}

// reader reads the cells one after another, ten units of time apart.
func reader(n int64, at Time, cells ...Cell) *Txn {
	t := &Txn{N: n, Start: at, Outcome: Committed, PerStatement: len(cells) == 1}
	for _, cell := range cells {
		t.Statements = append(t.Statements, Statement{Sent: at, Answered: at + 10, Cells: []Cell{cell}, Rows: 1, Expected: 1, Complete: true})
		t.LastSent, t.End, at = at, at+10, at+10
	}
	return t
}

// broken checks readers beside one transfer, which writes cells 0 and 1 from time 0 to 100, and a write of cell 3 from 21 to 23.
func broken(readers ...*Txn) (checks []Check) {
	transfer := &Txn{N: 1, Keys: []int64{0, 1}, End: 100, Outcome: Committed}
	write := &Txn{N: 9, Keys: []int64{3}, Start: 21, LastSent: 21, End: 23, Outcome: Committed}
	h := History{Txns: append(readers, transfer, write), Final: map[int64][]int64{0: {1}, 1: {1}, 3: {9}}}
	for _, violation := range h.Check().Violations {
		checks = append(checks, violation.Check)
	}
	return checks
}

func TestOrderInTime(t *testing.T) {
	sees, lacks, other := Cell{0, 1, 1}, Cell{Key: 1}, Cell{Key: 2}
	changed := Cell{Key: 3} // whoever has read it cannot move past the write
	for name, c := range map[string]struct {
		readers []*Txn
		want    []Check
	}{
		"reads that overlap come in either order":       {[]*Txn{reader(2, 20, sees), reader(3, 25, lacks)}, nil},
		"a read lacks what an earlier one saw":          {[]*Txn{reader(2, 20, sees), reader(3, 40, lacks)}, []Check{RealTime}},
		"a read lacks what an open transaction saw":     {[]*Txn{reader(2, 10, other, sees, other, other), reader(3, 35, lacks)}, []Check{RealTime}},
		"a read lacks what was acknowledged":            {[]*Txn{reader(2, 110, lacks)}, []Check{RealTime}},
		"a snapshot lacks what an older one will show":  {[]*Txn{reader(2, 10, changed, other, other, sees), reader(3, 25, lacks, other)}, []Check{RealTime}},
		"a lone read lacks what an older one will show": {[]*Txn{reader(2, 10, changed, other, other, sees), reader(3, 25, lacks)}, []Check{StrictOrder}},
		"a snapshot moves while nothing seen changes":   {[]*Txn{reader(2, 10, other, other, other, sees), reader(3, 25, lacks, other)}, nil},
		"a snapshot shows half a transfer":              {[]*Txn{reader(2, 20, sees, lacks)}, []Check{Snapshot}},
	} {
		if got := broken(c.readers...); !slices.Equal(got, c.want) {
			t.Errorf("%s: broke %v, not %v", name, got, c.want)
		}
	}
}

func TestAPipelinesReadsComeInOrder(t *testing.T) {
	sees, lacks := reader(2, 20, Cell{0, 1, 1}), reader(3, 20, Cell{Key: 1})
	lacks.Follows = sees.N
	if got := broken(sees, lacks); !slices.Equal(got, []Check{Snapshot}) {
		t.Errorf("broke %v", got)
	}
}

func TestALoneReadShowsWhatAKnownCommitReplaced(t *testing.T) {
	unanswered := func(n int64) *Txn { return &Txn{N: n, Keys: []int64{0}, End: 10, Outcome: Unknown} }
	h := History{
		Txns:    []*Txn{unanswered(1), unanswered(2), reader(3, 40, Cell{})},
		Lookups: []Lookup{{Txn: 2, Asked: 20, Answered: 30, Answer: string(Committed)}},
		Final:   map[int64][]int64{0: {1, 2}},
	}
	if broken := h.Check().Broken; broken[RealTime] != 1 {
		t.Errorf("broke %v", broken)
	}
}

func TestOnlyALargeResultExcusesARestartWithinItsBatch(t *testing.T) {
	for _, large := range []bool{false, true} {
		txn := &Txn{N: 1, Start: 10, LastSent: 10, End: 20, Outcome: Aborted, Code: "40001", Error: "restart transaction: failover"}
		txn.Statements = []Statement{{Sent: 10, Answered: 20, Rows: 1, Expected: 1, Complete: true, Large: large}}
		h := History{Txns: []*Txn{txn}}
		if broken := h.Check().Violations; len(broken) > 0 == large {
			t.Errorf("with Large %v: %v", large, broken)
		}
	}
}
