package catalog

import "slices"

// callsForEstimates reports whether f makes calls only to get the sums of pg_class. It does not if that could have
// something refused which runs it, since shard 0's share is the lesser evil.
func (c *Catalog) callsForEstimates(f *Function) bool {
	return f.whole.ReadsEstimates() && c.isOnlyCalledFreely(f, map[*Function]bool{})
}

// isOnlyCalledFreely reports whether neither a table nor code that cannot call leads to f.
func (c *Catalog) isOnlyCalledFreely(f *Function, seen map[*Function]bool) bool {
	if seen[f] {
		return true
	}
	seen[f] = true
	attached := slices.ContainsFunc(c.relations, func(r *Relation) bool {
		return r.Kind != View && (slices.Contains(slices.Concat(r.Calls, r.Computes), f.OID) || r.defaults != nil && slices.Contains(c.calledBy(r.defaults), f))
	})
	return !attached && !f.Trigger && f.mayCall() && !slices.ContainsFunc(c.functions, func(caller *Function) bool {
		return caller.whole != nil && slices.Contains(c.calledBy(caller.whole), f) && !c.isOnlyCalledFreely(caller, seen)
	})
}
