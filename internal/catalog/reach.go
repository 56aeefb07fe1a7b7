package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const stateHint = "Send that statement from the client. A function may use transaction-level advisory locks, NOTIFY and pg_notify."

// Refusal is the error for calling a function whose Reach is Unknown.
func (f *Function) Refusal() *sqlerr.Error {
	if f.hint != "" {
		return sqlerr.Unsupported(f.hint, "function %s %s", f.Name, f.why)
	}
	if f.code != nil && f.code.DDL {
		return sqlerr.Unsupported("Keep DDL apart from statements on distributed tables, and call it in a statement of its own.", "function %s %s", f.Name, f.why)
	}
	if f.code != nil && (f.code.Unshared != "" || keepsLock(f.code)) {
		return sqlerr.Unsupported(stateHint, "function %s %s", f.Name, cmp.Or(f.code.Unshared, keptLock))
	}
	if f.Declared {
		return sqlerr.Unsupported(strayHint, "function %s cannot run on one shard: it %s", f.Name, f.why)
	}
	return sqlerr.Unsupported("Let it take a shard key as an argument, and compare the key of each distributed table with that. Otherwise run its statements from the client.",
		"function %s cannot run on one shard: it %s", f.Name, f.why)
}

// deriveFunctions begins anew whenever some have been given calls, since they and their callers then reach less far.
func (c *Catalog) deriveFunctions() {
	underived := make([]Function, len(c.functions))
	for i, f := range c.functions {
		if f.code != nil {
			c.deriveValues(f)
		}
		underived[i] = *f
	}
	for c.deriveReach(); c.addCalls(); c.deriveReach() {
		for i, f := range c.functions {
			f.restart(&underived[i])
		}
	}
	settings, barred := c.carriedSettings(), c.barred()
	for _, f := range c.functions {
		if why := barred[f]; why != "" {
			hint := "Send that statement from the client, and call the function from no index, check or statistics."
			f.wanted = routine.WithOwnText(f.refusingBody(why, hint), f.whole.Text())
		} else {
			c.rewrite(f, settings)
		}
	}
}

func (c *Catalog) deriveBody(f *Function) {
	f.body = f.code
	if slices.ContainsFunc(c.calledBy(f.code), func(g *Function) bool { return g.Procedure && (g.HasOutputs || g.Outputs != nil) }) {
		f.body = f.code.WithOutputs()
	}
}

// deriveReach repeats until nothing widens, since functions may call each other in cycles.
func (c *Catalog) deriveReach() {
	for _, f := range c.functions {
		if f.code != nil {
			c.deriveBody(f)
			continue
		}
		class, _ := f.compiledClass()
		class.apply(f, c.spread)
	}
	for changed := true; changed; {
		changed = false
		for _, f := range c.functions {
			changed = f.code != nil && f.widen(c.functionUsage(f)) || changed
		}
		changed = changed || c.markUnderClauses()
	}
}

// deriveValues finds what a function does with times and with objects' ids.
func (c *Catalog) deriveValues(f *Function) {
	t := typing{c, f.code, f}
	f.numbersObjects, f.looksUpIDs, f.TakesIDs = t.numbersObjects(), t.looksUpIDs(), t.takesIDs()
	if f.BodyLength > 0 && !f.Aggregate {
		guards := t.guards()
		f.guarded, f.blind = guards.Any(), t.convertsBlindly()
		guards.Constraints()
		guards.Locks()
		f.wanted = guards.Body()
	} else {
		f.guarded = slices.ContainsFunc(f.code.Casts, func(cast routine.Cast) bool {
			return slices.ContainsFunc(c.typesNamed(cast.To), c.ReadsClock) && t.mayGiveText(cast.Operand, nil)
		})
	}
}

// widen makes f cover u, and reports whether that changed it.
func (f *Function) widen(u Usage) bool {
	before := *f
	before.Footprint = maps.Clone(f.Footprint)
	f.Add(u.Effects)
	f.Footprint.Add(u.Footprint)
	f.Reach, f.why = max(f.Reach, u.Reach), cmp.Or(u.Why, f.why)
	f.Sets = AddSettings(f.Sets, u.Sets)
	f.usesRows = f.usesRows || u.Rows || u.Dynamic
	f.ChangesSchema = u.DDL && !f.leavesShardZero
	return f.Effects != before.Effects || f.Reach != before.Reach || len(f.Sets) != len(before.Sets) || f.usesRows != before.usesRows ||
		f.ChangesSchema != before.ChangesSchema || !maps.Equal(f.Footprint, before.Footprint)
}

// DistributionFunctions are the functions that declare placement. A statement that calls one is DDL.
var DistributionFunctions = append([]string{"create_distributed_table", "create_reference_table", "create_distributed_function"}, ReplacementFunctions...)

// ReplacementFunctions are those that can place a table while it is in use.
var ReplacementFunctions = []string{"create_distributed_table_concurrently", "alter_distributed_table", "undistribute_table"}

// Declares reports whether a function is one of those, or declares a column additive.
func Declares(schema, name string) bool {
	return slices.Contains(DistributionFunctions, name) || schema == "sluice" && (name == "set_additive" || name == "suspend_triggers")
}

