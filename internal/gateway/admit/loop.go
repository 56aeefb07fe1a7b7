package admit

import "time"

const (
	// straightBack is the longest pause between a session's transactions in a closed loop.
	straightBack = 50 * time.Millisecond
	// proof is for how many intervals in a row a loop must look open.
	proof = 4
)

// loop tells how clients answer a wait. In a closed loop each comes straight back with its next transaction. Waiting
// slows it, and a refusal only speeds it up, or is taken as fatal. An open loop's transactions arrive whatever
// the wait, so only refusals shed them. See journal/overload.md.
type loop struct {
	// These are recent means of the demand's.
	served, returned float64
	// signs counts the intervals in a row in which it has looked open.
	signs int
	// left is for how many more it counts as open. Once all its sessions have work in arrears, it looks closed.
	left int
}

// observe takes one interval's counts. They prove nothing unless many wait and more are
// pressing in, since a closed loop's sessions come back late while processors are short.
func (l *loop) observe(served, returned int, pressing bool) {
	l.served += (float64(served) - l.served) / 8
	l.returned += (float64(returned) - l.returned) / 8
	if !pressing || l.served < 0.25 || l.returned >= l.served/4 {
		l.signs = 0
	} else if l.signs++; l.signs >= proof {
		l.presumeOpen()
	}
}

func (l *loop) presumeOpen() { l.left = spell }

func (l *loop) forget() { l.left = max(l.left-1, 0) }

func (l *loop) open() bool { return l.left > 0 }
