package catalog

import "fmt"

// Hazard is stored code that shards check only while it runs. Those checks cannot fail while one shard has all the keys.
type Hazard struct{ Reason, Hint string }

// Hazards returns the code that is not proved to pass them.
func (c *Catalog) Hazards() (found []Hazard) {
	for _, r := range c.relations {
		for _, t := range r.Triggers {
			found = append(found, c.triggerHazards(r, t)...)
		}
	}
	for _, f := range c.functions {
		found = append(found, c.functionHazards(f)...)
	}
	return found
}

const storesHint = "Distribute both tables by the same value, or write that row from the client."

func (c *Catalog) triggerHazards(r *Relation, t Trigger) (found []Hazard) {
	f := c.functionByOID[t.Function]
	if f == nil || r.Kind != Distributed {
		return nil
	}
	if f.Reach == OneKey {
		if why := c.prover.Stores(c, f, r); why != "" {
			found = append(found, Hazard{fmt.Sprintf("the function %s of trigger %s %s", f.Name, t.Name, why), storesHint})
		}
	}
	if key := r.KeyColumn().Name; c.triggerChanges(t, key) {
		found = append(found, Hazard{fmt.Sprintf("the function %s of trigger %s may change the shard key %s", f.Name, t.Name, key), "Set the key in the statement, or by a default."})
	}
	return found
}

func (c *Catalog) functionHazards(f *Function) (found []Hazard) {
	add := func(why, hint string) { found = append(found, Hazard{"the function " + f.Name + " " + why, hint}) }
	if f.code == nil {
		return nil
	}
	if f.Reach == OneKey && !f.Trigger {
		if why := c.prover.Stores(c, f, nil); why != "" {
			add(why, storesHint)
		}
	}
	if f.Reach != Unknown && c.recallsShared(f.code) {
		add("may ask for the last value of a sequence that another shard has drawn from", "Use RETURNING in place of currval and lastval.")
	}
	if f.ChangesSchema && f.usesRows && (f.Definer || f.Language == "sql") {
		add("has DDL that other shards may be unable to repeat", "Write it in PL/pgSQL, without SECURITY DEFINER, or let it use no rows.")
	}
	return found
}
