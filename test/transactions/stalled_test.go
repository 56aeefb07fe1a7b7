package transactions

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

const stalledRows = 200000

// stall begins exports that the spill cannot hold, and reads nothing for longer than the gateway lets many do.
func stall(t *testing.T, readers int) (results []*pgconn.ResultReader, other testcluster.Session) {
	const spill = 32 << 20
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, GatewayFlags: []string{"--buffer-size=1MiB", "--spill-size=32MiB"}})
	for range readers {
		result := c.Session(t, 0).PgConn().ExecParams(t.Context(), "SELECT repeat('x', 1000) FROM generate_series(1, 200000)", nil, nil, nil, nil)
		result.NextRow()
		results = append(results, result)
	}
	other = c.Session(t, 0)
	testcluster.Eventually(t, "half of the spill to be used", func() bool { return other.Stat("spilled_bytes") > spill/2 })
	time.Sleep(12 * time.Second)
	return results, other
}

func TestStalledReadersHoldBackNobody(t *testing.T) {
	results, other := stall(t, 2)
	other.Run("CREATE TABLE visits AS SELECT 1")
	for _, result := range results {
		if tag, err := result.Close(); err != nil || tag.RowsAffected() != stalledRows {
			t.Errorf("a reader got %v, %v", tag, err)
		}
	}
}

// Their 32 readers are as many as the shard has long transfers.
func TestStalledReadersOfManyGatewaysLeaveRoomForExports(t *testing.T) {
	const gateways, fewRows = 4, 5000
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: gateways, GatewayFlags: []string{"--buffer-size=1MiB", "--spill-size=32MiB"}})
	export := func(s testcluster.Session, rows int) *pgconn.ResultReader {
		return s.PgConn().ExecParams(t.Context(), "SELECT repeat('x', 1000) FROM generate_series(1, $1::int)", [][]byte{fmt.Append(nil, rows)}, nil, nil, nil)
	}
	for gateway := range gateways {
		_, err := export(c.Session(t, gateway), fewRows).Close() // after which it counts as a long transfer
		testcluster.Check(t, err)
	}
	for reader := range 8 * gateways {
		export(c.Session(t, reader%gateways), stalledRows).NextRow()
	}
	other := c.Session(t, 0)
	testcluster.Eventually(t, "an export beside the stalled ones", func() bool {
		_, err := export(other, fewRows).Close()
		return err == nil
	})
}

// PostgreSQL keeps the backend, and goes on when the client does.
func TestReaderThatStallsWhileTheSpillIsFull(t *testing.T) {
	results, _ := stall(t, 12)
	time.Sleep(8 * time.Second)
	failed := false
	for _, result := range results {
		tag, err := result.Close()
		code := testcluster.SQLState(err)
		if failed = failed || code == "53400"; code != "53400" && (err != nil || tag.RowsAffected() != stalledRows) {
			t.Fatalf("it got %v, %v", tag, err)
		}
	}
	testcluster.KnownBug(t, "stalled-reader-fails", failed)
}
