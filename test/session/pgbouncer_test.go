package session

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

// startPgBouncer returns the DSN of a pool of one connection in session mode.
func startPgBouncer(t *testing.T, c *testcluster.Cluster) string {
	const program = "/usr/sbin/pgbouncer"
	need(t, program)
	u, err := url.Parse(c.DSNs()[0])
	testcluster.Check(t, err)
	password, _ := u.User.Password()
	port := ports.For(t, 1)
	file := filepath.Join(c.Dir, fmt.Sprint("pgbouncer-", port, ".ini"))
	testcluster.Check(t, os.WriteFile(file, fmt.Appendf(nil, `[databases]
sluice = host=%s port=%s user=sluice password=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = any
default_pool_size = 1
`, u.Hostname(), u.Port(), password, port), 0o600))
	pooler := command(t, program, "-q", file)
	if os.Geteuid() == 0 {
		pooler.Args = append(pooler.Args, "-u", "nobody")
	}
	testcluster.Check(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() })
	testcluster.Eventually(t, "PgBouncer to listen", func() bool {
		conn, err := net.Dial("tcp", ports.Addr(port))
		return err == nil && conn.Close() == nil
	})
	u.Host, u.RawQuery = ports.Addr(port), "sslmode=disable"
	return u.String()
}

func TestAnIDThatPgBouncerHasSharedGetsNoOutcome(t *testing.T) {
	direct := connect(t, 1)
	refused := func(t *testing.T, id string) {
		t.Helper()
		lookup := "select sluice.transaction_outcome('" + id + "')"
		testcluster.Eventually(t, "the mark", func() bool { _, _, err := direct.Rows(lookup); return err != nil })
		direct.Fails("55000", lookup)
	}
	t.Run("a connection is reset", func(t *testing.T) {
		dsn := startPgBouncer(t, cluster)
		first := testcluster.Dial(t, dsn)
		first.Run("select sluice.transaction_id()")
		testcluster.Check(t, first.Close(t.Context()))
		second := testcluster.Dial(t, dsn)
		greeted := second.ID()
		second.Run("select 1")
		own := second.ID()
		second.Run("begin; select sluice.transaction_id(); rollback")
		refused(t, greeted)
		direct.Want("aborted", "select sluice.transaction_outcome('%s')", own)
	})
	t.Run("a client has settings", func(t *testing.T) {
		client := testcluster.Dial(t, startPgBouncer(t, cluster)+"&application_name=till")
		greeted := client.ID()
		client.Run("select sluice.transaction_id()")
		refused(t, greeted)
	})
}

// pgx orders its startup message by chance, so some of these look like PgBouncer's.
func TestADriversResetSparesItsFirstID(t *testing.T) {
	for range 16 {
		c := connect(t, 0)
		id := c.ID()
		c.RunEach("DISCARD ALL", "SET application_name = 'till'", "select sluice.transaction_id()")
		c.Want("committed", "select sluice.transaction_outcome('%s')", id)
	}
}

func TestPgBouncerServesWhileAShardIsAway(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Gateways: 1})
	c.Session(t, 0).Run("create table near as select 1")
	testcluster.Check(t, c.Kill("shard-1-a", "shard-2-a"))
	for range 4 { // a pool's mark goes to any shard
		testcluster.Dial(t, startPgBouncer(t, c)+"&application_name=till").Want("1", "table near")
	}
}
