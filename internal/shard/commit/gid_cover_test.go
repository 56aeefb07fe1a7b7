package commit

import (
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// recoveredCover goes through the longest name that a transaction can have.
func recoveredCover(t rapid.TB, writes, locks shardwire.Tables) *Cover {
	const gidSize = 200 // PostgreSQL's, with the final zero
	var f Footprint
	f.Add(Touch{Keys: allKeys, Writes: writes, Locks: locks})
	id := txid.ID{Key: txid.Key{Session: math.MaxUint64, Seq: math.MaxInt64}, Issued: math.MaxInt32}
	name := GID{Attempt: txid.Attempt{ID: id, N: math.MaxUint32}, Home: math.MaxUint32, HomeTerm: math.MaxUint64, Cover: CoverOf(&f)}.String()
	g, err := ParseGID(name)
	if err != nil || len(name) >= gidSize {
		t.Fatalf("%s, of %d bytes: %v", name, len(name), err)
	}
	return &g.Cover
}

func TestACoverMeetsAllThatItsTransactionUsed(t *testing.T) {
	sets := rapid.Custom(func(t *rapid.T) (set shardwire.Tables) {
		for _, oid := range rapid.SliceOf(rapid.Uint32Range(1, 200)).Draw(t, "tables") {
			set.Add(shardwire.Table(oid))
		}
		if rapid.Bool().Draw(t, "all but") {
			return shardwire.AllTables.Without(set)
		}
		return set
	})
	rapid.Check(t, func(t *rapid.T) {
		writes, locks, other := sets.Draw(t, "writes"), sets.Draw(t, "locks"), sets.Draw(t, "other")
		if writes.With(locks).Meets(other) && !recoveredCover(t, writes, locks).meets(other) {
			t.Error("it misses a table")
		}
	})
}

func TestALoadInDoubtHoldsUpNoOtherTable(t *testing.T) {
	const first = 16384
	loaded := shardwire.Table(first + 14).With(shardwire.Table(first + 19))
	cover := recoveredCover(t, loaded, "")
	for oid := uint32(first); oid < first+5000; oid++ {
		if cover.meets(shardwire.Table(oid)) != loaded.Has(oid) {
			t.Fatalf("it is wrong about table %d", oid)
		}
	}
}

func TestTheCoverOfAnEarlierReleaseStandsForAllTablesOfItsBits(t *testing.T) {
	g, err := ParseGID("sluice1:2f-9c0e17d3a4b5f608-17:2:3:4:false:AAAAAAAAAAE" + strings.Repeat("A", 64))
	if err != nil || !g.meets(shardwire.Table(61*300)) || !g.meets(shardwire.Table(61*301)) || g.meets(shardwire.Table(61*300+1)) {
		t.Errorf("it reads as %+v, %v", g.Cover, err)
	}
}
