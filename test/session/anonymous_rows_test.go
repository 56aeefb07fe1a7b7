package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestABinaryFetchOfAnAnonymousRow(t *testing.T) {
	c := connect(t, 0)
	fetch := func(name string) error {
		return c.PgConn().ExecParams(t.Context(), "fetch 1 from "+name, nil, nil, nil, []int16{1}).Read().Err
	}
	c.Run("declare packed binary cursor with hold for select (1, 2); declare spelled cursor with hold for select (1, 2)")
	testcluster.Check(t, fetch("packed"))
	testcluster.KnownBug(t, "anonymous-row-in-another-format", testcluster.SQLState(fetch("spelled")) == "0A000")
}
