// Package monitoring_test checks what an operator can see of a running cluster.
package monitoring_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"sigs.k8s.io/yaml"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{Shards: 2}) }

func read(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	testcluster.Check(t, err)
	return text
}

// shippedQueries returns the expressions of the alert rules and the dashboard.
func shippedQueries(t *testing.T) (queries []string) {
	type query struct{ Expr string }
	var alerts struct{ Groups []struct{ Rules []query } }
	var dashboard struct{ Panels []struct{ Targets []query } }
	testcluster.Check(t, yaml.Unmarshal(read(t, "../../packaging/monitoring/alerts.yaml"), &alerts))
	testcluster.Check(t, json.Unmarshal(read(t, "../../packaging/monitoring/dashboard.json"), &dashboard))
	for _, rule := range alerts.Groups[0].Rules {
		queries = append(queries, rule.Expr)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	return queries
}

func TestAlertsAndDashboardNameMetricsThatExist(t *testing.T) {
	var served strings.Builder
	for _, n := range cluster.Status(t.Context()).Nodes {
		response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + n.HTTPAddr + "/metrics")
		testcluster.Check(t, err)
		_, err = io.Copy(&served, response.Body)
		testcluster.Check(t, err)
		testcluster.Check(t, response.Body.Close())
	}
	selector := regexp.MustCompile(`\b((?:sluice|process|go)_\w+)(?:\{([^}]*)\})?`)
	for _, query := range shippedQueries(t) {
		found := selector.FindAllStringSubmatch(query, -1)
		if found == nil && !strings.HasPrefix(query, "up{") {
			t.Errorf("no metric in %q", query)
		}
		for _, m := range found {
			if !regexp.MustCompile(`(?m)^` + m[1] + `[{ ].*` + regexp.QuoteMeta(m[2])).MatchString(served.String()) {
				t.Errorf("no node serves %s", m[0])
			}
		}
	}
}

func TestGoodputCountsOnlyCommittedStatements(t *testing.T) {
	conn := cluster.Session(t, 1)
	conn.Run("CREATE TABLE counted (n int)")
	counts := func() (statements, transactions int64) {
		var name string
		var bound *float64
		var n int64
		rows, _ := conn.Query(t.Context(), "SELECT * FROM sluice.stats")
		_, err := pgx.ForEachRow(rows, []any{&name, &n}, func() error {
			if name == "committed_statements" {
				statements = n
			}
			return nil
		})
		testcluster.Check(t, err)
		rows, _ = conn.Query(t.Context(), "SELECT * FROM sluice.latency")
		_, err = pgx.ForEachRow(rows, []any{&bound, &n}, func() error { transactions += n; return nil })
		testcluster.Check(t, err)
		return statements, transactions
	}
	statements, transactions := counts()
	conn.Run("BEGIN; INSERT INTO counted VALUES (1); INSERT INTO counted VALUES (2); COMMIT")
	conn.Run("BEGIN; INSERT INTO counted VALUES (3); ROLLBACK")
	conn.Run("SELECT * FROM counted")
	if s, n := counts(); s-statements != 3 || n-transactions != 2 {
		t.Errorf("counted %d statements in %d transactions, want 3 in 2", s-statements, n-transactions)
	}
}

func TestStatementsViewSumsShapes(t *testing.T) {
	conn := cluster.Session(t, 0)
	const nap = "SELECT count(*) FROM pg_sleep($1)"
	testcluster.Value[int](t, conn.Conn, nap, 0.1)
	testcluster.Value[int](t, conn.Conn, nap, 0.2)
	if !testcluster.Value[bool](t, conn.Conn, "SELECT calls = 2 AND failures = 0 AND max_ms >= 200 AND total_ms >= max_ms + 100 FROM sluice.statements WHERE query = $1", nap) {
		t.Error("wrong sums:", testcluster.Value[string](t, conn.Conn, "SELECT s::text FROM sluice.statements s WHERE query = $1", nap))
	}
	conn.Run("CREATE ROLE onlooker; GRANT onlooker TO sluice")
	conn.Run("SET ROLE onlooker")
	for _, sql := range []string{"SELECT * FROM sluice.statements", "SELECT query FROM sluice.lock_waits"} {
		if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "42501") {
			t.Errorf("%s by another role: %v", sql, err)
		}
	}
}

func TestAWaitAndItsRestartCanBeTraced(t *testing.T) {
	holder, watcher := cluster.Session(t, 0), cluster.Session(t, 1)
	holder.Run("CREATE TABLE seats (id bigint PRIMARY KEY, n int); SELECT create_distributed_table('seats', 'id'); INSERT INTO seats VALUES (4711, 0)")
	for kind, update := range map[string]string{"turn": "UPDATE seats SET n = 2 WHERE id = $1", "lock": "UPDATE seats SET n = 2 WHERE id + 0 = $1"} {
		waiter := cluster.Session(t, 0)
		ids := []any{waiter.ID(), holder.ID(), kind}
		waiter.Run("BEGIN; SELECT * FROM seats")
		holder.Run("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 4711")
		done := make(chan error, 1)
		go func() { _, err := waiter.Exec(t.Context(), update, 4711); done <- err }()
		testcluster.Eventually(t, "a wait for a "+kind, func() bool {
			return testcluster.Value[bool](t, watcher.Conn, "SELECT count(*) = 1 FROM sluice.lock_waits WHERE transaction_id = $1 AND blocked_by = $2 AND kind = $3 AND query LIKE 'UPDATE%'", ids...)
		})
		holder.Run("COMMIT")
		if err := <-done; err == nil {
			t.Fatal("the waiter met no conflict")
		}
		if want := "transaction=" + ids[0].(string) + " attempt=0 cause=conflict"; !strings.Contains(string(read(t, cluster.LogFile("gateway-0"))), want) {
			t.Errorf("the log lacks %q", want)
		}
	}
	if n := testcluster.Value[int](t, holder.Conn, "SELECT restarts_sent FROM sluice.restarts WHERE cause = 'conflict'"); n != 2 {
		t.Errorf("%d restarts for conflicts, want 2", n)
	}
}

func TestTopNamesAHotKey(t *testing.T) {
	holder, other := cluster.Session(t, 0), cluster.Session(t, 1)
	holder.Run("CREATE TABLE stalls (id bigint PRIMARY KEY, n int); SELECT create_distributed_table('stalls', 'id'); INSERT INTO stalls VALUES (90210, 0)")
	const update = "UPDATE stalls SET n = n + 1 WHERE id = $1"
	want := regexp.MustCompile(`(?s)statements/s.* 90210 +UPDATE stalls.*gateway-1 +\d.*shard-1-a\*`)
	testcluster.Eventually(t, "the key in top", func() bool {
		holder.Run("BEGIN")
		_, err := holder.Exec(t.Context(), update, 90210)
		testcluster.Check(t, err)
		done := make(chan error, 1)
		go func() { _, err := other.Exec(t.Context(), update, 90210); done <- err }()
		out, err := exec.CommandContext(t.Context(), cluster.Program, "top", "--frames=3", "--meta="+strings.Join(cluster.MetaAddrs(), ","), "--secret-file="+cluster.SecretFile()).CombinedOutput()
		testcluster.Check(t, err)
		holder.Run("COMMIT")
		testcluster.Check(t, <-done)
		t.Logf("%s", out)
		return want.Match(out)
	})
}
