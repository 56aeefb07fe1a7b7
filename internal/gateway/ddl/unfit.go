package ddl

import (
	"log/slog"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// An earlier release may have accepted what this one refuses. A change is refused only for what it adds, or nobody could mend that.

// inherited reports whether a lasting obstacle of r was there before.
func inherited(old, r *catalog.Relation, o catalog.Obstacle) bool {
	return old != nil && old.Kind == r.Kind && slices.ContainsFunc(old.Obstacles(), func(was catalog.Obstacle) bool {
		return !was.Passing && was.Reason == o.Reason && was.On&o.On == o.On
	})
}

// checkImplicit refuses a change that leaves a function unfit to be called unseen.
func checkImplicit(before, after *catalog.Catalog) error {
	was := unfitFunctions(before)
	for _, u := range unfitFunctions(after) {
		if !slices.Contains(was, u) {
			return sqlerr.Unsupported(u.hint, "%s", u.reason)
		}
	}
	return nil
}

type unfit struct {
	function     uint32
	reason, hint string
}

func unfitFunctions(cat *catalog.Catalog) (found []unfit) {
	const called = " is called by an operator, cast, aggregate or domain, and so "
	spread := slices.ContainsFunc(cat.Relations(), (*catalog.Relation).Spread)
	for _, f := range cat.UserFunctions() {
		if f.Implicit && f.Sets != nil {
			found = append(found, unfit{f.OID, "function " + f.Name + called + "cannot change a setting", "Call the function by its name."})
		}
		if f.RunsUnknownCodeUnseen() {
			found = append(found, unfit{f.OID, "function " + f.Name + " is compiled code that is not immutable, and runs where no statement names it", "Do without its extension."})
		} else if spread && f.Implicit && !f.TakesState() && (f.Reach != catalog.Anywhere || f.Calls) {
			found = append(found, unfit{f.OID, "function " + f.Name + called + "must be able to run on any shard", "Let it read reference tables only."})
		}
	}
	return found
}

// logUnfit names what an upgrade has left for the operator to mend.
func logUnfit(cat *catalog.Catalog) {
	for _, r := range cat.Relations() {
		for _, o := range r.Obstacles() {
			slog.Warn("some writes to a table are refused", "table", r.QualifiedName(), "reason", o.Reason, "hint", o.Hint)
		}
	}
	for _, u := range unfitFunctions(cat) {
		slog.Warn("a function would no longer be accepted", "reason", u.reason, "hint", u.hint)
	}
}

// checkSplit refuses to give a second shard to a schema that only one can serve.
func checkSplit(before, after *catalog.Catalog) error {
	for _, r := range after.Relations() {
		for _, o := range r.Obstacles() {
			if !hasObstacle(before.RelationByOID(r.OID), o) {
				return sqlerr.Unsupported(o.Hint, "with two shards %s could not be written: %s", r.Name, o.Reason)
			}
		}
	}
	if t := after.UnfitDomain; t != nil && before.UnfitDomain == nil {
		return sqlerr.Unsupported("Let the check read reference tables only, and change nothing.", "the check of domain %s cannot run on two shards", t.Name)
	}
	return checkImplicit(before, after)
}
