package admit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The sound shard can serve 4,000 a second, and the bad one 400. Sessions that hardly pause overload both once they are freed.
func TestSessionsThatShareABadShardAreFreedForTheOthers(t *testing.T) {
	for pause, overloadsBoth := range map[time.Duration]bool{time.Millisecond: true, 150 * time.Millisecond: false} {
		withShards(t, func(t *testing.T, bad, sound *shard) {
			bad.processors, bad.service = true, 10*bad.service
			bad.after(4*time.Second, func() { sound.took = nil })
			bad.loopOver(1000, 20*time.Second, func(random *rand.Rand) *shard {
				bad.sleep(pause)
				return []*shard{bad, sound}[random.IntN(2)]
			})
			if rate := len(sound.took) / 16; rate < 2000 || sound.refused > 0 && !overloadsBoth || sound.refused > easyRation*len(sound.took) {
				t.Errorf("with pauses of %v the sound shard served %d a second, and refused %d", pause, rate, sound.refused)
			}
		})
	}
}

func TestAClosedLoopWaitsForAHotShard(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, hot, other *shard) {
		hot.processors = true
		hot.loopOver(1000, 8*time.Second, func(random *rand.Rand) *shard { return []*shard{hot, hot, other}[random.IntN(3)] })
		if hot.refused > 0 {
			t.Errorf("%d were refused", hot.refused)
		}
	})
}

func TestAClosedLoopWaitsForABadShardThatIsAllItUses(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, bad, sound *shard) {
		bad.processors, bad.service = true, 10*bad.service
		beside := bad.group()
		beside.Go(func() { sound.offer(0.5, 12*time.Second) })
		bad.loopOver(1000, 12*time.Second, func(*rand.Rand) *shard { return bad })
		if beside.Wait(); bad.refused > 0 {
			t.Errorf("%d were refused", bad.refused)
		}
	})
}
