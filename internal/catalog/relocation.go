package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// RelocationMark, in a statement's text, tells a shard that the gateway will fetch the rows which it gives other shards' keys.
// A client that writes it gains nothing: a transaction with such a row left cannot commit.
const RelocationMark = "/* sluice relocates */"

// CannotRelocate returns the refusal for an obstacle.
func CannotRelocate(r *Relation, why string) *sqlerr.Error {
	return sqlerr.Unsupported("Insert the new row and delete the old one, in one transaction.", "cannot move a row of %s to another shard, since %s", r.Name, why)
}

// RelocationObstacle says why rows of r cannot change shards in an update of these columns, or returns "".
// The update runs on a row's old shard, and so do the cascades to the rows that must go with it.
func (c *Catalog) RelocationObstacle(r *Relation, assigned []string) string {
	for w := range c.Reaches(Written{Table: r, Kinds: Update, Columns: assigned}, Edge.OnShard) {
		if why := c.ownRelocationObstacle(w.Table, w.asTable()); why != "" {
			return why
		}
	}
	return ""
}

// KeysNewRows reports whether a trigger may set the shard key of a row that is inserted into a distributed table.
func (c *Catalog) KeysNewRows(r *Relation) bool {
	sets := func(t Trigger) bool { return t.On&Insert != 0 && c.triggerChanges(t, r.KeyColumn().Name) }
	return slices.ContainsFunc(c.Family(r), func(part *Relation) bool { return slices.ContainsFunc(part.Triggers, sets) })
}

// PlacesNewRows reports whether an insert may leave it to a trigger to give the shard key, and then carry its rows there.
func (c *Catalog) PlacesNewRows(r *Relation) bool {
	if r.Kind != Distributed || r.Through != nil || r.KeyColumn().Default != "" || !c.KeysNewRows(r) {
		return false
	}
	bound := func(t Trigger) bool { return t.On&Insert != 0 && c.needsHome(t.Function) }
	// Consumers of the feed would see the row come and go.
	return !slices.ContainsFunc(c.Family(r), func(part *Relation) bool {
		return part.Published || slices.ContainsFunc(part.Triggers, bound) || c.ownRelocationObstacle(part, routine.Table{}) != ""
	})
}

func (c *Catalog) ownRelocationObstacle(r *Relation, write routine.Table) string {
	for _, t := range r.Triggers {
		switch {
		case t.Always && t.On&(Insert|Delete) != 0:
			return "trigger " + t.Name + " fires for replicas, and would take the move for a DELETE and an INSERT"
		case t.On&Update != 0 && c.needsHome(t.Function):
			return "trigger " + t.Name + " uses the rows of one shard"
		}
	}
	switch {
	case r.Through != nil:
		return "the statement names the view " + r.Through.Name
	case r.Rules:
		return r.Name + " has rules"
	case r.ForcesPolicies:
		return r.Name + " forces row security on its owner"
	case c.HasBoundPolicy(r) || slices.ContainsFunc(r.Computes, c.roams):
		return "a policy or check of " + r.Name + " reads the rows of one shard"
	case c.changesAny(r, r.PartitionKey, write):
		return "it might move to another partition of " + r.Name + " as well"
	}
	return ""
}
