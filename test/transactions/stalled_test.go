package transactions

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL keeps the backend, and goes on when the client does.
func TestReaderThatStallsWhileTheSpillIsFull(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, GatewayFlags: []string{"--buffer-size=1MiB", "--spill-size=2MiB"}})
	result := c.Session(t, 0).PgConn().ExecParams(t.Context(), "SELECT repeat('x', 1000) FROM generate_series(1, 200000)", nil, nil, nil, nil)
	result.NextRow()
	time.Sleep(20 * time.Second)
	tag, err := result.Close()
	code := testcluster.SQLState(err)
	if code != "53400" && (err != nil || tag.RowsAffected() != 200000) {
		t.Fatalf("it got %v, %v", tag, err)
	}
	testcluster.KnownBug(t, "stalled-reader-fails", code == "53400")
}
