package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRivalsGoOldestFirstAndNeverWaitLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Rivals
		first, young, old := q.Enter(5), q.Enter(9), q.Enter(1)
		if len(first.Verdict) != 1 || len(young.Verdict)+len(old.Verdict) != 0 {
			t.Fatal("only the first may start")
		}
		if first.Leave(true); len(old.Verdict) != 1 || len(young.Verdict) != 0 {
			t.Fatal("the oldest goes next, alone")
		}
		// None of these ever leaves, as if their clients had gone quiet.
		began := time.Now()
		for range 1000 {
			young = q.Enter(10)
		}
		if err := <-young.Verdict; err != nil || time.Since(began) != rivalPatience {
			t.Errorf("the last waited %v and got %v", time.Since(began), err)
		}
		if time.Sleep(time.Second); q.running != 0 || len(q.queue) != 0 {
			t.Errorf("%d running and %d waiting at rest", q.running, len(q.queue))
		}
	})
}
