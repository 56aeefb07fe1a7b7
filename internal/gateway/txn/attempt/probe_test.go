package attempt

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// newLeader returns an attempt with precedence that waits on three shards.
func newLeader(t *testing.T) *script {
	s := newScript(t, ReadCommitted)
	s.Precede()
	parts := []Statement{update(0, 4), update(1, 5), update(2, 6)}
	for i := range parts {
		s.ran(parts[i])
		parts[i].Joined = i > 0
	}
	s.batch(parts...)
	s.log = nil
	return s
}

func waiter(n uint64) txid.Attempt { return txid.Attempt{ID: txid.ID{Key: txid.Key{Session: 100 + n}}} }

func TestACrowdBehindDDLSetsOffFewSearches(t *testing.T) {
	s := newLeader(t)
	for n := range uint64(1000) {
		s.Probed(s.branchOn(0), shardwire.Probe{Origin: waiter(n), Age: 9, Round: n, Kept: 50 + n%7})
	}
	s.expect(slices.Repeat([]string{"0: Probe", "1: Probe", "2: Probe"}, mergedBurst)...)
	s.Probed(s.branchOn(0), shardwire.Probe{Origin: waiter(0), Age: 9, Kept: 40})
	s.now += mergedPeriod
	s.Probed(s.branchOn(0), shardwire.Probe{Origin: waiter(1), Age: 9, Kept: 51})
	s.expect("0: Probe", "1: Probe", "2: Probe")
	if p := s.probes[len(s.probes)-1]; p.Origin != s.ID() || p.Leader != s.ID().Key || p.Shard != 2 || p.Kept != 40 {
		t.Errorf("the last search went to shard 2 as %+v", p)
	}
}

func TestAHolderInDDLsWayGetsItsOwnProbeBack(t *testing.T) {
	s := newLeader(t)
	s.Probed(s.branchOn(0), shardwire.Probe{Origin: waiter(0), Age: 9})
	s.log = nil
	i := slices.IndexFunc(s.probes, func(p shardwire.Probe) bool { return p.Shard == 1 })
	// The holder waits for a younger one, which waits for the DDL.
	s.Probed(s.branchOn(2), s.probes[i].Through(waiter(1), 5).Through(waiter(2), 6))
	s.expect("1: Probe")
	if p := s.probes[len(s.probes)-1]; p.Origin != waiter(1) {
		t.Errorf("the victim is %v, and not the holder", p.Origin)
	}
}
