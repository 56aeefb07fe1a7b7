// Package load checks how clusters bear slow links.
package load

import (
	"encoding/json"
	"flag"
	"os/exec"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/distance"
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

// Slow links keep commits in flight for long, so the deaths of a gateway and then a home strand many.
//
//test:heavy-load
func TestPreparedTransactionsDrainBehindSlowLinks(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	c := testcluster.New(t, testcluster.Options{Shards: *shards, Replicas: 3, ShardFlags: []string{"--max-backends=400"}})
	slow, err := distance.NewLine(*delay)
	testcluster.Check(t, err)
	quick, err := distance.NewLine(0)
	testcluster.Check(t, err)
	for _, n := range c.Nodes() {
		if n.Role == health.Shard {
			testcluster.Check(t, c.Start(n.Name, "--listen-host="+distance.Hidden))
			testcluster.Check(t, slow.Proxy(t.Context(), n.Addr))
			testcluster.Check(t, quick.Proxy(t.Context(), n.PeerAddr))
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
