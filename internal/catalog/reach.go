package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Usage is what a piece of code may do, going by the names in it and in the functions that it calls.
type Usage struct {
	Reach Reach
	// Why completes "the function ..." if Reach is Unknown.
	Why            string
	Writes, Varies bool
	// Clock says that the code may ask for the transaction's time.
	Clock bool
	// Sets are the settings that the code may change.
	Sets []Setting
	// Volatile says that the code itself calls a volatile function, so that PostgreSQL computes it for each row.
	Volatile bool
	// Rows says that the code uses the rows of users' tables or sequences, and DDL that it holds DDL.
	Rows, DDL bool
	// CallsDDL says that some of that DDL is in functions.
	CallsDDL bool
	// Dynamic says that it runs SQL other than DDL that is only known at run time.
	Dynamic bool

	// pending says why a table that it writes has a trigger that cannot run yet.
	pending string
	// seen ends the walk through views, policies and foreign keys that refer to each other.
	seen map[use]bool
}

type use struct {
	relation *Relation
	written  bool
}

func (u *Usage) widen(reach Reach, why string) {
	if reach > u.Reach {
		u.Reach, u.Why = reach, why
	}
}

// Analyze tells what SQL or PL/pgSQL code may do.
func (c *Catalog) Analyze(source string) Usage {
	code := scanCode(source)
	u := c.usage(code)
	u.Varies = u.Varies || code.clockKeywords != nil // only stored code is bound to the transaction's time
	return u
}

// AnalyzeQuery tells what the query of a view or materialized view may do.
func (c *Catalog) AnalyzeQuery(view *Relation) Usage {
	var u Usage
	c.useRelation(&u, &Relation{Kind: View, Reads: view.Reads, Calls: view.Calls}, false)
	return u
}

// AnalyzeUse tells what reading or writing a relation may do, apart from the defaults of its own columns.
func (c *Catalog) AnalyzeUse(r *Relation, written bool) Usage {
	var u Usage
	c.useRelation(&u, r, written)
	return u
}

// Refusal is the error for calling a function whose Reach is Unknown.
func (f *Function) Refusal() *sqlerr.Error {
	if f.code != nil && f.code.ddl {
		return sqlerr.Unsupported("Keep DDL apart from statements on distributed tables, and call it in a statement of its own.", "function %s %s", f.Name, f.why)
	}
	if f.code != nil && f.code.keepsState != "" {
		return sqlerr.Unsupported(stateHint, "function %s %s", f.Name, f.code.keepsState)
	}
	if f.Declared {
		return sqlerr.Unsupported(strayHint, "function %s cannot run on one shard: it %s", f.Name, f.why)
	}
	return sqlerr.Unsupported("Let it take a shard key as an argument, and compare the key of each distributed table with that. Otherwise run its statements from the client.",
		"function %s cannot run on one shard: it %s", f.Name, f.why)
}

// deriveReach repeats until nothing widens, since functions may call each other in cycles.
func (c *Catalog) deriveReach() {
	for changed := true; changed; {
		changed = false
		for _, f := range c.functions {
			u := c.functionUsage(f)
			rows := f.usesRows || u.Rows || u.Dynamic
			changes := u.DDL && !f.leavesShardZero
			if u.Reach > f.Reach || u.Writes && !f.Writes || u.Varies && !f.Varies || u.Clock && !f.Clock || len(u.Sets) > len(f.Sets) || changes != f.ChangesSchema || rows != f.usesRows {
				f.ChangesSchema, f.usesRows, f.Sets = changes, rows, AddSettings(f.Sets, u.Sets)
				f.Reach, f.why = max(f.Reach, u.Reach), cmp.Or(u.Why, f.why)
				f.Writes, f.Varies, f.Clock, changed = f.Writes || u.Writes, f.Varies || u.Varies, f.Clock || u.Clock, true
			}
		}
	}
}

// DistributionFunctions are the functions that declare placement. A statement that calls one is DDL.
var DistributionFunctions = []string{"create_distributed_table", "create_reference_table", "create_distributed_function"}

