package cli_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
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
	testcluster.Lengthen(t, func(factor int) error { return restartDuringSale(t, c, time.Duration(factor)*90*time.Second) })
}

func restartDuringSale(t *testing.T, c *testcluster.Cluster, length time.Duration) (missing error) {
	sale := exec.CommandContext(t.Context(), c.Program, "bench", "pellbrook", "--dir="+c.Dir, "--scale=0.001",
		"--sessions=100", "--rate=2000", "--duration="+length.String(), "--export-rate=20000", "--audit-every=5s")
	ended := startSale(t, sale)

	timeSwitches(t, c)
	for _, n := range c.Nodes() {
		if now, _ := c.Status(t.Context()).Node(n.Name); n.Role == health.Shard && now.Primary {
			switchAway(t, c, now.Shard)
		}
		if err := c.Stop(n.Name); err != nil {
			t.Fatal(err)
		}
		c.Heal(t)
	}

	if len(ended) > 0 {
		missing = errors.New("the sale ended before the restarts did")
	}
	if *timed {
		testcluster.Check(t, missing)
	}
	report := <-ended
	if t.Log(report); !sale.ProcessState.Success() {
		t.Error("the sale failed")
	}
	return missing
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

// timeSwitches writes to both shards without pause, and logs the longest wait in each of 20 switches.
func timeSwitches(t *testing.T, c *testcluster.Cluster) {
	conn := c.Connect(t, 0)
	if _, err := conn.Exec(t.Context(), `DROP TABLE IF EXISTS probe; CREATE TABLE probe (k int PRIMARY KEY, n int); SELECT create_distributed_table('probe', 'k');
		INSERT INTO probe SELECT k, 0 FROM generate_series(1, 16) k`); err != nil {
		t.Fatal(err)
	}
	var pauses []time.Duration
	updates := 0
	for i := range 20 {
		var longest time.Duration
		var writing sync.WaitGroup
		switching, switched := context.WithCancel(t.Context())
		writing.Go(func() {
			for ; switching.Err() == nil; updates++ {
				began := time.Now()
				if _, err := conn.Exec(t.Context(), "UPDATE probe SET n = n + 1"); err != nil {
					t.Error("unexposed work got", err)
					return
				}
				longest = max(longest, time.Since(began))
			}
		})
		func() {
			defer writing.Wait()
			defer switched()
			switchAway(t, c, i%2)
		}()
		pauses = append(pauses, longest.Round(time.Millisecond))
	}
	var lowest, highest int
	if err := conn.QueryRow(t.Context(), "SELECT min(n), max(n) FROM probe").Scan(&lowest, &highest); err != nil || lowest != updates || highest != updates {
		t.Errorf("after %d updates the rows hold %d to %d (%v)", updates, lowest, highest, err)
	}
	slices.Sort(pauses)
	t.Log("pauses:", pauses)
}
