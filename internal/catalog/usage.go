package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Usage is what a piece of code may do, going by the names in it and in the functions that it calls.
type Usage struct {
	Reach Reach
	// Why completes "the function ..." if Reach is Unknown.
	Why string
	Effects
	Footprint Footprint
	// Further says that a use of a relation reaches other rows than those that the statement names.
	Further bool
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
	// Syntax is the parser's message if the code has a syntax error.
	Syntax string

	// pending says why a table that it writes has a trigger that cannot run yet.
	pending string
	// named is the relation whose defaults the caller deals with.
	named *Relation
	// seen ends the walk through views, policies and foreign keys that refer to each other.
	seen map[use]bool
}

type use struct {
	relation *Relation
	touch    Touch
	kinds    Write
	// excludes is routine.Table's Excludes.
	excludes bool
}

func (how use) of(r *Relation) use {
	how.relation = r
	return how
}

func (u *Usage) widen(reach Reach, why string) {
	if reach > u.Reach {
		u.Reach, u.Why = reach, why
	}
}

// Analyze tells what a PL/pgSQL block, a statement or an expression may do.
func (c *Catalog) Analyze(source string) Usage {
	code := routine.Read(source)
	u := c.usage(code, nil, nil)
	u.Varies = u.Varies || code.ClockKeywords // only stored code is bound to the transaction's time
	if why := cmp.Or(c.readsOwnClock(code, nil), typing{c, code, nil}.convertsBlindly()); why != "" && !code.ColumnsWin {
		u.widen(Unknown, why)
	}
	if code.Shows != "" {
		u.widen(Unknown, showsBackend(code))
	}
	return u
}

func showsBackend(code *routine.Code) string {
	return "would get a backend's own value from SHOW " + code.Shows
}

// AnalyzeQuery tells what the query of a view or materialized view may do.
func (c *Catalog) AnalyzeQuery(view *Relation) Usage {
	query := &Relation{Kind: View, Reads: view.Reads, Calls: view.Calls, Definition: view.Definition}
	query.read()
	return c.AnalyzeUse(query, Reads, 0)
}

// AnalyzeUse tells what a use of a relation may do, with all that it sets off. Kinds are its writes. The defaults of its own columns are left out.
func (c *Catalog) AnalyzeUse(r *Relation, touch Touch, kinds Write) Usage {
	u := Usage{named: r}
	c.useRelation(&u, use{relation: r, touch: touch, kinds: kinds})
	return u
}

// dynamicReach is the reach of code that may use any table.
func (c *Catalog) dynamicReach() Reach {
	if c.spread {
		return Unknown
	}
	return ShardZero
}

// usage covers code in which values of these types occur unnamed. f is its function, if it has one.
func (c *Catalog) usage(code *routine.Code, f *Function, types []uint32) Usage {
	u := Usage{DDL: code.DDL, Dynamic: code.Dynamic != "", Sets: code.Sets, Syntax: code.Syntax}
	u.Effects = Effects{
		Writes: code.Writes, Notices: code.Notices, Holds: code.LocksTables,
		Excludes: code.LocksTables || code.DDL, Unbounded: code.LocksTables || code.DDL,
		Varies: code.SystemColumns || code.Samples != nil || slices.ContainsFunc(code.ClockTexts, func(t routine.ClockText) bool { return t.Type != "text" }),
		// A write may use any default.
		Clock:  code.Writes || code.ClockKeywords || c.mayCastToTime(code, f),
		Traces: code.Sets != nil || code.DDL,
	}
	if code.AsksSession {
		u.Add(asksSession)
	}
	if code.Unshared != "" {
		u.widen(Unknown, code.Unshared)
	}
	if code.Dynamic != "" {
		u.Add(anything)
		u.widen(c.dynamicReach(), code.Dynamic)
	}
	for _, t := range code.Tables {
		c.useTable(&u, code, t)
	}
	for _, call := range code.Calls {
		u.DDL = u.DDL || !call.Field && slices.Contains(DistributionFunctions, call.Name.Name)
		if !call.Field && c.SumsSize(call.Name.Name) {
			u.widen(Unknown, "calls "+call.Name.Name+", which would see one shard")
		}
	}
	for _, f := range c.calledBy(code) {
		u.call(f)
	}
	c.useCasts(&u, code, types)
	if keepsLock(code) {
		u.widen(Unknown, keptLock)
	}
	return u
}

