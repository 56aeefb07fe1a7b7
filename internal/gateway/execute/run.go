package execute

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/loan"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// maxBatchParts ends a batch, so that a long pipeline's early results need not wait for its late statements.
	maxBatchParts = 1024
	// bulkResult is the size from which a result counts as an export.
	bulkResult = 4 << 20
	// largeResult is the size from which it is admitted apart from short transactions.
	largeResult = 256 << 10
)

// Run gives the results of consecutive statements, in order.
//
// Statements go out in batches. A batch ends before a statement that needs an
// answer first, such as its description, and after one that takes several steps.
type Run struct {
	x          *Executor
	session    *Env
	env        Env
	statements []Statement
	commit     bool
	// unsent is the index of the first statement that is in no batch yet.
	unsent int
	err    error

	batch answers
	parts []txn.Statement
	flags shardwire.Flags
	// checksKeys says that a table with a foreign key has been written.
	checksKeys bool
	// keyWrites is set if the batch's one statement may change a global key.
	keyWrites *keyWrites
	// owners is the shard of each row of the batch's last step, if those have an order.
	owners []int
	// times is set once a statement of the batch may ask a shard for the time.
	times shardwire.Times
	// planning is among the options of each part of the query that was added last.
	planning shardwire.Options
	// later is for txn.Batch.Later.
	later []txn.Statement
	jobs  []job
	// current is the index in jobs of the one being read.
	current int
	// loan, if not nil, is for the batch's one statement.
	loan *loan.Loan
	// gathered is this Run's share of Executor.gathered.
	gathered int64
	scratch  scratch

	// ahead has the statements that lookAhead has tried, with their first step's rows if that went well.
	ahead map[*Statement]*execution

	// The rest is scratch space. Parts point into hashes.
	params  params
	hashes  []uint64
	targets []target
	out     []byte
}

// job is one statement of the batch.
type job struct {
	statement *Statement
	// shape is nil if the statement needed no description.
	shape *shape
	// from is the index of the statement's first part.
	from int
	// result combines the parts. It is nil if there is one, whose messages pass as they are.
	result result
	// rewritten says that the shards do not run the client's text.
	rewritten bool
	// changed says that an earlier step has had an effect, so the statement cannot just be planned again.
	changed bool
	// acted says the same of its preludes, after which its steps may still start over.
	acted bool
	// continues says that result sends further batches.
	continues bool
	// numbered says that its serial values have been drawn already.
	numbered bool
	// locksAhead says that the statement pauses, and yet locks all its rows at once.
	locksAhead bool
	// describes says that the RowDescription is still to be given.
	describes bool
	// first holds the first messages while the RowDescription goes before them.
	first []byte
	ended bool
	size  int
}

// result is a statement's messages.
type result interface {
	// Next returns whole messages, valid until the next call, or nil after the last.
	Next() ([]byte, error)
	// appendTag appends the CommandComplete, once Next has returned nil.
	appendTag(b []byte) []byte
}

// Start sends the first statements. With commit, the caller must call Txn.Commit if they all
// succeed, and the commit may travel with them. The statements must not change until Close.
func (x *Executor) Start(env *Env, statements []Statement, commit bool) *Run {
	r, _ := x.runs.Get().(*Run)
	if r == nil {
		r = &Run{x: x}
	}
	r.session, r.env, r.statements, r.commit, r.unsent = env, *env, statements, commit, 0
	r.err = r.nextBatch()
	return r
}

// Err returns the error that Next would, if it is known already.
func (r *Run) Err() error { return r.err }

// Next returns whole messages of the current statement, valid until the next call or Close.
// If last, they are its CommandComplete alone, and Next goes on to the next statement.
// An error belongs to the current statement, and ends the Run.
func (r *Run) Next() (messages []byte, last bool, err error) {
	if r.err == nil && r.current == len(r.jobs) {
		r.err = r.nextBatch()
	}
	if r.err != nil {
		return nil, false, r.err
	}
	j := &r.jobs[r.current]
	if messages, r.err = r.read(j); r.err != nil {
		if isSampled(j.statement.Plan) && hasPosition(r.err) {
			r.err = r.x.relocate(&r.env, j.statement.Plan, r.err)
		} else {
			r.err = r.checkDenial(j, j.explain(r.err))
		}
		return nil, false, r.err
	}
	// A large result is noted before its end, which a stalled reader may never reach.
	if large := j.size >= largeResult; j.shape != nil && (large || messages == nil) && j.shape.large.Load() != large {
		j.shape.large.Store(large)
	}
	if messages != nil {
		return messages, false, nil
	}
	r.current++
	if j.shape != nil && j.shape.bulky.Load() != (j.size >= bulkResult) {
		j.shape.bulky.Store(j.size >= bulkResult)
	}
	if j.result == nil {
		return r.batch.Tag(j.from), true, nil
	}
	r.out = j.result.appendTag(r.out[:0])
	return r.out, true, nil
}

