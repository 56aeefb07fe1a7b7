package admit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// coldStart has one of 12 gateways, with 1,667 sessions, before 64 shards. Those serve it 5,300 transactions
// a second, and a third of that in their first two seconds. The windows have room for most of the sessions.
func coldStart(t *testing.T, delay time.Duration, load func(w *world, pick func(*rand.Rand) *shard)) (refused int) {
	simulateWith(t, 64, delay, func(_ *testing.T, w *world) {
		w.gate.ShareWith(func() int { return 12 })
		var all []*shard
		for n := range 64 {
			s := &shard{world: w, number: n, workers: w.semaphore(1), service: 36 * time.Millisecond}
			w.after(2*time.Second, func() { s.service /= 3 })
			all = append(all, s)
		}
		w.gate.Excuse()
		load(w, func(random *rand.Rand) *shard { return all[random.IntN(len(all))] })
		for _, s := range all {
			refused += s.refused
		}
	})
	return refused
}

func TestAnOpenLoopThatStartsOnManyColdShardsIsShed(t *testing.T) {
	var latest time.Duration
	refused := coldStart(t, DefaultMaxDelay, func(w *world, pick func(*rand.Rand) *shard) {
		random, work, sessions, began := rand.New(rand.NewPCG(1, 1)), w.semaphore(0), w.group(), time.Now()
		var due []time.Time
		for range 1667 {
			sessions.Go(func() {
				var place Place
				for work.acquire(); len(due) > 0; work.acquire() {
					at := due[0]
					due = due[1:]
					if pick(random).transactAt(&place) == nil {
						latest = time.Since(at)
					}
				}
			})
		}
		for ; time.Since(began) < 12*time.Second; w.sleep(time.Second / 6900) {
			due = append(due, time.Now())
			work.release()
		}
		for range 1667 {
			work.release()
		}
		sessions.Wait()
	})
	if refused == 0 || latest > time.Second {
		t.Errorf("%d were refused, and the last took %v", refused, latest)
	}
}

func TestAClosedLoopThatStartsSlowlyOnManyColdShardsWaits(t *testing.T) {
	refused := coldStart(t, patient, func(w *world, pick func(*rand.Rand) *shard) {
		clients := w.group()
		for range 1667 {
			clients.Go(func() {
				w.loopOver(1, 8*time.Second, func(*rand.Rand) *shard { return pick(rand.New(rand.NewPCG(uint64(w.scheduled), 0))) })
			})
			w.sleep(time.Second / 6900)
		}
		clients.Wait()
	})
	if refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}
