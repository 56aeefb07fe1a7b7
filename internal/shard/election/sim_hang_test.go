package election

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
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

func TestASlowSwitchElectsTheChosenMember(t *testing.T) {
	for name, delay := range map[string]func(w *world, old, successor *node){
		"the primary stops slowly": func(w *world, old, _ *node) { old.diskHangsUntil = w.now + 2*time.Second },
		"the successor wakes late": func(w *world, _, successor *node) { w.pause(successor, 1500*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			searchCalm(t, func(w *world) {
				old := w.primary()
				successor := w.current[(old.id.Index+1)%MaxMembers]
				old.handle(Yield{successor.id.Index})
				w.run(5 * time.Millisecond)
				delay(w, old, successor)
				reports := map[*node]wal.Position{}
				for end := w.now + 5*time.Second; w.now < end && w.primary() == nil && w.failure == nil; w.run(time.Millisecond) {
					for _, n := range w.nodes {
						if n.task != nil && n.task.Kind == Lead {
							reports[n] = n.task.Position
						} else if n.member.fenced != nil {
							reports[n] = *n.member.fenced
						}
					}
				}
				own, reported := reports[successor]
				if winner := w.primary(); winner != successor && (!reported || reports[winner].Compare(own) <= 0) {
					w.fail("the chosen member does not serve, and none was further ahead")
				}
			})
		})
	}
}
