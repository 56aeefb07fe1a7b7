package primary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// maxWaits is the most waits in an Activity.
const maxWaits = 1000

func (t *term) activity(context.Context, struct{}) (a shardwire.Activity, _ error) {
	a.Backends, a.BusyBackends, a.AwaitingBackend = t.clients.Usage()
	now := time.Now()
	t.mu.Lock()
	hot := t.heat.Hottest(now)
	a.Waits = t.listWaits(now)
	t.mu.Unlock()
	for _, row := range hot {
		a.HotRows = append(a.HotRows, row.Describe())
	}
	slices.SortFunc(a.Waits, func(x, y shardwire.Wait) int { return cmp.Compare(y.Waited, x.Waited) })
	a.Waits = a.Waits[:min(len(a.Waits), maxWaits)]
	return a, nil
}

// listWaits needs t.mu.
func (t *term) listWaits(now time.Time) (waits []shardwire.Wait) {
	add := func(b *branch, kind string, holder txid.ID) {
		w := shardwire.Wait{Waiter: b.request.Attempt.ID, Holder: holder, Kind: kind, Waited: now.Sub(b.waits.since)}
		if s := b.request.StatementFor(b.waits.turn); s != nil {
			w.SQL = s.Shown()
		} else if len(b.request.Statements) > 0 {
			w.SQL = b.request.Statements[0].Shown()
		}
		waits = append(waits, w)
	}
	for b := range t.branches {
		switch {
		case !b.running:
		case b.waits.turn != 0:
			if holder := t.turns.Holder(b.waits.turn); holder != b {
				add(b, "turn", holder.request.Attempt.ID)
			}
		case b.executing != nil && b.waits.probed.After(b.waits.since):
			for _, holder := range b.waits.blockers {
				add(b, "lock", holder.request.Attempt.ID)
			}
		}
	}
	for _, owner := range t.committing {
		for _, b := range owner.followers {
			if b.running {
				add(b, "commit", owner.work.Attempt.ID)
			}
		}
	}
	return waits
}
