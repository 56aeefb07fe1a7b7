package oracle

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
	"github.com/sluicedb/sluice/internal/secret"
)

// door is a meta node's listener. While it is cut, only relayed connections get through.
type door struct {
	net.Listener
	cut atomic.Bool
	// announced says that the next connection comes from a relay, and relayed counts those that are open.
	announced atomic.Bool
	relayed   atomic.Int32
}

func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	w := &way{Conn: conn, door: d, direct: !d.announced.Swap(false)}
	if !w.direct {
		d.relayed.Add(1)
	}
	return w, nil
}

// way stays deaf for good once it has lost bytes.
type way struct {
	net.Conn
	door         *door
	direct, deaf bool
	closed       atomic.Bool
}

func (w *way) Read(p []byte) (int, error) {
	for {
		n, err := w.Conn.Read(p)
		if w.deaf = w.deaf || w.direct && w.door.cut.Load(); !w.deaf {
			return n, err
		}
		if err != nil {
			return 0, err
		}
	}
}

func (w *way) Close() error {
	if !w.closed.Swap(true) && !w.direct {
		w.door.relayed.Add(-1)
	}
	return w.Conn.Close()
}

// startThree starts meta nodes without etcd, of which the first holds epoch 1 for an hour.
func startThree(t *testing.T, key secret.Secret) (addrs []string, doors []*door, servers []*Server) {
	byAddr := map[string]*door{}
	for range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		d := &door{Listener: l}
		addrs, doors, byAddr[l.Addr().String()] = append(addrs, l.Addr().String()), append(doors, d), d
	}
	for i, addr := range addrs {
		mux := link.NewMux()
		s := NewServer(addr, func() []string { return addrs }, nil, nil, mux)
		s.post.Grantor.Learn(1, alarm.Now())
		if relays := mux.Relays; relays != nil {
			mux.Relays = func(onward string) bool {
				byAddr[onward].announced.Store(true)
				return relays(onward)
			}
		}
		servers = append(servers, s)
		go func() { _ = link.Serve(t.Context(), doors[i], key, mux) }()
	}
	tenure := beat.NewTenure(1, 0, uint64(time.Hour.Microseconds()), alarm.Now())
	for _, addr := range addrs {
		tenure.Granted(addr, alarm.Now()+time.Hour, addrs)
	}
	servers[0].setTenure(tenure)
	return addrs, doors, servers
}

func TestAClientThatReachesOneNodeGetsTicks(t *testing.T) {
	for name, reached := range map[string]int{"the holder": 0, "a witness": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := secret.Generate()
			addrs, doors, servers := startThree(t, key)
			dialer := link.NewDialer(key)
			defer dialer.Close()
			client := NewClient(addrs, dialer)
			go func() { _ = client.Run(t.Context()) }()
			tick := func(limit time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				_, err := client.Tick(ctx)
				return err
			}
			mustTick := func(when string) {
				if err := tick(30 * time.Second); err != nil {
					t.Fatal(when, err)
				}
			}
			cut := func(on bool) {
				for i, d := range doors {
					d.cut.Store(on && i != reached)
				}
			}

			mustTick("before the cut:")
			cut(true)
			mustTick("during the cut:")
			cut(false)
			for end := time.Now().Add(time.Minute); doors[0].relayed.Load()+doors[1].relayed.Load()+doors[2].relayed.Load() > 0; {
				if time.Sleep(reportPeriod); time.Now().After(end) {
					t.Fatal("the detour outlasts the cut")
				}
			}
			mustTick("after the cut:")

			cut(true)
			for _, s := range servers[1:] {
				s.mu.Lock()
				s.post.Grantor.Learn(2, alarm.Now())
				s.mu.Unlock()
			}
			if tick(detourAfter*3/2) == nil {
				t.Error("a deposed holder's tick was believed")
			}
		})
	}
}
