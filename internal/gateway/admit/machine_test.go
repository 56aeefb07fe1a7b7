package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

// oneMachine puts that many shards on one machine, whose processors serve 1,000 transactions a second.
func oneMachine(w *world, count int) (all []*shard) {
	w.gate.Locate(func(int) int { return 0 })
	processors := w.semaphore(4)
	for n := range count {
		all = append(all, &shard{world: w, number: n, workers: processors, service: 4 * time.Millisecond, processors: true})
	}
	return all
}

// The shards' own windows have room for 512 at their narrowest, and 1,024 at rest.
func TestManyShardsDoNotFloodTheirMachine(t *testing.T) {
	simulateWith(t, 64, patient, func(t *testing.T, w *world) {
		all := oneMachine(w, 64)
		var most, served int
		w.loopOver(1300, 10*time.Second, func(random *rand.Rand) *shard {
			most = max(most, w.gate.State().Flying)
			return all[random.IntN(len(all))]
		})
		for _, s := range all {
			served += len(s.took) - s.refused
		}
		if most > 300 || served < 11_000 {
			t.Errorf("%d were in flight, and %d served", most, served)
		}
	})
}

func TestAHotShardWaitsNoLongerThanItsNeighbours(t *testing.T) {
	simulate(t, 20, func(t *testing.T, w *world) {
		all := oneMachine(w, 20)
		w.loopOver(400, 10*time.Second, func(random *rand.Rand) *shard { return all[max(random.IntN(25)-5, 0)] })
		if hot, other := all[0].quantile(0.9), all[1].quantile(0.9); hot > other*5/4 {
			t.Errorf("the 90th percentile is %v at the hot shard, and %v at another", hot, other)
		}
	})
}

// The first shard has run out of backends, and a crowd waits for it.
func TestACongestedShardLeavesItsMachineToOthers(t *testing.T) {
	withShards(t, func(t *testing.T, bad, sound *shard) {
		bad.gate.Locate(func(int) int { return 0 })
		bad.service *= 10
		beside := bad.group()
		beside.Go(func() { bad.loopOver(1000, 6*time.Second, func(*rand.Rand) *shard { return bad }) })
		sound.offer(0.5, time.Second) // the windows open
		if _, p99 := sound.offer(0.5, 4*time.Second); sound.refused > 0 || p99 > 2*sound.service {
			t.Errorf("%d were refused, and the p99 was %v", sound.refused, p99)
		}
		beside.Wait()
	})
}

func TestAStragglerNarrowsOnlyItsOwnWindow(t *testing.T) {
	simulate(t, 2, func(t *testing.T, w *world) {
		w.gate.Locate(func(int) int { return 0 })
		var place Place
		for i := range 200 {
			w.gate.Enter(&place, 0, Holding)
			w.gate.Report(0, Sample{Trip: time.Duration(1+i%2*100) * time.Millisecond, Strain: strain.Saturated, Straggles: true})
			w.sleep(5 * time.Millisecond)
			place.Leave()
		}
		if own, machine := w.gate.shards.at(0).congested, w.gate.machineOf(0).congested; own == 0 || machine > 0 {
			t.Errorf("the shard is congested for %d intervals, and the machine for %d", own, machine)
		}
	})
}

// Any useful load makes round trips wait for a few turns on a processor.
func TestOnlyALongQueueForProcessorsNarrowsAMachinesWindow(t *testing.T) {
	for wait, narrows := range map[time.Duration]bool{18 * time.Millisecond: false, 40 * time.Millisecond: true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			var place Place
			for range 200 {
				w.gate.Enter(&place, 0, Holding)
				for _, trip := range []time.Duration{time.Millisecond, time.Millisecond + 2*wait} {
					w.gate.Report(0, Sample{Trip: trip, Strain: strain.Saturated})
				}
				w.sleep(5 * time.Millisecond)
				place.Leave()
			}
			if congested := w.gate.machineOf(0).congested > 0; congested != narrows || w.gate.Congested() != narrows {
				t.Errorf("with a mean wait of %v, congested is %v, and the gate says %v", wait, congested, w.gate.Congested())
			}
			if w.sleep(2 * memory * interval); w.gate.Congested() {
				t.Error("the congestion outlasts the load")
			}
		})
	}
}

func TestAWaiterCanLeaveFromAnyQueue(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.gate.Locate(func(int) int { return 0 })
		random := rand.New(rand.NewPCG(1, 1))
		places := make([]Place, 300)
		for range 50_000 {
			switch p := &places[random.IntN(len(places))]; {
			case !p.Held():
				s.gate.Enter(p, random.IntN(4)/3, Claim(random.IntN(4)))
			case random.IntN(8) == 0:
				p.WaitsFor(random.IntN(2))
			default:
				p.Leave()
			}
			for _, l := range []*line{s.gate.shards.at(0), s.gate.shards.at(1), s.gate.machineOf(0)} {
				if l.flying < 0 || l.waiting() > 0 && !l.full() {
					t.Errorf("%d fly and %d wait, with a limit of %d", l.flying, l.waiting(), l.limit)
					return
				}
			}
		}
		for i := range places {
			places[i].Leave()
		}
		if flying := s.gate.machineOf(0).flying; flying != 0 {
			t.Errorf("%d still count on the machine", flying)
		}
	})
}

func TestCongestionLeavesMoreInFlightToShardsThatAreFarAway(t *testing.T) {
	for far, want := range map[bool]int{false: 32, true: 48} {
		simulate(t, 4, func(t *testing.T, w *world) {
			w.gate.SetDistance(func() bool { return far })
			w.gate.Locate(func(int) int { return 0 })
			var place Place
			for range 200 {
				w.gate.Enter(&place, 0, Holding)
				for _, trip := range []time.Duration{time.Millisecond, time.Second} {
					w.gate.Report(0, Sample{Trip: trip, Strain: strain.Saturated})
				}
				w.sleep(5 * time.Millisecond)
				place.Leave()
			}
			if limit := w.gate.machineOf(0).limit; limit != want {
				t.Errorf("the limit is %d where far is %v", limit, far)
			}
		})
	}
}