func (c *Catalog) functionUsage(f *Function) Usage {
	u := c.usage(f.code, f, c.TypesIn(nil, []*Function{f}))
	c.useCalls(&u, f)
	if f.mayLoopAlone() {
		u.Add(asksSession)
	}
	u.Code = u.Code || !f.Aggregate
	u.TakesCursor = u.TakesCursor || len(f.Cursors) > 0
	u.Folds = u.Folds || f.Volatility == Immutable && !f.Aggregate && (u.Rows || u.Dynamic || len(u.Footprint) > 0 || u.Varies || u.Clock)
	u.StoresEarly = u.StoresEarly || f.Volatility != Volatile && !f.Aggregate && (u.Stores || u.WritesRows(u.Footprint))
	u.Rereads = u.Rereads || f.Volatility == Volatile && !f.Aggregate && (u.Dynamic || len(u.Footprint) > 0)
	for oid, touch := range u.Footprint {
		if touch&(Reads|CallReads) != 0 && f.Volatility == Volatile && !f.Aggregate {
			u.Footprint[oid] |= Revisits
		}
	}
	u.Clock = u.Clock || f.guarded
	u.Traces = u.Traces || f.Configures // a backend never forgets the name of a custom setting
	if why := c.readsOwnClock(f.code, f); why != "" {
		u.Reach, u.Why, f.hint = Unknown, why, "Use now() or CURRENT_DATE. If it is meant as text, cast it to text."
		return u
	}
	if u.unfit != "" {
		u.Reach, u.Why, f.hint = Unknown, u.unfit, "Send that statement from the client."
		return u
	}
	if f.blind != "" {
		u.Reach, u.Why, f.hint = Unknown, f.blind, "Cast each field by itself, as in ROW(a, b::timestamptz)."
		return u
	}
	if why, hint := c.handlesDuplicates(f.code, u.Footprint); why != "" {
		u.Reach, u.Why, f.hint = Unknown, why, hint
		return u
	}
	if why, hint := c.awaitsCrossings(f.code, u.Footprint); why != "" {
		u.Reach, u.Why, f.hint = Unknown, why, hint
		return u
	}
	if f.code.Shows != "" {
		u.Reach, u.Why, f.hint = Unknown, showsBackend(f.code), "Use current_setting."
		return u
	}
	if f.numbersObjects && c.Shards > 1 {
		if u.Reach > ShardZero || f.Declared {
			u.Reach, u.Why, f.hint = Unknown, "takes a number for an object's id, which differs between shards", "Use the object's name, as in 'orders'::regclass."
			return u
		}
		u.widen(ShardZero, "")
	}
	if f.looksUpIDs && !f.Trigger {
		u.widen(ShardZero, "") // even if its calls do the looking up
	}
	if u.DDL {
		// This never goes back, or a cycle of calls might not settle.
		if f.leavesShardZero = f.leavesShardZero || u.Reach > ShardZero; f.leavesShardZero {
			u.Why = "holds DDL, and also " + cmp.Or(u.Why, "may use rows of any shard")
		} else {
			u.Why = "holds DDL, so it must be called in a statement of its own"
		}
		u.Reach = Unknown
		return u
	}
	if u.misread {
		return u
	}
	if !f.Declared {
		// A trigger's proof is made for each table that uses it.
		if u.Reach == Unknown && f.Reach != Unknown && u.pending == "" && c.mayStayWithRow(f) && (f.Trigger || c.inferKey(f)) {
			u.Reach = OneKey
		}
		return u
	}
	why := cmp.Or(u.pending, c.breaksDeclaration(f.code))
	if why == "" && !f.Trigger {
		if why = c.prover.Function(c, f, nil); why != "" && f.KeyArgument == 0 && c.inferKey(f) {
			why = ""
		}
	}
	if why != "" {
		u.Reach, u.Why = Unknown, why
	} else if u.Reach != Anywhere || f.KeyArgument > 0 {
		u.Reach = OneKey
	}
	return u
}

// needsShardZero reports whether a column's default cannot be computed on the shard of its row.
func (c *Catalog) needsShardZero(r *Relation, column Column) bool {
	if sequence := c.relationByOID[column.Sequence]; sequence != nil {
		return !sequence.Shared || column.Name == r.KeyColumn().Name
	}
	return strings.Contains(column.Default, "(") && c.Analyze(column.Default).Reach != Anywhere
}

// breaksDeclaration says why code visibly cannot stay on one key's shard, or returns "".
func (c *Catalog) breaksDeclaration(code *routine.Code) (why string) {
	if why := cmp.Or(code.Unshared, code.Dynamic); why != "" {
		return why
	}
	if slices.ContainsFunc(code.Samples, func(method string) bool { return !SamplesEvenly(method) }) {
		return "takes a sample of a given size"
	}
	for _, t := range code.Tables {
		for _, r := range c.tablesNamed(t) {
			if why := c.leavesKey(t, r); why != "" {
				return why
			}
		}
	}
	for _, f := range c.calledBy(code) {
		if f.Builtin() && f.Reach == ShardZero && (f.Writes || f.Recalls) {
			return "calls " + f.Name + ", which must run on shard 0"
		}
		if f.Reach == Unknown || !f.Builtin() && f.Reach == ShardZero {
			return "calls " + f.Name + ", which may use rows of another shard"
		}
	}
	return ""
}

// leavesKey says why one use of a relation cannot stay on a key's shard, or returns "".
func (c *Catalog) leavesKey(t routine.Table, r *Relation) string {
	needsShardZero := func(column Column) bool { return !slices.Contains(t.Given, column.Name) && c.needsShardZero(r, column) }
	switch {
	case r.Kind == Plain || r.Kind == Sequence:
		return "uses " + r.Name + ", which is on shard 0 alone"
	case r.Kind == Reference && t.Written:
		return "writes the reference table " + r.Name
	case t.Inserted && r.Kind == Distributed && slices.ContainsFunc(r.Columns, needsShardZero):
		return "may leave a column of " + r.Name + " to a default that needs shard 0"
	case t.Written && c.hasLooseKey(r):
		return "writes " + r.Name + ", whose foreign keys no shard can check"
	}
	return ""
}
