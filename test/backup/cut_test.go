package backup

import (
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Shards cut at nearly the same time, so restores alone would seldom show a commit that slipped through.
func TestNoCutFollowsALaterCommit(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	conn, addr, dialer := c.Session(t, 0), c.Primary(t, 0).Addr, link.NewDialer(c.Secret)
	defer dialer.Close()
	var metas []string
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Role == health.Meta {
			metas = append(metas, n.Addr)
		}
	}
	clock := oracle.NewClient(metas, dialer)
	conn.Run("CREATE TABLE notes (n int)")
	cutAround := func(sql string) (err error) {
		var at timestamp.Timestamp
		testcluster.Eventually(t, "an announcement in time", func() bool {
			at, err = clock.Tick(t.Context())
			return err == nil && dialer.Call(t.Context(), addr, primary.MethodAnnounce, at, &struct{}{}) == nil
		})
		conn.Run(sql)
		testcluster.Check(t, dialer.Call(t.Context(), addr, primary.MethodPass, at, &struct{}{}))
		return dialer.Call(t.Context(), addr, primary.MethodCut, at, new(primary.Cut))
	}
	testcluster.Eventually(t, "a cut around a read", func() bool { return cutAround("SELECT * FROM notes") == nil })
	for _, sql := range []string{"INSERT INTO notes VALUES (1)", "BEGIN; DELETE FROM notes; COMMIT", "ALTER TABLE notes ADD m int"} {
		if cutAround(sql) == nil {
			t.Errorf("%s committed before an earlier cut", sql)
		}
	}
}
