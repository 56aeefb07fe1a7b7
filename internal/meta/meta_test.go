package meta_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/etcd"
	"github.com/sluicedb/sluice/internal/meta/metatest"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/timestamp"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMetaNode(t *testing.T) {
	key := secret.Generate()
	addrs := metatest.Start(t, key, topology.Layout{Shards: 2, Replicas: 3})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialer := link.NewDialer(key)
	defer dialer.Close()
	records := topology.NewClient(addrs, dialer)
	go records.Run(ctx) //nolint:errcheck // always nil
	awaitMap := func(ok func(*topology.Map) bool) {
		for changed := records.Changed(); !ok(records.Current()); changed = records.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
				panic("the watched copy never changed as expected")
			}
		}
	}
	must(records.Await(ctx))

	t.Run("a shard takes its members and no more", func(t *testing.T) {
		for _, name := range []string{"c", "a", "b", "a"} {
			must(records.Register(ctx, 1, topology.Member{Name: name, Addr: name + ":1"}))
		}
		if members := must(records.Read(ctx, 1)).Members; len(members) != 3 || members[0].Name != "a" {
			t.Errorf("members are %v", members)
		}
		for _, shard := range []int{1, 2, -1} {
			if _, err := records.Register(ctx, shard, topology.Member{Name: "d", Addr: "d:1"}); !errors.As(err, new(topology.Refusal)) {
				t.Errorf("shard %d: got %v, want a refusal", shard, err)
			}
		}
	})

	t.Run("one of many equal swaps wins", func(t *testing.T) {
		next := must(records.Read(ctx, 1))
		next.Term, next.Primary = 7, "b"
		var wins atomic.Int32
		var swapping sync.WaitGroup
		for range 8 {
			swapping.Go(func() {
				if _, swapped, err := records.Swap(ctx, 1, next); swapped && err == nil {
					wins.Add(1)
				}
			})
		}
		if swapping.Wait(); wins.Load() != 1 {
			t.Errorf("%d swaps won", wins.Load())
		}
		awaitMap(func(m *topology.Map) bool {
			addr, term, _ := m.Primary(1)
			return addr == "1/b@b:1" && term == 7
		})
	})

	t.Run("etcd's port needs a certificate from the cluster's secret", func(t *testing.T) {
		for _, from := range []secret.Secret{key, secret.Generate()} {
			files := must(from.WriteCertificates(t.TempDir(), "etcd"))
			certificate := must(tls.LoadX509KeyPair(files.Certificate, files.Key))
			client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
				Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true,
			}}}
			response, err := client.Get("https://" + etcd.PeerAddr(addrs[0]) + "/members")
			if (err == nil) != (from == key) {
				t.Errorf("with the right secret: %v, error: %v", from == key, err)
			}
			if err == nil {
				response.Body.Close()
			}
		}
	})

	t.Run("gateways come and go", func(t *testing.T) {
		must(0, records.RegisterGateway(ctx, topology.Gateway{Name: "g", Addr: "g:1"}))
		awaitMap(func(m *topology.Map) bool { return len(m.Gateways) == 1 })
		must(0, records.ForgetGateway(ctx, "g"))
		awaitMap(func(m *topology.Map) bool { return len(m.Gateways) == 0 })
	})

	t.Run("the watermark is the lowest of all shards", func(t *testing.T) {
		if lowest := must(records.PublishWatermark(ctx, 0, 5)); lowest != 0 {
			t.Errorf("got %d before shard 1 published", lowest)
		}
		for lowest := uint32(0); lowest != 5; {
			if lowest = must(records.PublishWatermark(ctx, 1, 9)); lowest > 5 {
				t.Fatalf("got %d, above shard 0's", lowest)
			}
		}
	})

	t.Run("only a hurried beat comes before its gap", func(t *testing.T) {
		gateway := oracle.NewClient(addrs, dialer)
		first := must(gateway.Tick(ctx))
		gateway.Pace(&oracle.Gaps{Patient: time.Hour})
		gateway.Hurry()
		if second := must(gateway.Tick(ctx)); !first.Less(second) {
			t.Errorf("%v came after %v", second, first)
		}
		brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		if _, err := gateway.Tick(brief); err == nil {
			t.Error("the next beat was hurried too")
		}
	})

	t.Run("an open snapshot holds back the horizon", func(t *testing.T) {
		gateway, shard := oracle.NewClient(addrs, dialer), oracle.NewClient(addrs, dialer)
		var open atomic.Uint64
		gateway.ReportOldest(func() timestamp.Timestamp { return timestamp.Timestamp{Tick: open.Load()} })
		go gateway.Run(ctx) //nolint:errcheck // always nil
		go shard.Run(ctx)   //nolint:errcheck // always nil
		snapshot := must(gateway.Tick(ctx))
		open.Store(snapshot.Tick)
		for must(shard.Tick(ctx)).Elapsed() < snapshot.Elapsed()+time.Second {
			if horizon := must(shard.Horizon(ctx)); snapshot.Less(horizon) {
				t.Fatalf("horizon %v passed the open snapshot %v", horizon, snapshot)
			}
			time.Sleep(10 * time.Millisecond)
		}
		for open.Store(0); !snapshot.Less(must(shard.Horizon(ctx))); {
			time.Sleep(10 * time.Millisecond)
		}
	})
}
