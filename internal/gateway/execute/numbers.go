package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// In a batch of INSERTs that leave a column to its sequence, each would wait for the one before it, and then for its
// value. So the first runs as ever, which gives the transaction its lock on the table, and lookAhead numbers the rest.

// mayNumberAhead reports whether a statement is among that rest, as far as is known without a round trip.
func (r *Run) mayNumberAhead(j *job, q *plan.Query) bool {
	cat := r.env.Catalog
	if !q.Access.Draws() || r.unsent == 0 || q.Command != "INSERT" || !q.Access.NoCode() || q.Spreads || !cat.SharesSequences || cat.Shards == 1 {
		return false
	}
	if q.Whole == nil || len(q.Whole.Route.Keys) != 1 || q.Whole.Route.All || !q.Whole.Blind || q.Unsettled || !writesISO(r.env.Settings) {
		return false
	}
	if rows, tried := r.ahead[j.statement]; tried {
		return rows != nil
	}
	if j.shape != nil {
		if known := j.shape.numbering.Load(); known != nil && known.Steps == nil {
			return false
		}
	}
	return r.statements[r.unsent-1].Plan == j.statement.Plan && len(r.alike()) >= minAhead
}

// chooseNumbered is choose for such a statement.
func (r *Run) chooseNumbered(j *job, p *plan.Plan, q *plan.Query, first bool) (*execution, error) {
	if r.ahead[j.statement] == nil {
		if !first {
			return nil, nil
		}
		program, err := r.numbering(j, p, q)
		if err != nil {
			return nil, err
		}
		if program.Steps != nil {
			if err := r.lookAhead(r.newExecution(j, q, program)); err != nil {
				return nil, err
			}
		}
	}
	if j.numbered = r.ahead[j.statement] != nil; !j.numbered {
		return r.choose(j, p, q, first)
	}
	return r.resumeAhead(j, first), nil
}

func (r *Run) numbering(j *job, p *plan.Plan, q *plan.Query) (*physical.Program, error) {
	if known := j.shape.numbering.Load(); known != nil {
		return known, nil
	}
	program, err := q.Spread(r.env.Context, prober{describer{r.x, &r.env, p, j.shape}}, plan.Caller{ParamTypes: j.shape.ParamTypes, NumbersFirst: true})
	if err != nil && !isAboutText(sqlerr.From(err)) {
		return nil, err
	}
	if err != nil || program.Personal() || program.Values == nil {
		program = new(physical.Program)
	}
	j.shape.numbering.Store(program)
	return program, nil
}
