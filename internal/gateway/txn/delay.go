package txn

import "time"

// A result's window grows while its rows queue for less than shortQueue, and shrinks beyond longQueue. See journal/lag.md.
const (
	shortQueue = 10 * time.Millisecond
	longQueue  = 40 * time.Millisecond
)

// creditDelay times one credit after another, until the first rows that needed it.
// The quickest stands for the round trip, and the rest of a later one was spent in queues.
type creditDelay struct {
	// sent is zero while none is timed. owed is how many bytes may still come without that credit.
	sent          time.Time
	owed          int
	least, latest time.Duration
}

func (d *creditDelay) credited(owed int, now func() time.Time) {
	if d.sent.IsZero() {
		d.sent, d.owed = now(), owed
	}
}

// read takes a message's size, and reports whether that ends a measurement. A shard sends while any credit is left.
func (d *creditDelay) read(size int, now func() time.Time) bool {
	if d.sent.IsZero() || d.owed > 0 {
		d.owed -= size
		return false
	}
	d.latest, d.sent = now().Sub(d.sent), time.Time{}
	if d.least == 0 || d.latest < d.least {
		d.least = d.latest
	}
	return true
}

func (d *creditDelay) isShort() bool { return d.latest < d.least+shortQueue }
func (d *creditDelay) isLong() bool  { return d.latest > d.least+longQueue }
