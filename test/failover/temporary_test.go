package failover

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTemporaryTableIsLostWithShardZerosPrimary(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	session := c.Session(t, 0)
	session.Run("SET sluice.retry_timeout = '1s'")
	session.Run("BEGIN; CREATE TEMP TABLE scratch (a int) ON COMMIT DROP")
	if err := c.Kill(c.Primary(t, 0).Name); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second) // until the gateway has noticed
	if _, err := session.Try("INSERT INTO scratch VALUES (1)"); testcluster.SQLState(err) != "40001" {
		t.Errorf("it got %v", err)
	}
}
