package primary

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxWatches is how many may wait at once. A gateway has two.
const maxWatches = 1024

var wakes = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_readers_woken_total", Help: "Times that a commit woke a gateway's listeners or its change feed."})

// watch is a gateway's wait for a commit. The term's mutex guards the list of them.
type watch struct {
	tables shardwire.Tables
	rung   chan struct{}
}

// answerWatch needs no proof of the term, since the gateway then reads as any client does.
func (s *Service) answerWatch(ctx context.Context, q shardwire.Watch) (none struct{}, _ error) {
	t := s.serving.Load()
	if t == nil {
		return none, errNotPrimary
	}
	w := &watch{shardwire.Tables(q.Tables), make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.core.Ledger.WrittenSince(w.tables, q.After):
		wakes.Inc()
		return none, nil
	case len(t.watches) == maxWatches:
		return none, errors.New("too many watches are waiting on this shard")
	}
	t.watches = append(t.watches, w)
	t.mu.Unlock()
	select {
	case <-w.rung:
	case <-ctx.Done():
	case <-t.ctx.Done():
	}
	t.mu.Lock()
	t.watches = slices.DeleteFunc(t.watches, func(other *watch) bool { return other == w })
	return none, nil
}

// ringWatches comes as a commit begins to land. Readers then wait for it, and get their snapshots meanwhile.
func (t *term) ringWatches(e *commit.Entry) {
	t.watches = slices.DeleteFunc(t.watches, func(w *watch) bool {
		concerned := e.WritesAny(w.tables)
		if concerned {
			wakes.Inc()
			close(w.rung)
		}
		return concerned
	})
}