func (r *Run) read(j *job) (messages []byte, err error) {
	switch {
	case j.first != nil || j.ended:
		messages, j.first = j.first, nil
		return messages, nil
	case j.result == nil:
		messages, err = r.batch.Next(j.from)
	default:
		messages, err = j.result.Next()
	}
	j.size, j.ended = j.size+len(messages), messages == nil
	// The description waits for the first answer, which may say that it is stale.
	if j.describes && err == nil {
		j.first, j.describes = messages, false
		err = r.params.parse(j.statement.Bind)
		r.out = pgwire.AppendDescription(r.out[:0], j.shape.Row, r.params.resultFormats)
		return r.out, err
	}
	return messages, err
}

// explain fits an error to the statement that the client sent.
func (j *job) explain(err error) error {
	if (j.changed || j.acted) && errors.Is(err, txn.ErrStaleSchema) {
		return txn.RestartOutdated()
	}
	if lostFile(err) {
		return txn.Restart(sqlerr.From(err).Message)
	}
	if j.rewritten {
		return withoutPosition(err)
	}
	return err
}

func withoutPosition(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Position != 0 {
		e.Position = 0
	}
	return err
}

// nextBatch sends as many statements as can go together.
func (r *Run) nextBatch() error {
	if r.unsent == len(r.statements) {
		return errors.New("read past the last statement")
	}
	if err := r.endBatch(); err != nil {
		return err
	}
	if err := r.lend(); err != nil {
		return err
	}
	r.clear()
	pauses, continues := false, false
	for r.unsent < len(r.statements) && len(r.parts) < maxBatchParts && !continues && !pauses && r.keyWrites == nil {
		n := len(r.jobs)
		if n > 0 && (r.loan != nil || r.mayNeedLoan(&r.statements[r.unsent])) {
			break
		}
		r.jobs = append(r.jobs, job{statement: &r.statements[r.unsent], from: len(r.parts)})
		j := &r.jobs[n]
		added, err := r.add(j, n == 0)
		if err != nil && n == 0 {
			return r.checkDenial(j, j.explain(err))
		}
		// A later statement's error will come again, after the results before it.
		if err != nil || !added || r.overtakes() {
			r.parts, r.jobs = r.parts[:j.from], slices.Delete(r.jobs, n, n+1)
			break
		}
		r.unsent++
		pauses, continues = j.statement.Pauses && r.keyWrites == nil, j.continues
	}
	if len(r.parts) == 0 {
		return nil
	}
	return r.jobs[0].explain(r.send(txn.Batch{More: continues, Pauses: pauses, Commit: r.commitsNext() && !continues && !pauses}))
}

// commitsNext reports whether the commit follows the statements sent so far.
func (r *Run) commitsNext() bool { return r.commit && r.unsent == len(r.statements) }

func (r *Run) clear() {
	if r.keyWrites != nil {
		r.keyWrites.result.drop()
		r.keyWrites, r.env.txn = nil, r.session.txn
	}
	clear(r.jobs)
	r.jobs, r.current, r.hashes, r.times = r.jobs[:0], 0, r.hashes[:0], shardwire.Times{}
	if r.gathered != 0 {
		r.release(0)
	}
	r.scratch.free()
}

// add appends a statement's parts to the batch. It returns false if the statement must start a batch of its own.
func (r *Run) add(j *job, first bool) (added bool, err error) {
	s := j.statement
	if s.Plan.RecallsShared() {
		return false, plan.ErrRecalls
	}
	if q, ok := s.Plan.Statement.(*plan.Query); ok && q.AsksPosition {
		if _, err := r.env.Host.View(plan.FeedPosition, ""); err != nil { // which is then among the session's values
			return false, err
		}
	}
	if s.Plan.AsksTime() {
		r.times = r.env.Times(r.times.Session != "" || s.Plan.AsksSession())
	}
	r.planning = 0
	r.allowCalls(first && s.Plan.Calls())
	var query *plan.Query
	switch statement := s.Plan.Statement.(type) {
	case *plan.Query:
		query = statement
	case *plan.Explain:
		if !first {
			return false, nil
		}
		return true, r.addExplain(j, statement)
	case *plan.CopyIn:
		if !first {
			return false, nil
		}
		return true, r.addCopyIn(j, statement)
	default:
		return false, sqlerr.New(sqlerr.CodeInternal, "%T does not run on shards", statement)
	}
	if first && query.Modifies {
		r.env.txn.BeginWrite()
	}
	if ready, err := r.bind(j, first); !ready || err != nil {
		return false, err
	}
	if err := cmp.Or(r.checkUnchanged(query.Reached...), r.checkBodies(query.Access.Code != shardwire.NoCode)); err != nil {
		return false, err
	}
	if query.TriggersFirst && first {
		if err := r.x.fireTriggers(r.session); err != nil {
			return false, err
		}
	}
	r.planning = r.planningOf(s, query)
	far := query.FarPlan(nil)
	if far == nil || r.whole(query) != nil {
		if added, err = r.addQuery(j, s.Plan, query, first); err == nil || j.changed {
			return added, err
		}
		if far = query.FarPlan(err); far == nil {
			return false, err
		}
	}
	return r.addInstead(j, far, first)
}

