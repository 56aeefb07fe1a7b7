package strain

import (
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// longestTurn is the most that a wait for a processor is taken to explain.
const longestTurn = 250 * time.Millisecond

// Stopwatch tells how long another process's work takes, apart from the load. While processors are
// short it counts that process's time on them, since by the clock all work would look slow.
type Stopwatch struct {
	began time.Time
	// pid is zero if the clock will do.
	pid int
	ran time.Duration
}

// Watch starts a Stopwatch under the given strain.
func Watch(pid int, level Level) Stopwatch {
	s := Stopwatch{began: time.Now()}
	if level == Easy {
		return s
	}
	if ran, ok := cores.TimeOf(pid); ok {
		s.pid, s.ran = pid, ran
	}
	return s
}

// Exceeds reports whether the work has taken longer than limit.
func (s Stopwatch) Exceeds(limit time.Duration) bool {
	elapsed := time.Since(s.began)
	if elapsed <= limit || s.pid == 0 || elapsed > longestTurn {
		return elapsed > limit
	}
	ran, ok := cores.TimeOf(s.pid)
	return !ok || ran-s.ran > limit
}
