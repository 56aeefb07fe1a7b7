package routine

import "slices"

// EstimateTypes has the columns of pg_class that the gateway sums over the shards, with their types.
var EstimateTypes = map[string]string{"reltuples": "float4", "relpages": "int4", "relallvisible": "int4"}

// ReadsEstimates reports whether the code names pg_class and one of those.
func (c *Code) ReadsEstimates() bool {
	return slices.ContainsFunc(c.Tables, func(t Table) bool { return t.Name.Name == "pg_class" }) && slices.ContainsFunc(c.Steps, func(s Step) bool {
		return slices.ContainsFunc(s.Names, func(name string) bool { return EstimateTypes[name] != "" })
	})
}
