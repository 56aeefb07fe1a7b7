package commit

import (
	"math/rand/v2"
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

func tick(n int) timestamp.Timestamp { return timestamp.Timestamp{Tick: uint64(n)} }

// randomTouch names all its rows by one key if exact, and then has no foreign key and frees no key.
func randomTouch(r *rand.Rand, exact bool) Touch {
	some := func() shardwire.Tables {
		switch r.IntN(20) {
		case 0:
			return Everything.Writes
		case 1, 2, 3, 4, 5, 6, 7, 8:
			return shardwire.Table(uint32(16384 + 61*r.IntN(3)))
		}
		return ""
	}
	t := Touch{Keys: shardwire.Keys{Hashes: []uint64{4096 * r.Uint64N(4)}}, Reads: some(), Writes: some(), Locks: some(), Inserts: r.IntN(2) == 0}
	t.Mode, t.Row = shardwire.LockMode(r.IntN(int(shardwire.StoresKey))), shardwire.RowOf(1, 4*t.Keys.Hashes[0]+r.Uint64N(4))
	if !exact {
		t.Refers, t.Seizes, t.Removes, t.Rekeys = some(), some().Within(t.Writes), some().Within(t.Writes), some().Within(t.Writes)
		t.Row = shardwire.RowOf(shardwire.UniqueKey(r.IntN(3)), r.Uint64N(4))
	}
	if t.Mode.OnTable() || !exact && r.IntN(4) == 0 || t.Writes.Endless() || t.Locks.Endless() || t.Reads.Endless() {
		t.Keys, t.Row = allKeys, 0
	}
	return t
}

// The index may seem to have had later uses than the commits themselves show, but never earlier ones, and for named rows the same.
func TestTheIndexAgreesWithTheCommitsThatItReplaces(t *testing.T) {
	for seed := range uint64(300) {
		r, exact := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		whole, indexed := new(log), new(log)
		const commits = 12
		for i := 1; i <= commits; i++ {
			e := Entry{State: Landed, At: tick(i)}
			if e.Add(randomTouch(r, exact)); r.IntN(3) == 0 {
				e.advisory = []Advisory{{Key: 1 + r.Uint64N(3), Shared: r.IntN(2) == 0}}
			}
			whole.add(new(e), e.At)
			indexed.add(new(e), e.At)
		}
		for i := range recentCommits {
			if indexed.add(&Entry{State: Landed, At: tick(100 + i)}, tick(100+i)); !exact && i < commits && r.IntN(8) == 0 {
				indexed.index.age()
			}
		}
		for range 30 {
			taker, from, lock := randomTouch(r, exact), tick(r.IntN(commits)), []Advisory{{Key: 1 + r.Uint64N(3), Shared: r.IntN(2) == 0}}
			for what, ask := range map[string]func(*log) timestamp.Timestamp{
				"change":   func(g *log) timestamp.Timestamp { return g.lastChange(&taker, taker.Reads, from, never) },
				"holder":   func(g *log) timestamp.Timestamp { return g.lastHolder(&taker, nil, from) },
				"advisory": func(g *log) timestamp.Timestamp { return g.lastHolder(&Touch{}, lock, from) },
			} {
				if want, got := ask(whole), ask(indexed); got.Less(want) || exact && got != want {
					t.Fatalf("seed %d: the last %s for %+v after %v is %v, and by the index %v", seed, what, taker, from, want, got)
				}
			}
		}
	}
}

func TestTheIndexKeepsRowsOnlyForOldSnapshotsAndWithinItsLimit(t *testing.T) {
	g, table := new(log), shardwire.Table(16384)
	write := func(n int) Touch {
		return Touch{Keys: shardwire.Keys{Hashes: []uint64{uint64(n)}}, Writes: table, Row: shardwire.RowOf(1, uint64(n))}
	}
	cells := func() int { return len(g.index.young.cells) + len(g.index.old.cells) }
	commit := func(from, to int) {
		for n := from; n < to; n++ {
			e := &Entry{State: Landed, At: tick(n)}
			e.Add(write(n))
			g.add(e, e.At)
		}
	}
	commit(1, maxCells/4)
	if untouched := write(0); !g.lastChange(&untouched, table, tick(0), never).IsZero() {
		t.Error("a row that nobody has written seems to have changed")
	}
	commit(maxCells/4, maxCells+maxCells/4)
	if first := write(1); cells() > 2*maxCells+8 || g.lastChange(&first, table, tick(0), never).IsZero() {
		t.Errorf("it has %d cells, or has forgotten a change", cells())
	}
	g.trim(never)
	g.trim(never)
	if commit(2*maxCells, 2*maxCells+2*recentCommits); cells() > 0 {
		t.Errorf("it has %d cells that no snapshot needs", cells())
	}
}

func BenchmarkCommit(b *testing.B) {
	g, table := new(log), shardwire.Table(16384)
	for n := 1; b.Loop(); n++ {
		e := &Entry{State: Landed, At: tick(n)}
		touch := Touch{Keys: shardwire.Keys{Hashes: []uint64{uint64(n)}}, Reads: table, Writes: table, Row: shardwire.RowOf(1, uint64(n))}
		g.lastChange(&touch, table, tick(n-min(n, 8)), never)
		g.lastHolder(&touch, nil, tick(n-min(n, 8)))
		e.Add(touch)
		g.add(e, e.At)
	}
}
