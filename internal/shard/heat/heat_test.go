package heat

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestAHotRowKeepsItsHeatAmongColdOnes(t *testing.T) {
	var g Gauge
	random, changes, last := rand.New(rand.NewPCG(1, 1)), 0, shardwire.Heat(0)
	for now := time.Duration(0); now < time.Minute; now += 500 * time.Microsecond {
		if heat := g.Take(shardwire.Row(random.Uint64()), now); heat != 0 {
			t.Fatalf("a row that is taken once has heat %d", heat)
		}
		if random.IntN(2000) >= 27 {
			continue
		}
		if heat := g.Take(7, now); heat != last {
			last, changes = heat, changes+1
		}
	}
	if cooled := g.Take(7, 2*time.Minute); last < 2 || changes > 3 || cooled != 0 {
		t.Errorf("its heat changed %d times, to %d, and was %d a minute later", changes, last, cooled)
	}
}

func TestOnlyARowWithMostOfTheWaitsHasTheBacklog(t *testing.T) {
	var b Backlog
	for i := range shardwire.Row(1000) {
		if b.Await(i%3, 0); b.Has(i%3, 0) {
			t.Fatal("one of three like rows has it")
		}
	}
	for i := range shardwire.Row(100) {
		b.Await(max(i%5, 3), 0)
	}
	if !b.Has(3, time.Second) || b.Has(4, time.Second) || b.Has(3, time.Minute) {
		t.Errorf("after four waits in five for row 3: %+v", b)
	}
}
