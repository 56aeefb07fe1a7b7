package split_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// The steps at which a node dies: the parent's primary, or a member of the child.
var nodeSteps = []string{"data-made", "split-trailing", "split-sealed", "split-forked", "split-assumed", "split-decided", "split-half-swept"}

// The steps at which the command dies. From the fourth on the split has committed.
var commandSteps = []string{"split-begun", "split-replayed", "split-serving", "split-committed", "split-swept"}

//test:search
func TestASplitOutlivesANodeAtEachStep(t *testing.T) {
	t.Parallel()
	for _, step := range nodeSteps {
		t.Run(step, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, Splits: 1, CrashPoints: true})
			b := openBank(t, c, true)
			crashed := c.CrashAt(t, step)
			finished := make(chan error, 1)
			go func() {
				_, err := trySplit(c, 0)
				finished <- err
			}()
			testcluster.Eventually(t, "a node crashes", crashed)
			c.Heal(t)
			testcluster.Check(t, <-finished)
			b.close(2)
		})
	}
}

func TestASplitOutlivesItsCommandAtEachStep(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: len(commandSteps), CrashPoints: true})
	b := openBank(t, c, false)
	for i, step := range commandSteps {
		crashed := c.CrashAt(t, step)
		if out, err := trySplit(c, i); err == nil || !crashed() {
			t.Fatalf("the command did not die at %s: %s", step, out)
		}
		b.work()
		if committed := i >= 3; !committed {
			if out, _ := trySplit(c, i+1); !strings.Contains(out, fmt.Sprintf("shard %d is being split", i)) {
				t.Fatalf("a second split after %s: %s", step, out)
			}
		}
		split(t, c, i)
	}
	b.close(2 + len(commandSteps))
}

// The parent alone knows whether the split committed, and dies as it does so.
func TestTheParentDiesAsItDecides(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"home-before-decide", "home-before-replication", "home-after-commit", "participant-after-vote"} {
		t.Run(step, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1, CrashPoints: true})
			b := openBank(t, c, true)
			b.work()
			b.stop() // so that the next commit is the split's
			crashed := c.CrashAt(t, step)
			finished := make(chan error, 1)
			go func() {
				_, err := trySplit(c, 1)
				finished <- err
			}()
			testcluster.Eventually(t, "a node crashes", crashed)
			c.Heal(t)
			testcluster.Check(t, <-finished)
			audit(b.Session, 3)
		})
	}
}

func TestASplitCanBeAbandonedUntilItCommits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1, CrashPoints: true})
	b := openBank(t, c, false)
	if out, err := trySplit(c, 1, "--abandon"); err == nil || !strings.Contains(out, "is not being split") {
		t.Fatalf("abandoning nothing: %s", out)
	}
	for _, step := range commandSteps[:3] {
		c.CrashAt(t, step)
		if out, err := trySplit(c, 1); err == nil {
			t.Fatalf("the command did not die at %s: %s", step, out)
		}
		c.Heal(t)
		split(t, c, 1, "--abandon")
		if _, err := os.Stat(c.NodeDir("shard-2-a")); err == nil || c.Shards() != 2 {
			t.Fatalf("the new node is left after %s", step)
		}
		behind(t, c, 1).Await("0", "SELECT count(*) FROM pg_replication_slots WHERE slot_name <> 'tracker'")
		b.work()
	}
	c.CrashAt(t, "split-committed")
	_, _ = trySplit(c, 0)
	if out, err := trySplit(c, 0, "--abandon"); err == nil || !strings.Contains(out, "cannot be undone") {
		t.Fatalf("abandoning a split that has committed: %s", out)
	}
	split(t, c, 0)
	b.close(3)
}

// On many machines the operator starts the nodes, and the command knows only the meta nodes.
func TestASplitWaitsForNodesThatOthersStart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	b := openBank(t, c, false)
	remote := []string{"--meta", strings.Join(c.MetaAddrs(), ","), "--secret-file", c.SecretFile()}
	if out, err := sluice(c, append(remote, "split", "2")...); err == nil || !strings.Contains(out, "there is no shard 2") {
		t.Fatalf("splitting a shard that does not exist: %s", out)
	}
	testcluster.Check(t, os.WriteFile(c.Dir+"/shards", []byte("3"), 0o644))
	testcluster.Check(t, c.Start("shard-2-a"))
	testcluster.Eventually(t, "the node is a spare", func() bool {
		n, _ := c.Status(t.Context()).Node("shard-2-a")
		return n.State == "waiting for a split"
	})
	out, err := sluice(c, append(remote, "split", "1")...)
	testcluster.Check(t, err)
	report, err := health.Remote(t.Context(), c.MetaAddrs(), c.Secret)
	if _, serves := report.Primary(2); err != nil || !serves {
		t.Fatalf("shard 2 has no primary: %v, after %s", err, out)
	}
	b.close(3)
}