// sqlRunners are the functions of trusted extensions that run the SQL that they are given.
var sqlRunners = []string{"crosstab", "crosstab2", "crosstab3", "crosstab4", "connectby"}

func (c *Catalog) functionUsage(f *Function) Usage {
	if f.Source == "" {
		u := Usage{Varies: f.Volatility == Volatile}
		if slices.Contains(sqlRunners, f.Name) {
			u.widen(c.dynamicReach(), "runs SQL that is only known at run time")
		}
		return u
	}
	if f.code == nil {
		f.code = scanCode(f.Source)
	}
	u := c.usage(f.code)
	if f.Language != "sql" && f.Language != "plpgsql" && f.Language != "" {
		u = Usage{Reach: c.dynamicReach(), Why: "is written in " + f.Language, Writes: true, Varies: true}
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

// dynamicReach is the reach of code that may use any table.
func (c *Catalog) dynamicReach() Reach {
	if slices.ContainsFunc(c.relations, (*Relation).Spread) {
		return Unknown
	}
	return ShardZero
}

func (c *Catalog) usage(code *code) Usage {
	u := Usage{Writes: code.writes || code.dynamic, Varies: code.clockText || code.dynamic, DDL: code.ddl, Dynamic: code.dynamic}
	u.Clock = u.Writes || code.clockKeywords != nil // a write may use any default
	if u.Sets = code.sets; code.keepsState != "" {
		u.widen(Unknown, code.keepsState)
	}
	if code.dynamic {
		u.widen(c.dynamicReach(), "runs SQL that is only known at run time")
	}
	for _, m := range code.mentions {
		u.DDL = u.DDL || m.called && !m.field && slices.Contains(DistributionFunctions, m.Name.Name)
		if m.table {
			// A table that the code itself creates has rows too.
			u.Rows = u.Rows || m.written
			if strings.HasPrefix(m.Name.Name, "pg_") || m.Schema == "information_schema" {
				u.widen(ShardZero, "")
			}
			for _, r := range c.bareNamed[m.Name.Name] {
				if m.Schema == "" || m.Schema == r.Schema {
					c.useRelation(&u, r, m.written)
					if code.locks && r.Kind != Distributed {
						u.widen(ShardZero, "") // where all locks on a reference table's rows are taken
					}
				}
			}
		}
		if m.called && !m.field && c.SumsSize(m.Name.Name) {
			u.widen(Unknown, "calls "+m.Name.Name+", which would see one shard")
		}
		if m.called {
			for _, f := range c.calledAs(m) {
				u.call(f)
			}
		}
	}
	return u
}

func (c *Catalog) calledAs(m mention) []*Function {
	n := m.Name
	if m.field {
		return c.RowFunctions(n.Name)
	}
	found := c.Functions(nil, n.Schema, n.Name)
	if n.Schema == "" {
		found = append(found, c.functionNamed[n.Name]...)
	}
	return found
}

func (u *Usage) call(f *Function) {
	u.Writes, u.Varies, u.Clock = u.Writes || f.Writes, u.Varies || f.Varies, u.Clock || f.Clock
	u.Volatile, u.Sets = u.Volatile || f.Volatility == Volatile, AddSettings(u.Sets, f.Sets)
	if f.ChangesSchema {
		u.DDL, u.CallsDDL, u.Rows = true, true, u.Rows || f.usesRows
		u.widen(ShardZero, "")
		return
	}
	u.Rows = u.Rows || f.Writes || !f.Builtin() && f.Reach != Anywhere
	if f.Reach >= OneKey {
		u.widen(Unknown, "calls "+f.Name+", which may use rows of any shard")
	} else {
		u.widen(f.Reach, "")
	}
}

func (c *Catalog) useRelation(u *Usage, r *Relation, written bool) {
	if u.seen[use{r, written}] {
		return
	}
	if u.seen == nil {
		u.seen = map[use]bool{}
	}
	u.seen[use{r, written}] = true
	u.Rows = true
	u.Clock = u.Clock || r.ClockInReads || written && (r.ClockInWrites || r.Rules || r.Kind == View)
	switch {
	case r.Kind == Distributed:
		u.widen(Unknown, "uses the distributed table "+r.Name)
	case r.Kind == Reference && written:
		u.widen(Unknown, "writes the reference table "+r.Name)
	case r.Kind == Plain || r.Kind == Sequence:
		u.widen(ShardZero, "")
	}
	if r.Materialized {
		return
	}
	for _, oid := range r.Reads {
		if read := c.relationByOID[oid]; read != nil {
			c.useRelation(u, read, written && r.Kind == View)
		}
	}
	calls := r.Calls
	if written {
		calls = slices.Concat(calls, r.Computes)
		for _, t := range r.Triggers {
			calls = append(calls, t.Function)
			if f := c.functionByOID[t.Function]; f != nil && r.Spread() && c.usesPlain(f) {
				u.pending = "writes " + r.Name + ", whose trigger " + t.Name + " uses a table that is on shard 0 alone"
			}
		}
		for _, other := range c.relations {
			if other.Parent == r.OID && r.OID != 0 || other.cascadesFrom(r) {
				u.Clock = u.Clock || other.setsDefaults()
				c.useRelation(u, other, true)
			}
		}
		if c.hasLooseKey(r) {
			u.widen(Unknown, "writes "+r.Name+", whose foreign keys no shard can check")
		}
	}
	for _, oid := range calls {
		if f := c.functionByOID[oid]; f != nil {
			u.call(f)
		}
	}
}

// cascadesFrom reports whether a foreign key's action can carry a write to parent over to r.
func (r *Relation) cascadesFrom(parent *Relation) bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool {
		return k.Parent == parent.OID && strings.ContainsAny(k.OnDelete+k.OnUpdate, "cnd")
	})
}

