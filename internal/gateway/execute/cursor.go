package execute

import (
	"cmp"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// declared is the result of a query that is read in portions, and must not run ahead of them: it would lock rows that the client
// may never fetch, or its volatile functions would miss what is written meanwhile. So each shard keeps a cursor of PostgreSQL's own.
type declared struct {
	*execution
	name string
	last *plan.Step
	// left are the shards that may have more rows. Without a guide only the first is read.
	left  []txn.Statement
	guide *guide
	// window applies OFFSET and LIMIT to all shards' rows.
	window *window
	// fetch is the FETCH that is being read, if any, which asked for so many rows.
	fetch *combined
	asked int64
	// wanted is how many rows the client has asked for, beyond those of fetch.
	wanted int64
	// planned is the catalog that it began with.
	planned *catalog.Catalog
}

// streamFunc is a stream.
type streamFunc func() ([]byte, error)

func (f streamFunc) Next() ([]byte, error) { return f() }

// ErrLocksAhead refuses a query whose rows are read in portions, but can only be locked all at once.
var ErrLocksAhead = sqlerr.Unsupported("Fetch all rows at once, add a LIMIT, or name one shard key.",
	"this query would lock rows, or call a writing function for them, before they are fetched")

// needsCursor reports whether a statement may lock more rows than its first portion has.
func needsCursor(s *Statement, q *plan.Query) bool { return s.Pauses && q.Locking > s.Portion }

// rereadsLater reports whether a statement's volatile functions may have something new to see when a later portion is read.
func (r *Run) rereadsLater(s *Statement, q *plan.Query) bool {
	if !q.Rereads || !s.Pauses || s.Outlasts || q.Command != "SELECT" {
		return false
	}
	level, readOnly := r.env.Txn.Mode()
	return level == txn.ReadCommitted || level == txn.RepeatableRead && !readOnly
}

// canWait reports whether such a statement's last step can run as its rows are fetched. At READ COMMITTED
// it could share an earlier step's snapshot only by holding back others' commits, and by restarting if that takes long.
func (e *execution) canWait() bool {
	step := e.steps[len(e.steps)-1]
	return !step.Blind && !step.Distinct && step.Deal == nil && (step.Order == nil || step.Guide != nil) &&
		!slices.Contains(step.Args, plan.Arg{Source: plan.Token}) && (len(e.steps) == 1 || !e.run.env.Txn.ReadsCommitted())
}

// declareIfFew is declare, unless the earlier steps gather too much, for which there are other methods.
func (e *execution) declareIfFew(p *plan.Plan) (result, error) {
	r := e.run
	e.checksGuesses = true
	if rows, err := e.declare(); !e.overflowed {
		return rows, err
	}
	if err := r.endBatch(); err != nil {
		return nil, err
	}
	r.release(0)
	return (&execution{run: r, job: e.job, query: e.query, steps: e.steps}).startByAnyMethod(p)
}

// canDeclare reports whether the last step's rows can be taken one shard after another, and at any later time.
func (e *execution) canDeclare() bool {
	last := len(e.steps) - 1
	step := e.steps[last]
	// Earlier steps run to their end, so they may only gather rows for one shard to finish.
	gathers := !step.Route.All && step.Route.Keys == nil && step.Within == nil && step.Deal == nil && step.Fold == nil &&
		!slices.ContainsFunc(e.steps[:last], func(s *plan.Step) bool { return s.Effect != shardwire.Reads })
	// At READ COMMITTED, cursors on several shards share no snapshot, and would pass over a row that moves to another key.
	oneKey := !step.Route.All && len(step.Route.Keys) <= 1 && (step.Route.Keys == nil || !step.Route.Keys[0].Array)
	return (last == 0 || gathers) && !step.Copies && step.Order == nil && step.Limit == nil && step.Offset == nil && (oneKey || !e.run.env.Txn.ReadsCommitted())
}

func (e *execution) declare() (_ result, err error) {
	r, last := e.run, len(e.steps)-1
	c := &declared{execution: e, name: sqltext.Quote(rand.Text()), last: e.steps[last], planned: r.env.Catalog}
	for i := range last {
		if err := e.runEarlier(i); err != nil {
			return nil, err
		}
	}
	if c.window, err = newWindow(streamFunc(c.nextRows), &r.params, c.last.Offset, c.last.Limit); err != nil {
		return nil, err
	}
	e.job.continues = true
	if err := e.addCursor(c.name, c.last); err != nil {
		return nil, err
	}
	c.left = append(c.left, r.parts...)
	if c.last.Order != nil {
		if err := c.addGuide(); err != nil {
			return nil, err
		}
	}
	parts := &partSet{run: r, to: len(r.parts)}
	// PostgreSQL plans a cursor for a fast start, but a portal for all its rows. The plan decides which rows' functions run.
	forPortal := last == 0 && e.job.statement.Portion > 0
	if forPortal {
		if err := c.planFor("1"); err != nil {
			return nil, err
		}
	}
	if err := r.send(txn.Batch{}); err != nil {
		return nil, err
	}
	if err := e.each(parts.rows(false), func([][]byte) {}); err != nil {
		return nil, err
	}
	if err := r.endBatch(); err != nil || !forPortal {
		return c, err
	}
	return c, c.planFor(r.env.Settings.Get("cursor_tuple_fraction"))
}

// addCursor appends the parts that declare a cursor for a step, on the transaction's own backends.
func (e *execution) addCursor(name string, step *plan.Step) error {
	r, from := e.run, len(e.run.parts)
	e.prefix = "DECLARE " + name + " NO SCROLL CURSOR FOR "
	_, err := e.addStep(step, nil)
	for i := from; i < len(r.parts); i++ {
		r.parts[i].Options |= shardwire.Once
		r.parts[i].Effect = max(r.parts[i].Effect, shardwire.Writes)
	}
	return err
}

// planFor sets the fraction of their rows for which the cursor's shards plan cursors. An empty one is the default.
func (c *declared) planFor(fraction string) error {
	value := "DEFAULT"
	if fraction != "" {
		value = sqltext.Literal(fraction)
	}
	for _, s := range c.left {
		s.SQL, s.Bind, s.ParamTypes = "SET LOCAL cursor_tuple_fraction TO "+value, nil, nil
		if _, err := c.run.env.Ask(s.Shard, s.Statement); err != nil {
			return err
		}
	}
	return nil
}

func (c *declared) Next() ([]byte, error) {
	messages, err := c.window.Next()
	if messages == nil && err == nil {
		err = c.close()
	}
	return messages, err
}

// nextRows gives the rows before OFFSET and LIMIT are applied.
func (c *declared) nextRows() ([]byte, error) {
	for tries := 0; len(c.left) > 0; {
		messages, err := c.read()
		if errors.Is(err, txn.ErrStaleSchema) { // nothing was fetched
			c.fetch, c.wanted, c.asked, tries = nil, max(c.wanted, c.asked-c.window.skip), 0, tries+1
			if err = c.run.endBatch(); err == nil {
				err = c.run.env.Host.CatchUp(tries - 1)
			}
		}
		if messages != nil || err != nil {
			return messages, err
		}
	}
	return nil, nil
}

// read returns more of a FETCH's messages, or nil once it has ended.
func (c *declared) read() ([]byte, error) {
	if c.fetch == nil {
		if err := c.startFetch(); err != nil {
			return nil, err
		}
	}
	if messages, err := c.fetch.Next(); messages != nil || err != nil {
		return messages, err
	}
	got := c.fetch.parts.count
	c.wanted = max(c.wanted, c.asked-got-c.window.skip)
	c.fetch = nil
	if err := c.run.endBatch(); err != nil {
		return nil, err
	}
	if c.guide != nil {
		return nil, c.endGuided()
	}
	if got < c.asked {
		return nil, c.closeFirst(1)
	}
	return nil, nil
}

// close ends the cursors that are left. PostgreSQL would not let the transaction alter their tables.
func (c *declared) close() error {
	c.fetch = nil
	if err := c.run.endBatch(); err != nil {
		return err
	}
	return c.closeFirst(len(c.left))
}

func (c *declared) closeFirst(n int) error {
	if n == 0 {
		return nil
	}
	var parts []txn.Statement
	for _, s := range c.left[:n] {
		// Unlike this, a FETCH is not Blind: it follows each row to its latest version, and runs the query's functions.
		parts = append(parts, txn.Statement{Statement: onBranch("CLOSE " + c.name), Shard: s.Shard, Joined: parts != nil})
		if c.guide != nil {
			parts = append(parts, txn.Statement{Statement: onBranch("CLOSE " + c.guide.name), Shard: s.Shard, Joined: true})
		}
	}
	c.left = c.left[n:]
	run, err := c.run.env.Txn.Send(txn.Batch{Statements: parts})
	if err != nil {
		return err
	}
	return cmp.Or(run.Buffer(), run.Close())
}

// addFetch appends a FETCH from one of the shards that are left.
func (c *declared) addFetch(parts *partSet, shard int, name string, rows int64, results pgwire.Formats) {
	s := c.left[shard]
	s.SQL, s.Joined = "FETCH "+strconv.FormatInt(rows, 10)+" FROM "+name, parts.to > 0
	s.Bind, s.ParamTypes = encodeBind(nil, results)
	c.run.parts = append(c.run.parts, s)
	parts.to++
}

func (c *declared) startFetch() (err error) {
	if err := c.followSchema(); err != nil {
		return err
	}
	w := c.window
	c.asked, c.wanted = max(1, min(c.wanted, w.limit-w.given, math.MaxInt32)+min(w.skip, math.MaxInt32)), 0
	parts := c.newParts(nil)
	if c.guide != nil {
		err = c.addGuided(parts)
	} else {
		c.asked = min(c.asked, math.MaxInt32)
		c.addFetch(parts, 0, c.name, c.asked, c.run.params.resultFormats)
		c.fetch, err = c.finish(&plan.Step{}, parts)
	}
	if err != nil {
		return err
	}
	c.notices = nil
	return c.run.send(txn.Batch{Pauses: true})
}

// followSchema lets the cursor go on after DDL that has left its plan right.
func (c *declared) followSchema() error {
	r, now := c.run, c.run.session.Catalog
	if now == r.env.Catalog {
		return nil
	}
	if !now.RunsAlike(c.planned, c.query.Reached) {
		return errSchemaChanged()
	}
	r.env.Catalog, r.env.First = now, r.session.First
	return r.checkUnchanged(c.query.Reached...)
}

func (c *declared) appendTag(b []byte) []byte { return appendTag(b, "SELECT", c.window.given) }

// declaredResult returns the result if it is read through the shards' own cursors, or else nil.
func (r *Run) declaredResult() *declared {
	if len(r.jobs) == 0 {
		return nil
	}
	c, _ := r.jobs[0].result.(*declared)
	return c
}

// CloseCursors comes before Close if the transaction goes on, and has not failed.
func (r *Run) CloseCursors() error {
	if c := r.declaredResult(); c != nil && r.err == nil {
		return c.close()
	}
	return nil
}

// Want says how many more rows the caller needs now. It reports whether that matters, as it does for
// a query that locks rows: Next then runs it for no more than so many, and must not be called without need.
func (r *Run) Want(rows int64) bool {
	c := r.declaredResult()
	if c != nil {
		c.wanted = rows
	}
	return c != nil
}

// LocksAhead reports whether the statement has locked rows whether or not they are read.
func (r *Run) LocksAhead() bool { return len(r.jobs) > 0 && r.jobs[0].locksAhead }
