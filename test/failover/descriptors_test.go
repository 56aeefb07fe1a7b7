package failover

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A shard node opens its PostgreSQL's files once the meta nodes answer.
func TestNodeThatStartsWithoutDescriptorsWaitsForThem(t *testing.T) {
	s := newScene(t)
	s.check()
	metas := []string{"meta-a", "meta-b", "meta-c"}
	s.must(cluster.Kill(s.first.Name))
	for _, name := range metas {
		s.must(cluster.Signal(name, unix.SIGSTOP))
	}
	since := s.log(s.first)
	s.must(cluster.Start(s.first.Name))
	testcluster.Eventually(t, "its start", func() bool { return strings.Contains(since(), "starting") })
	time.Sleep(300 * time.Millisecond) // for it to connect to one
	pid := cluster.PID(s.first.Name)
	var limit unix.Rlimit
	s.must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	s.must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	for _, name := range metas {
		s.must(cluster.Signal(name, unix.SIGCONT))
	}
	time.Sleep(4 * time.Second)
	s.must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
	s.awaitCaughtUp(s.first)
	if now := cluster.PID(s.first.Name); now != pid {
		t.Errorf("it was process %d, and is %d", pid, now)
	}
	t.Logf("it started again %d times", strings.Count(since(), "starting again"))
	cluster.Heal(t)
}
