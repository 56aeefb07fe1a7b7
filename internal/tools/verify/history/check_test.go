package history

import (
	"strings"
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
		RealTime:        {servesOldSnapshots},
		Rows:            {repeatsRow, endsStreamEarly},
		Replay:          {replaysAfterExposure, appliesTwice},
		NeedlessRestart: {neverRetries},
		WrongLookup:     {guessesAborted, guessesCommitted},
		Dropped:         {dropsClient},
		StrayError:      {leaksDeadlock},
		Recovery:        {leavesPrepared},
	}
	for _, promise := range Promises {
		if len(bugs[promise.Check]) == 0 {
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

// Neither read is wrong by itself. Only their order in time shows that half a commit was seen.
func TestAReadMayNotLackWhatAnEarlierOneSaw(t *testing.T) {
	read := func(n int64, at Time, cell Cell) *Txn {
		return &Txn{N: n, Start: at, LastSent: at, End: at + 10, Outcome: Committed,
			Statements: []Statement{{Sent: at, Answered: at + 10, Cells: []Cell{cell}, Rows: 1, Expected: 1, Complete: true}}}
	}
	check := func(secondRead Time) Verdict {
		transfer := &Txn{N: 1, Keys: []int64{0, 1}, End: 100, Outcome: Committed}
		h := History{Txns: []*Txn{transfer, read(2, 20, Cell{0, 1, 1}), read(3, secondRead, Cell{Key: 1})}, Final: map[int64][]int64{0: {1}, 1: {1}}}
		return h.Check()
	}
	if overlapping := check(25); len(overlapping.Violations) > 0 {
		t.Errorf("reads that overlap may come in either order: %v", overlapping.Violations)
	}
	later := check(40)
	if len(later.Violations) != 1 || later.Violations[0].Check != RealTime ||
		!strings.Contains(later.Violations[0].Evidence, "T2's snapshot comes before T3's snapshot") {
		t.Errorf("got %v", later.Violations)
	}
}