const keptLock = "takes or releases a session-level advisory lock"

// keepsLock looks for a session-level advisory lock that is taken and not released, or the reverse.
func keepsLock(code *routine.Code) bool {
	calls := func(part string) bool {
		return slices.ContainsFunc(code.Calls, func(call routine.Call) bool {
			return strings.HasPrefix(call.Name.Name, "pg_") && strings.Contains(call.Name.Name, part)
		})
	}
	return calls("_advisory_lock") != calls("_advisory_unlock")
}

func isSystemTable(t routine.Table) bool {
	return strings.HasPrefix(t.Name.Name, "pg_") || t.Schema == "information_schema"
}

// tablesNamed returns the relations that a name may mean under any search path.
func (c *Catalog) tablesNamed(t routine.Table) []*Relation {
	return slices.DeleteFunc(slices.Clone(c.bareNamed[t.Name.Name]), func(r *Relation) bool { return t.Schema != "" && t.Schema != r.Schema })
}

func (c *Catalog) useTable(u *Usage, code *routine.Code, t routine.Table) {
	u.Rows = u.Rows || t.Written // a table that the code itself creates has rows too
	if isSystemTable(t) {
		u.widen(ShardZero, "")
	}
	if t.Written && t.Name.Name == "pg_settings" { // its rule calls set_config
		u.Traces, u.Sets = true, AddSettings(u.Sets, []Setting{{}})
	}
	how := use{touch: Reads}
	switch {
	case t.Inserted:
		how = use{touch: Writes, kinds: Insert}
	case t.Written:
		how = use{touch: Writes, kinds: Update | Delete | Truncate}
	case code.LocksRows:
		how.touch |= Locks
	}
	how.excludes = t.Excludes
	for _, r := range c.tablesNamed(t) {
		c.useRelation(u, how.of(r))
		u.Varies = u.Varies || code.Unordered && r.Kind == Reference // each copy has its own physical order
		if readsShardZero(code) && r.Kind != Distributed {
			u.widen(ShardZero, "")
		}
	}
}

// calledAs returns the functions that a call may mean under any search path.
func (c *Catalog) calledAs(call routine.Call) []*Function {
	schema, name := call.Schema, call.Name.Name
	if call.OfRow {
		return c.RowFunctions(name)
	}
	if call.Field { // a built-in that only reads is left out, since fields often have such names
		return slices.DeleteFunc(slices.Concat(c.builtins(name), c.functionNamed[name]), func(f *Function) bool {
			return !f.Takes(1) || f.Builtin() && !f.Writes
		})
	}
	path := Path(append(c.SchemasWith(name), c.typeSchemas[name]...))
	if slices.Contains(DistributionFunctions, name) {
		return nil
	}
	return c.Candidates(path, schema, name, call.Arguments)
}

// calledBy returns the functions that code calls by name or through operators.
func (c *Catalog) calledBy(code *routine.Code) (all []*Function) {
	for _, call := range code.Calls {
		all = append(all, c.calledAs(call)...)
	}
	for _, o := range code.Operators {
		all = append(all, c.OperatorFunctions(nil, o.Schema, o.Name)...)
	}
	return all
}

// unnamedCalls returns the functions that a stored expression calls, less those of users on which PostgreSQL records that it depends.
func (c *Catalog) unnamedCalls(code *routine.Code) (all []*Function) {
	for _, call := range code.Calls {
		if !call.Field { // PostgreSQL prints no call as a field
			all = append(all, slices.DeleteFunc(c.calledAs(call), func(f *Function) bool { return !f.Builtin() })...)
		}
	}
	for _, o := range code.Operators {
		all = append(all, c.OperatorFunctions(Path{}, o.Schema, o.Name)...)
	}
	return all
}

