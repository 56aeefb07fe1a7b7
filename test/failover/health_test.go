package failover

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

func get(t *testing.T, n health.Node, path string) (ok bool, body string) {
	t.Helper()
	response, err := http.Get("http://" + n.HTTPAddr + path)
	testcluster.Check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	testcluster.Check(t, err)
	return response.StatusCode == http.StatusOK, string(text)
}

// awaitUnready returns what status says of a node, once that and its own endpoint agree that it cannot serve.
func awaitUnready(t *testing.T, c *testcluster.Cluster, name string) (n health.Node) {
	t.Helper()
	testcluster.Eventually(t, name+" to be unhealthy", func() bool {
		n, _ = c.Status(t.Context()).Node(name)
		ready, _ := get(t, n, "/readyz")
		return !n.Healthy && !ready && n.Problem != "" && n.State != health.Unreachable
	})
	return n
}

func expectRefusedLogin(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	if _, err := pgx.Connect(t.Context(), c.DSNs()[0]); testcluster.SQLState(err) != "57P03" {
		t.Errorf("a login gave %v", err)
	}
}

func TestNodesThatCannotServeSaySo(t *testing.T) {
	cluster.Heal(t)
	defer cluster.Heal(t)
	primary, session := cluster.Primary(t, 0), cluster.Session(t, 0)
	standbys := standbysOf(t, primary)

	t.Run("a primary without standbys", func(t *testing.T) {
		testcluster.Check(t, cluster.Kill(standbys[0].Name, standbys[1].Name))
		if _, metrics := get(t, awaitUnready(t, cluster, primary.Name), "/metrics"); !strings.Contains(metrics, "\nsluice_member_primary 0\n") {
			t.Error("its metric says that it serves")
		}
	})
	t.Run("a gateway that no shard serves", func(t *testing.T) {
		awaitUnready(t, cluster, "gateway-0")
		expectRefusedLogin(t, cluster)
		cluster.Heal(t)
		session.Want("1", "SELECT 1")
	})
	t.Run("a standby that is cut off", func(t *testing.T) {
		primary := cluster.Primary(t, 0)
		standbys := standbysOf(t, primary)
		for _, n := range []health.Node{standbys[1], primary} {
			testcluster.Check(t, cluster.Signal(n.Name, syscall.SIGSTOP))
		}
		if awaitUnready(t, cluster, standbys[0].Name).CaughtUp {
			t.Error("it is caught up")
		}
	})
	t.Run("a gateway that cannot start", func(t *testing.T) {
		testcluster.Check(t, cluster.Kill("gateway-0"))
		testcluster.Check(t, cluster.Start("gateway-0"))
		testcluster.Eventually(t, "it to answer", func() bool {
			n, _ := cluster.Status(t.Context()).Node("gateway-0")
			return strings.Contains(n.Problem, "starting up")
		})
		expectRefusedLogin(t, cluster)
	})
}

func TestWorkThatAnyShardCanDoGoesToOneThatServes(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE TABLE seats (id int); SELECT create_distributed_table('seats', 'id');
		CREATE TABLE prices (price int); SELECT create_reference_table('prices')`)
	s.Run("INSERT INTO prices VALUES (30)")
	var keys [2]int
	for shard := range keys {
		keys[shard] = s.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = %d", shard)
	}

	t.Run("shard 1 is down", func(t *testing.T) {
		defer c.Heal(t)
		s := c.Session(t, 0)
		s.Run("SELECT FROM seats WHERE id = %d", keys[1])
		testcluster.Check(t, c.Kill("shard-1-a", "shard-1-b", "shard-1-c"))
		s.Want("1", "SELECT 1")
		s.Want("30", "SELECT price FROM prices")
	})
	t.Run("shard 0 has only its primary", func(t *testing.T) {
		primary := c.Primary(t, 0).Name
		testcluster.Check(t, c.Kill(slices.DeleteFunc([]string{"shard-0-a", "shard-0-b", "shard-0-c"}, func(name string) bool { return name == primary })...))
		awaitUnready(t, c, primary)
		s.Fails("40001", "SELECT FROM seats")
		conn, err := pgx.Connect(t.Context(), c.DSNs()[0]+"?work_mem=3MB")
		testcluster.Check(t, err)
		defer conn.Close(t.Context())
		_, err = conn.Exec(t.Context(), "INSERT INTO seats VALUES ($1)", keys[1])
		testcluster.Check(t, err)
	})
}

// For some seconds after it has lost its standbys, a primary still says that it serves.
func TestQuestionsLeaveShardZeroOnceItIsFoundAlone(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	idle, open := c.Session(t, 0), c.Session(t, 0)
	idle.Run("CREATE TABLE seats (id int, sold int); SELECT create_distributed_table('seats', 'id')")
	key := idle.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = 1")
	open.Run("BEGIN; INSERT INTO seats VALUES (%d, 0)", key)
	primary := c.Primary(t, 0).Name
	testcluster.Check(t, c.Kill(slices.DeleteFunc([]string{"shard-0-a", "shard-0-b", "shard-0-c"}, func(name string) bool { return name == primary })...))
	time.Sleep(election.LeaseTime)

	var all sync.WaitGroup
	for name, work := range map[string]func() error{
		"a login": func() error {
			// By default pgx meets a failure with a second login, without TLS.
			conn, err := pgx.Connect(t.Context(), c.DSNs()[0]+"?work_mem=3MB&sslmode=disable")
			if err != nil {
				return err
			}
			return conn.Close(t.Context())
		},
		"a new statement": func() error {
			_, err := idle.Exec(t.Context(), "INSERT INTO seats VALUES ($1, 1)", key)
			return err
		},
		"a new statement in a transaction": func() error {
			_, err := open.Exec(t.Context(), "UPDATE seats SET sold = 2 WHERE id = $1", key)
			return err
		},
	} {
		all.Go(func() {
			if err := work(); err != nil {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
	all.Wait()
	open.Run("COMMIT")
	idle.Want("3", "SELECT sum(sold) FROM seats WHERE id = %d", key)
}

func TestStandbyThatSticksBeforeItHasCaughtUpIsRestarted(t *testing.T) {
	s := newScene(t)
	// The primary reads this view to admit a standby.
	holder := behindSluice(t, s.primary)
	s.must(cluster.Kill(s.first.Name))
	holder.Run("BEGIN; LOCK pg_replication_slots")
	since := s.log(s.first)
	s.must(cluster.Start(s.first.Name))
	testcluster.Eventually(t, "its fence", func() bool { return strings.Contains(since(), "fencing ended") })
	frozen := processes(s.first, "startup")
	s.must(local.Signal(syscall.SIGSTOP, frozen...))
	holder.Run("ROLLBACK")
	s.awaitCaughtUp(s.first)
	if slices.Contains(cluster.PostgresPIDs(s.first.Name), frozen[0]) {
		t.Error("it was not restarted")
	}
	s.check()
}
