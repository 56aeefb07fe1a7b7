package failover

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// No election can begin while the meta nodes are paused. The chosen member's PostgreSQL then sleeps through it.
func TestASwitchToAMemberThatIsPassedOver(t *testing.T) {
	s := newScene(t)
	nodes := cluster.Nodes()
	signalMeta := func(sig syscall.Signal) {
		for _, n := range nodes {
			if n.Role == health.Meta {
				s.must(cluster.Signal(n.Name, sig))
			}
		}
	}
	log, switched := s.log(s.primary), make(chan error, 1)
	signalMeta(syscall.SIGSTOP)
	go func() { switched <- s.switchTo(s.first) }()
	testcluster.Eventually(t, "the primary to resign", func() bool { return strings.Contains(log(), "leading ended") })
	s.signal(syscall.SIGSTOP, s.first)
	signalMeta(syscall.SIGCONT)
	frozen, thaw := context.WithCancel(t.Context())
	var freezing sync.WaitGroup
	freezing.Go(func() { // its node starts it again, so at times there is nothing to signal
		for alarm.Sleep(frozen, 5*time.Millisecond) {
			_ = cluster.SignalPostgres(syscall.SIGSTOP, s.first.Name)
		}
		_ = cluster.SignalPostgres(syscall.SIGCONT, s.first.Name)
	})
	s.awaitCommits()
	thaw()
	freezing.Wait()
	s.must(<-switched)
	s.check()
}
