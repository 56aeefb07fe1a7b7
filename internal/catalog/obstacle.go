package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Obstacle is something about a table that shards cannot do right, and so stops some writes to it.
type Obstacle struct {
	On Write
	// Columns, if set, are the only ones whose update is stopped.
	Columns []string
	// Passing says that distributing another table can remove the obstacle. Schemas go
	// through such states when their tables are distributed one at a time. DDL refuses to make any other kind.
	Passing      bool
	Reason, Hint string
}

// Obstacles returns what stops writes to the table.
func (r *Relation) Obstacles() []Obstacle { return r.obstacles }

// CheckWrite refuses a write that would fire a trigger, or rely on a constraint, that shards cannot
// run correctly. Updated lists the columns that an Update sets. Every write must be checked.
func (r *Relation) CheckWrite(w Write, updated []string) error {
	for _, o := range r.obstacles {
		hit := o.On & w
		if hit == Update && o.Columns != nil && !overlap(o.Columns, updated) || hit == 0 {
			continue
		}
		return sqlerr.Unsupported(o.Hint, "cannot write %s: %s", r.Name, o.Reason)
	}
	return nil
}

// CheckAlike refuses a statement that would use a relation which differs between shards.
func (c *Catalog) CheckAlike(used Footprint) error {
	for oid := range used {
		if r := c.relationByOID[oid]; r != nil && r.Astray {
			e := sqlerr.New("55000", "a loss of commits has left %s different between shards", r.Name)
			e.Hint = "Repeat its last changes with IF EXISTS or IF NOT EXISTS, and wait some seconds. Or drop it with IF EXISTS."
			return e
		}
	}
	return nil
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(s string) bool { return slices.Contains(b, s) })
}

func (r *Relation) obstruct(o Obstacle) bool {
	if slices.ContainsFunc(r.obstacles, func(p Obstacle) bool { return p.Reason == o.Reason && p.On&o.On == o.On }) {
		return false
	}
	r.obstacles = append(r.obstacles, o)
	return true
}

// linkRelations derives what relations are to each other, and checkRelations what follows for them once the functions are derived.
// Both may be given only a part of the relations, which has all that is linked to any of them.
func (c *Catalog) linkRelations() {
	c.markSharedSequences()
	c.markCaseless()
	c.link()
	c.deriveCrossings()
}

func (c *Catalog) checkRelations() {
	for _, r := range c.relations {
		r.RunsCode = r.RunsCode || len(r.Triggers)+len(r.Calls)+len(r.Computes) > 0
		r.ReadsRoam = slices.ContainsFunc(r.Calls, c.roams)
		r.WritesRoam = r.ReadsRoam || slices.ContainsFunc(r.Computes, c.roams) || slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return c.roams(t.Function) }) ||
			r.Kind == Distributed && c.TriggersChange(r, r.KeyColumn().Name)
		c.checkTriggers(r)
		c.checkDeferredTriggers(r)
		c.checkEarlyActions(r)
		c.checkExpressions(r)
		c.checkUnnamedCalls(r)
		if r.Kind == Distributed {
			checkUnique(r)
			c.checkRekeyed(r)
			c.checkKeyFunctions(r)
			checkHashedEnum(r)
		}
		for _, k := range r.ForeignKeys {
			if x := r.CrossingOf(k.Name); x != nil {
				c.checkCrossing(x)
			} else if parent := c.relationByOID[k.Parent]; parent != nil {
				checkForeignKey(r, parent, k)
			}
		}
	}
	for c.propagate() {
	}
}

func (c *Catalog) roams(function uint32) bool {
	f := c.functionByOID[function]
	return f != nil && f.Reach == OneKey
}

// TriggersChange reports whether a trigger may store another value in a column than the statement gave it.
func (c *Catalog) TriggersChange(r *Relation, column string) bool {
	return slices.ContainsFunc(r.heirs, func(oid uint32) bool { return c.TriggersChange(c.relationByOID[oid], column) }) ||
		slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return c.triggerChanges(t, column) })
}

