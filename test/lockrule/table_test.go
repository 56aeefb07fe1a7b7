// Package lockrule checks that whoever takes a lock sees what its earlier holders committed, or gets 40001.
//
// It plays one generated table of scenarios, on Sluice and on a plain PostgreSQL. The table is too large to play whole, so -seed and
// -breadth choose among its rows. Without a fault each placement has a cluster to itself, and plays one scenario at a time, since a
// neighbour's commits could move a snapshot that the holder's should have.
package lockrule

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var (
	seed    = flag.Uint64("seed", 1, "chooses the scenarios")
	breadth = flag.Int("breadth", 1, "multiplies how many are drawn")
)

// telling is the variant in which most breaches of the rule show.
var telling = variant{repeatableRead, readsOther, afterAll, inTransaction}

// table returns the scenarios for some actions.
func table(o *oracle, all []*action, random *rand.Rand) (scenarios []scenario) {
	variants := variants()
	for _, holder := range all {
		if !o.canHold(holder) {
			continue
		}
		for _, locker := range all {
			conflicts := o.conflicts(holder, locker)
			for _, v := range variants {
				if s := (scenario{holder, locker, v}); random.Float64() < float64(*breadth)*s.chance(conflicts) {
					scenarios = append(scenarios, s)
				}
			}
		}
	}
	return scenarios
}

// chance returns how likely a scenario is to be played.
func (s scenario) chance(conflicts bool) float64 {
	chance := 1.0
	switch {
	case !conflicts:
		chance = 0.002
	case s.variant == telling:
	case s.holder.reads || s.locker.reads: // no real lock orders these
		chance = 0.03
	default:
		chance = 0.004
	}
	if s.holder.ddl || s.locker.ddl { // which takes five times as long
		chance /= 4
	}
	return chance
}

//test:search
func playTable(t *testing.T, p, shared placement) {
	t.Parallel()
	f, o := onCluster(t, startCluster(t, shared, 1), p, 0), newOracle(t)
	playAll(t, f, o, table(o, actions(p), rand.New(rand.NewPCG(*seed, uint64(len(p))))))
}

func playAll(t *testing.T, f *fixture, o *oracle, scenarios []scenario) {
	var strict, restarted int
	for _, s := range scenarios {
		f.describe(s)
		got := f.play(s, "COMMIT", noFault)
		switch err := o.judge(s, got, false); {
		case err != nil:
			t.Errorf("%s\n%v", s, err)
		case got.holder.code == restart || got.locker.code == restart:
			restarted++
		}
		if !o.mayRestartHolder(s) && !o.mayRestartLocker(s) {
			strict++
		}
	}
	t.Logf("%d scenarios, of which %d allow no restart; %d had one that is allowed", len(scenarios), strict, restarted)
	if strict < len(scenarios)/10 {
		t.Error("too few scenarios forbid a restart")
	}
}

func TestPlainTables(t *testing.T)       { playTable(t, plain, distributed) }
func TestDistributedTables(t *testing.T) { playTable(t, distributed, distributed) }
func TestReferenceTables(t *testing.T)   { playTable(t, reference, distributed) }
func TestOnlyPlainTables(t *testing.T)   { playTable(t, unspread, unspread) }

func TestLocksThatDoNotConflict(t *testing.T) {
	f := onCluster(t, startCluster(t, unspread, 1), unspread, 0)
	share := &action{sql: "LOCK @gate IN SHARE MODE"}
	s := scenario{share, share, variant{repeatableRead, readsOther, beforeLock, inWrite}}
	if err := f.play(s, "COMMIT", noFault).locker.err; err != nil {
		t.Error(err)
	}
}
