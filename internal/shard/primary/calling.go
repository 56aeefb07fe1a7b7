package primary

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/callback"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// replies is where a relay reads: a backend, or its callback.Line.
type replies interface {
	Next() (pgwire.Message, error)
	Buffered() bool
}

// involvesCalls reports whether the Job's backend is in a call, or may come to be.
func (b *branch) involvesCalls() bool {
	for i := range b.Job.Statements {
		if needsLine(&b.Job.Statements[i]) {
			return true
		}
	}
	return b.line.Waiting()
}

func needsLine(s *shardwire.Statement) bool {
	return s.Nesting != nil && (s.MayCall() || s.Nesting.Foreign)
}

// callingJob runs such a Job piece by piece, since what a waiting backend has been sent would run only after its statement.
type callingJob struct{ relay }

func (b *branch) runCallingJob() {
	j := callingJob{relay{pipeline: pipeline{branch: b}}}
	if !b.line.Waiting() {
		b.line = callback.NewLine(b.backend, b.t.orders)
	}
	if b.Request.Times.Transaction != 0 {
		b.clock = string(clockOf(b.Request))
	}
	j.piece(j.begin)
	for i := range b.Job.Statements {
		j.piece(func() *core.Failure { return j.statement(i) })
		j.piece(j.auditStopped)
	}
	j.piece(j.end)
	// A signal may yet fail the waiting statement, so the gateway must not count on it.
	if b.line.Waiting() && b.Result.Failure == nil {
		if f := b.interruption(); f != nil {
			j.failWith(f)
		}
	}
}

// piece runs one, unless an earlier one has failed.
func (j *callingJob) piece(run func() *core.Failure) {
	if j.Result.Failure != nil {
		return
	}
	if f := run(); f != nil {
		j.failWith(f)
		if len(j.steps) > 0 && !j.line.Waiting() {
			j.backend.Close() // it has half a pipeline
		}
	}
}

// exchange reads the replies to all that has been queued or ordered.
func (j *callingJob) exchange(from replies) {
	j.replies = from
	j.run()
	j.steps, j.at = j.steps[:0], 0
}

func (j *callingJob) sync(from replies) {
	j.backend.QueueSync()
	j.exchange(from)
}

func (j *callingJob) begin() *core.Failure {
	switch {
	case !j.line.Waiting():
		return j.queueBegin()
	case j.Job.Begin != core.Continue || j.Job.Settle || j.Job.Relock != nil || j.Job.End > core.Undo:
		return core.ProtocolError("the branch has a statement that waits for its call")
	case j.Job.Savepoint != 0 && j.Job.End != core.Undo:
		j.line.Save(undoPoint(j.Job.Savepoint))
		j.skip(1)
	}
	return nil
}

func undoPoint(n int) string { return "undo" + strconv.Itoa(n) }

func (j *callingJob) statement(i int) *core.Failure {
	s := &j.Job.Statements[i]
	if name, rewinds := strings.CutPrefix(s.SQL, "ROLLBACK TO "); rewinds {
		if err := j.line.Unwind(name); err != nil {
			return classify(err)
		}
	}
	if !j.line.Waiting() {
		return j.send(i, s)
	}
	if j.claim = j.beginAudit(s); j.claim != nil {
		if j.exchange(j.line); j.Result.Failure != nil {
			return nil
		}
	}
	if err := j.order(i, s); err != nil {
		return classify(err)
	}
	j.steps = append(j.steps, step(i))
	j.exchange(j.line)
	return nil
}

// auditStopped follows a statement that has ended, or come to a call.
func (j *callingJob) auditStopped() *core.Failure {
	if j.endAudit(j.claim); j.claim != nil && j.line.Waiting() {
		j.exchange(j.line)
	}
	j.claim = nil
	return nil
}

// send is for a backend that is not waiting. An ordinary statement stays queued for what follows.
func (j *callingJob) send(i int, s *shardwire.Statement) *core.Failure {
	if s.Resumes() {
		return core.ProtocolError("no statement waits for this reply")
	}
	if f := j.queueStatements(i, i+1); f != nil || !needsLine(s) {
		return f
	}
	j.sync(j.line)
	return nil
}

