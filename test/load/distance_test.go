// Package load checks how clusters bear slow links.
package load

import (
	"encoding/json"
	"flag"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	long     = flag.Bool("long", false, "kill nodes behind slow links, which takes a minute")
	delay    = flag.Duration("delay", 100*time.Millisecond, "what those links add each way")
	shards   = flag.Int("shards", 4, "the cluster's shards")
	span     = flag.String("span", "4", "the shards of each transaction")
	sessions = flag.String("sessions", "1600", "the clients")
)

// maxPrepared is PostgreSQL's own limit, which shard nodes must keep it from reaching.
const maxPrepared = 1024

// hidden is where shard nodes listen, so that a proxy can take their addresses.
const hidden = "127.0.0.2"

// proxy serves addr, and passes all on to the same port of hidden, late.
func proxy(t *testing.T, addr string, delay time.Duration) {
	listener, err := net.Listen("tcp", addr)
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(addr)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", net.JoinHostPort(hidden, port)); err != nil {
				_ = near.Close()
			} else {
				go copyLate(near, far, delay)
				go copyLate(far, near, delay)
			}
		}
	}()
}

// copyLate delays each byte, and the end of the stream, without limiting how many are under way.
func copyLate(to, from net.Conn, delay time.Duration) {
	type piece struct {
		due   time.Time
		bytes []byte
	}
	pieces := make(chan piece, 1<<14)
	go func() {
		defer close(pieces)
		buffer := make([]byte, 64<<10)
		for err := error(nil); err == nil; {
			var n int
			n, err = from.Read(buffer)
			pieces <- piece{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.bytes) // the other direction meets the failure too, and ends this one
	}
	_ = to.Close()
}

// Slow links keep commits in flight for long, so the deaths of a gateway and then a home strand many.
func TestPreparedTransactionsDrainBehindSlowLinks(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	c := testcluster.New(t, testcluster.Options{Shards: *shards, Replicas: 3, ShardFlags: []string{"--max-backends=400"}})
	for _, n := range c.Nodes() {
		if n.Role == health.Shard {
			testcluster.Check(t, c.Start(n.Name, "--listen-host="+hidden))
			proxy(t, n.Addr, *delay)
			proxy(t, n.PeerAddr, 0)
		}
	}
	c.Heal(t)

	// It fails if any balance is wrong.
	bench := exec.Command(c.Program, "bench", "overload", "--dir", c.Dir, "--span", *span, "--rows=200000", "--sessions", *sessions,
		"--warmup=12s", "--duration=16s", "--kill-gateway=3s", "--kill-primary=8s", "--json=-")
	bench.Stderr = t.Output()
	output, err := bench.Output()
	testcluster.Check(t, err)
	var report drive.Report
	testcluster.Check(t, json.Unmarshal(output, &report))
	t.Logf("%.0f commits a second; %v", report.Summarize().Transactions, report.Worst)
	if most := report.Worst["prepared_on_one_shard"]; len(report.Missed) > 0 || most == 0 || most >= maxPrepared {
		t.Errorf("%v were prepared on one shard; missed: %q", most, report.Missed)
	}
	testcluster.Eventually(t, "nothing is in doubt", func() bool { return c.Status(t.Context()).InDoubt == 0 })
}
