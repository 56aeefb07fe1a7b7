package primary

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// An Activity has at most this many waits, and this much of each statement.
const maxWaits, maxShownSQL = 1000, 512

func (t *term) activity(context.Context, struct{}) (a shardwire.Activity, _ error) {
	a.Backends, a.BusyBackends, a.AwaitingBackend = t.clients.Usage()
	now := time.Now()
	t.mu.Lock()
	hot := t.heat.hottest(now)
	a.Waits = t.listWaits(now)
	t.mu.Unlock()
	for _, row := range hot {
		a.HotRows = append(a.HotRows, row.describe())
	}
	slices.SortFunc(a.Waits, func(x, y shardwire.Wait) int { return cmp.Compare(y.Waited, x.Waited) })
	a.Waits = a.Waits[:min(len(a.Waits), maxWaits)]
	return a, nil
}

// listWaits needs t.mu.
func (t *term) listWaits(now time.Time) (waits []shardwire.Wait) {
	add := func(b *branch, kind string, holder txid.ID) {
		w := shardwire.Wait{Waiter: b.request.Attempt.ID, Holder: holder, Kind: kind, Waited: now.Sub(b.waits.since)}
		if s := statementFor(b.request, b.waits.turn); s != nil {
			w.SQL = shown(s.SQL)
		} else if len(b.request.Statements) > 0 {
			w.SQL = shown(b.request.Statements[0].SQL)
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

func shown(sql string) string { return strings.Clone(sql[:min(len(sql), maxShownSQL)]) }

// statementFor returns the request's statement that takes the turn, or nil.
func statementFor(r *shardwire.Request, turn uint64) *shardwire.Statement {
	if i := slices.IndexFunc(r.Statements, func(s shardwire.Statement) bool { return s.Turn == turn }); turn != 0 && i >= 0 {
		return &r.Statements[i]
	}
	return nil
}
