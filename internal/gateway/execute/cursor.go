package execute

import (
	"crypto/rand"
	"math"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// declared is the result of a query that locks rows and is read in portions. Other results read ahead,
// which here would lock rows that the client may never fetch. So each shard keeps a cursor of PostgreSQL's own.
type declared struct {
	*execution
	name string
	// left are the shards that may have more rows. Only the first is read.
	left []txn.Statement
	// fetch is the FETCH that is being read, if any, which asked for so many rows.
	fetch result
	parts *partSet
	asked int64
	// wanted is how many rows the client has asked for, beyond those of fetch.
	wanted, given int64
}

// ErrLocksAhead refuses a query whose rows are read in portions, but can only be locked all at once.
var ErrLocksAhead = sqlerr.Unsupported("Fetch all rows at once, add a LIMIT, or name one shard key.",
	"this query would lock rows, or call a writing function for them, before they are fetched")

// needsCursor reports whether a statement may lock more rows than its first portion has.
func needsCursor(s *Statement, q *plan.Query) bool { return s.Pauses && q.Locking > s.Portion }

// cursorStep returns the step to declare cursors on, or nil if some operation of the statement does not allow that.
func (e *execution) cursorStep() *physical.Step {
	for _, s := range e.stages {
		if !s.allowsCursor() {
			return nil
		}
	}
	return e.ending.cursorStep(e)
}

func (e *execution) declare(step *physical.Step) (result, error) {
	r, c := e.run, &declared{execution: e, name: sqltext.Quote(rand.Text())}
	if err := e.runStages(); err != nil {
		return nil, err
	}
	e.prefix, e.job.continues = "DECLARE "+c.name+" NO SCROLL CURSOR FOR ", true
	parts, err := e.addStep(step, nil)
	if err != nil {
		return nil, err
	}
	for i := range r.parts {
		r.parts[i].Options |= shardwire.Once
	}
	c.left = append(c.left, r.parts...)
	// PostgreSQL plans a cursor for a fast start, but a portal for all its rows. The plan decides which rows' functions run.
	forPortal := len(e.stages) == 0 && e.job.statement.Portion > 0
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
	for len(c.left) > 0 {
		if c.fetch == nil {
			if err := c.startFetch(); err != nil {
				return nil, err
			}
		}
		if messages, err := c.fetch.Next(); messages != nil || err != nil {
			return messages, err
		}
		got := c.parts.count
		c.fetch, c.given = nil, c.given+got
		if err := c.run.endBatch(); err != nil {
			return nil, err
		}
		if got < c.asked {
			closing := c.command("CLOSE ")
			closing.Access.Sight = shardwire.Blind // a FETCH is not: it follows each row to its latest version, and runs the query's functions
			if _, err := c.run.env.AskUnderAnySchema(closing.Shard, closing.Statement); err != nil {
				return nil, err
			}
			c.left, c.wanted = c.left[1:], max(c.wanted, c.asked-got)
		}
	}
	return nil, nil
}

// command returns a statement for the cursor that is being read.
func (c *declared) command(sql string) txn.Statement {
	s := c.left[0]
	s.SQL, s.Joined = sql+c.name, false
	s.Bind, s.ParamTypes = encodeBind(nil, c.run.params.resultFormats)
	return s
}

func (c *declared) startFetch() error {
	c.asked, c.wanted = min(max(1, c.wanted), math.MaxInt32), 0
	parts := c.newParts(nil)
	c.run.queue(c.command("FETCH " + strconv.FormatInt(c.asked, 10) + " FROM "))
	parts.to++
	rows, err := c.finish(new(physical.Output), parts)
	if err != nil {
		return err
	}
	c.fetch, c.parts, c.notices = c.run.withKeysChecked(rows), parts, nil
	return c.run.send(txn.Batch{Pauses: true, Flags: shardwire.Joint}) // it cannot be planned again
}

func (c *declared) appendTag(b []byte) []byte { return appendTag(b, "SELECT", c.given) }

// Want says how many more rows the caller needs now. It reports whether that matters, as it does for
// a query that locks rows: Next then locks no more than so many, and must not be called without need.
func (r *Run) Want(rows int64) bool {
	if len(r.jobs) == 0 {
		return false
	}
	c, ok := r.jobs[0].result.(*declared)
	if ok {
		c.wanted = rows
	}
	return ok
}

// LocksAhead reports whether the statement has locked rows whether or not they are read.
func (r *Run) LocksAhead() bool { return len(r.jobs) > 0 && r.jobs[0].locksAhead }
