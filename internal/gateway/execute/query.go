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
	if slices.ContainsFunc(q.ObjectParams, r.params.isObjectNumber) {
		return false, plan.ErrObjectNumber
	}
	for _, i := range q.TimeParams {
		if types := j.statement.ParamTypes; i < len(types) && i < len(r.params.values) && plan.IsString(types[i]) && routine.MayBeClock(string(r.params.values[i])) {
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
	if targets := r.whole(q); targets != nil && !numbered && r.relays(j, q.Whole) && !needsCursor(j.statement, q) {
		r.record(q)
		t, s := targets[0], j.statement
		r.parts = append(r.parts, txn.Statement{Shard: t.shard, Statement: shardwire.Statement{
			SQL: q.Whole.SQL, ParamTypes: typesOn(r.env.Catalog, t.shard, s.ParamTypes), Bind: s.Bind,
			Effect: r.effect(j, q, q.Whole), Access: t.accessFor(r.access(q, q.Whole)),
		}})
		j.rewritten = r.sift(q, &r.parts[len(r.parts)-1], t) || j.rewritten
		if r.params.searchesMany(q) {
			r.parts[len(r.parts)-1].Options |= shardwire.Once
		}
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
	switch portions := needsCursor(j.statement, q); {
	case portions && e.canDeclare():
		j.result, err = e.declare()
	case portions && j.statement.Portion == 0:
		err = ErrLocksAhead
	default:
		j.locksAhead = portions
		j.result, err = e.startByAnyMethod(p)
	}
	return true, err
}

func (r *Run) record(q *plan.Query) {
	if q.Modifies || q.Stores {
		r.env.Txn.Record()
		r.checksKeys = r.checksKeys || slices.ContainsFunc(q.Relations, func(oid uint32) bool {
			table := r.env.Catalog.RelationByOID(oid)
			return table != nil && len(table.ForeignKeys) > 0
		})
	}
}

// whole returns the one shard that can run q by itself, or nil.
func (r *Run) whole(q *plan.Query) []target {
	if q.Whole != nil && !q.Spreads {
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
	e := &execution{run: r, job: j, query: q}
	if r.whole(q) != nil {
		e.steps = []*physical.Step{q.Whole}
		return e, nil
	}
	if e.hashes = e.splitHashes(); e.hashes != nil && e.splitKeepsOrder() {
		return e, nil
	}
	e.hashes = nil
	program, err := r.program(j, p, q, plan.Hopeful, first)
	if program == nil || err != nil {
		return nil, err
	}
	if e.steps = program.Steps; first && q.Whole != nil && q.Whole.Route.All {
		if err := r.lookAhead(e); err != nil {
			return nil, err
		}
	}
	return e.withRowsAhead(first), nil
}

// withRowsAhead gives e the rows that lookAhead has for it. It returns nil if e still takes round trips, and is not the first of its batch.
func (e *execution) withRowsAhead(first bool) *execution {
	if ahead := e.run.ahead[e.job.statement]; ahead != nil {
		e.steps, e.tables, e.notices = ahead.steps, ahead.tables, ahead.notices
		if e.tables[0].readsKeys(e.steps[1].Deal) {
			return e
		}
	}
	if !first && (len(e.steps) > 1 || e.steps[0].Copies) {
		return nil
	}
	return e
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
