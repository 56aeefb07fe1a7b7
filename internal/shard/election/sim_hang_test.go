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
