package cli_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestVariablesAndSignalsStopNoNode(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: 1, Gateways: 1})
	c.Env = append(c.Env, "PGCHANNELBINDING=require", "PGTARGETSESSIONATTRS=standby", "PGSERVICE=none", "PGOPTIONS=-c no_such=1")
	c.Heal(t)
	session := c.Session(t, 0)
	before := map[string]int{}
	for _, n := range c.Nodes() {
		before[n.Name] = c.PID(n.Name)
		for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1} {
			testcluster.Check(t, local.Signal(signal, c.PID(n.Name)))
		}
	}
	session.Want("1", "CREATE TABLE t (v int); INSERT INTO t VALUES (1); TABLE t")
	for _, n := range c.Status(t.Context()).Nodes {
		if n.PID != before[n.Name] || !n.Healthy {
			t.Errorf("%s is %s", n.Name, n.State)
		}
	}
}

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: 1, Gateways: 1})
	reader, log, err := os.Pipe()
	testcluster.Check(t, err)
	testcluster.Check(t, reader.Close())
	defer log.Close()
	for _, n := range c.Nodes() {
		if n.Role != health.Meta {
			continue
		}
		node := exec.Command(c.Program, c.Args(n)...)
		node.Stderr, node.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		testcluster.Check(t, node.Start())
		defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	}
	testcluster.Eventually(t, "an oracle", func() bool {
		report, _ := health.Remote(t.Context(), c.MetaAddrs(), c.Secret)
		_, ok := report.Oracle()
		return ok
	})
}

func TestBackendOfADeadNodeIsEndedWithoutTheRightToTrace(t *testing.T) {
	untraced := []string{"--bounding-set", "-sys_ptrace"}
	if os.Geteuid() != 0 || exec.Command("setpriv", append(untraced, "true")...).Run() != nil {
		t.Skip("needs root and setpriv")
	}
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	primary, session := c.Primary(t, 0), c.Session(t, 0)
	backend := session.Int("BEGIN; CREATE TABLE t (); SELECT pid FROM pg_lock_status() WHERE relation = 't'::regclass LIMIT 1")
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, primary.PID, backend))
	testcluster.Check(t, local.Signal(syscall.SIGKILL, primary.PostgresPID, primary.PID))
	if output, err := exec.Command("setpriv", append(untraced, c.Program, "up", "--dir", c.Dir)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.Session(t, 0).Run("CREATE TABLE t ()")
}
