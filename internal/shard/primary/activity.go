package primary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxWaits is the most waits in an Activity.
const maxWaits = 1000

func (t *term) activity(context.Context, struct{}) (a shardwire.Activity, _ error) {
	a.Backends, a.BusyBackends, a.AwaitingBackend = t.clients.Usage()
	now := time.Now()
	t.mu.Lock()
	hot := t.heat.Hottest(now)
	a.Waits = t.core.Waits(t.now())
	a.AwaitingBackend += t.core.Load(t.now()).AwaitingBackend
	t.mu.Unlock()
	for _, row := range hot {
		a.HotRows = append(a.HotRows, row.Describe())
	}
	slices.SortFunc(a.Waits, func(x, y shardwire.Wait) int { return cmp.Compare(y.Waited, x.Waited) })
	a.Waits = a.Waits[:min(len(a.Waits), maxWaits)]
	return a, nil
}
