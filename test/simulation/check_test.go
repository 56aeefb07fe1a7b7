package simulation

import (
	"flag"
	"slices"
	"strings"
	"testing"

	coordinator "github.com/sluicedb/sluice/internal/gateway/txn/commit"
)

var (
	schedules = flag.Uint64("schedules", 5000, "how many schedules to simulate")
	firstSeed = flag.Uint64("seed", 1, "the first schedule's seed")
)

func (w *world) check() {
	for _, t := range w.writers {
		w.checkOutcome(t)
		for _, u := range w.writers {
			if t.known != 0 && t.known < u.began && u.committed && !t.at.Less(u.at) {
				w.failf("real-time order: %v began after %v had committed, yet is not later", u.attempt, t.attempt)
			}
		}
	}
	for _, r := range w.reads {
		w.checkRead(r)
	}
}

func (w *world) checkOutcome(t *writer) {
	for _, b := range t.branches {
		survives := slices.Contains(b.disk.xacts, b.xact)
		if survives && b.xact.state == prepared {
			w.failf("stranded: %v is still prepared on shard %d", t.attempt, b.index)
		} else if present := survives && b.xact.state == committed; present != t.committed {
			w.failf("atomicity: %v committed: %t, but present on shard %d: %t", t.attempt, t.committed, b.index, present)
		}
	}
	for _, told := range t.told {
		if told != coordinator.Unknown && (told == coordinator.Committed) != t.committed {
			w.failf("wrong outcome: %v committed: %t, but a client was told otherwise", t.attempt, t.committed)
		}
	}
}

// checkRead demands that what r saw is, on its keys, all commits up to some
// timestamp, including every one that a client knew of when r began.
func (w *world) checkRead(r *read) {
	var seen, missed []*writer
	for _, t := range w.writers {
		for _, b := range t.branches {
			if saw, ok := r.saw[b.xact.key]; ok && slices.Contains(saw, t) {
				seen = append(seen, t)
			} else if ok && t.committed {
				missed = append(missed, t)
			}
		}
	}
	for _, m := range missed {
		if m.known != 0 && m.known < r.began {
			w.failf("stale read: a %s read lacks %v", r.kind, m.attempt)
		}
		for _, s := range seen {
			if !s.at.Less(m.at) {
				w.failf("not a snapshot: a %s read has %v at %v and lacks %v at %v", r.kind, s.attempt, s.at, m.attempt, m.at)
			}
		}
	}
}

func TestSchedulesKeepEveryPromise(t *testing.T) {
	var commits, aborts, keysRead int
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		w := simulate(seed, "")
		if w.violation != nil {
			t.Fatalf("seed %d: %v", seed, w.violation)
		}
		for _, writer := range w.writers {
			if writer.committed {
				commits++
			} else {
				aborts++
			}
		}
		for _, r := range w.reads {
			keysRead += len(r.saw)
		}
	}
	t.Logf("%d schedules: %d commits, %d aborts, %d keys read", *schedules, commits, aborts, keysRead)
	if commits < aborts || keysRead < commits {
		t.Error("the schedules get too little done to show anything")
	}
}

func TestChecksNoticePlantedBugs(t *testing.T) {
	for planted, want := range map[bug]string{
		"snapshots are PostgreSQL's own":             "not a snapshot",
		"reads do not wait for commits":              "stale read",
		"native reads are not checked":               "not a snapshot: a latest",
		"native reads at a snapshot are not checked": "not a snapshot: a snapshot",
		"unreplicated commits are revealed":          "wrong outcome",
		"commits are not held":                       "not a snapshot: a held",
		"commits take no tick":                       "real-time order",
		"an abort is answered without a fence":       "atomicity",
		"a lookup leaves no fence":                   "wrong outcome",
		"prepared transactions are forgotten":        "stranded",
	} {
		t.Run(string(planted), func(t *testing.T) {
			for seed := range uint64(100_000) {
				if err := simulate(seed, planted).violation; err != nil && strings.HasPrefix(err.Error(), want) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("no schedule reported %q", want)
		})
	}
}