func (c *Catalog) triggerChanges(t Trigger, column string) bool {
	f := c.functionByOID[t.Function]
	return t.Before && t.Row && t.On&(Insert|Update) != 0 && f != nil && (f.code == nil || f.body.Changes(column))
}

// Colocated reports whether every row's parent lies on the row's own shard.
func Colocated(child, parent *Relation, k ForeignKey) bool {
	if parent.Kind == Reference || parent.Kind == Plain && child.Kind == Plain {
		return true
	}
	if child.Kind != Distributed || parent.Kind != Distributed {
		return false
	}
	a, b := child.KeyColumn(), parent.KeyColumn()
	for i, column := range k.Columns {
		if column == a.Name && k.ParentColumns[i] == b.Name && a.Base.Family() == b.Base.Family() && a.Base.Family() != shardkey.None {
			return true
		}
	}
	return false
}

// hasLooseKey reports whether r is at either end of a foreign key that no shard can check.
func (c *Catalog) hasLooseKey(r *Relation) bool {
	loose := func(e Edge) bool {
		parent := c.relationByOID[e.Parent]
		return parent != nil && !Colocated(e.Child, parent, e.ForeignKey) && e.OnShard()
	}
	return slices.ContainsFunc(r.referrers, loose) || slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return loose(Edge{k, r}) })
}

func checkForeignKey(child, parent *Relation, k ForeignKey) {
	if !Colocated(child, parent, k) {
		toGlobalKey := parent.Kind == Distributed && !slices.Contains(k.ParentColumns, parent.KeyColumn().Name)
		o := Obstacle{
			Passing: (child.Kind == Plain || parent.Kind == Plain) && !toGlobalKey,
			Reason: fmt.Sprintf("no shard can check the foreign key %s from the %s %s to the %s %s, since %s",
				k.Name, child.Kind, child.Name, parent.Kind, parent.Name, crossingMisfit(child, parent, k)),
			Hint: "Distribute both tables by columns that the foreign key pairs, make the referenced table a reference table, or drop the foreign key.",
		}
		o.On, o.Columns = Insert|Update, k.Columns
		child.obstruct(o)
		o.On, o.Columns = Delete|Update, k.ParentColumns
		parent.obstruct(o)
		return
	}
	if child.Kind == Plain {
		return
	}
	o := Obstacle{Hint: "Use NO ACTION, RESTRICT or ON DELETE CASCADE, or list the columns that SET NULL changes."}
	if k.OnDelete == "d" || k.OnUpdate == "d" {
		o.On, o.Columns, o.Reason = Delete|Update, k.ParentColumns, "shards might give different values for SET DEFAULT in the foreign key "+k.Name
		parent.obstruct(o)
	}
	if child.Kind != Distributed || !slices.Contains(k.Columns, child.KeyColumn().Name) {
		return
	}
	o.Reason = fmt.Sprintf("the foreign key %s would change the shard key of %s", k.Name, child.Name)
	if k.OnDelete == "n" && (k.Sets == nil || slices.Contains(k.Sets, child.KeyColumn().Name)) {
		o.On = Delete
		parent.obstruct(o)
	}
	if k.OnUpdate == "n" || k.OnUpdate == "c" && parent.Kind == Reference {
		o.On, o.Columns, o.Passing = Update, k.ParentColumns, k.OnUpdate == "c"
		parent.obstruct(o)
	}
}

const declareHint = "Let the function use only rows with the same shard key, and reference tables."

// misfit says why f cannot run beside the rows of r, or returns "".
func misfit(r *Relation, f *Function) string {
	switch {
	case f.Reach == Unknown:
		return f.why
	case r.Kind == Reference && f.Calls:
		return "would use other tables once for each copy of this one"
	case r.Kind == Reference && (f.Reach != Anywhere || f.Varies): // the copies are compared after code that reads a table
		return "might give each copy of the table a different result"
	case r.Kind == Distributed && f.Reach == ShardZero:
		return "uses tables or sequences that are on shard 0 alone"
	case r.Kind != Distributed && f.Reach == OneKey:
		return "uses distributed tables on one key's shard, but this table has no shard key"
	}
	return ""
}

