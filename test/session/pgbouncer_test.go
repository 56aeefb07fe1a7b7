package session

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/tools/client"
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
ignore_startup_parameters = extra_float_digits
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

func TestAGreetingHasNoIDByDefault(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	direct := c.Session(t, 0)
	direct.Run("create table accounts (id bigint, balance bigint)")

	t.Run("the first answer brings it", func(t *testing.T) {
		s := testcluster.LogIn(t, c.DSNs()[0])
		if s.ID() != "" {
			t.Fatalf("the greeting has the id %s", s.ID())
		}
		s.Want("off", "show sluice.greeting_id")
		s.Want(s.ID(), "select sluice.transaction_id()")
	})
	t.Run("a client asks", func(t *testing.T) {
		for _, ask := range []string{"sluice.greeting_id=on", "options=-c%20sluice.greeting_id%3Dtrue"} {
			s := testcluster.LogIn(t, c.DSNs()[0]+"?"+ask)
			s.Want(s.ID(), "select sluice.transaction_id()")
		}
		wantRefusal(t, "22023", c.DSNs()[0]+"?sluice.greeting_id=perhaps")
	})
	t.Run("the tools' client", func(t *testing.T) {
		config, err := pgconn.ParseConfig(c.DSNs()[0])
		testcluster.Check(t, err)
		conn, err := client.Connect(t.Context(), config)
		testcluster.Check(t, err)
		defer conn.Close()
		direct.Want("aborted", "select sluice.transaction_outcome('%s')", conn.TransactionID())
	})
	t.Run("behind PgBouncer", func(t *testing.T) {
		dsn := startPgBouncer(t, c)
		// PgBouncer keeps the answers to its reset, and to the SET for a client's name.
		for i, end := range []string{"commit", "rollback", "commit", "rollback"} {
			s := testcluster.LogIn(t, dsn+fmt.Sprint("&application_name=till", i/2))
			if s.ID() != "" {
				t.Fatalf("client %d is greeted with the id %s", i, s.ID())
			}
			s.Run("select 1")
			id := s.ID()
			s.RunEach("begin", "insert into accounts values (9, 0)", end)
			testcluster.Check(t, s.Close(t.Context()))
			direct.Want(map[string]string{"commit": "committed", "rollback": "aborted"}[end], "select sluice.transaction_outcome('%s')", id)
		}
	})
	t.Run("PgBouncer's next client gets other ids", func(t *testing.T) {
		dsn := startPgBouncer(t, c)
		gone := testcluster.Dial(t, dsn)
		gone.Run("insert into accounts values (9, 0)")
		noted := gone.ID()
		testcluster.Check(t, gone.Close(t.Context()))
		next := testcluster.Dial(t, dsn)
		next.RunEach("insert into accounts values (9, 0)", "insert into accounts values (9, 0)")
		direct.Want("committed", "select sluice.transaction_outcome('%s')", testcluster.Later(next.ID(), -1))
		for n := range 2 {
			direct.Want("aborted", "select sluice.transaction_outcome('%s')", testcluster.Later(noted, n))
		}
	})
	t.Run("a reset that is sent along keeps the ids", func(t *testing.T) {
		for _, reset := range [][]string{{"Q discard all"}, {"X discard all", "S"}} {
			w := dial(t, c.DSNs()[0])
			noted := w.id
			w.send(append(reset, "Q insert into accounts values (9, 0)")...)
			w.until("C INSERT")
			direct.Want("committed", "select sluice.transaction_outcome('%s')", noted)
		}
	})
	for name, example := range examples(t, startPgBouncer(t, c)) {
		t.Run("the example in "+name, func(t *testing.T) {
			need(t, example.needs)
			out, err := command(t, append(example.args, "1", "2", "7")...).Output()
			testcluster.Check(t, err)
			direct.Want("committed", "select sluice.transaction_outcome('%s')", strings.Fields(string(out))[1])
		})
	}
}

func TestAClientDeclinesTheGreetingsID(t *testing.T) {
	dsn := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, GatewayFlags: []string{"--greeting-id=true"}}).DSNs()[0]
	s := testcluster.LogIn(t, dsn)
	noted := s.ID()
	s.Run("discard all")
	s.Want(noted, "select sluice.transaction_id()")
	if id := testcluster.LogIn(t, dsn+"?sluice.greeting_id=off").ID(); id != "" {
		t.Errorf("the greeting has the id %s", id)
	}
}
