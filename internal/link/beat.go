package link

import (
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
)

// A write wakes the peer, which costs both more than a short statement does. So when processors run
// out, a frame that can wait leaves with the next that cannot, or else at the next beat. See journal/beat.md.
const (
	longestBeat = 2 * time.Millisecond
	// Beats begin when less than roomy of the machine is idle, and are longest at tight.
	roomy = 0.2
	tight = 0.1
	// company is how many streams must be open for a wait to be of any use.
	company = 4
	// maxHeld frames have had most of the gain.
	maxHeld = 8
)

// Patient is a Message that may not need to leave at once.
type Patient interface{ CanWait() bool }

// beatLength is a variable for the tests.
var beatLength = func() time.Duration { return cores.Latest().Trade(longestBeat, roomy, tight) }

// holdBack reports whether m, just queued, is left for later. It needs c.mu.
func (c *Conn) holdBack(m Message) bool {
	patient, ok := m.(Patient)
	if !ok || !patient.CanWait() || len(c.streams) < company {
		return false
	}
	length := beatLength()
	if c.held++; length == 0 || beat() == nil || c.held >= maxHeld {
		return false
	}
	if c.held == 1 {
		beat().join(c, length)
	}
	return true
}

// beats is one timer for all of a process's links.
type beats struct {
	timer *alarm.Alarm
	mu    sync.Mutex
	links []*Conn
}

// beat is nil if no descriptor was left for it. Nothing is held back then.
var beat = sync.OnceValue(func() *beats {
	timer, err := alarm.New()
	if err != nil {
		return nil
	}
	b := &beats{timer: timer}
	go b.run()
	return b
})

func (b *beats) join(c *Conn, length time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.links = append(b.links, c); len(b.links) == 1 {
		b.timer.Set(alarm.Now() + length)
	}
}

func (b *beats) run() {
	var due []*Conn
	for b.timer.Wait() {
		b.mu.Lock()
		due, b.links = b.links, due[:0]
		b.mu.Unlock()
		for _, c := range due {
			c.mu.Lock()
			if c.held > 0 {
				c.wakeWriter()
			}
			c.mu.Unlock()
		}
		clear(due)
	}
}