// usesPlain reports whether f names a plain table, which may be the next to be distributed.
func (c *Catalog) usesPlain(f *Function) bool {
	return f.code != nil && slices.ContainsFunc(f.code.Tables, func(t routine.Table) bool {
		return slices.ContainsFunc(c.tablesNamed(t), func(r *Relation) bool { return r.Kind == Plain })
	})
}

func (c *Catalog) checkTriggers(r *Relation) {
	for _, t := range r.Triggers {
		f := c.functionByOID[t.Function]
		if f == nil {
			continue
		}
		actsOnce := r.Kind == Reference && f.Calls && f.Reach == Anywhere && !t.Before
		if why := misfit(r, f); why != "" && !actsOnce {
			r.obstruct(Obstacle{On: t.On, Passing: !r.Spread() || c.usesPlain(f), Hint: declareHint, Reason: fmt.Sprintf("the function %s of trigger %s %s", f.Name, t.Name, why)})
		} else if why := c.strays(r, f); why != "" && !actsOnce {
			hint := strayHint
			if r.Kind == Reference {
				hint = "Use to_timestamp or to_date, or compute the value in the statement."
			}
			r.obstruct(Obstacle{On: t.On, Hint: hint, Reason: fmt.Sprintf("the function %s of trigger %s %s", f.Name, t.Name, why)})
		} else if why := unfitTrigger(r, t, f); why != "" {
			r.obstruct(Obstacle{On: t.On, Hint: "Use an ordinary row-level trigger.", Reason: fmt.Sprintf("the function %s of trigger %s %s", f.Name, t.Name, why)})
		} else if r.Kind == Distributed && !t.Row {
			c.checkStatementTrigger(r, t, f)
		}
	}
	if r.Rules && c.dynamicReach() == Unknown {
		r.obstruct(Obstacle{On: anyWrite, Hint: "Use a trigger.", Reason: "the rules of " + r.Name + " may use rows of any shard"})
	}
}

// unfitTrigger says why f cannot be that of a deferrable trigger, or of one with transition tables. It returns "" if it can.
func unfitTrigger(r *Relation, t Trigger, f *Function) string {
	switch {
	// Deferred triggers are fired by SET CONSTRAINTS, so those that they queue would fire at once. One that deferred them again would run inside COMMIT.
	case t.Deferrable && (f.Defers || f.CallsDefer || f.SetsConstraints || f.AnyTable):
		return "is deferrable, and may itself leave a trigger to the commit"
	case t.Deferrable && f.Sets != nil:
		return "is deferrable, and may change a setting"
	case t.Transition && f.calls != nil && !r.asksToAct(t):
		return "has a transition table, and uses rows of other shards"
	}
	return ""
}

// checkExpressions covers the code that PostgreSQL adds to a statement unseen: constraints and policies.
func (c *Catalog) checkExpressions(r *Relation) {
	if r.Kind == View || r.Materialized {
		return
	}
	for _, oid := range slices.Concat(r.Calls, r.Computes) {
		if f := c.functionByOID[oid]; f != nil && !f.Trigger && (f.Calls || misfit(r, f) != "") {
			r.obstruct(Obstacle{
				On: anyWrite, Hint: declareHint,
				Reason: fmt.Sprintf("the function %s, in a constraint, index or policy of %s, %s", f.Name, r.Name, cmp.Or(misfit(r, f), "uses rows of other shards")),
			})
		}
	}
	for _, oid := range r.Computes {
		if f := c.functionByOID[oid]; f != nil && f.KeyArgument > 0 {
			r.obstruct(Obstacle{On: anyWrite, Hint: "Call it from a trigger.", Reason: fmt.Sprintf("a constraint or index of %s cannot call the declared function %s", r.Name, f.Name)})
		}
	}
	for _, expression := range r.Policies {
		if r.Kind != Distributed || !r.ReadsRoam && len(r.Reads) == 0 {
			break
		}
		if why := c.prover.Policy(c, r, expression); why != "" {
			r.obstruct(Obstacle{On: anyWrite, Hint: "Join on the shard key, pass it to the function, or use a reference table.", Reason: fmt.Sprintf("a policy of %s %s", r.Name, why)})
		}
	}
	for _, oid := range r.Reads {
		var u Usage
		if read := c.relationByOID[oid]; read != nil && r.Kind != Distributed {
			c.useRelation(&u, use{relation: read, touch: Reads})
			if u.Reach == Unknown || u.Calls || u.Reach == ShardZero && r.Kind != Plain {
				r.obstruct(Obstacle{
					On: anyWrite, Hint: "Distribute both tables in one statement and join them on their keys, or make it a reference table.",
					Reason: fmt.Sprintf("a policy of %s reads %s, whose rows may be on another shard", r.Name, read.Name),
				})
			}
		}
	}
}

