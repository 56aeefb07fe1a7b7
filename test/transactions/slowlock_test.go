package transactions

import (
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The locker's backend stands still while its snapshot is due, for longer than a shard holds commits back.
func TestSlowSnapshotAfterALockRestartsNobody(t *testing.T) {
	s := setUp(t, withTurns)
	shard, writer := testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 0))), s.another(1)
	for _, c := range []struct{ begin, write, code string }{
		{"BEGIN", "UPDATE @t SET n = n + 1 WHERE id = @1", ""},
		{"BEGIN READ ONLY", "SELECT FROM @t WHERE id = @0 FOR SHARE", "25006"},
	} {
		s.do(c.begin)
		s.do("LOCK @t IN ROW EXCLUSIVE MODE")
		s.do("SET LOCAL work_mem = '7MB'")
		backend := shard.Int(s.names.Replace("SELECT pid FROM pg_locks WHERE relation = '@t'::regclass AND mode = 'RowExclusiveLock'"))
		var seen, code string
		const read = "SELECT n, current_setting('work_mem') FROM @t WHERE id = @0"
		func() {
			testcluster.Check(t, syscall.Kill(backend, syscall.SIGSTOP))
			defer start(func() { seen, code = s.send(read) })()
			defer func() { testcluster.Check(t, syscall.Kill(backend, syscall.SIGCONT)) }()
			for range 5 {
				time.Sleep(100 * time.Millisecond)
				writer.do("UPDATE @t SET n = n + 1 WHERE id = @0")
			}
		}()
		if code != "" {
			t.Fatalf("%s: %s", c.begin, code)
		}
		writer.do("UPDATE @t SET n = n + 1 WHERE id = @0")
		s.want(read, seen, "")
		s.want("SELECT current_setting('work_mem') FROM @t WHERE id = @0", "7MB", "")
		s.want(c.write, "", c.code)
		s.do("COMMIT")
	}
}
