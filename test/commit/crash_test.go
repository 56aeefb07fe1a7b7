package commit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A node dies at each step of a commit. The transaction is one batch, so the
// client has seen nothing, and only the death of its gateway may show.
func TestCrashAtEachStepOfACommit(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, CrashPoints: true})
	keys := createItems(t, cluster.Connect(t, 0), "items")
	for n, c := range []struct {
		points string
		shards int
		// want is the outcome, or empty if the crash races with the decision.
		want string
	}{
		{"participant-before-prepare", 2, "committed"},
		{"participant-after-prepare", 2, "committed"},
		{"participant-after-vote", 2, "committed"},
		{"home-before-decide", 2, "committed"},
		{"home-before-replication", 2, "committed"},
		{"home-before-replication", 1, "committed"},
		{"home-after-commit", 2, "committed"},
		{"home-before-decide", 1, "committed"},
		{"participant-before-finish", 2, "committed"},
		{"participant-after-finish", 2, "committed"},
		{"gateway-commit-begun", 2, "aborted"},
		{"gateway-commit-one-prepared", 2, "aborted"},
		{"gateway-commit-all-prepared", 2, "aborted"},
		{"gateway-commit-decided", 2, "committed"},
		{"gateway-commit-told", 2, "committed"},
		{"gateway-commit-carried", 1, ""},
		{"gateway-commit-decided home-resolving", 2, "committed"},
		{"gateway-commit-resolving home-after-commit", 2, "committed"},
	} {
		t.Run(c.points, func(t *testing.T) {
			writer, reader := cluster.Connect(t, 0), cluster.Connect(t, 1)
			var crashes []func() bool
			for point := range strings.FieldsSeq(c.points) {
				crashes = append(crashes, cluster.CrashAt(t, point))
			}
			id, sql := nextID(writer), "INSERT INTO items VALUES (%[1]d, %[3]d)"
			if c.shards == 2 {
				sql += ", (%[2]d, %[3]d)"
			}
			err := try(t, writer, sql, keys[0][0], keys[1][0], n)
			if err != nil && (testcluster.SQLState(err) != "" || !strings.HasPrefix(c.points, "gateway")) {
				t.Errorf("the client got %v", err)
			}
			for _, crashed := range crashes {
				testcluster.Eventually(t, "the node has crashed", crashed)
			}
			rows := testcluster.Value[int](t, reader, "SELECT count(*) FROM items WHERE n = $1", n)
			got := outcome(t, reader, id)
			if c.want != "" && got != c.want || err == nil && got != "committed" {
				t.Errorf("the outcome is %s, after error %v", got, err)
			}
			cluster.Heal(t)
			want := map[string]int{"committed": c.shards}[got]
			if after := testcluster.Value[int](t, reader, "SELECT count(*) FROM items WHERE n = $1", n); after != want || rows != 0 && rows != want {
				t.Errorf("%s, with %d rows at first and %d after healing", got, rows, after)
			}
			testcluster.Eventually(t, "nothing is in doubt", func() bool { return cluster.Status(t.Context()).InDoubt == 0 })
		})
	}
	t.Run("a small result outlives its shard", func(t *testing.T) { keepsItsResult(t, cluster, keys[0][0], 3) })
	t.Run("a large result outlives its shard", func(t *testing.T) { keepsItsResult(t, cluster, keys[0][0], 3000) })
}

// The primary dies between an autocommit statement's commit and its reply.
func keepsItsResult(t *testing.T, cluster *testcluster.Cluster, key, size int) {
	defer cluster.Heal(t)
	writer := cluster.Connect(t, 0)
	crashed := cluster.CrashAt(t, "home-after-commit")
	results, err := writer.PgConn().Exec(t.Context(), fmt.Sprintf("INSERT INTO items VALUES (%d, -%d) RETURNING repeat('x', -n)", key, size)).ReadAll()
	if err != nil || results[0].CommandTag.String() != "INSERT 0 1" || len(results[0].Rows) != 1 || len(results[0].Rows[0][0]) != size {
		t.Errorf("the client got %v, %v", results, err)
	}
	testcluster.Eventually(t, "the node has crashed", crashed)
	if n := testcluster.Value[int](t, writer, "SELECT count(*) FROM items WHERE n = $1", -size); n != 1 {
		t.Errorf("the row is there %d times", n)
	}
}

func TestADeadHomeStallsOnlyItsTransactionsKeys(t *testing.T) {
	defer cluster.Heal(t)
	writer, reader := cluster.Connect(t, 0), cluster.Connect(t, 1)
	keys := createItems(t, writer, "items")
	stuck, free := keys[1][0], keys[1][1]
	const count = "SELECT count(*) FROM items WHERE k = $1"
	testcluster.Value[int](t, reader, count, free)
	exec(t, reader, "SET sluice.retry_timeout = '1s'; INSERT INTO items VALUES (%d, 0)", free)

	exec(t, writer, "SET sluice.retry_timeout = '1s'")
	exec(t, writer, "BEGIN; INSERT INTO items VALUES (%d, 1)", keys[0][0])
	exec(t, writer, "INSERT INTO items VALUES (%d, 1)", stuck)
	crashed := cluster.CrashAt(t, "home-after-commit")
	committed := make(chan error, 1)
	go func() { committed <- try(t, writer, "COMMIT") }()
	testcluster.Eventually(t, "the home has crashed", crashed)
	testcluster.Eventually(t, "the participant is in doubt", func() bool { return cluster.Status(t.Context()).InDoubt == 1 })

	exec(t, reader, "BEGIN; INSERT INTO items (k, n) VALUES (%d, 2)", free) // a statement that the gateway has not seen
	if n := testcluster.Value[int](t, reader, count, free); n != 2 {
		t.Errorf("another key has %d rows, want 2", n)
	}
	exec(t, reader, "COMMIT")
	if _, err := reader.Exec(t.Context(), count, stuck); testcluster.SQLState(err) != "40001" {
		t.Errorf("reading the key in doubt: %v, want 40001", err)
	}
	cluster.Heal(t)
	if err := <-committed; err != nil && testcluster.SQLState(err) != "08007" {
		t.Errorf("the commit ended with %v", err)
	}
	if n := testcluster.Value[int](t, reader, count, stuck); n != 1 {
		t.Errorf("the committed row is there %d times", n)
	}
}
