package failover

import "testing"

func TestARoleCannotMakeTheNextPrimaryRebuild(t *testing.T) {
	s := newScene(t)
	session := cluster.Session(t, 0)
	session.Run("CREATE COLLATION dated (PROVIDER = icu, LOCALE = 'en', VERSION = '1')")
	defer session.Run("DROP COLLATION dated")
	directly(t, s.primary).Want("t", "SELECT collversion = pg_collation_actual_version(oid) FROM pg_collation WHERE collname = 'dated'")
}
