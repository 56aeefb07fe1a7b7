package election

import (
	"testing"
	"time"
)

func TestSuccessorWhoseDiskHangsIsPassedOver(t *testing.T) {
	searchCalm(t, func(w *world) {
		successor, term := w.current[(w.primary().id.Index+1)%MaxMembers], w.record.Term
		successor.diskHangsUntil = w.now + time.Hour
		w.primary().handle(Yield{successor.id.Index})
		if w.run(4 * time.Second); w.record.Served != term+1 {
			w.fail("term %d has served and term %d is taken, after term %d", w.record.Served, w.record.Term, term)
		}
	})
}

func TestHungMetaNodeDoesNotHoldUpAnElection(t *testing.T) {
	failOver := func(planted bug) error {
		_, failure := search(*schedules/10, func(seed uint64) *world {
			w := newWorld(seed, MaxMembers, planted)
			w.settle()
			term := w.record.Term
			w.hangMeta(w.rand.IntN(metaNodes), time.Hour)
			w.kill(w.primary())
			if w.run(4 * time.Second); w.record.Served <= term {
				w.fail("no term has served after term %d", term)
			}
			return w
		})
		return failure
	}
	if failure := failOver(noBug); failure != nil {
		t.Error(failure)
	}
	if failOver(waitForHungMeta) == nil {
		t.Errorf("it went unnoticed that %s", waitForHungMeta)
	}
}
