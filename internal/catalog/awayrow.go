package catalog

import (
	"fmt"
	"slices"
)

// A row's triggers, checks and policies are proved to use only rows with its shard key. That holds them to the row's own shard.
// But an upsert sends a row to the shard of the one in conflict, and a trigger may give a row another key where it is.

// proposes reports whether a trigger fires for a row that ON CONFLICT may yet leave out.
func (t Trigger) proposes() bool { return t.Before && t.Row && t.On&Insert != 0 }

// firesElsewhere reports whether f may fire on another shard than its row's, and can make up for that by calls.
func (c *Catalog) firesElsewhere(r *Relation, f *Function) bool {
	upserted := slices.ContainsFunc(r.GlobalKeys, func(k GlobalKey) bool { return !k.Exclusion && !k.Deferrable })
	return slices.ContainsFunc(r.Triggers, func(t Trigger) bool {
		return t.Function == f.OID && (upserted && t.proposes() || c.rekeyersBefore(r, t) != nil)
	}) && c.firesWhereItCanCall(f)
}

// leavesItsRow adds that f would miss rows there.
func (c *Catalog) leavesItsRow(r *Relation, f *Function) bool {
	return f.Reach == OneKey && c.firesElsewhere(r, f)
}

// rekeyersBefore returns the triggers that may have changed a row's shard key by the time that a BEFORE trigger of r gets the row.
func (c *Catalog) rekeyersBefore(r *Relation, t Trigger) (found []Trigger) {
	if r.Kind != Distributed || !t.Before || !t.Row {
		return nil
	}
	key := r.KeyColumn().Name
	for _, earlier := range r.Triggers {
		if earlier.Name < t.Name && earlier.On&t.On&(Insert|Update) != 0 && c.triggerChanges(earlier, key) {
			found = append(found, earlier)
		}
	}
	// An update that takes a row to another partition inserts it there.
	if root := c.partitionRoot(r.OID); root != r.OID && t.On&Insert != 0 {
		for _, other := range c.Family(c.relationByOID[root]) {
			for _, earlier := range other.Triggers {
				if other != r && earlier.On&Update != 0 && c.triggerChanges(earlier, key) {
					found = append(found, earlier)
				}
			}
		}
	}
	return found
}

// checkRekeyed stops the writes in which a trigger that cannot call would get a row with another shard's key. It
// could drop the row before the shard comes to reject that. Compiled triggers, such as moddatetime, are taken to leave keys alone.
func (c *Catalog) checkRekeyed(r *Relation) {
	for _, t := range r.Triggers {
		if !c.needsHome(t.Function) {
			continue
		}
		for _, earlier := range c.rekeyersBefore(r, t) {
			if c.functionByOID[earlier.Function].code != nil {
				r.obstruct(Obstacle{
					On: t.On & (Insert | Update), Hint: "Let its function be VOLATILE and undeclared, or set the key in the statement and not in a trigger.",
					Reason: fmt.Sprintf("trigger %s uses the rows of one shard, after trigger %s may have changed the shard key", t.Name, earlier.Name),
				})
			}
		}
	}
}

// BoundCode names a trigger or check that is right for a new row of r only on that row's shard, or returns "".
func (c *Catalog) BoundCode(r *Relation) string {
	for _, part := range c.Family(r) {
		if i := slices.IndexFunc(part.Triggers, func(t Trigger) bool { return t.proposes() && c.needsHome(t.Function) }); i >= 0 {
			return "trigger " + part.Triggers[i].Name
		}
		if slices.ContainsFunc(part.Computes, c.roams) {
			return "a check of " + part.Name
		}
	}
	return ""
}

// HasBoundPolicy reports whether the same holds for one of r's policies.
func (c *Catalog) HasBoundPolicy(r *Relation) bool {
	isLocal := func(oid uint32) bool { return c.relationByOID[oid] != nil && c.relationByOID[oid].Kind != Reference }
	return r.ReadsRoam || slices.ContainsFunc(r.Reads, isLocal)
}
