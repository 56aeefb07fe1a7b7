// Package cli_test uses the sluice program as a person at a shell would.
package cli_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

const nobody = 65534

// shell runs the program in a private directory whose path is too long for a Unix socket.
type shell struct {
	*testing.T
	program, dir, port string
	user               *syscall.Credential
}

func newShell(t *testing.T, user *syscall.Credential) *shell {
	if testing.Short() {
		t.Skip("needs a cluster")
	}
	t.Parallel()
	s := &shell{T: t, user: user, port: strconv.Itoa(ports.For(t, 30))}
	built, err := testcluster.Program(false)
	s.check(err)
	home, err := os.MkdirTemp("", "sluice-cli-")
	s.check(err)
	t.Cleanup(func() { s.check(os.RemoveAll(home)) })
	s.program, s.dir = filepath.Join(home, "sluice"), filepath.Join(home, strings.Repeat("it's a long näme, ", 8))
	s.check(exec.Command("cp", built, s.program).Run())
	s.check(os.Mkdir(s.dir, 0o700))
	if user != nil {
		s.check(os.Chown(home, nobody, nobody))
		s.check(os.Chown(s.dir, nobody, nobody))
	}
	t.Cleanup(func() { _, _ = s.try("down") })
	return s
}

func (s *shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) try(args ...string) (string, error) {
	cmd := exec.Command(s.program, args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.user}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (s *shell) run(args ...string) string {
	s.Helper()
	output, err := s.try(args...)
	if err != nil {
		s.Fatalf("sluice %v: %v\n%s", args, err, output)
	}
	return output
}

func (s *shell) refuses(want string, args ...string) {
	s.Helper()
	if output, err := s.try(args...); err == nil || !strings.Contains(output, want) || strings.Count(output, "\n") != 1 {
		s.Errorf("sluice %v printed %q (%v), want a failure and one line with %q", args, output, err, want)
	}
}

func (s *shell) status(args ...string) (report health.Report) {
	s.Helper()
	s.check(json.Unmarshal([]byte(s.run(append([]string{"status", "--json"}, args...)...)), &report))
	return report
}

func (s *shell) node(name string) health.Node {
	n, _ := s.status().Node(name)
	return n
}

func (s *shell) await(name, state string) (n health.Node) {
	s.Helper()
	testcluster.Eventually(s, name+" is "+state, func() bool { n = s.node(name); return n.State == state })
	return n
}

func (s *shell) sql(statement string) (rows int64) {
	s.Helper()
	conn, err := pgx.Connect(s.Context(), s.status().DSNs[0])
	s.check(err)
	defer conn.Close(s.Context())
	tag, err := conn.Exec(s.Context(), statement)
	s.check(err)
	return tag.RowsAffected()
}

// down stops the cluster, and checks that no process runs its program or works in its directory.
func (s *shell) down() {
	s.Helper()
	s.run("down")
	links, _ := filepath.Glob("/proc/[0-9]*/[ce][wx][de]")
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, filepath.Dir(s.dir)) {
			s.Errorf("%s is still %s", link, target)
		}
	}
}

func TestLifeOfACluster(t *testing.T) {
	s := newShell(t, nil)
	s.run("up", "--shards", "1", "--gateways", "1", "--port", s.port, "--shared-buffers", "16MB")
	s.sql("CREATE TABLE t (id int); INSERT INTO t VALUES (1), (2), (3)")
	var metaAddrs []string
	for _, n := range s.status().Nodes {
		for path, want := range map[string]string{"/healthz": "alive", "/readyz": "ready", "/metrics": "sluice_node_ready", "/debug/pprof/": "heap"} {
			response, err := http.Get("http://" + n.HTTPAddr + path)
			s.check(err)
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode != http.StatusOK || !strings.Contains(string(body), want) {
				t.Errorf("%s%s: %s %.80s", n.Name, path, response.Status, body)
			}
		}
		if n.Role == health.Meta {
			metaAddrs = append(metaAddrs, n.Addr)
		}
	}

	remote := []string{"--meta", strings.Join(metaAddrs, ","), "--secret-file", ".sluice/secret"}
	s.run(append([]string{"switch", "shard-0-c"}, remote...)...)
	if report := s.status(remote...); len(report.Nodes) != 7 {
		t.Errorf("the remote status is %+v", report)
	} else if primary, _ := report.Primary(0); primary.Name != "shard-0-c" || primary.PostgresPID == 0 {
		t.Errorf("after the switch the primary is %+v", primary)
	}
	s.refuses("no shard node", "switch", "shard-9-a")
	s.refuses("still serves", "forget", "gateway-0")
	s.refuses("cannot change", "up", "--shards", "2")

	s.run("up")
	lost, frozen := s.node("shard-0-a"), s.node("meta-b")
	s.check(local.Signal(syscall.SIGKILL, lost.PID))
	s.check(local.Signal(syscall.SIGSTOP, frozen.PID))
	if n := s.await(lost.Name, health.Down); n.PID != 0 {
		t.Errorf("a dead node has pid %d", n.PID)
	}
	s.check(os.Rename(filepath.Join(s.dir, lost.Dir), filepath.Join(s.dir, "lost")))
	s.run("up")
	if n := s.node(frozen.Name); n.PID != frozen.PID || n.State != health.Frozen {
		t.Errorf("up did not leave the frozen node alone: %+v", n)
	}
	if n := s.node(lost.Name); !n.CaughtUp {
		t.Errorf("the node with an empty directory did not catch up: %+v", n)
	}

	s.down()
	s.run("up")
	if rows := s.sql("SELECT * FROM t"); rows != 3 {
		t.Errorf("%d rows are left of 3", rows)
	}
	s.down()
}

func TestOrdinaryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests already run as one")
	}
	s := newShell(t, &syscall.Credential{Uid: nobody, Gid: nobody})
	s.run("up", "--shards", "1", "--gateways", "1", "--port", s.port, "--shared-buffers", "16MB")
	s.sql("CREATE TABLE t (id int)")
	s.down()
}

func TestMistakes(t *testing.T) {
	s := newShell(t, nil)
	s.refuses("no cluster in .sluice", "status")
	s.refuses("must be 3, or 1", "up", "--replicas", "2", "--port", s.port)
	s.refuses("at least 1", "up", "--shards", "0", "--port", s.port)
	s.refuses("more than the 2000 ports", "up", "--shards", "500", "--port", s.port)
	s.refuses("does not hold PostgreSQL", "up", "--pg-bin", s.dir, "--port", s.port)
	taken, err := net.Listen("tcp", "127.0.0.1:"+s.port)
	s.check(err)
	defer taken.Close()
	s.refuses("port "+s.port+" is taken", "up", "--shards", "1", "--port", s.port)
	if entries, _ := os.ReadDir(s.dir); len(entries) != 0 {
		t.Errorf("the refused commands left %v", entries)
	}
	s.run("secret", "key")
	s.refuses("exists", "secret", "key")
}
