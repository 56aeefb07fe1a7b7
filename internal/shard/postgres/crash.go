package postgres

import (
	"cmp"
	"context"
	"regexp"
	"strconv"
	"strings"
)

// crashedBackend matches what the postmaster says of the first process of a crash, and of no later one.
var crashedBackend = regexp.MustCompile(`^LOG:  (?:server process|client backend|background worker "parallel worker") \(PID (\d+)\) (?:was terminated by signal|exited with exit code)`)

func (p *progress) noteCrash(text string) {
	if match := crashedBackend.FindStringSubmatch(text); match != nil && p.firstDead == 0 {
		p.firstDead, _ = strconv.Atoi(match[1])
		p.workerDied = strings.Contains(text, "parallel worker")
	}
}

// deadStatement begins the detail of that entry, if the process had told what it ran.
const deadStatement = "DETAIL:  Failed process was running: "

func (r *logReader) noteDeadStatement(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.deadStatement = cmp.Or(r.progress.deadStatement, strings.TrimPrefix(text, deadStatement))
}

// DeadWorker reports whether the FirstDead was a parallel worker, and how its statement began if that is known.
func (s *supervisor) DeadWorker() (statement string, died bool) {
	log := s.latest.Load().log
	if state, _ := log.current(); !state.workerDied {
		return "", false
	}
	reading, cancel := context.WithTimeout(context.Background(), logPatience)
	defer cancel()
	_ = log.mark(reading) // the detail follows
	state, _ := log.current()
	// PostgreSQL puts question marks for what is not plain ASCII.
	statement, _, _ = strings.Cut(state.deadStatement, "?")
	return statement, true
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