func (u *Usage) call(f *Function) {
	u.Add(f.Effects)
	u.Footprint.Add(f.Footprint)
	u.Further = u.Further || len(f.Footprint) > 0
	u.Volatile, u.Sets = u.Volatile || f.Volatility == Volatile, AddSettings(u.Sets, f.Sets)
	if f.ChangesSchema {
		u.DDL, u.CallsDDL, u.Rows = true, true, u.Rows || f.usesRows
		u.widen(ShardZero, "")
		return
	}
	u.Rows = u.Rows || f.Writes || !f.Builtin() && f.Reach != Anywhere
	switch {
	case f.Reach == Unknown && f.hint != "":
		u.widen(Unknown, "calls "+f.Name+", which "+f.why)
	case f.Reach >= OneKey:
		u.widen(Unknown, "calls "+f.Name+", which may use rows of any shard")
	default:
		u.widen(f.Reach, "")
	}
}

func (c *Catalog) useRelation(u *Usage, how use) {
	if u.seen[how] {
		return
	}
	if u.seen == nil {
		u.seen = map[use]bool{}
	}
	u.seen[how] = true
	r, written := how.relation, how.kinds != 0
	if r.Partitioned && how.kinds&Update != 0 {
		how.kinds |= Insert | Delete // a row may move to another partition
	}
	u.Footprint.Add(Footprint{r.OID: how.touch})
	u.Rows = true
	u.Clock = u.Clock || r.ClockInReads || written && (r.ClockInWrites || r.Rules || r.Kind == View)
	u.Code = u.Code || len(r.Computes) > 0 // planning may evaluate part of an index's expression
	switch {
	case r.Kind == Distributed:
		u.widen(Unknown, "uses the distributed table "+r.Name)
	case r.Kind == Reference && written:
		u.widen(Unknown, "writes the reference table "+r.Name)
	case r.Kind == Reference && how.excludes && c.ReferrerOf(r) != nil:
		u.widen(Unknown, "would lock one copy of the reference table "+r.Name+", to which "+c.ReferrerOf(r).Name+" refers on every shard")
	case r.Kind == Plain || r.Kind == Sequence:
		u.widen(ShardZero, "")
	}
	if r.Materialized {
		return
	}
	c.useSelects(u, how)
	for _, oid := range r.heirs {
		c.useRelation(u, how.of(c.relationByOID[oid]))
	}
	if written {
		c.useWritten(u, r, how.kinds)
	}
}

// useSelects covers a view's query, or a table's policies.
func (c *Catalog) useSelects(u *Usage, how use) {
	r, inner := how.relation, use{touch: Reads}
	if r.Kind == View {
		inner = use{touch: Reads | how.touch, kinds: how.kinds, excludes: how.excludes}
	}
	inner.excludes = inner.excludes || slices.ContainsFunc(r.selects.Tables, func(t routine.Table) bool { return t.Excludes })
	if r.selects.LocksRows {
		inner.touch |= Locks
		u.Writes = true
	}
	for _, oid := range r.Reads {
		if read := c.relationByOID[oid]; read != nil {
			u.Further = true
			c.useRelation(u, inner.of(read))
		}
	}
	c.useFunctions(u, r.Calls)
	c.useExpressions(u, r.selects, r.Kind == View)
	if r.Kind == View && (readsShardZero(r.selects) || slices.ContainsFunc(r.selects.Tables, isSystemTable)) {
		u.widen(ShardZero, "")
	}
}

