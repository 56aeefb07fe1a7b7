package primary

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/callback"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/wal"
)

// relay carries one pipeline's replies from the backend to the gateway, and into the Job's Result.
type relay struct {
	pipeline
	replies replies
	// at is the step whose replies come next.
	at int
	// dropping says that no more rows are wanted, and stopped that the End has surely not run.
	dropping, stopped bool
	pumped            chan struct{} // closed when the COPY input has ended
	// sessionLocks counts the session-level advisory locks that the running statement has taken, and not released.
	sessionLocks int
	// share, if any, is the room for a large message, and largeMessage one for the gateway that has been read under it.
	share        *share
	largeMessage pgwire.Message
}

// run sends the pipeline and reads up to ReadyForQuery. The last rows stay with the branch for its Done.
func (x *relay) run() {
	t, job, backend := x.t, &x.Job, x.backend
	// A rollback lets go of tables, whose updates selectKeys then no longer counts.
	if job.Begin != core.Continue || job.End == core.Undo || x.Request != nil && x.Request.Rewinds() {
		x.keptKeys = 0
	}
	interruptible := job.Statements != nil || job.Settle
	if interruptible || x.head != nil {
		t.mu.Lock()
		x.job.executing, x.job.pid, t.byPID[backend.PID()] = backend, backend.PID(), x.branch
		if x.head != nil {
			x.pumped, x.pumpWake = make(chan struct{}), make(bell, 1)
		}
		t.mu.Unlock()
	}
	if x.head != nil {
		go x.pump(backend, x.head, backend.Detach(), x.pumped)
	} else {
		backend.Send()
	}
	backend.SetGate(x)
	x.read()
	backend.SetGate(nil)
	x.Leave()
	if x.pumped != nil {
		x.stopPump()
		<-x.pumped
	}
	if interruptible {
		// No signal may follow the backend to its next user.
		t.mu.Lock()
		x.job.executing = nil
		t.mu.Unlock()
	}
	commits := job.End == core.Prepare || job.End == core.Commit || job.End == core.CommitPrepared
	if commits && backend.Broken() && !x.Result.Ended && !x.stopped {
		x.Result.Failure = core.Unknown()
	}
}

func (x *relay) read() {
	for granted := false; ; {
		// PostgreSQL flushes for each notice. That of a lock must not have rows judged before the locks are listed.
		if !granted && x.due() {
			x.backend.Push()
			x.flush()
			x.Leave()
		}
		m, err := x.replies.Next()
		if err != nil {
			if x.Result.Failure == nil {
				x.lookForCrash(err)
			}
			x.failWith(classify(err))
			return
		}
		current := ignored
		if x.at < len(x.steps) {
			current = x.steps[x.at]
		}
		granted = m.Type() == 'N' && x.noteGrant(m)
		switch kind := m.Type(); {
		case granted:
		case kind == 'Z':
			return
		case kind == 'E':
			x.failed(current, sqlerr.Decode(m.Body()))
		case callback.IsReport(m):
			x.refuseCall(m)
		case current >= 0:
			x.users(int(current), m)
		case kind == 'D':
			x.ownRow(current, m)
		case kind == 'C':
			x.ownCompleted(current, m)
		}
	}
}

func (x *relay) gathered() int { return len(x.rows.bytes) + len(x.largeMessage) }

// due reports whether the gathered rows should be sent before reading on.
func (x *relay) due() bool {
	gathered := x.gathered()
	if gathered == 0 || x.Job.Statements == nil {
		return false
	}
	return gathered >= rowsPerFrame || !x.replies.Buffered() && (x.Result.Outputs > 0 || x.Request.Flags.Has(shardwire.Prompt))
}

// users handles a message of the user's statement at a position.
func (x *relay) users(position int, m pgwire.Message) {
	s := &x.Job.Statements[position]
	switch m.Type() {
	case 'C', 'I':
		if f := x.keptLock(); f != nil {
			x.failWith(f)
			x.at = len(x.steps)
			return
		}
		if bytes.HasSuffix(m, []byte(" 0\x00")) {
			x.Result.Empty = append(x.Result.Empty, position)
		}
		x.countUpdate(s, m)
		x.at++
		x.Result.Completed = position + 1
	case 'T', 'n':
		if s.Options&shardwire.Describe != 0 {
			x.at++
		}
	case 'D', 'd', 't', 'H', 'c', shardwire.CallbackType, shardwire.PostType:
	case 'N':
		if isFarewell(m) { // rows that wait for a proof would keep any blame from the gateway
			x.dropping = true
			x.rows.free()
			return
		}
		// Debugging settings could print the token among a statement's parameters.
		if s.Options&shardwire.Privileged != 0 {
			notice := sqlerr.Decode(m.Body())
			if s.Options&shardwire.Heard == 0 || !slices.Contains([]string{"INFO", "NOTICE", "WARNING"}, notice.SeverityUnlocalized) {
				return
			}
			notice.Where = ""
			m = sqlerr.Append(nil, notice)
			m[0] = 'N'
		}
	case 'G':
		if s.Options&shardwire.CopiesIn == 0 {
			x.failWith(core.ProtocolError("COPY FROM STDIN was not announced"))
			x.backend.Close()
		}
		return
	case '2':
		if position == x.Job.Watched {
			x.bound()
		}
		return
	default:
		return
	}
	switch {
	case x.dropping:
		return
	case x.backend.Yields(m):
		x.largeMessage = m
		x.share.lapseIn(shareTime)
	default:
		x.rows.add(m)
	}
	x.Result.Outputs = position + 1
}

