package failover

import (
	"fmt"
	"net/url"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{
		Shards: 1, Replicas: 3, Gateways: 1, CrashPoints: true, ShardFlags: []string{"--max-wal-mb=32"},
	})
}

// scene is a healthy shard under load, with its members named by their roles at the start.
type scene struct {
	*load
	primary, first, second health.Node
}

func newScene(t testing.TB) *scene {
	t.Helper()
	cluster.Heal(t)
	s := &scene{load: startLoad(t, cluster)}
	s.recast()
	return s
}

func (s *scene) recast() {
	s.primary = cluster.Primary(s.t, 0)
	standbys := slices.DeleteFunc(cluster.Status(s.t.Context()).Nodes, func(n health.Node) bool {
		return n.Role != health.Shard || n.Name == s.primary.Name
	})
	s.first, s.second = standbys[0], standbys[1]
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) status(n health.Node) health.Node {
	now, _ := cluster.Status(s.t.Context()).Node(n.Name)
	return now
}

func (s *scene) awaitCaughtUp(n health.Node) {
	s.t.Helper()
	testcluster.Eventually(s.t, n.Name+" to catch up", func() bool { return s.status(n).CaughtUp })
}

// log returns a way to read what a member logs from now on.
func (s *scene) log(n health.Node) func() string {
	read := func() string {
		text, err := os.ReadFile(cluster.LogFile(n.Name))
		s.must(err)
		return string(text)
	}
	before := len(read())
	return func() string { return read()[before:] }
}

// signal sends a signal to all the processes of the members' PostgreSQL.
func (s *scene) signal(sig syscall.Signal, members ...health.Node) {
	s.t.Helper()
	var names []string
	for _, n := range members {
		names = append(names, n.Name)
	}
	s.must(cluster.SignalPostgres(sig, names...))
}

func (s *scene) killPrimary() { s.must(cluster.Kill(s.primary.Name)) }

// freezeReceivers freezes the processes that receive the primary's WAL, and nothing else.
func freezeReceivers(t testing.TB, primary health.Node) (receivers []int) {
	t.Helper()
	testcluster.Eventually(t, "two WAL receivers", func() bool {
		receivers = nil
		for _, n := range standbysOf(t, primary) {
			receivers = append(receivers, processes(n, "walreceiver")...)
		}
		return len(receivers) == 2
	})
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, receivers...))
	return receivers
}

// replayUnwatched has the first standby replay some writes and a checkpoint while its node is paused, and leaves that so.
// WAL passes through the node, so replay is held until all has arrived. Meanwhile runs just before it goes on.
func (s *scene) replayUnwatched(write, meanwhile func()) {
	primary, standby, replay := directly(s.t, s.primary), directly(s.t, s.first), processes(s.first, "startup")
	s.must(local.Signal(syscall.SIGSTOP, replay...))
	write()
	end := primary.RunEach("CHECKPOINT", "SELECT pg_current_wal_flush_lsn()")
	standby.Await("t", "SELECT pg_last_wal_receive_lsn() >= '%s'", end)
	s.must(cluster.Signal(s.first.Name, syscall.SIGSTOP))
	meanwhile()
	s.must(local.Signal(syscall.SIGCONT, replay...))
	standby.Await("t", "SELECT pg_last_wal_replay_lsn() >= '%s' FROM pg_wal_replay_resume()", end)
	standby.Run("CHECKPOINT")
}

