package lockrule

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// sideBySide is how many scenarios share one failover, each on its own tables.
const sideBySide = 18

func TestFailoverWhileALockIsHeld(t *testing.T)     { playFailovers(t, whileHeld) }
func TestFailoverBeforeALockIsTaken(t *testing.T)   { playFailovers(t, atLock) }
func TestFailoverBeforeAHolderCommits(t *testing.T) { playFailovers(t, beforeCommit) }

// playFailovers has the primary of each shard in turn fail at one moment of many scenarios.
//
//test:search
func playFailovers(t *testing.T, at moment) {
	t.Parallel()
	c, o := startCluster(t, distributed, 3), newOracle(t)
	random := rand.New(rand.NewPCG(*seed, uint64(len(at))))
	var fixtures []*fixture
	var choices [][]*action
	for i := range sideBySide {
		p := []placement{plain, distributed, reference}[i%3]
		fixtures, choices = append(fixtures, onCluster(t, c, p, i)), append(choices, actions(p))
	}
	for round := range shards * *breadth {
		scenarios := make([]scenario, sideBySide)
		for i := range scenarios {
			// Changes of the schema take turns, so two could not both get to the failover.
			among := slices.DeleteFunc(slices.Clone(choices[i]), func(a *action) bool { return a.ddl && i != round%sideBySide })
			holders := among
			if i%2 == 0 { // only a primary's memory orders a reader and a locker
				holders = reads()
			}
			scenarios[i] = drawConflict(o, holders, among, at, random)
		}
		shard := round % shards
		outcomes := playTogether(fixtures, scenarios, at, func() {
			old := c.Primary(t, shard).Name
			testcluster.Check(t, c.Kill(old))
			testcluster.Eventually(t, "another member is primary", func() bool { return c.Primary(t, shard).Name != old })
		})
		for i, s := range scenarios {
			if err := o.judge(s, outcomes[i], true); err != nil {
				t.Errorf("%s\non fixture %d, shard %d fails over %s\n%v", s, i, shard, at, err)
			}
		}
		if !slices.ContainsFunc(outcomes, func(got outcome) bool { return got.locker.err == nil }) {
			t.Errorf("no locker got through the failover of shard %d", shard)
		}
		c.Heal(t)
	}
}

// drawConflict draws a scenario whose locks conflict, and in which the moment differs from the others.
func drawConflict(o *oracle, holders, lockers []*action, at moment, random *rand.Rand) scenario {
	variants := variants()
	for {
		s := scenario{holders[random.IntN(len(holders))], lockers[random.IntN(len(lockers))], variants[random.IntN(len(variants))]}
		if (s.order == beforeLock) == (at == atLock) && o.canHold(s.holder) && o.conflicts(s.holder, s.locker) {
			return s
		}
	}
}

// playTogether plays a scenario on each fixture, and calls fault while all stand at one moment.
func playTogether(fixtures []*fixture, scenarios []scenario, at moment, fault func()) []outcome {
	outcomes, resume := make([]outcome, len(scenarios)), make(chan struct{})
	var arrived, ended sync.WaitGroup
	defer ended.Wait()
	defer close(resume)
	arrived.Add(len(scenarios))
	for i, s := range scenarios {
		ended.Go(func() {
			arrive := sync.OnceFunc(arrived.Done)
			defer arrive() // if it fails on the way
			outcomes[i] = fixtures[i].play(s, "COMMIT", func(now moment) {
				if now == at {
					arrive()
					<-resume
				}
			})
		})
	}
	arrived.Wait()
	fault()
	return outcomes
}
