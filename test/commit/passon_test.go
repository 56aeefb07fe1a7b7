package commit

import (
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Without the oracle a commit prepares, but its home is not asked to decide.
func TestAReaderPassesAnUndecidedCommitThroughItsGateway(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	writer, reader := cluster.Session(t, 0), cluster.Session(t, 1)
	keys := createItems(t, writer.Conn, "items")
	const count = "SELECT count(*) FROM items WHERE k = %d"
	reader.Want("0", count, keys[1][0])
	participant := cluster.Primary(t, 1)
	isZero := func(metric string) bool { return testcluster.Metric(t, participant, metric) == 0 }
	signalMetas := func(signal syscall.Signal) {
		for _, n := range cluster.Nodes() {
			if strings.HasPrefix(n.Name, "meta") {
				testcluster.Check(t, cluster.Signal(n.Name, signal))
			}
		}
	}

	writer.Run("SET sluice.retry_timeout = '10min'")
	writer.Run("BEGIN; INSERT INTO items VALUES (%d, 1)", keys[0][0])
	writer.Run("INSERT INTO items VALUES (%d, 1)", keys[1][0])
	signalMetas(syscall.SIGSTOP)
	defer signalMetas(syscall.SIGCONT)
	commit := writer.Start("COMMIT")
	testcluster.Eventually(t, "the gateway has carried a question", func() bool {
		reader.Want("0", count, keys[1][0])
		return !isZero(`sluice_shard_events_total{event="resolve_passed_on"}`)
	})
	signalMetas(syscall.SIGCONT)
	// A participant that has waited for seconds has the attempt aborted.
	if _, err := commit(); err != nil {
		testcluster.WantError(t, err, "40001")
		reader.Want("0", count, keys[1][0])
	} else {
		reader.Want("1", count, keys[1][0])
	}
}
