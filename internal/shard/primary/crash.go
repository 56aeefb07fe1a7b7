package primary

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// crashPatience is how long the postmaster may take to name a backend that has died.
const crashPatience = time.Second

var errCrashed = errors.New("a backend has died, and PostgreSQL with it")

// lookForCrash takes the error that has ended a backend's replies. If that backend has crashed
// PostgreSQL, it ends the term before the core can answer the branch as it would any bystander.
func (b *branch) lookForCrash(err error) {
	t := b.t
	if !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET) {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, crashPatience)
	defer cancel()
	c := t.readCrash(ctx)
	t.mu.Lock()
	defer t.unlock()
	if slices.Contains(t.culprits(c), b) {
		t.end(errCrashed)
	}
}

// crash is what PostgreSQL's log says of the first process to die.
type crash struct {
	pid       int
	isWorker  bool
	statement string
}

func (t *term) readCrash(ctx context.Context) crash {
	c := crash{pid: t.FirstDead(ctx)}
	if c.pid != 0 && t.DeadWorker != nil {
		c.statement, c.isWorker = t.DeadWorker()
	}
	return c
}

// culprits returns the branches that a crash is blamed on. It needs t.mu. A worker may die before anyone has seen whose
// it is. Then those count that run its statement, or else the only one that could have had a worker.
func (t *term) culprits(c crash) []*branch {
	if c.pid == 0 {
		return nil
	}
	var scanning, alike []*branch
	for b := t.first; b != nil; b = b.next {
		switch {
		case b.job.ranOn(c.pid):
			return []*branch{b}
		case !c.isWorker || b.job.pid == 0 || b.Job.Statements == nil || b.Request.Role == "":
			continue
		}
		if slices.ContainsFunc(b.Job.Statements, mayHaveWorkers) {
			scanning = append(scanning, b)
		}
		if c.statement != "" && slices.ContainsFunc(b.Job.Statements, func(s shardwire.Statement) bool { return strings.HasPrefix(s.SQL, c.statement) }) {
			alike = append(alike, b)
		}
	}
	if alike == nil && len(scanning) == 1 {
		return scanning
	}
	return alike
}

func mayHaveWorkers(s shardwire.Statement) bool {
	return !s.Access.Proved() || s.Access.Reads != "" && !s.Access.Pointed()
}

// isFarewell reports whether a notice is that of a backend which exits because PostgreSQL is going down.
func isFarewell(notice pgwire.Message) bool {
	return bytes.Contains(notice, []byte("\x00Rquickdie\x00"))
}

// ranOn reports whether a process was at work for the Job.
func (j *job) ranOn(pid int) bool {
	return j.pid != 0 && (j.pid == pid || slices.Contains(j.helpers, pid))
}

// blame tells the branch's gateway that its backend was the first to die. Whether a commit has happened is not known.
func (b *branch) blame() {
	f := core.Failure{Kind: shardwire.Unknown, Err: sqlerr.New(sqlerr.CodeCrashed, "the statement's backend has died")}
	done := f.Done()
	done.Stands = true // the term is over, so a gateway that waited for its proof would drop the answer
	b.stream.SendLast(&done)
}
