package execute

import (
	"cmp"
	"context"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// settle returns the Query to run in place of q. It returns nil if that takes a round trip, and the statement is not the first of its batch.
func (r *Run) settle(j *job, p *plan.Plan, q *plan.Query, first bool) (*plan.Query, error) {
	if !q.Unsettled {
		return q, nil
	}
	if ready, err := r.needShape(j, first); !ready || err != nil {
		return nil, err
	}
	if settled := q.Settled(j.shape.ParamTypes); settled != nil || !first {
		return settled, nil
	}
	return q.Settle(r.env.Context, prober{describer{r.x, &r.env, p, j.shape}}, j.shape.ParamTypes)
}

// prober is a describer that the planner may ask about statements which PostgreSQL rejects, without failing the transaction.
type prober struct{ describer }

func (p prober) Describe(ctx context.Context, sql string, paramTypes []uint32) (plan.Description, error) {
	t := p.env.txn
	if !t.Started() || sql == describedSQL(p.plan) {
		return p.describer.Describe(ctx, sql, paramTypes)
	}
	const savepoint = "probe"
	if err := t.Savepoint(savepoint); err != nil {
		return plan.Description{}, err
	}
	description, err := p.describer.Describe(ctx, sql, paramTypes)
	if err == nil {
		return description, t.Release(savepoint)
	}
	if isAboutText(sqlerr.From(err)) {
		if err := t.RollbackTo(savepoint); err != nil {
			return description, err
		}
	}
	// Release fails only if the transaction has, and then err says why.
	return description, cmp.Or(err, t.Release(savepoint))
}

// isAboutText reports whether an error rejects a statement, and says nothing of the transaction or the shards.
func isAboutText(e *sqlerr.Error) bool {
	return e.Code == sqlerr.CodeUnsupported || strings.HasPrefix(e.Code, "42")
}
