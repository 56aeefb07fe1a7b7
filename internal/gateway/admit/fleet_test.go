package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fleet is one of 100 gateways before 280 shards. The others do as it does, so each of its requests takes a shard as long as 100.
type fleet struct {
	*world
	// freeAt is when each shard will have worked off its queue.
	freeAt  [280]time.Time
	took    []time.Duration
	refused int
}

const (
	fleetGateways = 100
	fleetService  = 250 * time.Microsecond
	fleetCapacity = 280 * float64(time.Second) / fleetGateways / float64(fleetService)
)

func (f *fleet) transact(place *Place, shard int, due, from time.Time) {
	defer place.Leave()
	_, err := f.enter(place, shard, New)
	refused := err != nil
	if !refused {
		queued := max(time.Until(f.freeAt[shard]), 0)
		f.freeAt[shard] = time.Now().Add(queued + fleetGateways*fleetService)
		f.sleep(queued + 5*time.Millisecond)
		f.gate.Report(shard, Sample{Queued: queued, Trip: queued + 5*time.Millisecond})
	}
	switch {
	case due.Before(from):
	case refused:
		f.refused++
	default:
		f.took = append(f.took, time.Since(due))
	}
}

// offerToFleet follows two seconds at half of the capacity with eight of load, of which the last four count.
func offerToFleet(t *testing.T, load float64) (used float64, p99 time.Duration, refused int) {
	simulate(t, 280, func(_ *testing.T, w *world) {
		f, began := &fleet{world: w}, time.Now()
		f.gate.ShareWith(func() int { return fleetGateways })
		var arrivals []time.Time
		work := f.semaphore(0)
		sessions := f.group()
		for i := range 2000 {
			sessions.Go(func() {
				var place Place
				random := rand.New(rand.NewPCG(1, uint64(i)))
				for work.acquire(); len(arrivals) > 0; work.acquire() {
					due := arrivals[0]
					arrivals = arrivals[1:]
					f.transact(&place, random.IntN(280), due, began.Add(6*time.Second))
				}
			})
		}
		for rate := 0.5; time.Since(began) < 10*time.Second; f.sleep(time.Duration(float64(time.Second) / fleetCapacity / rate)) {
			arrivals = append(arrivals, time.Now())
			if work.release(); time.Since(began) > 2*time.Second {
				rate = load
			}
		}
		for range sessions.started {
			work.release()
		}
		sessions.Wait()
		slices.Sort(f.took)
		used, p99, refused = float64(len(f.took))/fleetCapacity/4, f.took[len(f.took)*99/100], f.refused
	})
	t.Logf("%.2f of the capacity was used, with a p99 of %v and %d refused", used, p99, refused)
	return used, p99, refused
}

func TestManyGatewaysShedAnEvenOverloadOfManyShards(t *testing.T) {
	if used, p99, _ := offerToFleet(t, 3); used < 0.9 || p99 > 250*time.Millisecond {
		t.Error("the overload was not shed")
	}
}

func TestManyGatewaysRefuseNothingBelowCapacity(t *testing.T) {
	if _, _, refused := offerToFleet(t, 0.7); refused > 0 {
		t.Error("some were refused")
	}
}

// Each waiter keeps a session, and a client whose sessions are all busy builds a backlog that no gateway sees.
func TestRefusalsKeepFewWaitingBeforeManyShards(t *testing.T) {
	const shards = 64
	simulate(t, shards, func(t *testing.T, w *world) {
		g := w.gate
		g.ShareWith(func() int { return 12 })
		g.SetDistance(func() bool { return true })
		g.fitBounds()
		g.shedding.beginSpell()
		g.allowance = 1 << 20
		places := make([]Place, 40*shards)
		for i := range places {
			l := g.machineOf(i % shards)
			l.congested = memory
			l.shed(&g.shedding, g.maxDelay, 0)
			g.Enter(&places[i], i%shards, New)
		}
		if waiting := g.State().Waiting; waiting == 0 || waiting > crowd/2 {
			t.Errorf("%d wait", waiting)
		}
		for i := range places {
			places[i].Leave()
		}
	})
}

func TestFewerAreAdmittedWhileClientsHaveNoSessionLeftToBeRefused(t *testing.T) {
	simulate(t, 64, func(t *testing.T, w *world) {
		g := w.gate
		g.SetDistance(func() bool { return true })
		g.CountSessions(func() int { return 1000 })
		floor := func(p phase, held int) int {
			g.shedding.phase, g.tally.held = p, held
			g.fitBounds()
			g.shedding.phase, g.tally.held = orderly, 0
			return g.machineOf(0).floor
		}
		floor(orderly, 0) // which makes the machines' lines
		far := floor(orderly, 0)
		if floor(orderly, 900) != far || floor(refusing, 500) != far || floor(refusing, 900) >= far {
			t.Errorf("a floor of %d became %d, %d and %d", far, floor(orderly, 900), floor(refusing, 500), floor(refusing, 900))
		}
	})
}
