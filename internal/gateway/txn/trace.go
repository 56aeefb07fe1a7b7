package txn

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/trace"
)

// waited puts a wait of the session's own goroutine, which has just ended, on the transaction's path.
func (t *Txn) waited(w trace.Wait, shard int, since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.path.Waited(w, shard, since.Sub(epoch), time.Since(epoch))
}

// Account counts where the time of the transaction that has just committed went, given how long it took and how long
// it waited for its client. One that moved a large result is left out, since its time is its size.
func (t *Txn) Account(took, idle time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.large && !t.streamed {
		meter.Waits.Add(&t.path, took, idle)
	}
	t.resetPath()
}

// resetPath needs t.mu.
func (t *Txn) resetPath() {
	t.path.Reset()
	t.large, t.streamed = false, false
}
