package meta_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/test/testcluster"
)

// load takes ticks and raises a shard's term without pause, and fails the test
// if a tick is not above all earlier ones or an acknowledged term is lost.
type load struct {
	t      *testing.T
	ctx    context.Context
	addrs  []string
	tick   atomic.Uint64 // the highest returned to anyone
	term   atomic.Uint64 // the highest acknowledged to anyone
	ticks  atomic.Int64
	writes atomic.Int64
	pause  atomic.Uint64 // the longest wait for a tick, in nanoseconds
}

func startLoad(t *testing.T, key secret.Secret, addrs []string) *load {
	ctx, cancel := context.WithCancel(context.Background())
	l := &load{t: t, ctx: ctx, addrs: addrs}
	var running sync.WaitGroup
	for range 2 {
		dialer := link.NewDialer(key)
		t.Cleanup(dialer.Close)
		client := oracle.NewClient(addrs, dialer)
		running.Go(func() { _ = client.Run(ctx) })
		running.Go(func() { l.repeat(func() { l.takeTick(ctx, client) }) })
		running.Go(func() { l.repeat(func() { l.takeTickAsNewcomer(dialer) }) })

		records := topology.NewClient(addrs, dialer)
		running.Go(func() { _ = records.Run(ctx) })
		running.Go(func() { l.repeat(func() { l.raiseTerm(records) }) })
	}
	t.Cleanup(func() {
		cancel()
		running.Wait()
		t.Logf("checked %d ticks and %d writes", l.ticks.Load(), l.writes.Load())
	})
	return l
}

func (l *load) repeat(step func()) {
	for ; l.ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		step()
	}
}

func (l *load) takeTick(ctx context.Context, client *oracle.Client) {
	earlier, asked := l.tick.Load(), time.Now()
	tick, err := client.Tick(ctx)
	if err != nil {
		return
	}
	if tick.Tick <= earlier {
		l.t.Errorf("tick %d came after %d", tick.Tick, earlier)
	}
	raise(&l.tick, tick.Tick)
	raise(&l.pause, uint64(time.Since(asked)))
	l.ticks.Add(1)
}

// takeTickAsNewcomer asks all nodes, with no memory that would let it pass over a deposed oracle's answer.
func (l *load) takeTickAsNewcomer(dialer *link.Dialer) {
	ctx, cancel := context.WithTimeout(l.ctx, 200*time.Millisecond)
	defer cancel()
	l.takeTick(ctx, oracle.NewClient(l.addrs, dialer))
}

func (l *load) raiseTerm(records *topology.Client) {
	earlier := l.term.Load()
	shard, err := records.Read(l.ctx, 0)
	if err != nil {
		return
	}
	if shard.Term < earlier {
		l.t.Errorf("read term %d after %d was acknowledged", shard.Term, earlier)
	}
	shard.Term++
	if _, swapped, _ := records.Swap(l.ctx, 0, shard); swapped {
		raise(&l.term, shard.Term)
		l.writes.Add(1)
	}
}

func raise(highest *atomic.Uint64, value uint64) {
	for old := highest.Load(); old < value && !highest.CompareAndSwap(old, value); old = highest.Load() {
	}
}

// awaitProgress returns once ticks and writes that began after the call have succeeded.
func (l *load) awaitProgress() {
	l.t.Helper()
	const inFlight = 8
	ticks, writes := l.ticks.Load()+inFlight, l.writes.Load()+inFlight
	testcluster.Eventually(l.t, "ticks and writes go on", func() bool { return l.ticks.Load() > ticks && l.writes.Load() > writes })
}
