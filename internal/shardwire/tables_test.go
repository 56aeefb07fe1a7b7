package shardwire

import (
	"math/rand/v2"
	"testing"
)

// The model of a set has a bit for each of a few OIDs, and the last for all others.
var modelled = []uint32{7, 7 + 61, 255, 256, 16384, 1 << 31, 1<<32 - 1, 99}

func setOf(bits uint8) (t Tables) {
	if bits&0x80 != 0 {
		return AllTables.Without(setOf(^bits))
	}
	for _, i := range rand.New(rand.NewPCG(uint64(bits), 0)).Perm(len(modelled)) {
		if bits>>i&1 != 0 {
			t.Add(Table(modelled[i]))
		}
	}
	return t
}

func TestTablesAreExactSets(t *testing.T) {
	var sets [256]Tables
	for bits := range sets {
		sets[bits] = setOf(uint8(bits))
		for i, oid := range modelled {
			if sets[bits].Has(oid) != (bits>>i&1 != 0) {
				t.Fatalf("%v is wrong about %d", sets[bits], oid)
			}
		}
	}
	for i, a := range sets {
		for k, b := range sets {
			if a.With(b) != sets[i|k] || a.Within(b) != sets[i&k] || a.Without(b) != sets[i&^k] || a.Meets(b) != (i&k != 0) || a.Covers(b) != (k&^i == 0) {
				t.Fatalf("wrong for %q and %q", a, b)
			}
		}
	}
}
