package session

import (
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// What a gateway asks a shard for itself reads no user's table, so a slow commit must not hold it up.
func TestAStuckCommitHoldsUpOnlyItsTable(t *testing.T) {
	single := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 2})
	writer, reader := single.Session(t, 0), single.Session(t, 0)
	writer.Run("create table stuck (k int); insert into stuck values (1)")
	reader.Run("table stuck")
	writer.Run("create table unknown (k int)") // to gateway 1
	writer.Run("begin; update stuck set k = 2")
	backend := reader.Int("select pid from pg_lock_status() where relation = 'stuck'::regclass and mode = 'RowExclusiveLock'")
	testcluster.Check(t, syscall.Kill(backend, syscall.SIGSTOP))
	committed := writer.Start("commit")
	reader.Run("set statement_timeout = 500")
	testcluster.Eventually(t, "the commit holds up its table", func() bool {
		_, err := reader.Try("table stuck")
		return err != nil
	})

	operator := testcluster.Dial(t, single.DSNs()[1]+"?work_mem=7MB")
	operator.Want("7MB", "show work_mem")
	operator.Want("0", "select count(*) from unknown")
	operator.RunEach("table sluice.lock_waits", "select kind from sluice.lock_waits where shard = 0")
	testcluster.Check(t, syscall.Kill(backend, syscall.SIGCONT))
	_, err := committed()
	testcluster.Check(t, err)
}
