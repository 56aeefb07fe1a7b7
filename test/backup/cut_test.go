package backup

import (
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Shards answer a cut at nearly the same time, so restores alone would seldom show a commit that slipped through.
func TestNoCutFollowsACommitSinceItsPause(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	conn, addr, dialer := c.Session(t, 0), c.Primary(t, 0).Addr, link.NewDialer(c.Secret)
	defer dialer.Close()
	conn.Run("CREATE TABLE notes (n int)")
	cutAround := func(id int, sql string) error {
		testcluster.Check(t, dialer.Call(t.Context(), addr, primary.MethodPause, id, &struct{}{}))
		conn.Run(sql)
		return dialer.Call(t.Context(), addr, primary.MethodCut, id, new(primary.Cut))
	}
	testcluster.Eventually(t, "a cut around a read", func() bool { return cutAround(1, "SELECT * FROM notes") == nil })
	for i, sql := range []string{"INSERT INTO notes VALUES (1)", "BEGIN; DELETE FROM notes; COMMIT", "ALTER TABLE notes ADD m int"} {
		if cutAround(2+i, sql) == nil {
			t.Errorf("%s committed during a pause", sql)
		}
	}
}
