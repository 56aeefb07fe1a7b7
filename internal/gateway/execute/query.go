package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// addQuery appends a query's parts in the first way that fits: whole, split or spread.
func (r *Run) addQuery(j *job, p *plan.Plan, q *plan.Query, first bool) (added bool, err error) {
	if q, err = r.settle(j, p, q, first); q == nil {
		return false, err
	}
	if q.ChangesGlobalKeys && !first {
		return false, nil
	}
	if slices.ContainsFunc(q.ObjectParams, r.params.isObjectNumber) {
		return false, plan.ErrObjectNumber
	}
	for _, i := range q.TimeParams {
		if types := j.statement.ParamTypes; i < len(types) && i < len(r.params.values) && plan.IsString(types[i]) && routine.MayBeClock(string(r.params.values[i])) {
			if r.env.caller != nil { // code may have more rights than the client
				return false, catalog.OwnClockRefusal("...")
			}
			return false, catalog.OwnClockRefusal(string(r.params.values[i]))
		}
	}
	if j.shape != nil && j.shape.bulky.Load() {
		r.flags |= shardwire.Bulk
	}
	if j.shape != nil && j.shape.large.Load() {
		r.flags |= shardwire.Large
	}
	numbered := r.mayNumberAhead(j, q)
	needsGateway := numbered || q.ChangesGlobalKeys || needsCursor(j.statement, q)
	if targets := r.whole(q); targets != nil && !needsGateway && r.relays(j, q.Whole) {
		r.record(q)
		r.addWhole(j, q, targets[0])
		return true, nil
	}
	if ready, err := r.needShape(j, first); !ready || err != nil {
		return false, err
	}
	choose := r.choose
	if numbered {
		choose = r.chooseNumbered
	}
	e, err := choose(j, p, q, first)
	if e == nil || err != nil {
		return false, err
	}
	r.record(q)
	if notices, err := r.actFirst(j, e); err != nil {
		return false, err
	} else if notices != nil {
		r.keyWrites.earlyNotices = notices
	}
	if needsCursor(j.statement, q) {
		if step := e.cursorStep(); step != nil {
			j.result, err = e.declare(step)
			return true, err
		}
		if j.statement.Portion == 0 {
			return true, ErrLocksAhead
		}
		j.locksAhead = true
	}
	var rows result
	err = e.adapting(p, func(e *execution) (err error) {
		rows, err = e.start()
		return err
	})
	if j.result = r.withKeysChecked(rows); err == nil {
		r.askForNotes(j, q)
	}
	return true, err
}

// addWhole queues a statement for the one shard that runs it as the client sent it.
func (r *Run) addWhole(j *job, q *plan.Query, t target) {
	s := j.statement
	r.queue(txn.Statement{Statement: shardwire.Statement{
		SQL: q.Whole.SQL, ParamTypes: s.ParamTypes, Bind: s.Bind, Effect: r.effect(j, q, q.Whole), Access: r.access(q, q.Whole),
	}})
	part := &r.parts[len(r.parts)-1]
	j.rewritten = r.address(q, part, t) || j.rewritten
	if r.params.searchesMany(q) {
		part.Options |= shardwire.Once
	}
}

// whole returns the one shard that can run q by itself, or nil.
func (r *Run) whole(q *plan.Query) []target {
	// COPY's own text lacks the calls that stand in for a session's locks.
	if q.Whole != nil && !q.Spreads && (q.CopyOut == nil || !q.LocksForSession) {
		if targets := r.resolve(&q.Whole.Route); len(targets) == 1 {
			return targets
		}
	}
	return nil
}

// relays reports whether a step on one shard takes the client's messages, and gives its own, unchanged.
func (r *Run) relays(j *job, step *physical.Step) bool {
	return step.Verbatim && (j.shape == nil || !j.shape.embedsOIDs || len(r.params.resultFormats) == 0)
}

// choose returns the way to run q. It returns nil if that takes round trips, and the statement is not the first of its batch.
func (r *Run) choose(j *job, p *plan.Plan, q *plan.Query, first bool) (*execution, error) {
	if r.whole(q) != nil {
		return r.newExecution(j, q, q.AsWhole()), nil
	}
	if l := r.newLookup(j, q); l != nil {
		if !first {
			return nil, nil
		}
		if e, err := r.chooseLookup(j, q, l); e != nil || err != nil {
			return e, err
		}
	}
	if split := r.split(j, q.Split); split != nil {
		return &execution{run: r, job: j, query: q, ending: split}, nil
	}
	program, err := r.program(j, p, q, nil, first)
	if program == nil || err != nil {
		return nil, err
	}
	if slices.ContainsFunc(program.Steps, func(s *physical.Step) bool { return s.Relocates }) {
		if !first {
			return nil, nil
		}
		r.watchKeys().relocating = true
	}
	e := r.newExecution(j, q, program)
	if first && q.Whole != nil && q.Whole.Route.All {
		if err := r.lookAhead(e); err != nil {
			return nil, err
		}
	}
	if r.ahead[j.statement] != nil {
		return r.resumeAhead(j, first), nil
	}
	if _, copies := program.Steps[0].Dispatch.(*physical.Copies); !first && (len(program.Steps) > 1 || copies) {
		return nil, nil
	}
	return e, nil
}

// typesOn returns the OIDs that a shard has for shard 0's types.
func typesOn(cat *catalog.Catalog, shard int, types []uint32) []uint32 {
	if shard == 0 || !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= catalog.FirstUserOID }) {
		return types
	}
	local := make([]uint32, len(types))
	for i, oid := range types {
		local[i] = cat.TypeOn(shard, oid)
	}
	return local
}
