package execute

import "github.com/sluicedb/sluice/internal/gateway/plan"

// Literals returns the constants of a plan's query whose values depend on settings. It asks a shard as Describe does.
func (x *Executor) Literals(env *Env, p *plan.Plan, q *plan.Query, paramTypes []uint32) ([]plan.Literal, error) {
	s, err := x.shape(env, p, paramTypes)
	if err != nil {
		return nil, err
	}
	return q.Literals(env.Context, prober{describer{x, env, p, s}}, s.ParamTypes)
}