// behindSluice connects to a member's PostgreSQL as the other members do.
func behindSluice(t testing.TB, n health.Node) testcluster.Session {
	user := url.UserPassword("postgres", cluster.Secret.Password("replication"))
	return testcluster.Dial(t, fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable", user, n.PostgresAddr))
}

// awaitOrEnd waits until a query says yes or its server ends, as a primary does whose commits have stalled for long.
func awaitOrEnd(s testcluster.Session, sql string, args ...any) {
	s.T.Helper()
	testcluster.Eventually(s.T, sql, func() bool {
		got, _ := s.Try(sql, args...)
		return got == "t" || s.IsClosed()
	})
}

func (s *scene) switchTo(n health.Node) error {
	dialer := link.NewDialer(cluster.Secret)
	defer dialer.Close()
	return shard.Switch(s.t.Context(), dialer, n.Addr)
}

// diverge kills the primary when it holds commits that no standby got, and returns once another serves.
func (s *scene) diverge() {
	conn, postgres := cluster.Connect(s.t, 0), behindSluice(s.t, s.primary)
	freezeReceivers(s.t, s.primary)
	sent, _ := postgres.Try("SELECT pg_current_wal_flush_lsn()")
	// The load's own commits may all have left just before.
	s.clients.Go(func() { s.step(conn) })
	awaitOrEnd(postgres, "SELECT pg_current_wal_flush_lsn() > '%s'", sent)
	s.killPrimary()
	s.awaitCommits()
}

func (s *scene) empty(n health.Node) {
	s.must(cluster.Kill(n.Name))
	s.must(os.RemoveAll(cluster.NodeDir(n.Name)))
}

// expectNoPrimary checks that the shard commits nothing for longer than an election takes.
func (s *scene) expectNoPrimary() {
	s.t.Helper()
	time.Sleep(2 * time.Second)
	if n, ok := cluster.Status(s.t.Context()).Primary(0); ok {
		s.t.Fatalf("%s serves", n.Name)
	}
}

// outages are the faults that must cost one failover and no error.
var outages = []struct {
	name  string
	fault func(*scene)
}{
	{"node killed", (*scene).killPrimary},
	{"postmaster killed", func(s *scene) { s.must(local.Signal(syscall.SIGKILL, s.primary.PostgresPID)) }},
	{"postmaster told to stop", func(s *scene) { s.must(local.Signal(syscall.SIGTERM, s.primary.PostgresPID)) }},
	{"node paused", func(s *scene) { s.must(cluster.Signal(s.primary.Name, syscall.SIGSTOP)) }},
	{"PostgreSQL paused", func(s *scene) { s.signal(syscall.SIGSTOP, s.primary) }},
	{"replication blocked", func(s *scene) { freezeReceivers(s.t, s.primary) }},
	{"node stopped", func(s *scene) { s.must(cluster.Stop(s.primary.Name)) }},
	{"switch", func(s *scene) {
		s.must(s.switchTo(s.second))
		if !s.status(s.second).Primary {
			s.t.Errorf("%s is not the primary", s.second.Name)
		}
	}},
}

func (s *scene) awaitFailover() {
	s.t.Helper()
	dialer := link.NewDialer(cluster.Secret)
	defer dialer.Close()
	testcluster.Eventually(s.t, "another primary", func() bool {
		return slices.ContainsFunc([]health.Node{s.first, s.second}, func(n health.Node) bool {
			status, _ := shard.AskStatus(s.t.Context(), dialer, n.Addr)
			return status.Primary
		})
	})
	s.awaitCommits()
}

// awaitElection is awaitFailover for standbys that may be slow to report, as when they must restart PostgreSQL.
// A primary that has stepped down leaves the election to them for 5 s, and may win it after that.
func (s *scene) awaitElection() {
	s.t.Helper()
	const abstention = 5 * time.Second
	var now health.Node
	testcluster.Eventually(s.t, "another term", func() (ok bool) {
		now, ok = cluster.Status(s.t.Context()).Primary(0)
		return ok && now.Term > s.primary.Term
	})
	s.awaitCommits()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Name == s.primary.Name && s.longestGap < abstention {
		s.t.Errorf("%s leads again after %v", now.Name, s.longestGap)
	}
}

// BenchmarkOutage measures the longest time between two commits. Run it with -benchtime=20x.
func BenchmarkOutage(b *testing.B) {
	for _, outage := range outages {
		b.Run(outage.name, func(b *testing.B) {
			s := newScene(b)
			var gaps []time.Duration
			for b.Loop() {
				s.recast()
				s.gap()
				outage.fault(s)
				s.awaitFailover()
				gaps = append(gaps, s.gap())
				cluster.Heal(b)
				s.awaitCaughtUp(s.primary)
				time.Sleep(time.Second + time.Duration(len(gaps))*37*time.Millisecond)
			}
			s.check()
			slices.Sort(gaps)
			b.ReportMetric(float64(gaps[len(gaps)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(gaps[len(gaps)-1].Milliseconds()), "worst-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
