package cli_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var long = flag.Bool("long", false, "also change a cluster under a sale, which takes two minutes")

var timed = flag.Bool("timed", false, "fail if the restarts take over 90 s; for a quiet machine")

// The sale checks every answer, and at its end every acknowledged order.
//
//test:heavy-load
func TestSwitchesAndARollingRestartLoseNothing(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3})
	probe := newProbe(t, c)
	var steps []func()
	for i := range 20 {
		steps = append(steps, func() { probe.timeSwitch(i % 2) })
	}
	for _, n := range c.Nodes() {
		steps = append(steps, func() { restart(t, c, n.Name) })
	}
	for len(steps) > 0 && !t.Failed() {
		testcluster.Lengthen(t, func(factor int) error {
			made := duringSale(t, c, time.Duration(factor)*90*time.Second, steps)
			if steps = steps[made:]; made == 0 {
				return errors.New("the sale ended before one step did")
			}
			return nil
		})
		if *timed && len(steps) > 0 {
			t.Fatal("the sale ended before the restarts did")
		}
	}
}

// duringSale makes steps while one sale lasts, and returns how many it has outlasted.
func duringSale(t *testing.T, c *testcluster.Cluster, length time.Duration, steps []func()) (made int) {
	sale := exec.CommandContext(t.Context(), c.Program, "bench", "pellbrook", "--dir="+c.Dir, "--scale=0.001",
		"--sessions=100", "--rate=2000", "--duration="+length.String(), "--export-rate=20000", "--audit-every=5s")
	ended := startSale(t, sale)
	for ; made < len(steps); made++ {
		if steps[made](); len(ended) > 0 {
			break
		}
	}
	report := <-ended
	if t.Log(report); !sale.ProcessState.Success() {
		t.Error("the sale failed")
	}
	return made
}

func restart(t *testing.T, c *testcluster.Cluster, name string) {
	if n, _ := c.Status(t.Context()).Node(name); n.Role == health.Shard && n.Primary {
		switchAway(t, c, n.Shard)
	}
	testcluster.Check(t, c.Stop(name))
	c.Heal(t)
}

// startSale returns once the sale shows progress. The channel gets the rest of its output when it has exited.
func startSale(t *testing.T, sale *exec.Cmd) <-chan string {
	output, err := sale.StdoutPipe()
	if sale.Stderr = sale.Stdout; err != nil || sale.Start() != nil {
		t.Fatal("cannot start the sale", err)
	}
	selling, ended := make(chan struct{}), make(chan string, 1)
	announce := sync.OnceFunc(func() { close(selling) })
	go func() {
		defer announce()
		var report strings.Builder
		progress := regexp.MustCompile(`\d+ s +\d+ statements/s`)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if progress.Match(lines.Bytes()) {
				announce()
			} else {
				fmt.Fprintln(&report, lines.Text())
			}
		}
		_ = sale.Wait() // the caller reads ProcessState
		ended <- report.String()
	}()
	<-selling
	return ended
}

func switchAway(t *testing.T, c *testcluster.Cluster, shard int) {
	name := c.Primary(t, shard).Name
	next := name[:len(name)-1] + string('a'+(name[len(name)-1]-'a'+1)%3)
	if output, err := exec.CommandContext(t.Context(), c.Program, "switch", "--dir="+c.Dir, next).CombinedOutput(); err != nil {
		t.Fatalf("switch to %s: %v: %s", next, err, output)
	}
	c.Heal(t)
}

// probe writes to both shards without pause during switches.
type probe struct {
	testcluster.Session
	t       *testing.T
	cluster *testcluster.Cluster
	updates int
}

func newProbe(t *testing.T, c *testcluster.Cluster) *probe {
	p := &probe{Session: c.Session(t, 0), t: t, cluster: c}
	p.Run(`CREATE TABLE probe (k int PRIMARY KEY, n int); SELECT create_distributed_table('probe', 'k');
		INSERT INTO probe SELECT k, 0 FROM generate_series(1, 16) k`)
	return p
}

// timeSwitch logs the longest wait in a switch.
func (p *probe) timeSwitch(shard int) {
	var longest time.Duration
	var writing sync.WaitGroup
	switching, switched := context.WithCancel(p.t.Context())
	writing.Go(func() {
		for ; switching.Err() == nil; p.updates++ {
			began := time.Now()
			if _, err := p.Exec(p.t.Context(), "UPDATE probe SET n = n + 1"); err != nil {
				p.t.Error("unexposed work got", err)
				return
			}
			longest = max(longest, time.Since(began))
		}
	})
	func() {
		defer writing.Wait()
		defer switched()
		switchAway(p.t, p.cluster, shard)
	}()
	p.Want(fmt.Sprintf("%d|%[1]d", p.updates), "SELECT min(n), max(n) FROM probe")
	p.t.Log("pause:", longest.Round(time.Millisecond))
}
