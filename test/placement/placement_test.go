// Package placement_test plays machines with loopback addresses, and watches where the primaries go.
package placement_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// quiet is longer than several rounds of planning, or of measuring a primary that seems slow.
const quiet = 7 * time.Second

// machines has one member of every shard on each of three: those whose names end in a, b and c.
type machines struct {
	*testcluster.Cluster
	t *testing.T
}

func newMachines(t *testing.T, shards int) machines {
	t.Parallel()
	hosts := map[string]string{}
	for i := range 3 * shards {
		hosts[fmt.Sprintf("shard-%d-%c", i/3, 'a'+i%3)] = fmt.Sprint("127.0.1.", 1+i%3)
	}
	return machines{testcluster.New(t, testcluster.Options{Shards: shards, Replicas: 3, Gateways: 1, Hosts: hosts}), t}
}

func machineOf(name string) int { return int(name[len(name)-1] - 'a') }

func (m machines) members() []local.Node {
	return slices.DeleteFunc(m.Nodes(), func(n local.Node) bool { return n.Role != health.Shard })
}

// led returns how many shards each machine leads, and the sum of their terms.
func (m machines) led() (counts [3]int, terms uint64) {
	for _, n := range m.Status(m.t.Context()).Nodes {
		if n.Member != nil && n.Primary {
			counts[machineOf(n.Name)]++
			terms += n.Term
		}
	}
	return counts, terms
}

func (m machines) awaitLed(want [3]int) {
	m.t.Helper()
	began := time.Now()
	testcluster.Eventually(m.t, fmt.Sprint("the machines to lead ", want), func() bool {
		counts, _ := m.led()
		return counts == want
	})
	m.t.Logf("they lead %v after %v", want, time.Since(began).Round(100*time.Millisecond))
}

func (m machines) expectRest(period time.Duration) {
	m.t.Helper()
	_, before := m.led()
	time.Sleep(period)
	if counts, after := m.led(); after != before {
		m.t.Fatalf("the terms went from %d to %d, and the machines lead %v", before, after, counts)
	}
}

func TestPrimariesSpreadAgainWhenAMachineReturns(t *testing.T) {
	m := newMachines(t, 3)
	m.Heal(t)
	m.awaitLed([3]int{1, 1, 1})
	session := m.Session(t, 0)
	session.Run("CREATE TABLE t (k int); SELECT create_distributed_table('t', 'k'); INSERT INTO t SELECT generate_series(1, 30)")

	testcluster.Check(t, m.Kill("shard-0-a", "shard-1-a", "shard-2-a"))
	session.Await("30", "SELECT count(*) FROM t")
	m.Heal(t)

	// A switch would end this transaction, so it waits.
	session.Want("30", "BEGIN; SELECT count(*) FROM t")
	m.expectRest(10*time.Second + quiet)
	session.Want("30", "SELECT count(*) FROM t")
	// It does not wait for ever.
	m.awaitLed([3]int{1, 1, 1})
	m.expectRest(quiet)
}

func TestOperatorsSwitchStaysAndSharingIsNamed(t *testing.T) {
	m := newMachines(t, 2)
	for _, n := range m.members() {
		testcluster.Check(t, m.Start(n.Name, "--zone="+[]string{"east", "east", "west"}[machineOf(n.Name)]))
	}
	m.Heal(t)
	testcluster.Eventually(t, "a primary in each zone", func() bool {
		counts, _ := m.led()
		return counts[0]+counts[1] == 1 && counts[2] == 1
	})
	dialer := link.NewDialer(m.Secret)
	defer dialer.Close()
	for _, n := range m.members() {
		if machineOf(n.Name) == 0 {
			testcluster.Eventually(t, "a switch", func() bool { return shard.Switch(t.Context(), dialer, n.Addr) == nil })
		}
	}
	m.expectRest(quiet)

	var printed strings.Builder
	testcluster.Check(t, m.Status(t.Context()).Print(&printed))
	if got := printed.String(); strings.Count(got, "Members share") != 1 || !strings.Contains(got, "the zone east in shard 0, 1\n") {
		t.Errorf("status printed:\n%s", got)
	}
}

func TestPrimaryFarFromItsStandbysMakesWay(t *testing.T) {
	m := newMachines(t, 1)
	var delays [3]atomic.Int64
	for i, n := range m.members() {
		host := fmt.Sprint("127.0.2.", 1+i)
		testcluster.Check(t, m.Start(n.Name, "--listen-host="+host))
		forward(t, n.Addr, host, &delays[i])
		forward(t, n.PeerAddr, host, new(atomic.Int64))
	}
	m.Heal(t)
	first := machineOf(m.Primary(t, 0).Name)

	// While all are as far from each other, none would do better.
	for i := range delays {
		delays[i].Store(int64(50 * time.Millisecond))
	}
	m.expectRest(5*time.Second + quiet)

	// Now the standbys have a near neighbour, and the primary has none.
	delays[first].Store(0)
	testcluster.Eventually(t, "another primary", func() bool { return machineOf(m.Primary(t, 0).Name) != first })
	m.expectRest(quiet)
}

func TestOracleFarFromTheOthersMakesWay(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{Shards: 1, Gateways: 1})
	var delays [3]atomic.Int64
	for _, n := range c.Nodes() {
		if n.Role == health.Meta {
			testcluster.Check(t, c.Start(n.Name, "--listen-host=127.0.2.1"))
			forward(t, n.Addr, "127.0.2.1", &delays[machineOf(n.Name)])
			forward(t, n.PeerAddr, "127.0.2.1", new(atomic.Int64))
		}
	}
	c.Heal(t)
	first, _ := c.Status(t.Context()).Oracle()
	for i := range delays {
		if i != machineOf(first.Name) {
			delays[i].Store(int64(30 * time.Millisecond))
		}
	}
	testcluster.Eventually(t, "another oracle", func() bool {
		now, ok := c.Status(t.Context()).Oracle()
		return ok && now.Name != first.Name
	})
	c.Session(t, 0).Run("CREATE TABLE t ()")
}

// forward passes connections for addr on to the same port of host, and holds up what is sent there.
func forward(t *testing.T, addr, host string, delay *atomic.Int64) {
	forwardThrough(t, addr, host, delay, func(caller io.Writer) io.Writer { return caller })
}

// forwardThrough also takes the way by which the node's answers go.
func forwardThrough(t *testing.T, addr, host string, delay *atomic.Int64, back func(caller io.Writer) io.Writer) {
	listener, err := net.Listen("tcp", addr)
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(addr)
	join := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", net.JoinHostPort(host, port))
		if err != nil {
			return
		}
		go func() {
			defer node.Close()
			_, _ = io.Copy(slowWriter{node, delay}, caller)
		}()
		_, _ = io.Copy(back(caller), node)
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go join(caller)
		}
	}()
}

type slowWriter struct {
	to    io.Writer
	delay *atomic.Int64
}

func (w slowWriter) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.to.Write(b)
}
