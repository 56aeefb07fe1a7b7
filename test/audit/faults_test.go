package audit

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// status returns the named node as `sluice status --json` prints it.
func status(t *testing.T, name string) map[string]any {
	t.Helper()
	output, err := exec.Command(cluster.Program, "status", "--json", "--dir", cluster.Dir).Output()
	testcluster.Check(t, err)
	var report map[string]any
	testcluster.Check(t, json.Unmarshal(output, &report))
	if _, ok := report["in_doubt"].(float64); !ok || len(report["dsns"].([]any)) != 2 {
		t.Fatalf("status printed %s", output)
	}
	for _, node := range report["nodes"].([]any) {
		if fields := node.(map[string]any); fields["name"] == name {
			return fields
		}
	}
	t.Fatalf("%s is missing from %s", name, output)
	return nil
}

func TestStatusKeepsItsFields(t *testing.T) {
	defer cluster.Heal(t)
	const member = "shard-0-a"
	want := func(name string, values map[string]any) {
		t.Helper()
		node := status(t, name)
		for field, value := range values {
			if node[field] != value {
				t.Errorf("%s of %v should be %v", field, node, value)
			}
		}
	}
	node := status(t, member)
	want(member, map[string]any{"role": "shard", "shard": 0.0, "primary": true, "caught_up": true})
	for _, field := range []string{"pid", "postgres_pid"} {
		testcluster.Check(t, syscall.Kill(int(node[field].(float64)), 0))
	}
	_, err := os.Stat(node["dir"].(string))
	testcluster.Check(t, errors.Join(err, cluster.Signal(member, syscall.SIGSTOP)))
	want(member, map[string]any{"pid": node["pid"], "postgres_pid": node["postgres_pid"], "addr": node["addr"]})
	testcluster.Check(t, cluster.Kill(member, "gateway-1"))
	want(member, map[string]any{"pid": 0.0, "postgres_pid": 0.0, "shard": 0.0, "primary": false, "caught_up": false, "dir": node["dir"]})
	want("gateway-1", map[string]any{"pid": 0.0, "role": "gateway"})
}

func TestAPausedGatewayLosesItsLocksAndCommitsNothing(t *testing.T) {
	defer cluster.Heal(t)
	open, pipelined, other := connect(t, 0), connect(t, 0), connect(t, 1)
	other.table("paused")
	other.table("paused_too")
	ids := []string{open.ID(), pipelined.ID()}
	open.Run("BEGIN; UPDATE paused SET n = 100")
	testcluster.Check(t, cluster.Signal("gateway-0", syscall.SIGSTOP))
	waits := []func() (string, error){open.Start("COMMIT"), pipelined.Start("UPDATE paused_too SET n = 100")}
	other.Run("UPDATE paused SET n = n + 1")
	other.Want("aborted; aborted", "SELECT sluice.transaction_outcome('%s'); SELECT sluice.transaction_outcome('%s')", ids[0], ids[1])
	testcluster.Check(t, cluster.Signal("gateway-0", syscall.SIGCONT))
	for _, wait := range waits {
		_, err := wait()
		testcluster.WantError(t, err, "40001")
	}
	open.Want("1; 1; 0; 0", "SELECT n FROM paused; SELECT n FROM paused_too")
}

// killing kills a node when the first row has come.
type killing struct {
	t    *testing.T
	node string
}

func (k *killing) Write(b []byte) (int, error) {
	if k.node != "" {
		testcluster.Check(k.t, cluster.Kill(k.node))
		cluster.Heal(k.t)
		k.node = ""
	}
	return len(b), nil
}

func TestAnExportThatLosesAShardEndsInARestart(t *testing.T) {
	s := connect(t, 0)
	s.table("exported")
	// Far more than any buffer holds, so that it cannot have ended when the shard dies.
	const query = "SELECT k, generate_series(1, 100000000), repeat('.', 1000) FROM exported"
	rows := func(to io.Writer, sql string) error {
		reader := s.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil)
		for reader.NextRow() {
			_, _ = to.Write(nil)
		}
		_, err := reader.Close()
		return err
	}
	testcluster.WantError(t, rows(&killing{t, "shard-1-a"}, query), "40001")
	_, err := s.PgConn().CopyTo(t.Context(), &killing{t, "shard-0-a"}, "COPY ("+query+") TO STDOUT")
	testcluster.WantError(t, err, "40001")
	s.Want("2", "SELECT count(*) FROM exported")
}

func TestACommitInDoubtNamesItsID(t *testing.T) {
	defer cluster.Heal(t)
	s := connect(t, 0)
	keys := s.table("doubted")
	id := s.ID()
	s.Run("BEGIN; UPDATE doubted SET n = 1 WHERE k = %s; SET LOCAL sluice.retry_timeout = '1s'", keys[1])
	testcluster.Check(t, cluster.Signal("shard-1-a", syscall.SIGSTOP))
	_, err := s.Try("COMMIT")
	if e := testcluster.WantError(t, err, "08007"); !strings.Contains(e.Detail, id) {
		t.Errorf("the detail %q lacks %s", e.Detail, id)
	}
	cluster.Heal(t)
	s.Want(map[string]string{"aborted": "0", "committed": "1"}[s.Outcome(id)], "SELECT sum(n) FROM doubted")
}

func TestOtherShardsServeWithoutShardZero(t *testing.T) {
	defer cluster.Heal(t)
	idle, s := connect(t, 1), connect(t, 0)
	s.table("elsewhere")
	idle.Run("SELECT * FROM elsewhere")
	testcluster.Check(t, cluster.Signal("gateway-1", syscall.SIGSTOP))
	s.Run("DROP TABLE elsewhere; CREATE TYPE mood AS ENUM ('calm')")
	keys := s.table("elsewhere")
	s.RunEach("ALTER TABLE elsewhere ADD m mood DEFAULT 'calm'", "BEGIN; DROP TABLE elsewhere; ROLLBACK")
	// A read waits until shard 1 knows of those commits, which it could not learn from a dead home.
	s.Run("SELECT * FROM elsewhere")
	testcluster.Check(t, cluster.Kill("shard-0-a", "gateway-0"))
	testcluster.Check(t, errors.Join(cluster.Signal("gateway-1", syscall.SIGCONT), cluster.Start("gateway-0")))
	testcluster.Eventually(t, "the gateway to start", func() bool { return status(t, "gateway-0")["healthy"] == true })
	fresh := connectTo(t, cluster.DSNs()[0]+"?timezone=Asia/Tokyo")
	for _, s := range []session{idle, fresh} {
		s.Want("0|calm", "SET work_mem = '7MB'; SELECT n, m FROM elsewhere WHERE k = %s", keys[1])
	}
}
