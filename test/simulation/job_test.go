package simulation

import (
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// job is a core.Job under way. It fills in the Result as package primary would.
type job struct {
	*task
	// executing says that its statements may be interrupted and inspected.
	executing, interrupted bool
	bound, hasSnapshot     bool
	wants                  *lock
	// awaitsVerdict is set from Produced until Pass or Drop.
	awaitsVerdict, passed, dropping bool
}

func lostConnection() *core.Failure {
	return core.Restart(shardwire.Unavailable, "the shard lost its connection to PostgreSQL")
}

// work lets time pass between two of PostgreSQL's steps.
func (b *branch) work() { b.job.sleep(b.about(b.shape.work)) }

func (b *branch) flush() {
	lsn := b.db.lsn()
	b.job.sleep(b.about(b.shape.disk))
	b.db.flushed = max(b.db.flushed, lsn)
}

// disturbance returns why the backend stops now, if it does.
func (b *branch) disturbance() *core.Failure {
	switch {
	case b.killed:
		return lostConnection()
	case b.job.interrupted && b.job.executing:
		return core.Cancellation()
	}
	return nil
}

func (b *branch) runJob(*task) {
	job, result := &b.Job, &b.Result
	b.work()
	switch job.Begin {
	case core.BeginOwn:
		b.runOwn()
	case core.BeginShared:
		b.runShared()
	default:
		b.runPipeline()
	}
	b.work()
	b.job = nil
	if b.killed {
		b.dropWork()
	}
	// A backend that dies after its last reply is found out only by the next Job.
	if b.killed && (b.backend == nil || b.noticed) {
		b.backend, b.killed, b.noticed = nil, false, false
	}
	result.Open, result.Gathered = b.backend != nil, len(b.rows)
	b.logResult()
	b.report(core.Event{Kind: core.Ran})
}

func (b *branch) begin() {
	b.endXact()
	b.backend = &backend{xact: b.db.begin(b), repeatable: b.Job.Begin == core.BeginImported || b.Job.Begin == core.BeginPostponed}
	if b.Job.Begin == core.BeginImported {
		b.backend.snapshot = b.importView(b.Job.View)
	}
}

// importView fails the schedule where PostgreSQL would destroy a running transaction's rows.
func (b *branch) importView(view snapshot.View) shows {
	for _, x := range b.db.active {
		if x.xid != 0 && view.Shows(x.xid) {
			b.broke(builtSnapshot, "shard %d imported a snapshot that shows xid %d as finished", b.shard, x.xid)
		}
	}
	if view.Shows(b.db.lastXid + 1) {
		b.broke(builtSnapshot, "shard %d imported a snapshot that shows a future xid as finished", b.shard)
	}
	return func(x *xact) bool { return x.committed != 0 && view.Shows(x.xid) }
}

// runShared is a read in a lane, which hands back whatever does not simply succeed.
func (b *branch) runShared() {
	b.begin()
	b.job.executing = true
	b.Result.Again = b.runStatement(0) != nil || b.chance(0.05)
	b.work()
	b.endXact()
	b.backend = nil
	if b.Result.Again {
		b.rows, b.Result.Outputs, b.Result.Empty = nil, 0, nil
	}
}

func (b *branch) runPipeline() {
	job, result := &b.Job, &b.Result
	if job.AfterLocks && b.backend != nil {
		if len(b.backend.savepoints) > 0 || b.backend.snapshot != nil {
			b.broke(protocol, "a snapshot is imported under a savepoint, or after a query")
		}
		b.backend.snapshot = b.importView(job.View)
	} else if job.KeepsAdvisory && b.backend != nil {
		b.backend.repeatable, b.backend.snapshot, b.backend.savepoints = true, b.importView(job.View), nil
	} else if job.Begin != core.Continue {
		b.begin()
	}
	if b.backend == nil {
		b.broke(protocol, "a Job goes on in a transaction that has ended")
		return
	}
	f := b.runStatements()
	b.job.executing = false
	if f == nil {
		b.work()
		f = b.runEnd()
	}
	b.noticed = b.killed && f != nil
	if b.noticed && f.Kind != shardwire.Unknown {
		f = lostConnection()
	}
	if f != nil && b.backend != nil {
		b.abort()
	}
	if f != nil && b.killed && (job.End == core.Prepare || job.End == core.Commit) && b.chance(0.5) {
		f = core.Unknown()
	}
	if result.Failure == nil {
		result.Failure = f
	}
	if job.Statements != nil && b.chance(b.shape.streaming) {
		b.produce()
	}
}

func (b *branch) runStatements() *core.Failure {
	job, result := &b.Job, &b.Result
	b.job.executing = job.Statements != nil || job.Settle
	if job.Savepoint != 0 && job.End != core.Undo && !b.killed {
		b.control("SAVEPOINT undo" + strconv.Itoa(job.Savepoint))
	}
	for i := range job.Statements {
		if f := b.runStatement(i); f != nil {
			if f.Kind == shardwire.Conflict {
				f.Row = job.Statements[i].Turn()
			}
			result.Outputs = i + 1
			return f
		}
		result.Completed = i + 1
		if b.chance(b.shape.streaming) {
			b.produce()
		}
	}
	return nil
}

// runStatement adds a statement's result to the rows, as its number in the history.
func (b *branch) runStatement(position int) (f *core.Failure) {
	s, r := &b.Job.Statements[position], &result{by: b.tries[b.Request.Attempt], planned: b.Request.Schema}
	bound := func() {
		if position == b.Job.Watched {
			j := b.job
			b.after(&b.process, b.about(b.shape.wakeUp), func() { b.noteBound(j) })
		}
	}
	b.job.hasSnapshot = false
	switch f = b.disturbance(); {
	case f != nil:
	case b.backend.failed && s.Options&shardwire.Rewinds == 0:
		f = sqlFailure("25P02", "current transaction is aborted")
	case len(s.Bind) > 0:
		r.op = b.opOf(s)
		if f = b.execute(r, bound); f == nil {
			b.noteTrial(r, s)
		}
	case s.SQL == "SELECT":
		b.takeSnapshot()
		bound()
	case s.Options&shardwire.Privileged != 0:
		f = b.spreadLocks(r, s.SQL)
	default:
		f = b.control(s.SQL)
	}
	if f != nil {
		return f
	}
	b.noteRan(r)
	if position == b.Job.Watched {
		b.noteBound(b.job)
	}
	if r.op != nil && r.empty() {
		b.Result.Empty = append(b.Result.Empty, position)
	}
	if !b.job.dropping {
		b.rows = appendResult(b.rows, b.register(r), r.op != nil && r.op.large)
		b.Result.Outputs = position + 1
	}
	return nil
}

func (b *branch) noteBound(j *job) {
	if b.job == j && j.executing && !j.bound {
		j.bound = true
		b.report(core.Event{Kind: core.Bound})
	}
}

// produce sends the rows so far, if the core lets them go.
func (b *branch) produce() {
	j := b.job
	if len(b.rows) == 0 {
		return
	}
	j.awaitsVerdict, j.passed = !j.interrupted, false
	if j.awaitsVerdict {
		b.report(core.Event{Kind: core.Produced})
	}
	j.await(func() bool { return !j.awaitsVerdict })
	if j.passed {
		b.stream.Send(b.rows)
	} else if j.dropping = true; b.Result.Failure == nil {
		b.Result.Failure = core.Cancellation()
	}
	b.rows = nil
}

func (b *branch) runEnd() *core.Failure {
	job, result, be := &b.Job, &b.Result, b.backend
	switch {
	case b.killed:
		return lostConnection()
	case be.failed && job.End != core.Rollback && job.End != core.Undo && !b.Request.Flags.Has(shardwire.Confirm):
		return sqlFailure("25P02", "current transaction is aborted")
	}
	if job.Relock != nil || job.WantsTableLocks {
		if f := b.runTableLocks(); f != nil {
			return f
		}
	}
	if job.WantsLocks {
		b.takeSnapshot()
		b.reportLocks()
	}
	if job.WantsXid {
		b.takeSnapshot()
		if job.End == core.Prepare {
			b.db.assign(be.xact)
		}
		result.Xid = be.xact.xid
	}
	switch job.End {
	case core.Stay:
		return nil
	case core.Rollback:
		b.endXact()
		b.backend = nil
	case core.Undo:
		if f := b.control("ROLLBACK TO undo" + strconv.Itoa(job.Savepoint)); f != nil {
			return f
		}
	case core.Prepare:
		b.db.prepare(be.xact, job.GID)
		b.backend = nil
		b.flush()
		result.LSN, result.Flushed = b.db.flushed, true
	case core.Commit:
		if f := b.record(); f != nil {
			return f
		}
		b.backend = nil
		b.commit(be.xact, !job.Unflushed)
	}
	if b.killed && job.End != core.Rollback && job.End != core.Undo {
		return core.Unknown()
	}
	result.Ended = true
	if job.WantsLSN {
		result.LSN = b.db.lsn()
	}
	return nil
}

// record writes the outcome row.
func (b *branch) record() *core.Failure {
	id := b.Request.Attempt
	outcome := &commit.Outcome{N: id.N, At: b.Job.At, Rows: slices.Clone(b.rows)}
	f := b.insert(new(result), &write{row: outcomeRow(id.ID), by: b.tries[id], outcome: outcome})
	if f != nil && f.Err.Code == duplicateKey {
		return core.Restart(shardwire.Fenced, "a lookup has reported this transaction as aborted")
	}
	return f
}

// commit makes x visible some time after its record is in the WAL, and takes the mark later still.
func (b *branch) commit(x *xact, flushes bool) {
	result := &b.Result
	b.db.logEnd(x, true)
	if flushes {
		b.flush()
	}
	b.db.end(x, true)
	b.work()
	result.Mark, result.LSN, result.Flushed = b.db.mark(), b.db.lsn(), flushes
	if flushes {
		result.LSN = b.db.flushed
	}
	if b.Job.ChangesSchema {
		result.Schema = b.db.schema(alterations)
	}
}

func (b *branch) runOwn() {
	job, result := &b.Job, &b.Result
	x := b.db.prepared(job.GID)
	switch {
	case job.End == core.ReadOutcome:
		result.Outcome = b.db.outcome(b.Question.Attempt.ID)
	case x == nil:
		b.broke(protocol, "shard %d finishes %v, which is not prepared", b.shard, job.GID.Attempt)
	case job.End == core.CommitPrepared:
		b.commit(x, true)
		result.Ended = true
	default:
		b.db.logEnd(x, false)
		b.flush()
		b.db.end(x, false)
		result.Ended = true
	}
}

func (b *branch) interrupt() {
	// PostgreSQL ignores a signal that comes between two messages.
	if j := b.job; j != nil && (j.wants != nil || b.chance(0.7)) {
		j.interrupted = true
		j.wake()
	}
}

// inspect asks PostgreSQL what the backend waits for. The answer is out of date when it comes.
func (b *branch) inspect() {
	const lanePatience = 50 * time.Millisecond
	j := b.job
	if j == nil || !j.executing {
		return
	}
	if b.Job.Begin == core.BeginShared {
		b.after(&b.process, lanePatience, func() {
			j.interrupted = true
			j.wake()
		})
		return
	}
	seen := &core.Inspection{WasBound: j.bound}
	b.spawn(&b.process, func(t *task) {
		t.sleep(b.about(b.shape.work))
		seen.HasSnapshot = j.hasSnapshot
		if j.wants != nil {
			seen.OnTable = j.wants.on == wholeTable(j.wants.on.table)
			for _, x := range b.db.blockers(b.backend.xact, *j.wants) {
				seen.Blocked, seen.ByPrepared = true, seen.ByPrepared || x.gid != nil
				if x.owner != nil {
					seen.Blockers = append(seen.Blockers, &x.owner.Branch)
					b.noteBlocked(x.owner)
				}
			}
		}
		t.sleep(b.about(b.shape.work))
		if b.job == j && j.executing {
			b.report(core.Event{Kind: core.Inspected, Inspection: seen})
		}
	})
}
