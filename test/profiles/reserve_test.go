package profiles_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestBackendsAreStartedBeforeTheyAreNeeded(t *testing.T) {
	const open = 16
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	reader := c.Session(t, 0)
	reader.Run("CREATE TABLE tills (id int)")
	for range open {
		c.Session(t, 0).RunEach("BEGIN", "INSERT INTO tills VALUES (1)")
	}
	shard := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	testcluster.Eventually(t, "idle backends", func() bool {
		reader.Run("SELECT * FROM tills")
		return shard.Int("SELECT count(*) FROM pg_stat_activity WHERE usename = 'sluice' AND state = 'idle'") >= open/4
	})
}
