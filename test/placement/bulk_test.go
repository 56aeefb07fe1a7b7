package placement_test

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// uplink passes 4 MB a second, and calls queued whenever it has been busy.
type uplink struct {
	to     io.Writer
	queued func()
}

func (u uplink) Write(b []byte) (int, error) {
	const bytesPerSecond, much = 4 << 20, 8 << 10
	if len(b) >= much {
		u.queued()
		time.Sleep(time.Duration(len(b)) * time.Second / bytesPerSecond)
	}
	return u.to.Write(b)
}

// The primary's pings are slow for as long as its WAL flows, as behind a full link.
func TestPrimaryWhoseWALFillsItsLinkStays(t *testing.T) {
	const queue = 50 * time.Millisecond
	m := newMachines(t, 1)
	var delays [3]atomic.Int64
	var queued atomic.Pointer[func()]
	for i, n := range m.members() {
		host := fmt.Sprint("127.0.2.", 1+i)
		testcluster.Check(t, m.Start(n.Name, "--listen-host="+host))
		forward(t, n.Addr, host, &delays[i])
		forwardThrough(t, n.PeerAddr, host, new(atomic.Int64), func(caller io.Writer) io.Writer {
			return uplink{caller, func() {
				if note := queued.Load(); note != nil {
					(*note)()
				}
			}}
		})
	}
	m.Heal(t)
	first := machineOf(m.Primary(t, 0).Name)
	delayPings := func(d time.Duration) {
		delays[(first+1)%3].Store(int64(d))
		delays[(first+2)%3].Store(int64(d))
	}
	drained := time.AfterFunc(0, func() { delayPings(0) })
	defer drained.Stop()
	queued.Store(new(func() {
		delayPings(queue)
		drained.Reset(2 * queue)
	}))

	m.Session(t, 0).RunEach("BEGIN", "CREATE TABLE load (pad text)", "INSERT INTO load SELECT repeat('x', 1000) FROM generate_series(1, 50000)", "COMMIT")
	if now := machineOf(m.Primary(t, 0).Name); now != first {
		t.Errorf("the primary has moved from machine %d to %d", first, now)
	}
}
