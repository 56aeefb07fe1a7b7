package catalog

import (
	"fmt"
	"slices"
)

// Sequel describes, in PostgreSQL's order, all that the gateway may have to do for a write besides running it. Posts is as Catalog.Posts says.
func (c *Catalog) Sequel(start Written, posts bool) (lines []string) {
	add := func(format string, args ...any) {
		if line := fmt.Sprintf(format, args...); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	for w := range c.Reaches(start, AnyKey) {
		r := w.Table
		moves := r.Kind == Distributed && c.changesAny(r, []string{r.KeyColumn().Name}, w.asTable())
		if moves {
			add("Move rows of %s to their new shards", r.Name)
		}
		for _, k := range r.GlobalKeys {
			changes := func(u Unique) bool { return u.Name == k.Name && c.changesKey(r, u, w.asTable()) }
			if w.Kinds&(Insert|Delete) != 0 || moves || slices.ContainsFunc(r.Unique, changes) {
				add("Keep the entries of %s", k.Name)
			}
		}
		for _, e := range r.referrers {
			switch kinds := e.Action(w).Kinds; {
			case e.OnShard() || e.Inherited:
			case kinds != 0:
				add("%s the children in %s, for %s", map[Write]string{Delete: "Delete", Update: "Update", Delete | Update: "Delete or update"}[kinds], e.Child.Name, e.Name)
			case w.Kinds&Delete != 0 || c.changesAny(r, e.ParentColumns, w.asTable()):
				add("Look for children in %s, for %s", e.Child.Name, e.Name)
			}
		}
		for _, x := range r.refers {
			if w.Kinds&Insert != 0 || !slices.Contains(w.Path, x.OID) && (moves || c.changesAny(r, x.Columns, w.asTable())) {
				add("Lock the parents in %s, for %s", x.To.Table.Name, x.Name)
			}
		}
		for _, t := range r.Triggers {
			if f := c.functionByOID[t.Function]; t.On&w.Kinds != 0 && f != nil && c.WithoutIdleCalls(f.Effects).Calls {
				add("%s of the trigger %s on %s", map[bool]string{true: "Store together the rows", false: "Serve each call"}[posts], t.Name, r.Name)
			}
		}
	}
	return lines
}