// useExpressions covers the unnamedCalls of stored expressions. Outside a view, a built-in that only reads catalogs runs beside the row.
func (c *Catalog) useExpressions(u *Usage, code *routine.Code, view bool) {
	if code.Dynamic != "" {
		u.Add(anything)
		u.widen(c.dynamicReach(), "uses a definition that "+code.Dynamic)
	}
	if code.AsksSession {
		u.Add(asksSession)
	}
	u.Sets = AddSettings(u.Sets, code.Sets)
	for _, f := range c.unnamedCalls(code) {
		if view || !f.Builtin() || f.Reach != ShardZero || f.Writes {
			u.call(f)
		}
	}
}

func (c *Catalog) useFunctions(u *Usage, functions []uint32) {
	for _, oid := range functions {
		if f := c.functionByOID[oid]; f != nil {
			u.call(f)
		}
	}
}

// useWritten covers what only a write sets off.
func (c *Catalog) useWritten(u *Usage, r *Relation, kinds Write) {
	if r.Rules {
		u.Add(anything)
	}
	c.useFunctions(u, r.Computes)
	c.useExpressions(u, r.checks, false)
	for _, condition := range r.conditions {
		c.useExpressions(u, condition, false)
	}
	for _, t := range r.Triggers {
		if t.On&kinds != 0 {
			c.useFunctions(u, []uint32{t.Function})
		}
		if f := c.functionByOID[t.Function]; f != nil && r.Spread() && c.usesPlain(f) {
			u.pending = "writes " + r.Name + ", whose trigger " + t.Name + " uses a table that is on shard 0 alone"
		}
	}
	if u.named != r && kinds&(Insert|Update) != 0 {
		c.useDefaults(u, r)
	}
	for _, k := range r.ForeignKeys {
		u.Footprint.Add(Footprint{k.Parent: Refers})
	}
	for _, other := range c.relations {
		switch {
		case other.cascadesFrom(r, kinds):
			u.Clock, u.Further = u.Clock || other.setsDefaults(), true
			c.useRelation(u, use{relation: other, touch: Reads | Writes, kinds: Update | Delete})
		case kinds != Insert && slices.ContainsFunc(other.ForeignKeys, func(k ForeignKey) bool { return k.Parent == r.OID }):
			u.Footprint.Add(Footprint{other.OID: Refers})
		}
	}
	if c.hasLooseKey(r) {
		u.widen(Unknown, "writes "+r.Name+", whose foreign keys no shard can check")
	}
}

// useDefaults takes in the effects of defaults. Where they can run is checked column by column.
func (c *Catalog) useDefaults(u *Usage, r *Relation) {
	if r.defaults.AsksSession {
		u.Add(asksSession)
	}
	for _, f := range c.calledBy(r.defaults) {
		effects := f.Effects
		effects.Varies = false
		u.Add(effects)
		u.Footprint.Add(f.Footprint)
		u.Further = u.Further || len(f.Footprint) > 0
	}
}

// readsShardZero reports whether code needs shard 0's copy of a reference table: the one that has the locks, the system columns and the samples.
func readsShardZero(code *routine.Code) bool {
	return code.LocksRows || code.LocksTables || code.SystemColumns || code.Samples != nil
}

// ReferrerOf returns a distributed table that has a foreign key to parent, if shards other than 0 check that. Otherwise it returns nil.
func (c *Catalog) ReferrerOf(parent *Relation) *Relation {
	for _, r := range c.relations {
		if c.Shards > 1 && r.Kind == Distributed && slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return k.Parent == parent.OID }) {
			return r
		}
	}
	return nil
}

// cascadesFrom reports whether a foreign key's action can carry a write to parent over to r.
func (r *Relation) cascadesFrom(parent *Relation, kinds Write) bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool {
		return k.Parent == parent.OID && (kinds&Delete != 0 && strings.ContainsAny(k.OnDelete, "cnd") || kinds&Update != 0 && strings.ContainsAny(k.OnUpdate, "cnd"))
	})
}

func (r *Relation) setsDefaults() bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return k.OnDelete == "d" || k.OnUpdate == "d" })
}
