package bench_test

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var haproxyFile = regexp.MustCompile("(?s)```haproxy\n(.*?)```")

// startHAProxy runs the manual's configuration, with the cluster's addresses, and returns a connection string.
func startHAProxy(t *testing.T, cluster *testcluster.Cluster) string {
	page, err := os.ReadFile("../../docs/production.md")
	testcluster.Check(t, err)
	dsn, err := url.Parse(cluster.DSNs()[0])
	testcluster.Check(t, err)
	dsn.Host = ports.Addr(ports.For(t, 1))
	changes := []string{"10.0.0.10:5432", dsn.Host}
	for i, node := range cluster.Nodes()[:2] { // gateways come first
		_, port, err := net.SplitHostPort(node.HTTPAddr)
		testcluster.Check(t, err)
		changes = append(changes, fmt.Sprintf("10.0.0.%d:6543 port 9100", i+1), node.Addr+" port "+port)
	}
	file := filepath.Join(t.TempDir(), "haproxy.cfg")
	testcluster.Check(t, os.WriteFile(file, []byte(strings.NewReplacer(changes...).Replace(string(haproxyFile.FindSubmatch(page)[1]))), 0o600))

	haproxy := exec.CommandContext(t.Context(), "/usr/sbin/haproxy", "-db", "-f", file)
	haproxy.Stderr = t.Output()
	testcluster.Check(t, haproxy.Start())
	t.Cleanup(func() { _ = haproxy.Wait() }) // the context's end has killed it
	testcluster.Eventually(t, "haproxy passes a login on", func() bool {
		conn, err := pgconn.Connect(t.Context(), dsn.String())
		return err == nil && conn.Close(t.Context()) == nil
	})
	return dsn.String()
}

//test:load
func TestSaleBehindHAProxyWhileAGatewayDies(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2})
	dsn := startHAProxy(t, cluster)
	testcluster.Lengthen(t, func(factor int) error {
		if out, err := run(t, smallSale+"--step prepare", "--dsn", dsn); err != nil {
			t.Fatal(err, out)
		}
		// All clients have one address, and so one gateway. It dies once the sale is under way.
		const holds = "SELECT count(*) > 10 FROM holds"
		watcher := testcluster.Dial(t, dsn)
		victim := "gateway-1"
		if cluster.Session(t, 0).Int("SELECT count(*) FROM sluice.sessions WHERE transaction_id = '%s'", watcher.ID()) == 1 {
			victim = "gateway-0"
		}
		var killer sync.WaitGroup
		killer.Go(func() {
			for begun, err := watcher.Try(holds); begun != "t" && err == nil; begun, err = watcher.Try(holds) {
				time.Sleep(50 * time.Millisecond)
			}
			if err := cluster.Kill(victim); err != nil {
				t.Error(err)
			}
		})
		report := mustRun(t, smallSale+"--step run --warmup 0s --exports 0", "--dsn", dsn, seconds(5*factor))
		killer.Wait()
		cluster.Heal(t)
		if report.Counts["lost_connections"] == 0 || report.Seconds[5*factor-1].Transactions == 0 {
			return fmt.Errorf("the sale did not go on after losing its gateway: %v", report.Counts)
		}
		return nil
	})
}

func TestHAProxyLetsAGatewayDrain(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 2, GatewayFlags: []string{"--drain-timeout=1h"}})
	busy := testcluster.Dial(t, startHAProxy(t, cluster))
	busy.RunEach("CREATE TABLE t (k int)", "BEGIN", "INSERT INTO t VALUES (1)")
	stopping := "gateway-1"
	if cluster.Session(t, 0).Int("SELECT count(*) FROM sluice.sessions WHERE transaction_id = '%s'", busy.ID()) == 1 {
		stopping = "gateway-0"
	}
	testcluster.Check(t, cluster.Signal(stopping, syscall.SIGTERM))
	time.Sleep(4500 * time.Millisecond) // three checks that fail would have marked it down
	busy.Run("COMMIT")
}
