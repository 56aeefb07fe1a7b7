package placement_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The primary's pings are slow for as long as an export flows, as behind a full link.
func TestPrimaryWhoseExportFillsItsLinkStays(t *testing.T) {
	const queue = 50 * time.Millisecond
	m := newMachines(t, 1)
	var delays [3]atomic.Int64
	for i, n := range m.members() {
		host := fmt.Sprint("127.0.2.", 1+i)
		testcluster.Check(t, m.Start(n.Name, "--listen-host="+host))
		forward(t, n.Addr, host, &delays[i])
		forward(t, n.PeerAddr, host, new(atomic.Int64))
	}
	m.Heal(t)
	first := machineOf(m.Primary(t, 0).Name)
	delayPings := func(d time.Duration) {
		delays[(first+1)%3].Store(int64(d))
		delays[(first+2)%3].Store(int64(d))
	}
	drained := time.AfterFunc(0, func() { delayPings(0) })
	defer drained.Stop()

	m.Session(t, 0).Run("CREATE TABLE export AS SELECT generate_series(1, 1400) n")
	rows, _ := m.Connect(t, 0).Query(t.Context(), "SELECT repeat('x', 40000), pg_sleep(0.01) FROM export")
	for rows.Next() {
		delayPings(queue)
		drained.Reset(2 * queue)
	}
	testcluster.Check(t, rows.Err())
	if now := machineOf(m.Primary(t, 0).Name); now != first {
		t.Errorf("the primary has moved from machine %d to %d", first, now)
	}
}
