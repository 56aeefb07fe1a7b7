package sequence

import (
	"slices"
	"sync"
	"time"
)

const (
	// overdueAfter is as long as a gateway takes to call a shard silent.
	overdueAfter = 300 * time.Millisecond
	// passes is how many overdue draws go on waiting in any case. With none, a busy shard could never draw from a distant shard 0.
	passes = 4
)

// lateness keeps the draws that shard 0 is slow to answer from taking the backends that others need. See journal/bulkhead.md.
type lateness struct {
	// short reports whether the shard is short of backends.
	short func() bool

	mu sync.Mutex
	// passed has the draws that may wait, until they are answered.
	passed []*question
}

// question is one draw.
type question struct {
	name    string
	askedAt time.Time
	// answered needs lateness.mu.
	answered bool
}

// mustMakeWay reports whether a draw should give up its backend. One that comes behind an overdue draw is overdue at once.
func (l *lateness) mustMakeWay(q *question) bool {
	return l.lacksPass(q) && l.short()
}

func (l *lateness) lacksPass(q *question) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch overdue := time.Since(q.askedAt) >= overdueAfter; {
	case q.answered || slices.Contains(l.passed, q):
		return false
	case len(l.passed) == passes:
		return overdue || slices.ContainsFunc(l.passed, func(p *question) bool { return p.name == q.name })
	case overdue:
		l.passed = append(l.passed, q)
	}
	return false
}

func (l *lateness) noteAnswer(q *question) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q.answered = true
	l.passed = slices.DeleteFunc(l.passed, func(p *question) bool { return p == q })
}