func (r *Relation) setsDefaults() bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return k.OnDelete == "d" || k.OnUpdate == "d" })
}

// needsShardZero reports whether a column's default cannot be computed on the shard of its row.
func (c *Catalog) needsShardZero(r *Relation, column Column) bool {
	if sequence := c.relationByOID[column.Sequence]; sequence != nil {
		return !sequence.Interleaved || column.Name == r.KeyColumn().Name
	}
	return strings.Contains(column.Default, "(") && c.Analyze(column.Default).Reach != Anywhere
}

// breaksDeclaration says why code visibly cannot stay on one key's shard, or returns "".
func (c *Catalog) breaksDeclaration(code *code) (why string) {
	if code.keepsState != "" {
		return code.keepsState
	}
	if code.dynamic {
		return "runs SQL that is only known at run time"
	}
	for _, m := range code.mentions {
		for _, r := range c.bareNamed[m.Name.Name] {
			switch {
			case !m.table || m.Schema != "" && m.Schema != r.Schema:
			case r.Kind == Plain || r.Kind == Sequence:
				return "uses " + r.Name + ", which is on shard 0 alone"
			case r.Kind == Reference && m.written:
				return "writes the reference table " + r.Name
			case m.inserted && r.Kind == Distributed && slices.ContainsFunc(r.Columns, func(column Column) bool { return c.needsShardZero(r, column) && code.omitsColumn(m, column.Name) }):
				return "may leave a column of " + r.Name + " to a default that needs shard 0"
			case m.written && c.hasLooseKey(r):
				return "writes " + r.Name + ", whose foreign keys no shard can check"
			}
		}
		for _, f := range c.calledAs(m) {
			if m.called && f.Builtin() && f.Reach == ShardZero && f.Writes {
				return "calls " + f.Name + ", which must run on shard 0"
			}
			if m.called && (f.Reach == Unknown || !f.Builtin() && f.Reach == ShardZero) {
				return "calls " + f.Name + ", which may use rows of another shard"
			}
		}
	}
	return ""
}
