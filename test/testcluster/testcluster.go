// Package testcluster starts clusters of real processes for end-to-end tests.
//
// A package's tests should share one:
//
//	var cluster *testcluster.Cluster
//
//	func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }
//
// A test that kills nodes calls Heal when it ends. A cluster's directory is
// kept if a test fails. If the test process dies, its clusters are stopped.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
)

// Options describes a cluster. The zero value is 3 shards of 1 member, and 2 gateways.
type Options struct {
	Shards, Replicas, Gateways int
	// Splits is for how many further shards ports are kept.
	Splits int
	// ShardFlags and GatewayFlags are further flags, each "--name=value".
	ShardFlags, GatewayFlags []string
	// Hosts gives nodes, by name, other loopback addresses, and so other machines.
	Hosts map[string]string
	// CrashPoints builds the nodes with crash points, for CrashAt.
	CrashPoints bool
	// FirstStart asks for a cluster that has never run, with a secret of its own. Others may be copies of a stopped one.
	FirstStart bool
}

// Cluster is a local cluster that serves.
type Cluster struct {
	*local.Cluster
	// Dir is the cluster's directory.
	Dir string

	releasePorts func()
	janitor      *exec.Cmd
	lifeline     io.Closer
}

var noShared = flag.Bool("no-shared-cluster", false, "the chosen tests do not use the package's cluster; for test/run")

// Main starts a cluster, stores it in *cluster, runs the tests, stops it and calls the cleanups.
// With -short it runs nothing.
func Main(m *testing.M, cluster **Cluster, options Options, cleanups ...func()) {
	if flag.Parse(); testing.Short() {
		return
	}
	if flag.Lookup("test.list").Value.String() != "" {
		os.Exit(m.Run())
	}
	var c *Cluster
	var err error
	if !*noShared {
		if c, err = Prepare(options); err == nil {
			*cluster = c
			err = c.start(options)
		}
	}
	code := 1
	if err == nil {
		code = m.Run()
	}
	for _, cleanup := range cleanups {
		cleanup()
	}
	if c != nil {
		err = errors.Join(err, c.Close(code != 0))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "test cluster:", err)
		code = 1
	}
	os.Exit(code)
}

// Start starts a cluster for one test, which -short skips.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	Check(t, c.start(options))
	return c
}

// New is Start without starting any node.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("needs a cluster")
	}
	c, err := Prepare(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(t.Failed()); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Prepare makes a cluster's directory. The caller must Close it.
func Prepare(options Options) (*Cluster, error) {
	program, err := Program(options.CrashPoints)
	if err != nil {
		return nil, err
	}
	spec := local.Spec{
		Shards: cmp.Or(options.Shards, 3), Replicas: cmp.Or(options.Replicas, 1), Gateways: cmp.Or(options.Gateways, 2),
		ShardFlags:   append([]string{"--shared-buffers=32MB", "--max-wal-mb=128"}, options.ShardFlags...),
		GatewayFlags: options.GatewayFlags, Hosts: options.Hosts,
	}
	c := &Cluster{}
	if spec.Port, c.releasePorts, err = ports.Reserve(spec.Ports() + 3*spec.Replicas*options.Splits); err != nil {
		return nil, err
	}
	if c.Dir, err = os.MkdirTemp("", "sluice-test-"); err != nil {
		return nil, err
	}
	if err = errors.Join(os.Chmod(c.Dir, 0o755), os.Mkdir(c.crashDir(), 0o755)); err != nil {
		return nil, err
	}
	if c.Cluster, err = local.Create(c.Dir, spec); err != nil {
		return nil, errors.Join(err, os.RemoveAll(c.Dir))
	}
	c.Program, c.Env = program, []string{"SLUICE_CRASH_DIR=" + c.crashDir(), "GORACE=log_path=" + c.raceLog(), auditSwitch()}

	// The janitor's input ends when this process does, however it dies.
	c.janitor = exec.Command("sh", "-c", `read -r _; exec "$0" down --dir "$1"`, program, c.Dir)
	c.janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.lifeline, err = c.janitor.StdinPipe(); err != nil {
		return nil, err
	}
	return c, c.janitor.Start()
}

// Close stops the cluster, and deletes it unless keep is set.
func (c *Cluster) Close(keep bool) error {
	defer c.releasePorts()
	err := errors.Join(c.Down(), c.lifeline.Close(), c.janitor.Wait(), c.races(), c.mistakes())
	if keep {
		fmt.Fprintf(os.Stderr, "%sthe cluster's logs and data are in %s\n", c.lastWarnings(), c.Dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(c.Dir))
}

func (c *Cluster) start(options Options) error {
	if options.copies() {
		if err := c.copyTemplate(options); err != nil {
			return err
		}
	}
	return c.up()
}

func (c *Cluster) up() error {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	if err := c.Up(ctx); err != nil {
		return err
	}
	return c.AwaitHealthy(ctx)
}

// Heal wakes frozen nodes, starts those that are down, and waits until all are healthy.
func (c *Cluster) Heal(t testing.TB) {
	t.Helper()
	for _, n := range c.Nodes() {
		_ = c.Signal(n.Name, syscall.SIGCONT) // fails for a node that is down
	}
	if err := c.up(); err != nil {
		t.Fatal(err)
	}
}

// Connect is Session for a test that wants only the driver.
func (c *Cluster) Connect(t testing.TB, gateway int) *pgx.Conn {
	t.Helper()
	return c.Session(t, gateway).Conn
}

// Primary returns a shard's primary, waiting until it has one.
func (c *Cluster) Primary(t testing.TB, shard int) (n health.Node) {
	t.Helper()
	Eventually(t, fmt.Sprintf("shard %d has a primary", shard), func() (ok bool) {
		n, ok = c.Status(t.Context()).Primary(shard)
		return ok
	})
	return n
}

// CrashAt has the next node that reaches a crash point kill itself, and returns a way to ask whether one has.
// That answers yes only once the process is gone.
func (c *Cluster) CrashAt(t testing.TB, point string) (crashed func() bool) {
	t.Helper()
	path := filepath.Join(c.crashDir(), point)
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Remove(path) })
	return func() bool {
		if _, err := os.Stat(path); err == nil {
			return false
		}
		dying := func(n local.Node) bool {
			_, err := os.Stat(path + "." + strconv.Itoa(c.PID(n.Name)))
			return err == nil
		}
		for deadline := time.Now().Add(Patience); slices.ContainsFunc(c.Nodes(), dying); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				return false
			}
		}
		return true
	}
}

func (c *Cluster) crashDir() string { return filepath.Join(c.Dir, "crash") }
