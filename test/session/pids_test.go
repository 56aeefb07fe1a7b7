package session

import (
	"net/url"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestEachRunOfAGatewayHasItsOwnPids(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 2})
	had := map[int]bool{}
	draw := func(gateway int) {
		first, second := c.Session(t, gateway).Int("select pg_backend_pid()"), c.Session(t, gateway).Int("select pg_backend_pid()")
		own := first / topology.RangePIDs
		if first == second || second/topology.RangePIDs != own || had[own] || first < 1<<22 {
			t.Errorf("gateway %d gives %d and %d, after the ranges %v", gateway, first, second, had)
		}
		had[own] = true
	}
	draw(0)
	draw(1)
	testcluster.Check(t, c.Kill("gateway-0"))
	c.Heal(t)
	draw(0)
}

func TestALoginByTheCacheIsCheckedAgain(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 2})
	admin := c.Session(t, 0)
	admin.Run("create role kept login password 'old'; create role changed login password 'old'")
	login := func(role string) testcluster.Session {
		dsn, err := url.Parse(c.DSNs()[1])
		testcluster.Check(t, err)
		dsn.User = url.UserPassword(role, "old")
		return testcluster.Dial(t, dsn.String())
	}
	login("changed")
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	kept, changed := login("kept"), login("changed")
	if !strings.Contains(changed.Run("select * from sluice.stats"), "sessions") {
		t.Error("the counters are hidden")
	}
	c.Heal(t)
	admin.Run("alter role changed password 'new'")
	kept.Want("kept", "select current_user")
	changed.Fails("28P01", "select * from sluice.sessions")
}
