package execute

import (
	"errors"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// checkDenial turns a step's lack of a right into a refusal, if the client's own statement does not need that right.
// PostgreSQL checks none for a subquery that its planner drops, and the steps may have gathered one.
func (r *Run) checkDenial(j *job, err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || e.Code != "42501" || e.Where != "" || !j.rewritten || r.env.Catalog.Private || r.keyWrites != nil && r.keyWrites.callFailed {
		return err
	}
	q, isQuery := j.statement.Plan.Statement.(*plan.Query)
	if !isQuery || !strings.HasPrefix(e.Message, "permission denied for table ") && !strings.HasPrefix(e.Message, "permission denied for view ") {
		return err
	}
	probe, unfit := q.RightsProbe()
	if unfit != nil {
		return err
	}
	// The transaction has failed, so this is asked outside it.
	args, _ := frontend.DecodeArguments(j.statement.Bind) // checked when it was bound
	bind := args.WithResultFormats(nil)
	if r.x.askAfterFailure(&r.env, shardwire.Statement{SQL: probe, ParamTypes: j.statement.ParamTypes, Bind: bind, Options: shardwire.Once}) != nil {
		return err
	}
	return sqlerr.Unsupported("Leave out the subquery whose result is not used.", "across shards, this statement needs a right that it would not on one server: %s", e.Message)
}
