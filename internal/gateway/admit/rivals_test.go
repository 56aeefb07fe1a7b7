package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

const kind, otherKind = 7, 8

// end runs n transactions of the kind, one after another.
func (q *Rivals) end(n, conflicts int) {
	for range n {
		q.Leave(kind, q.Enter(kind, 0), conflicts)
	}
}

func TestRivalsGoOldestFirstAndOnlyACrowdIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Rivals
		q.end(100, 1)
		first, second, young, old := q.Enter(kind, 5), q.Enter(kind, 5), q.Enter(kind, 9), q.Enter(kind, 1)
		if first.Verdict != nil || second.Verdict != nil || young.running || old.running || q.Enter(otherKind, 9) != nil {
			t.Fatal("only the first two may start, and those of other kinds")
		}
		if q.Leave(kind, first, 1); len(old.Verdict) != 1 || len(young.Verdict) != 0 {
			t.Fatal("the oldest goes next, alone")
		}
		// None of these ever leaves, as if their clients had gone quiet.
		var all []*Rival
		began := time.Now()
		for range 1000 {
			all = append(all, q.Enter(kind, 10))
		}
		admitted, early := 0, rivalFloor*int(rivalPatience/rivalTime)
		for _, r := range all {
			if <-r.Verdict == nil {
				admitted++
			}
		}
		if admitted < early+crowd-2*rivalFloor || admitted > early+crowd+rivalFloor || time.Since(began) > rivalPatience+crowd*rivalTime/rivalFloor {
			t.Errorf("%d were admitted, and the last verdict took %v", admitted, time.Since(began))
		}
		time.Sleep(time.Second)
		if synctest.Wait(); q.running != 0 || len(q.queue) != 0 {
			t.Errorf("%d running and %d waiting at rest", q.running, len(q.queue))
		}
	})
}

func TestRivalsAreLimitedOnlyWhileManyFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Rivals
		for range 400 {
			q.end(1, 1)
			q.end(1, 0)
		}
		if int(q.limit) != rivalFloor {
			t.Errorf("the limit is %v while half fail", q.limit)
		}
		for range 400 {
			q.end(1, 1)
			q.end(4, 0)
		}
		if q.Enter(kind, 0) != nil {
			t.Errorf("the limit is %v while a fifth fail", q.limit)
		}
		q.end(100, 1)
		time.Sleep(2 * rivalMemory)
		if q.end(1, 0); q.Enter(kind, 0) != nil {
			t.Errorf("the limit is %v long after the last conflict", q.limit)
		}
	})
}
