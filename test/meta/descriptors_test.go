package meta_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/meta/etcd"
	"github.com/sluicedb/sluice/test/testcluster"
)

// starve keeps a node from opening anything, until the result is called.
func (c trio) starve(name string) (feed func()) {
	var limit unix.Rlimit
	pid := c.PID(name)
	c.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	c.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	return func() { c.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil)) }
}

func (c trio) expectProcesses(pids map[string]int) {
	c.t.Helper()
	for name, pid := range pids {
		if now := c.PID(name); now != pid {
			c.t.Errorf("%s was process %d, and is %d", name, pid, now)
		}
	}
}

func TestNodesThatFailedToAcceptAPeerTakeTheNext(t *testing.T) {
	c := startTrio(t)
	pids := map[string]int{}
	for i, name := range all[:2] {
		pids[name] = c.PID(name)
		feed := c.starve(name)
		conn, err := net.Dial("tcp", etcd.PeerAddr(c.MetaAddrs()[i]))
		c.check(err)
		time.Sleep(300 * time.Millisecond) // for the node to fail at accepting it
		feed()
		c.check(conn.Close())
	}
	c.check(c.Kill(all[2]))
	c.check(c.Start(all[2]))
	testcluster.Eventually(t, "the third node to join", func() bool {
		n, _ := c.Status(c.ctx).Node(all[2])
		return n.Healthy || c.PID(all[0]) == 0
	})
	c.expectProcesses(pids)
	c.awaitProgress()
}

// The load makes etcd take a snapshot every few seconds, and list its files twice a minute.
func TestNodeGetsOverALongShortageOfDescriptors(t *testing.T) {
	c := startTrio(t)
	pids := map[string]int{all[0]: c.PID(all[0])}
	feed := c.starve(all[0])
	time.Sleep(35 * time.Second)
	feed()
	testcluster.Eventually(t, "the node to serve again", func() bool {
		n, _ := c.Status(c.ctx).Node(all[0])
		return n.Healthy
	})
	c.expectProcesses(pids)
	c.check(c.Kill(all[1]))
	c.awaitProgress()
	log, err := os.ReadFile(c.LogFile(all[0]))
	c.check(err)
	t.Logf("it started again %d times", strings.Count(string(log), "starting again"))
}
