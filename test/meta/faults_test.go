// Package meta_test breaks real meta nodes, and checks that no tick goes back and no write is lost.
package meta_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	faults = flag.Int("faults", 4, "the number of faults in TestRandomFaults")
	seed   = flag.Uint64("seed", 1, "the seed of TestRandomFaults")
)

var all = []string{"meta-a", "meta-b", "meta-c"}

// trio is three meta nodes under load, with no other nodes.
type trio struct {
	*testcluster.Cluster
	*load
}

func startTrio(t *testing.T) trio {
	t.Parallel()
	cluster := testcluster.New(t, testcluster.Options{Shards: 1, Gateways: 1})
	c := trio{cluster, startLoad(t, cluster.Secret, cluster.MetaAddrs())}
	c.heal()
	return c
}

func (c trio) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c trio) start(names ...string) {
	for _, name := range names {
		c.check(c.Start(name))
	}
}

func (c trio) heal() {
	c.t.Helper()
	c.start(all...)
	testcluster.Eventually(c.t, "all meta nodes are healthy", func() bool {
		return !slices.ContainsFunc(c.Status(c.ctx).Nodes, func(n health.Node) bool { return n.Role == health.Meta && !n.Healthy })
	})
	c.awaitProgress()
}

func (c trio) oracle() (name string) {
	testcluster.Eventually(c.t, "there is an oracle", func() bool {
		n, ok := c.Status(c.ctx).Oracle()
		name = n.Name
		return ok
	})
	return name
}

// backUp copies the disk of a node that is down, and returns a way to put the copy back.
func (c trio) backUp(name string) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), name)
	c.check(os.Rename(c.NodeDir(name), backup))
	c.check(os.CopyFS(c.NodeDir(name), os.DirFS(backup)))
	return func() {
		c.wipe(name)
		c.check(os.Rename(backup, c.NodeDir(name)))
	}
}

func (c trio) wipe(name string) { c.check(os.RemoveAll(c.NodeDir(name))) }

// hitOracle applies a fault to the oracle's node, and logs how long ticks paused.
func (c trio) hitOracle(what string, fault func(name string) error) (name string) {
	name = c.oracle()
	c.pause.Store(0)
	c.check(fault(name))
	c.awaitProgress()
	c.t.Logf("ticks paused for %v after %s", time.Duration(c.pause.Load()).Round(time.Millisecond), what)
	return name
}

func (c trio) killOracle() { c.hitOracle("kill", func(name string) error { return c.Kill(name) }) }

func (c trio) stopOracle() { c.hitOracle("stop", func(name string) error { return c.Stop(name) }) }

// freezeOracle wakes the old oracle with asks waiting in its sockets.
func (c trio) freezeOracle() {
	name := c.hitOracle("freeze", func(name string) error { return c.Signal(name, syscall.SIGSTOP) })
	c.check(c.Signal(name, syscall.SIGCONT))
}

func (c trio) emptyDisk(name string, down ...string) {
	c.check(c.Kill(down...))
	c.wipe(name)
}

// oldDisk ends with the worst case: old has an outdated disk, lagging has
// missed writes, and those two come back first. Only the third has everything.
func (c trio) oldDisk(old, lagging string) {
	c.check(c.Kill(old))
	restore := c.backUp(old)
	c.heal()
	c.check(c.Kill(lagging))
	c.awaitProgress()
	c.check(c.Kill(all...))
	restore()
	c.start(old, lagging)
	time.Sleep(1500 * time.Millisecond) // long enough for a wrong quorum to show itself to the load
}

func TestOracleFailsOver(t *testing.T) {
	c := startTrio(t)
	c.killOracle()
	c.heal()
	c.freezeOracle()
	c.heal()
	c.stopOracle()
	c.heal()
}