func (x *relay) bound() {
	t := x.t
	t.mu.Lock()
	defer t.unlock()
	x.job.bound = true
	t.step(&core.Event{Kind: core.Bound, Branch: &x.Branch})
}

func (x *relay) ownRow(current step, m pgwire.Message) {
	result := &x.Result
	first, second, _, _ := fourValues(m)
	switch {
	case current == givesLocks:
		if result.Locks == nil {
			result.Locks = new(commit.Locks)
		}
		noteLock(result, m)
	case current == givesKeys:
		noteKeys(result, m, x.t.config.Shard, x.keptKeys)
	case current == givesTableLocks:
		result.TableLocks = append(result.TableLocks, tableLock(first, second))
	case len(first) != 8:
	case current == givesDrawn:
		result.Drawn = max(result.Drawn, wal.PageLSN(first))
	case current == givesXid:
		result.Xid = binary.BigEndian.Uint64(first)
	case current == givesFlushed || current == givesLogged:
		result.LSN = wal.LSN(binary.BigEndian.Uint64(first))
		if result.Flushed = current == givesFlushed; result.Flushed {
			x.t.Log.Flushed(result.LSN)
		}
		if second != nil {
			result.Mark, _ = snapshot.DecodeMark(second) // without one, another is taken
		}
	}
}

func (x *relay) ownCompleted(current step, m pgwire.Message) {
	x.at++
	if current != ends {
		return
	}
	// In a transaction that has failed, COMMIT and PREPARE roll back.
	rolledBack := bytes.Equal(m.Body(), []byte("ROLLBACK\x00"))
	if x.Result.Ended = !rolledBack || x.Job.End == core.Rollback || x.Job.End == core.Undo; !x.Result.Ended {
		x.stopped = true
		x.failWith(core.ProtocolError("the branch has failed"))
	}
}

func (x *relay) failed(current step, e *sqlerr.Error) {
	x.stopped = x.stopped || e.SeverityUnlocalized == "ERROR" || x.at < slices.Index(x.steps, ends)
	e.Where = withoutLockWrapper(e.Where)
	x.blameRoom(current, e)
	if current == endsAudit {
		x.failAudited(e)
	}
	f := classify(e)
	if x.t.ShowsCut(x.t.ctx, e.File, e.Message) {
		f = damaged(e)
	}
	if current >= 0 {
		s := &x.Job.Statements[current]
		if s.Options&shardwire.Privileged != 0 {
			e.Where = ""
		}
		if f.Kind == shardwire.Conflict {
			f.Row = s.Turn()
		}
		x.Result.Outputs = int(current) + 1
	} else if x.Job.End == core.Commit || x.Job.End == core.Prepare && current == ends || x.Job.Relock != nil {
		f = commitFailure(e, f)
	}
	if x.Result.Failure == nil {
		x.Result.Failure = f
	}
	if lostStatement(e) || x.Job.End == core.Rollback && current == ends {
		x.backend.Close()
	} else if x.pumped != nil {
		x.stopPump()
	}
}

// failWith drops the rows not yet sent.
func (x *relay) failWith(f *core.Failure) {
	if x.Result.Failure == nil {
		x.Result.Failure = f
	}
	if x.Job.Statements != nil {
		x.dropping = true
		x.rows.free()
	}
}

// flush sends the gathered rows, once there is credit and the core lets them go. PostgreSQL waits in turn, as its socket fills.
func (x *relay) flush() {
	t := x.t
	if x.Job.Draws && x.locateDraws() != nil {
		x.failWith(lostConnection())
		return
	}
	t.mu.Lock()
	if x.Result.Outputs > 0 {
		x.endImport(false)
	}
	for !x.mayStream() && !x.job.interrupted {
		x.pause()
	}
	x.job.awaitsVerdict, x.job.passed = !x.job.interrupted, false
	if x.job.awaitsVerdict {
		t.step(&core.Event{Kind: core.Produced, Branch: &x.Branch})
	}
	for x.job.awaitsVerdict && !x.closed {
		x.pause()
	}
	passed := x.job.passed
	x.credit -= x.gathered()
	t.unlock()
	if !passed {
		x.failWith(core.Cancellation())
		return
	}
	x.sendRows()
}
