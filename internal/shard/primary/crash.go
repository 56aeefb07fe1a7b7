package primary

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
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
	firstDead := t.FirstDead(ctx)
	t.mu.Lock()
	defer t.unlock()
	if b.job.ranOn(firstDead) {
		t.end(errCrashed)
	}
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
