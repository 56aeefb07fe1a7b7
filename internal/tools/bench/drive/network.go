package drive

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const sampleInterval = 20 * time.Millisecond

// network samples bare round trips to the servers, to tell how much of a latency no system could avoid.
type network struct {
	samples [256]atomic.Int64
	taken   atomic.Uint64
}

// sample times a lone Sync, which a server answers by itself, on one server after another.
func (n *network) sample(ctx context.Context, servers client.Servers, timeout time.Duration) {
	for at := 0; ctx.Err() == nil; at++ {
		session := client.Session{Servers: servers, At: at, Timeout: timeout}
		conn, err := session.Conn(ctx)
		for i := 0; alarm.Sleep(ctx, sampleInterval) && err == nil && i < 50; i++ {
			began := time.Now()
			if _, err = conn.Send(); err == nil {
				n.samples[n.taken.Load()%uint64(len(n.samples))].Store(int64(time.Since(began)))
				n.taken.Add(1)
			}
		}
		session.Close()
	}
}

// share returns what a client's round trips cost at least, by the latest samples: each goes to
// a server and on to a shard. The trips of commits, ticks and replication come on top.
func (n *network) share(trips int) (sum time.Duration) {
	taken := n.taken.Load()
	for i := range min(uint64(2*trips), taken, uint64(len(n.samples))) {
		sum += time.Duration(n.samples[(taken-1-i)%uint64(len(n.samples))].Load())
	}
	return sum
}
