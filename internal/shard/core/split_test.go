package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestAnAnswerTellsOfTheDeletionThatItsRequestHasWaitedFor(t *testing.T) {
	r := newRig(t, 8)
	r.core.split.Strays = true
	older := r.fresh()
	waiter := r.client().send(view(shardwire.Latest, r.fresh()), update(1))
	waiter.expectWaiting()
	r.step(Event{Kind: Swept, Split: &Split{Mark: r.mark()}})
	if !waiter.run().expect(shardwire.None).Swept {
		t.Error("the answer does not tell of the wait")
	}
	if waiter.send(view(shardwire.Latest, r.fresh()), update(2)).run().expect(shardwire.None).Swept {
		t.Error("the next answer tells of it again")
	}
	if !r.client().send(view(shardwire.Exact, older), update(3)).run().expect(shardwire.SnapshotGone).Swept {
		t.Error("the refusal of an older snapshot does not tell of the deletion")
	}
}
