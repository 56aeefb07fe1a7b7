package schema_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A shard whose setup was cut short and repeated gives the default role another OID. A gateway
// that had learnt that one would take its sessions' role as dropped by the first DDL.
func TestFirstCatalogHasShardZerosOIDs(t *testing.T) {
	fresh := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	testcluster.Dial(t, fresh.SocketDSN(fresh.Primary(t, 1))).Want("UPDATE 1",
		`UPDATE sluice.objects SET key = left(key, 1) || 99999, description = description || '{"OID": 99999}' WHERE description ->> 'Verifier' <> ''`)
	testcluster.Check(t, fresh.Kill("gateway-0"))
	testcluster.Check(t, fresh.Signal("shard-0-a", syscall.SIGSTOP))
	testcluster.Check(t, fresh.Start("gateway-0"))
	time.Sleep(2 * time.Second) // for it to hear from shard 1 first
	fresh.Heal(t)
	s := fresh.Session(t, 0)
	s.Run("CREATE TABLE t ()")
	s.Want("0", "SELECT count(*) FROM t")
}
