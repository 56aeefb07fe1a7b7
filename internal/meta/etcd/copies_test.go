package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/test/ports"
)

type testNode struct {
	*Node
	stop func()
}

// startNodes runs three nodes. Each calls admitted once it has checked its database for a newcomer.
func startNodes(t *testing.T, admitted func(*Node) error) (nodes []*testNode) {
	key, port := secret.Generate(), ports.For(t, 6)
	addrs := []string{ports.Addr(port), ports.Addr(port + 2), ports.Addr(port + 4)}
	for _, addr := range addrs {
		dialer, mux := link.NewDialer(key), link.NewMux()
		t.Cleanup(dialer.Close)
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		n, err := NewNode(Config{Addr: addr, BoundAddr: addr, Addrs: addrs, Dir: t.TempDir(), Secret: key, Dialer: dialer}, mux)
		if err != nil {
			t.Fatal(err)
		}
		link.HandleCall(mux, callAdmit, func(ctx context.Context, r admitRequest) ([]string, error) {
			others, err := n.admit(ctx, r)
			if err != nil {
				return nil, err
			}
			return others, admitted(n)
		})
		go link.Serve(t.Context(), listener, key, mux) //nolint:errcheck // no node would serve
		node := &testNode{Node: n}
		node.start(t)
		nodes = append(nodes, node)
	}
	return nodes
}

func (n *testNode) start(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var running errgroup.Group
	running.Go(func() error { return n.Run(ctx) })
	n.stop = func() {
		cancel()
		if err := running.Wait(); err != nil {
			t.Error(err)
		}
	}
	t.Cleanup(n.stop)
}

// eventually repeats f until it succeeds.
func eventually(t *testing.T, f func() error) {
	t.Helper()
	for began, err := time.Now(), f(); err != nil; err = f() {
		if time.Since(began) > 2*time.Minute {
			t.Fatal(err)
		}
		time.Sleep(pollInterval)
	}
}

func put(ctx context.Context, n *Node, key string, value []byte) error {
	_, _, err := n.Swap(ctx, store.Record{Key: key, Value: value})
	return err
}

// flipBits damages each copy of a text in a running member's file.
func flipBits(m *member, text []byte) error {
	m.Server.Backend().ForceCommit()
	path := etcddir.ToBackendFileName(m.dir)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	for i := 0; err == nil && i < len(data); i++ {
		if bytes.HasPrefix(data[i:], text) {
			_, err = file.WriteAt([]byte{data[i] ^ 1}, int64(i))
		}
	}
	return errors.Join(err, file.Close())
}

func TestDamageAfterTheLeadersCheckDoesNotSpread(t *testing.T) {
	value := []byte("the ceiling of the oracle")
	for _, damaged := range []string{"nothing", "an old record", "a new record"} {
		t.Run(damaged, func(t *testing.T) {
			var armed atomic.Bool
			nodes := startNodes(t, func(leader *Node) error {
				if !armed.Load() {
					return nil
				}
				err := put(t.Context(), leader, "key", value)
				if err == nil && damaged != "nothing" {
					err = flipBits(leader.member.Load(), value)
				}
				armed.Store(err != nil)
				return err
			})
			if damaged == "an old record" {
				eventually(t, func() error { return put(t.Context(), nodes[0].Node, "key", value) })
			}
			for i := range 650 { // so that the log's start is gone, and a newcomer gets the database
				eventually(t, func() error { return put(t.Context(), nodes[i%3].Node, fmt.Sprint(i), nil) })
			}
			follows := func(n *testNode) bool {
				m := n.member.Load()
				return m == nil || m.Server.Leader() != m.Server.MemberID()
			}
			newcomer := nodes[slices.IndexFunc(nodes, follows)]
			newcomer.stop()
			armed.Store(true)
			newcomer.start(t)
			for _, n := range append([]*testNode{newcomer}, nodes...) {
				eventually(t, func() error {
					r, err := n.Get(t.Context(), "key")
					if err == nil && !bytes.Equal(r.Value, value) {
						t.Errorf("%s has %q", n.addr, r.Value)
					}
					return err
				})
			}
		})
	}
}

func TestDamageToEtcdsOwnRecordsIsNotSealed(t *testing.T) {
	nodes := startNodes(t, func(*Node) error { return nil })
	for i, text := range []string{`"peerURLs"`, "storageVersion", "authRevision"} {
		var m *member
		for _, n := range nodes {
			eventually(t, func() error { return put(t.Context(), n.Node, "key", nil) })
		}
		// A write can replace the page just before its bit flips.
		eventually(t, func() error {
			if m = nodes[i].member.Load(); m == nil {
				return errUnavailable
			}
			if err := errors.Join(m.vouch(t.Context()), flipBits(m, []byte(text[len(text)-6:]))); err != nil {
				return err
			}
			if err := m.vouch(t.Context()); !errors.Is(err, errOwnDiffers) {
				t.Logf("after damage to %s the check gave %v", text, err)
				return errors.New("it was not found")
			}
			return nil
		})
		eventually(t, func() error {
			if now := nodes[i].member.Load(); now == nil || now == m || !now.inQuorum() {
				return errors.New("the member has not been replaced")
			}
			return nil
		})
	}
}

func TestACopyIsJudgedByLaterWrites(t *testing.T) {
	file, written := writeDatabase(t)
	last := written[len(written)-1]
	later := contentsAfter(append(written, store.Record{Key: last.Key, Revision: last.Revision + 1}, store.Record{Key: "new", Revision: last.Revision + 2}))
	for name, change := range map[string]func(map[string]version){
		"":                  func(map[string]version) {},
		"a missing record":  func(records map[string]version) { delete(records, "shard/1") },
		"a record too many": func(records map[string]version) { records["shard/9"] = records[last.Key] },
		"another value":     func(records map[string]version) { records["shard/1"] = version{records["shard/1"].Revision, 1} },
	} {
		copied, err := readContents(file)
		if err != nil {
			t.Fatal(err)
		}
		change(copied.Records)
		if err := later.vetCopy(copied); (err == nil) != (name == "") {
			t.Errorf("a copy with %q: %v", name, err)
		}
	}
}

func FuzzReadCopy(f *testing.F) {
	f.Add(make([]byte, 8))
	f.Add(bytes.Repeat([]byte{0xff}, 9))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := readCopy(body); err == nil && len(body) < os.Getpagesize() {
			t.Errorf("%x passes for a database", body)
		}
	})
}
