package postgres

import (
	"context"
	"regexp"
	"strconv"
)

// crashedBackend matches what the postmaster says of the first process of a crash, and of no later one.
var crashedBackend = regexp.MustCompile(`^LOG:  (?:server process|client backend|background worker "parallel worker") \(PID (\d+)\) (?:was terminated by signal|exited with exit code)`)

func (p *progress) noteCrash(text string) {
	if match := crashedBackend.FindStringSubmatch(text); match != nil && p.firstDead == 0 {
		p.firstDead, _ = strconv.Atoi(match[1])
	}
}

// FirstDead returns the process id of the backend whose death has crashed the latest PostgreSQL, or 0 if the log
// names none. It waits for one until ctx ends. If that has ended already, it only reads what has been logged.
func (s *supervisor) FirstDead(ctx context.Context) int {
	log := s.latest.Load().log
	state, err := log.await(ctx, func(state progress) bool { return state.firstDead != 0 })
	if err != nil {
		reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), logPatience)
		defer cancel()
		_ = log.mark(reading) // one that fails has waited for the log's end
		state, _ = log.current()
	}
	return state.firstDead
}
