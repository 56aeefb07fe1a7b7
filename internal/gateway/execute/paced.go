package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// paced is a call's query of which some part must wait until the code fetches a row.
type paced struct {
	// rows is the part that runs at once. Given its answer and that answer's text, answer returns the code's.
	rows   string
	answer func(rows *calls.Answer, sql string) (string, error)
}

// pace returns nil for a query that may run to its end.
func (c *calling) pace(env *Env, call *shardwire.Call, answer *calls.Answer, s Statement, q *plan.Query) (*paced, error) {
	if late, err := postponed(answer.Want, q); err != nil {
		return nil, err
	} else if late != nil {
		return &paced{late.Rows, func(rows *calls.Answer, sql string) (string, error) {
			return answer.PostponedSQL(env.Catalog, late, sql, rows.IsInexact(env.Catalog))
		}}, nil
	}
	if !slices.Contains([]routine.Want{routine.WantLoop, routine.WantCursor, routine.WantLocks}, answer.Want) || len(answer.Columns) == 0 {
		return nil, nil
	}
	written := shardwire.AllTables
	if outer := c.run.query(); outer != nil {
		written = outer.CodeWrites
	}
	if locks, err := c.lateLocks(env, s, q, written); err != nil {
		return nil, err
	} else if locks != nil {
		return &paced{locks.Rows, func(rows *calls.Answer, sql string) (string, error) {
			return answer.LockingSQL(env.Catalog, locks, &calls.Listing{Rows: rows, SQL: sql, ParamTypes: s.ParamTypes, Values: calledValues(s), Settings: call.Settings})
		}}, nil
	}
	check, err := c.recheck(env, s, q, written)
	if check == nil {
		return nil, err
	}
	return &paced{check.Rows, func(_ *calls.Answer, sql string) (string, error) {
		return answer.RecheckedSQL(env.Catalog, check, sql, call.Settings)
	}}, nil
}

var mayStopEarly = []routine.Want{routine.WantInto, routine.WantFirst, routine.WantLoop, routine.WantCursor, routine.WantEach, routine.WantLocks}

// postponed takes a query apart if it would run a function earlier than the code expects. It returns nil for any other.
func postponed(want routine.Want, q *plan.Query) (p *plan.Postponed, err error) {
	forEachRow := q.Fetching == plan.RunsForEachRow
	switch {
	case want == routine.WantUnfetched && forEachRow:
	case (want == routine.WantInto || want == routine.WantFirst) && actsForEachRow(q), (want == routine.WantCursor || want == routine.WantHandedOn) && q.Fetching > plan.RunsAtOnce,
		(want == routine.WantLoop || want == routine.WantEach) && forEachRow:
		p = q.Postpone()
	case q.DrawsLate && slices.Contains(mayStopEarly, want):
		return q.Postpone(), nil
	default:
		return nil, nil
	}
	if p == nil {
		err = sqlerr.Unsupported("Call the function in the loop's body, or after FETCH. If it only reads, declare it STABLE.",
			"across shards, this query in stored code would run its volatile function too early")
	}
	return p, err
}

// maxLateParams is how many bytes of parameters may go with a call for each row. An array of the rows' own keys would take quadratic time.
const maxLateParams = 8 << 10

// lateLocks takes a query apart if it would lock rows that the code may never fetch. It returns nil for any other, or if that cannot be done.
func (c *calling) lateLocks(env *Env, s Statement, q *plan.Query, written shardwire.Tables) (*plan.LateLocks, error) {
	if len(s.Bind) > maxLateParams {
		return nil, nil
	}
	caller := plan.LateCaller{Values: calledValues(s), Written: written}
	locks := q.LockLate(caller)
	if locks != nil && locks.Rights != nil {
		granted, err := c.askRights(env, locks.Rights)
		if err != nil {
			return nil, err
		}
		if caller.Restricted = !granted; caller.Restricted {
			locks = q.LockLate(caller)
		}
	}
	if locks != nil && locks.Singly && locks.Joins {
		var err error
		if caller.Apart, err = c.refuses(env, locks.Lock, s.ParamTypes); err != nil {
			return nil, err
		} else if caller.Apart {
			locks = q.LockLate(caller)
		}
	}
	if locks == nil || locks.Reads != "" && (c.run.env.txn.ReadsCommitted() || written.Meets(locks.Reads)) {
		return nil, nil
	}
	doubtful := []string{locks.More}
	if caller.Apart {
		doubtful = append(doubtful, locks.Rows, locks.Lock)
	}
	for _, sql := range slices.DeleteFunc(doubtful, func(sql string) bool { return sql == "" }) {
		if refused, err := c.refuses(env, sql, s.ParamTypes); err != nil || refused {
			return nil, err
		}
	}
	return locks, nil
}

// recheck serves any other query that locks. It returns nil if that must lock its rows at once, and the code writes none of them or that cannot be told.
func (c *calling) recheck(env *Env, s Statement, q *plan.Query, written shardwire.Tables) (*plan.Recheck, error) {
	if !c.run.env.txn.ReadsCommitted() {
		if r, err := c.ifAllowed(env, s, q.Recheck(written, true)); r != nil || err != nil {
			return r, err
		}
	}
	return c.ifAllowed(env, s, q.Recheck(written, false))
}

func (c *calling) ifAllowed(env *Env, s Statement, r *plan.Recheck) (*plan.Recheck, error) {
	if r == nil {
		return nil, nil
	}
	if granted, err := c.askRights(env, r.Rights); err != nil || !granted {
		return nil, err
	}
	if refused, err := c.refuses(env, r.Rows, s.ParamTypes); err != nil || refused {
		return nil, err
	}
	return r, nil
}

func (c *calling) askRights(env *Env, rights []physical.Right) (granted bool, err error) {
	return (&Run{x: c.run.x, session: env, env: *env}).askRights(rights)
}

func calledValues(s Statement) [][]byte {
	values, _, _ := pgwire.CutValues(nil, s.Bind[len(pgwire.AppendFormats(nil, nil)):])
	return values
}

// refuses reports whether a query cannot run, as if it asks for the places of rows that it joins across shards.
func (c *calling) refuses(env *Env, sql string, paramTypes []uint32) (bool, error) {
	x := c.run.x
	p, err := x.called.Plan(env.Context, env.Catalog, env.callersPath(), sql)
	if err != nil {
		return false, err
	}
	shape, err := x.shape(env, p, paramTypes)
	if err != nil {
		return false, err
	}
	_, err = p.Statement.(*plan.Query).Spread(env.Context, prober{describer{x, env, p, shape}}, plan.Caller{ParamTypes: shape.ParamTypes})
	if err != nil && sqlerr.From(err).Code == sqlerr.CodeUnsupported {
		return true, nil
	}
	return false, err
}