// checkUnnamedCalls covers what checkExpressions cannot see: the built-in functions, operators and casts in constraints, policies and conditions.
func (c *Catalog) checkUnnamedCalls(r *Relation) {
	if r.Kind == View || r.Materialized {
		return
	}
	refuse := func(why string) {
		r.obstruct(Obstacle{On: anyWrite, Hint: "Do that in the statement itself.", Reason: fmt.Sprintf("a constraint, policy or trigger of %s %s", r.Name, why)})
	}
	for _, code := range append([]*routine.Code{r.selects, r.checks}, r.conditions...) {
		// A check can only fail the write. A policy or condition can make copies differ.
		chooses := r.Kind == Reference && code != r.checks
		if chooses && code.SystemColumns {
			refuse("uses a system column, which differs between the copies")
		}
		for _, f := range c.unnamedCalls(code) {
			switch {
			case f.Reach >= OneKey, r.Spread() && f.Reach == ShardZero && (f.Writes || f.Recalls || !f.Builtin()):
				refuse("calls " + f.Name + ", which is not right on every shard")
			case chooses && f.Varies && f.Volatility == Volatile:
				refuse("calls " + f.Name + ", which might give each copy of the table a different result")
			}
		}
	}
	casts, _ := c.CastFunctions(c.typesOf(r))
	if r.Kind == Reference && len(r.Triggers) > 0 && slices.ContainsFunc(casts, func(f *Function) bool { return f.Varies }) {
		refuse("may apply a cast that gives each copy of the table a different result")
	}
}

// propagate passes obstacles on to the tables whose writes reach the obstructed one,
// through partitions and cascading foreign keys. It reports whether anything changed.
func (c *Catalog) propagate() (changed bool) {
	pass := func(from, to *Relation, fired, by Write, columns []string) {
		changed = changed || from.RunsCode && !to.RunsCode || from.WritesRoam && !to.WritesRoam
		to.RunsCode, to.WritesRoam = to.RunsCode || from.RunsCode, to.WritesRoam || from.WritesRoam
		for _, o := range from.obstacles {
			if o.On&fired != 0 {
				if by != 0 {
					o.On, o.Columns = by, columns
				}
				changed = to.obstruct(o) || changed
			}
		}
	}
	for _, r := range c.relations {
		if parent := c.relationByOID[r.Parent]; parent != nil {
			pass(r, parent, anyWrite, 0, nil)
		}
		for _, e := range r.referrers {
			if e.Acts(Delete) {
				pass(e.Child, r, e.childWrites(Delete), Delete, nil)
			}
			if e.Acts(Update) {
				pass(e.Child, r, Update, Update, e.ParentColumns)
			}
		}
	}
	return changed
}

// checkHashedEnum is for tables that a release before 0.5.0 has distributed. A global key's entries are those of one partition.
func checkHashedEnum(r *Relation) {
	if r.HashesEnum && r.GlobalKeys != nil {
		r.obstruct(Obstacle{
			On: Insert | Update, Reason: fmt.Sprintf("shards hash the enum of %s to different partitions, so they cannot check its key %s", r.Name, r.GlobalKeys[0].Name),
			Hint: "Copy the rows to a table that is partitioned by a list of the enum's values.",
		})
	}
}