func TestEmptyDisk(t *testing.T) {
	c := startTrio(t)
	c.emptyDisk("meta-a", "meta-a")
	c.heal()
	c.emptyDisk("meta-b", "meta-b", "meta-c")
	c.heal()
	c.emptyDisk("meta-a", all...)
	c.heal()
}

func TestOldDiskAndLaggingNodeFormNoQuorum(t *testing.T) {
	c := startTrio(t)
	c.oldDisk("meta-a", "meta-b")
	c.heal()
}

func TestReplaceNodeOnNewAddress(t *testing.T) {
	port := ports.For(t, 2)
	c := startTrio(t)
	addrs := c.MetaAddrs()
	addrs[2] = ports.Addr(port)
	c.emptyDisk("meta-c", "meta-c")
	replacement := []string{"--addr=" + addrs[2], "--meta=" + strings.Join(addrs, ",")}
	c.check(c.Start("meta-c", replacement...))
	awaitAll := func() {
		testcluster.Eventually(t, "the new list of nodes is healthy", func() bool {
			report, _ := health.Remote(c.ctx, addrs[:1], c.Secret)
			n, _ := report.Node("meta-c")
			return n.Addr == addrs[2] && !slices.ContainsFunc(report.Nodes, func(n health.Node) bool { return n.Role == health.Meta && !n.Healthy })
		})
	}
	awaitAll()

	// Clients and the other nodes were never told the new address, and now depend on it.
	c.check(c.Kill("meta-a"))
	c.awaitProgress()
	c.check(c.Kill(all...))
	c.start("meta-a", "meta-b")
	c.check(c.Start("meta-c", replacement...))
	awaitAll()
	c.awaitProgress()
}

func TestRandomFaults(t *testing.T) {
	c := startTrio(t)
	random := rand.New(rand.NewPCG(*seed, 0))
	for i := range *faults {
		names := slices.Clone(all)
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		some := names[:1+random.IntN(len(names))]
		kind := random.IntN(7)
		t.Logf("seed %d, fault %d: kind %d on %v", *seed, i, kind, some)
		switch kind {
		case 0:
			c.killOracle()
		case 1:
			c.freezeOracle()
		case 2:
			c.check(c.Kill(some...))
		case 3:
			c.emptyDisk(names[0], some...)
		case 4:
			c.oldDisk(names[0], names[1])
		case 5: // crash again in the middle of joining or founding
			c.emptyDisk(names[0], some...)
			for range 3 {
				c.start(all...)
				time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
				c.check(c.Kill(all[random.IntN(len(all))]))
			}
		case 6:
			c.stopOracle()
		}
		began := time.Now()
		c.heal()
		t.Logf("healed in %v", time.Since(began).Round(time.Millisecond))
	}
	if slices.ContainsFunc(all, c.callsItselfDamaged) {
		t.Error("a node took a sound disk for damaged")
	}
}

// No disk is old here, but the node that has restarted cannot know that.
func TestOneOfTwoNodesThatWereDownReturns(t *testing.T) {
	c := startTrio(t)
	c.check(c.Kill("meta-a", "meta-b"))
	c.start("meta-a")
	time.Sleep(time.Second) // for the writes that were under way
	before := c.writes.Load()
	time.Sleep(5 * time.Second)
	stopped := c.writes.Load() == before
	c.heal()
	if !stopped {
		t.Error("two nodes served, of which one may have an old disk")
	}
}

// Ids expire by ticks.
func TestTicksKeepTimeThroughAChangeOfTheOracle(t *testing.T) {
	c := startTrio(t)
	ahead := false
	for try := 0; try < 5 && !ahead; try++ { // a slow change uses up the jump
		began := time.Now()
		c.awaitProgress()
		first := c.tick.Load()
		c.killOracle()
		ahead = time.Duration(c.tick.Load()-first)*time.Microsecond > time.Since(began)+time.Second
		c.heal()
	}
	testcluster.KnownBug(t, "oracle-changes-expire-ids-early", ahead)
}
