package execute

import (
	"cmp"
	"context"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// checkNames fails if a variable in a call's statement has the name of a column that only the shards know. The answer stays with the probe's plan.
// It asks outside the transaction where it can, so that no other failure of the probe stops a statement that would run.
func (x *Executor) checkNames(env *Env, s Statement) error {
	doubts := routine.DoubtsOf(s.Plan.SQL)
	if doubts.Probe == "" {
		return nil
	}
	p, err := x.called.Plan(env.Context, env.Catalog, env.callersPath(), doubts.Probe)
	if err != nil || knownShape(p, env.Catalog, s.ParamTypes) != nil {
		return env.Context.Err() // the planner may refuse a subquery where it takes a parameter
	}
	if env.Catalog.Private {
		if _, err = x.shape(env, p, s.ParamTypes); err != nil {
			return cmp.Or(doubts.Ambiguity(err), err)
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(env.Context, sharedPatience)
	defer cancel()
	_, _, err = x.cluster.Read(ctx, 0, env.outside(shardwire.Statement{SQL: describedSQL(p), ParamTypes: s.ParamTypes, Options: shardwire.Describe}))
	if err != nil {
		if err := cmp.Or(doubts.Ambiguity(err), env.Context.Err()); err != nil {
			return err
		}
	}
	learnShape(p, env.Catalog, s.ParamTypes, Description{}) // nothing runs a probe
	return nil
}