// queueWithLine is queueStatement for one that needsLine.
func (p *pipeline) queueWithLine(position int, s *shardwire.Statement) *core.Failure {
	backend, n := p.backend, s.Nesting
	// The steps that it may come to run can draw, and nothing can be put before them then.
	c := conduct(s)
	c.NoCode, c.Draws = false, c.Draws || n.MayCall
	p.skip(backend.Admit(c))
	if n.Foreign {
		p.noteStep()
		p.queuePrivileged(callback.AttendSQL)
		p.steps = append(p.steps, step(position))
		if err := p.line.Host(p.withinRoom(position, s), p.context()); err != nil {
			return classify(err)
		}
		return nil
	}
	backend.QueueOwn(callback.AllowSQL, []byte(pick(n.Cued, "\x01", "\x00")), []byte{0, 0, 0, byte(n.Posting)}, p.t.token)
	p.skip(1)
	before := len(p.steps)
	if f := p.queueExecution(position, s); f != nil {
		return f
	}
	if n.Copies {
		backend.QueueCopyInput(n.Input)
	}
	p.queuePrivileged(callback.EndSQL)
	p.line.Expect(before)
	return nil
}

// order gives a waiting backend a statement.
func (j *callingJob) order(i int, s *shardwire.Statement) error {
	verb, name, _ := strings.Cut(s.SQL, " ")
	switch {
	case s.Resumes():
		if i == j.Job.Watched {
			j.bound()
		}
		return j.line.Resume(s.Nesting.Reply, j.context())
	case verb == "SAVEPOINT", s.Options&shardwire.Rewinds != 0:
		j.line.Save(strings.TrimPrefix(name, "TO "))
		return nil
	case verb == "RELEASE":
		return j.line.Release(name)
	}
	j.noteStep()
	j.backend.Record(conduct(s))
	return j.line.Run(s, j.context())
}

// noteStep is for a statement that is never bound, since PL/pgSQL runs it.
func (b *branch) noteStep() {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	b.job.isStep = true
}

func (b *branch) context() callback.Context {
	return callback.Context{Role: b.Request.Role, Settings: b.Request.Settings, Clock: b.clock, Token: b.t.token}
}

// orderOwn is own for a waiting backend. Its parameters are bytea.
func (p *pipeline) orderOwn(sql string, params [][]byte) {
	allBinary := pgwire.AppendFormat(nil, true)
	s := shardwire.Statement{SQL: sql, ParamTypes: slices.Repeat([]uint32{pgtype.ByteaOID}, len(params))}
	s.Bind = pgwire.AppendFormats(pgwire.AppendValues(pgwire.AppendFormats(nil, allBinary), params), allBinary)
	_ = p.line.Run(&s, p.context()) // it takes any such query
}

func (j *callingJob) end() *core.Failure {
	job := &j.Job
	if job.End == core.Rollback || job.End == core.Undo {
		if err := j.line.Unwind(pick(job.End == core.Undo, undoPoint(job.Savepoint), "")); err != nil {
			return classify(err)
		}
	}
	if !j.line.Waiting() {
		j.queueEnd()
		j.sync(j.backend)
		return nil
	}
	if job.End == core.Undo {
		j.line.Save(undoPoint(job.Savepoint))
		j.steps = append(j.steps, ends)
	} else if job.Statements == nil {
		j.own(ignored, "SELECT") // only a reply shows that the backend lives
	}
	j.queueFindings()
	j.exchange(j.line)
	j.Result.Xid = j.line.Xid()
	return nil
}

// refuseCall answers the call of a statement that was not planned to make any.
func (x *relay) refuseCall(report pgwire.Message) {
	line := callback.NewLine(x.backend, x.t.orders)
	x.replies = line
	if err := line.Refuse(report); err != nil {
		x.failWith(classify(err))
	}
}

func (t *term) openOrders() (err error) {
	t.orders, err = callback.OpenOrders(t.ctx, t.DataDir)
	return err
}
