package topology

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/secret"
)

// replica is one node's view of a store. While it hangs it answers no read and applies no change, and still calls itself available.
type replica struct {
	hangs   atomic.Bool
	changes chan store.Record
}

var testLayout = Layout{Shards: 1, Replicas: 1}

func (r *replica) Get(ctx context.Context, key string) (store.Record, error) {
	if r.hangs.Load() {
		<-ctx.Done()
	}
	values := map[string]any{keyLayout: testLayout, keyLevel: Level{Current: link.Version}, keyMeta: link.Version}
	return store.Record{Key: key, Revision: 1}.With(values[key]), ctx.Err()
}

func (r *replica) Swap(context.Context, store.Record) (store.Record, bool, error) {
	return store.Record{}, false, errUnavailable
}

func (r *replica) Follow(ctx context.Context, _ string, apply func([]store.Record)) error {
	for change := (store.Record{Key: keyLayout, Revision: 1}); ; {
		apply([]store.Record{change})
		select {
		case change = <-r.changes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (*replica) Available() bool { return true }

func TestWatcherLeavesANodeWhoseDiskHangs(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	key, addrs := secret.Generate(), make([]string, 2)
	var replicas [2]replica
	var servers [2]*Server
	for i := range replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[i], replicas[i].changes = listener.Addr().String(), make(chan store.Record)
		mux := link.NewMux()
		servers[i] = NewServer(testLayout, &replicas[i], func() []string { return addrs }, mux)
		go func() { _ = link.Serve(ctx, listener, key, mux) }()
		go func() { _ = servers[i].Run(ctx, "") }()
	}
	dialer := link.NewDialer(key)
	defer dialer.Close()
	client := NewClient(addrs, dialer)
	for client.watch(ctx, addrs[0]) != nil && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}
	client.preferred.Store(0)
	changed := client.Changed()
	go func() { _ = client.Run(ctx) }()

	replicas[0].hangs.Store(true)
	replicas[1].changes <- store.Record{Key: keyShard + "0", Revision: 2}.With(Shard{Term: 7})
	select {
	case <-changed:
	case <-ctx.Done():
		t.Fatal("the watcher never heard of the new term")
	}
}
