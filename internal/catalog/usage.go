package catalog

import (
	"cmp"
	"regexp"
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
	// Kept is the part of Footprint that functions use by the snapshot of the code itself.
	Kept Footprint
	// SetOff is the part that comes from functions and cascades.
	SetOff Footprint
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
	// unfit says why it cannot make the calls that it has.
	unfit string
	// misread says that no proof from its text holds.
	misread bool
	// ownShard leaves out what the actions of keys across shards do.
	ownShard bool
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
func (c *Catalog) Analyze(source string) Usage { return c.AnalyzeCode(routine.Read(source)) }

// AnalyzeCode is Analyze for what has been read.
func (c *Catalog) AnalyzeCode(code *routine.Code) Usage {
	u := c.usage(code, nil, nil)
	u.Varies = u.Varies || u.Unordered || code.ClockKeywords // only stored code is bound to the transaction's time
	if why := cmp.Or(c.readsOwnClock(code, nil), typing{c, code, nil}.convertsBlindly()); why != "" && !code.ColumnsWin {
		u.widen(Unknown, why)
	}
	if code.Shows != "" {
		u.widen(Unknown, showsBackend(code))
	}
	return u
}

// MayQuery reports whether code names any table but the system's, or any function but a known built-in one.
func (c *Catalog) MayQuery(code *routine.Code) bool {
	return slices.ContainsFunc(code.Tables, func(t routine.Table) bool { return !isSystemTable(t) }) ||
		slices.ContainsFunc(c.calledBy(code), func(f *Function) bool { return !f.Builtin() || f.Unbounded })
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
		Writes: code.Writes, Notices: code.Notices, Holds: code.LocksTables, SetsConstraints: code.SetsConstraints,
		Excludes: code.LocksTables || code.DDL, Unbounded: code.LocksTables || code.DDL,
		Varies: code.SystemColumns || code.Samples != nil || slices.ContainsFunc(code.ClockTexts, func(t routine.ClockText) bool { return t.Type != "text" }),
		// A write may use any default.
		Clock:  code.Writes || code.ClockKeywords || c.mayCastToTime(code, f),
		Traces: code.Sets != nil || code.DDL, Unread: code.DDL, RecallsShared: c.recallsShared(code), Asks: code.Asks,
		Catches: code.Catches, BuildsLock: code.Dynamic != "" && lockCommand.MatchString(code.Text()),
	}
	if code.AsksSession {
		u.Add(asksSession)
	}
	namesTime := func(t routine.Name) bool { return c.namesTime(t.Name) }
	if slices.ContainsFunc(types, c.ReadsClock) || slices.ContainsFunc(code.Types, namesTime) { // any assignment or RETURN may convert it
		u.Asks = u.Asks.With(routine.ConversionSettings)
	}
	if c.followsPath(code) {
		u.Asks = u.Asks.With("search_path")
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
		u.DDL = u.DDL || !call.Field && Declares(call.Schema, call.Name.Name)
		if !call.Field && c.SumsSize(call.Name.Name) {
			u.widen(Unknown, "calls "+call.Name.Name+", which would see one shard")
		}
	}
	for _, f := range c.calledBy(code) {
		u.call(f)
	}
	c.useCasts(&u, code, types)
	if u.misread = c.misreads(code, f, u.Code); u.misread {
		u.Add(anything)
		u.widen(c.dynamicReach(), `turns standard_conforming_strings off, and may run a function that has \' in its body`)
	}
	if keepsLock(code) {
		u.widen(Unknown, keptLock)
	}
	return u
}

// lockCommand finds those words where a statement can begin: in a string, or after another statement or a comment.
var lockCommand = regexp.MustCompile(`(?im)(^|['$;]|\*/|\\n)\s*(lock|truncate)\b`)

// followsPath reports whether the search path decides which table or function a name in code means.
func (c *Catalog) followsPath(code *routine.Code) bool {
	ambiguous := func(name routine.Name) bool {
		return name.Schema == "" && len(slices.Compact(c.SchemasWith(name.Name))) > 1
	}
	return slices.ContainsFunc(code.Tables, func(t routine.Table) bool { return ambiguous(t.Name) }) ||
		slices.ContainsFunc(code.Calls, func(call routine.Call) bool { return ambiguous(call.Name) })
}

// misreads reports whether code may have PostgreSQL end a string elsewhere than routine does, in itself or in a function that it calls.
func (c *Catalog) misreads(code *routine.Code, f *Function, calls bool) bool {
	turnsOff := f != nil && f.StringsClause || slices.ContainsFunc(code.Sets, func(s Setting) bool { return s.Name == "standard_conforming_strings" })
	return turnsOff && slices.ContainsFunc(c.functions, func(g *Function) bool { return (calls || g == f) && strings.Contains(g.Source, `\'`) })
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
	u.Absent = u.Absent.with(c.absent(t))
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
	if t.Locked {
		how.touch |= Locks
	}
	if truncated := t.Written && !t.Inserted && !t.Deleted && t.Assigned == nil; code.LocksTables && (t.Excludes || truncated) {
		how.touch |= Shuts
	}
	how.excludes = t.Excludes
	for _, r := range c.tablesNamed(t) {
		own := how.of(r)
		own.touch |= c.KeyTouch(r, t)
		c.useRelation(u, own)
		if t.Cascades {
			for _, child := range c.below(r, AnyKey) {
				c.useRelation(u, own.of(child))
			}
		}
		if t.Inserted || t.Written && code.SetsDefault {
			if why := c.strayDefault(r, t.Given); why != "" {
				u.widen(Unknown, why)
			}
		}
		u.Unordered = u.Unordered || code.Unordered && r.Kind == Reference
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
	path := Path(append(c.SchemasWith(name), c.typeSchemas(name)...))
	if Declares(schema, name) {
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

// KeepsSnapshot reports whether f may see rows as its caller does. A volatile function that PostgreSQL inlines leaves its own calls to the caller.
func (f *Function) KeepsSnapshot() bool {
	return f.Volatility != Volatile || f.Aggregate || f.Language == "sql" && f.code != nil && f.code.Tables == nil
}

func (u *Usage) setOff(f Footprint) {
	u.Footprint.Add(f)
	u.SetOff.Add(f)
}

func (u *Usage) call(f *Function) {
	if f.KeepsSnapshot() {
		u.Kept.Add(f.Footprint)
	}
	u.Add(f.Effects)
	u.setOff(f.Footprint)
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

// readsShardZero reports whether code needs shard 0's copy of a reference table: the one that has the locks, the system columns and the samples.
func readsShardZero(code *routine.Code) bool {
	return code.LocksRows || code.LocksTables || code.SystemColumns || code.Samples != nil
}
