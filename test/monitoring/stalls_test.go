package monitoring_test

import (
	"errors"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAStallIsLoggedWithWhatWaited(t *testing.T) {
	const sessions, locked = 32, 1200 * time.Millisecond
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	c.Session(t, 0).Run("CREATE TABLE stalls (id int PRIMARY KEY); INSERT INTO stalls VALUES (1)")
	primary := c.Primary(t, 0)
	direct := testcluster.Dial(t, c.SocketDSN(primary))
	var done atomic.Bool
	ended := make(chan error)
	for range sessions {
		conn := c.Connect(t, 0)
		go func() {
			var err error
			for ; err == nil && !done.Load(); time.Sleep(100 * time.Millisecond) {
				_, err = conn.Exec(t.Context(), "SELECT FROM stalls WHERE id = 1")
			}
			ended <- err
		}()
	}
	defer func() {
		done.Store(true)
		for range sessions {
			testcluster.Check(t, <-ended)
		}
	}()
	// A stall shows only against some calm seconds.
	testcluster.Lengthen(t, func(factor int) error {
		time.Sleep(time.Duration(factor) * 2 * time.Second)
		direct.RunEach("BEGIN", "LOCK TABLE public.stalls")
		time.Sleep(locked)
		direct.Run("ROLLBACK")
		time.Sleep(time.Duration(factor) * 1500 * time.Millisecond)
		return errors.Join(
			logs(c, primary.Name, `(?s)msg=stalled .*msg="during the stall" [^\n]*seen="\d+ transactions; at work: client backend Lock:relation`),
			logs(c, "gateway-0", `msg=stalled .*waits="[a-z ]+ on shard 0 `))
	})
}

func logs(c *testcluster.Cluster, node, pattern string) error {
	text, err := os.ReadFile(c.LogFile(node))
	if err == nil && !regexp.MustCompile(pattern).Match(text) {
		return errors.New(node + " has not logged " + pattern)
	}
	return err
}
