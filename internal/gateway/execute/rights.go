package execute

import (
	"encoding/json"
	"slices"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// grantee is a role that has asked for a Program. What it may do cannot change while the catalog is the same.
type grantee struct {
	program       *physical.Program
	login, actsAs string
}

// program returns the Program that fits the caller, once PostgreSQL has checked the caller's rights if need be.
// It returns nil if that takes round trips, and the statement is not the first of its batch.
func (r *Run) program(j *job, p *plan.Plan, q *plan.Query, sizes plan.Estimator, first bool) (*physical.Program, error) {
	caller := r.caller(j, q, sizes)
	known := &j.shape.program
	if caller.ReadsCommitted {
		known = &j.shape.committedProgram
	}
	if sizes != nil || caller.SpellsDates {
		known = new(atomic.Pointer[physical.Program])
	}
	if program := known.Load(); program != nil || !first {
		return program, nil
	}
	if q.Sampled {
		if _, err := r.x.describe(&r.env, p.SQL, nil); err != nil {
			return nil, err
		}
	}
	d := prober{describer{r.x, &r.env, p, j.shape}}
	program, err := q.Spread(r.env.Context, d, caller)
	if err != nil {
		return nil, err
	}
	if program.CheckOnce != "" {
		if _, err := r.askAside(r.asideShard(), program.CheckOnce, nil, shardwire.Harmless); err != nil {
			return nil, withoutPosition(err)
		}
	}
	if !program.Personal() {
		known.Store(program)
		return program, nil
	}
	if err := r.check(program.Check, q); err != nil {
		return nil, err
	}
	granted, err := r.hasRights(j.shape, program)
	if granted || err != nil {
		return program, err
	}
	caller.Restricted = true
	restricted, refusal := q.Spread(r.env.Context, d, caller)
	if refusal == nil {
		return restricted, nil
	}
	// The rights may have been granted on another gateway since they were asked for.
	if granted, err := r.askRights(program.Rights); granted || err != nil {
		return program, err
	}
	return nil, refusal
}

// caller asks for a Program that goes by sizes, unless those are nil.
func (r *Run) caller(j *job, q *plan.Query, sizes plan.Estimator) plan.Caller {
	caller := plan.Caller{ParamTypes: j.shape.ParamTypes, ReadsCommitted: r.env.txn.ReadsCommitted(), Sizes: sizes}
	caller.SpellsDates = q.Command == "INSERT" && !writesISO(r.env.Settings)
	if sizes != nil && writesISO(r.env.Settings) {
		caller.Method = plan.Sized
	} else if sizes != nil { // dates cannot travel
		caller.Method = plan.Modest
	}
	return caller
}

// check runs a Program's Check, if it has one.
func (r *Run) check(sql string, q *plan.Query) error {
	if sql == "" {
		return nil
	}
	args := make([]argument, len(r.params.values))
	for i := range args {
		args[i] = r.params.argument(i)
	}
	// Only on shard 0 can a materialized view be filled.
	shard := r.asideShard()
	if slices.ContainsFunc(q.Relations, func(oid uint32) bool {
		relation := r.env.Catalog.RelationByOID(oid)
		return relation != nil && relation.Materialized
	}) {
		shard = 0
	}
	_, err := r.askAside(shard, sql, args, q.Access.Traces())
	return withoutPosition(err)
}

func (r *Run) hasRights(s *shape, program *physical.Program) (bool, error) {
	if program.Rights == nil {
		return true, nil
	}
	who := grantee{program, r.env.Role, r.env.Settings.Get("role")}
	if granted, ok := s.granted.Load(who); ok {
		return granted.(bool), nil
	}
	granted, err := r.askRights(program.Rights)
	if err == nil {
		s.granted.Store(who, granted)
	}
	return granted, err
}

func (r *Run) askRights(wanted []physical.Right) (bool, error) {
	rights, err := json.Marshal(wanted)
	if err != nil {
		return false, err
	}
	messages, err := r.askAside(r.asideShard(), "SELECT sluice.has_rights($1)", []argument{{value: rights}}, shardwire.Harmless)
	if err != nil {
		return false, err
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == dataRow {
			row, _, _ := pgwire.CutValues(nil, m.Body())
			return string(row[0]) == "t", nil
		}
	}
	return false, sqlerr.New(sqlerr.CodeInternal, "a shard did not say what rights the role has")
}

func (r *Run) asideShard() int {
	if len(r.env.Catalog.Temporary) > 0 {
		return 0
	}
	return r.anyShard()
}

// askAside runs a statement that reads no rows of users' tables, without giving the transaction a snapshot.
func (r *Run) askAside(shard int, sql string, args []argument, access shardwire.Access) ([]byte, error) {
	access.Care |= shardwire.Sifted
	s := shardwire.Statement{SQL: sql, Access: access}
	s.Bind, s.ParamTypes = encodeBind(args, nil)
	s.ParamTypes = typesOn(r.env.Catalog, shard, s.ParamTypes)
	return r.x.askDescription(&r.env, shard, s)
}
