package profiles_test

import (
	"errors"
	"testing"
	"time"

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
	// The pool grows ahead only while the machine has idle processors, which other tests may not leave it for long.
	testcluster.Lengthen(t, func(factor int) error {
		for range 1000 * factor {
			reader.Run("SELECT * FROM tills")
			if shard.Int("SELECT count(*) FROM pg_stat_activity WHERE usename = 'sluice' AND state = 'idle'") >= open/4 {
				return nil
			}
			time.Sleep(20 * time.Millisecond)
		}
		return errors.New("no backends were started ahead")
	})
}