// addInstead begins a job again with another plan of its statement.
func (r *Run) addInstead(j *job, p *plan.Plan, first bool) (added bool, err error) {
	*j = job{statement: new(*j.statement), from: j.from}
	j.statement.Plan = p
	return r.add(j, first)
}

// bind reads a statement's parameters into r.params. It returns false if it
// needs a description, and the statement is not the first of its batch.
func (r *Run) bind(j *job, first bool) (ready bool, err error) {
	s := j.statement
	if err := r.params.parse(s.Bind); err != nil {
		return false, err
	}
	if len(r.params.values) < s.Plan.Params {
		return false, sqlerr.New("42P02", "there is no parameter $%d", s.Plan.Params)
	}
	r.params.types, r.params.keyTypes = s.ParamTypes, s.ParamTypes
	if j.shape = knownShape(s.Plan, r.env.Catalog, s.ParamTypes); j.shape == nil {
		// An untyped parameter takes its type from its first use, which need not be the key.
		untyped := len(s.ParamTypes) < s.Plan.Params || slices.Contains(s.ParamTypes, 0)
		if !untyped && !s.Plan.NeedsAnalysis() && !s.RowDescription && len(r.params.resultFormats) == 0 {
			return true, nil
		}
	}
	return r.needShape(j, first)
}

func (r *Run) needShape(j *job, first bool) (ready bool, err error) {
	if j.shape == nil {
		if !first {
			return false, nil
		}
		if j.shape, err = r.x.shape(&r.env, j.statement.Plan, j.statement.ParamTypes); err != nil {
			return false, err
		}
	}
	r.params.types, r.params.keyTypes = j.shape.ParamTypes, j.shape.keyTypes
	j.describes = j.statement.RowDescription && j.shape.Row != nil
	return true, nil
}

// checkUnchanged restarts the transaction if its snapshot may be older than a relation's definition or storage.
func (r *Run) checkUnchanged(relations ...uint32) error {
	if r.env.First == nil || r.env.First == r.env.Catalog {
		return nil
	}
	if changed := r.env.Catalog.ChangedSince(r.env.First, relations); changed != nil {
		return txn.Restart(changed.QualifiedName() + " has changed since the transaction began")
	}
	return nil
}

// checkBodies keeps shards from running code that does not fit the catalog. DDL and upgrades leave none, unless another program made them.
func (r *Run) checkBodies(runsCode bool) error {
	f := r.env.Catalog.StaleBody
	if f == nil || !runsCode {
		return nil
	}
	e := sqlerr.New("55000", "stored code cannot run, because the shards' body of %s does not fit the schema", f.Name)
	e.Hint = "Any change of the schema writes it anew, such as COMMENT ON SCHEMA."
	return e
}

// Buffer fetches the current statement's whole result, so that it stays readable after the commit.
func (r *Run) Buffer() error {
	if r.err == nil && r.batch != nil {
		r.err = r.batch.Buffer()
	}
	return r.err
}

// Arrived reports whether the rest of the current statement's result has come from the shards, without an error.
func (r *Run) Arrived() bool {
	return r.err == nil && r.batch != nil && !r.jobs[r.current].continues && r.batch.Arrived()
}

// Close discards what is unread, and ends the use of r. It returns the error of an unread statement that writes.
func (r *Run) Close() error {
	err := r.endBatch()
	if r.loan != nil {
		err = cmp.Or(err, r.reclaim(cmp.Or(r.err, err)))
	}
	r.clear()
	clear(r.params.values[:cap(r.params.values)])
	r.params = params{values: r.params.values[:0]}
	r.session, r.env, r.statements, r.ahead = nil, Env{}, nil, nil
	r.x.runs.Put(r)
	return err
}
