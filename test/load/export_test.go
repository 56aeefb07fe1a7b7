package load

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnExportsBackendMakesWayUntilItEnds(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	primary := c.Primary(t, 0).Name
	lowered := func() bool {
		return slices.ContainsFunc(c.PostgresPIDs(primary), func(pid int) bool {
			attr, err := unix.SchedGetAttr(pid, 0)
			return err == nil && attr.Policy == unix.SCHED_IDLE
		})
	}
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE one (k int)", "INSERT INTO one VALUES (1)")
	wait := s.Start("SELECT repeat('x', 1000), CASE g WHEN 6000 THEN pg_sleep(600)::text END FROM one, generate_series(1, 6000) g")
	testcluster.Eventually(t, "a backend is in the idle class", lowered)
	testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
	if _, err := wait(); testcluster.SQLState(err) != "57014" {
		t.Errorf("the export ended with %v", err)
	}
	testcluster.Eventually(t, "none is", func() bool { return !lowered() })
}
