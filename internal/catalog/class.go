package catalog

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// classList classes every function of PostgreSQL 15 to 18, and every compiled one of their trusted extensions.
// It also has those of PostGIS that are not immutable and yet can run anywhere. A line has
//
//	[extension:]name[/arguments] traits class
//
// It covers all overloads, or those with that many arguments. The traits are the highest volatility (i, s or v), and then
// a for aggregate, w for window and r for returning a set. Built-in types are listed too, since a call of one is a cast.
//
//go:embed classes.txt
var classList string

// class is what a compiled function may do.
type class struct {
	reach Reach
	Effects
	sets []Setting
	// alone says that it is right only while shard 0 has all rows.
	alone bool
	// why completes "the function ..." when it is refused.
	why, hint string
}

var (
	changesShardZero = Effects{Writes: true, Varies: true, Unbounded: true}
	asksSession      = Effects{Clock: true, Session: true}
	anything         = Effects{Writes: true, Varies: true, Clock: true, Session: true, Draws: true, Resets: true, Recalls: true, Traces: true, Unread: true, Unbounded: true, AnyTable: true, Code: true, Asks: routine.AllSettings}
)

var classes = map[string]class{
	// The result follows from the arguments, the settings and the definitions that every shard has.
	"pure":   {},
	"clock":  {Effects: Effects{Clock: true}},
	"told":   {Effects: asksSession},
	"query":  {Effects: Effects{Clock: true, Session: true, Query: true}},
	"varies": {Effects: Effects{Varies: true}},
	"sleeps": {Effects: Effects{Varies: true, Sleeps: true}},
	// Equal notifications from the copies of a reference table count as one.
	"notify": {Effects: Effects{Writes: true, Stores: true, Notifies: true, Clock: true}},
	// These answer from one server's catalogs or state. Those among them that change a server need a superuser.
	"catalog": {reach: ShardZero, Effects: Effects{Varies: true}},
	"pid":     {reach: ShardZero, Effects: Effects{Varies: true, Clock: true, Session: true}},
	"feed":    {reach: ShardZero, Effects: Effects{Varies: true, Clock: true, Session: true, Position: true}},
	"draws":   {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Draws: true}},
	"resets":  {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Draws: true, Resets: true}},
	"recalls": {reach: ShardZero, Effects: Effects{Varies: true, Recalls: true}},
	"object":  {reach: ShardZero, Effects: changesShardZero},
	"signal":  {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Unbounded: true, Clock: true, Session: true, Signals: true}},
	"stores":  {reach: ShardZero, Effects: Effects{Writes: true, Stores: true, Varies: true, Unbounded: true}},
	// A transaction's id is a lock too: it stands for the transaction only while its branch on shard 0 lives.
	"lock":      {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Unbounded: true, Holds: true}},
	"tries":     {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Unbounded: true, Holds: true, Clock: true, Session: true}},
	"session":   {reach: ShardZero, Effects: Effects{Writes: true, Varies: true, Unbounded: true, Holds: true, Traces: true}},
	"setting":   {Effects: Effects{Writes: true, Varies: true, Traces: true}},
	"threshold": {Effects: Effects{Writes: true, Traces: true}, sets: []Setting{{Name: "pg_trgm.similarity_threshold"}}},
	"sql":       {alone: true, Effects: anything, why: "runs SQL that is only known at run time", hint: "Run the query itself."},
	"progress": {
		alone: true, Effects: Effects{Writes: true, Varies: true, Unbounded: true, Holds: true},
		why: "would tell of one shard's transactions only", hint: "Use sluice.transaction_id() and sluice.transaction_outcome(), or mark rows when they have been read.",
	},
	"storage": {alone: true, Effects: changesShardZero, why: "would work on one shard only", hint: "Use VACUUM or ANALYZE."},
	// Only a call by name is refused. Where PostgreSQL calls these by itself, the text has had its guard.
	"input":   {reach: Unknown, Effects: Effects{Varies: true}, why: "may read a time from a shard's own clock", hint: "Cast the text instead."},
	"backend": {reach: Unknown, Effects: anything, why: "acts on a backend, which sessions share", hint: "Do without it."},
}

// SlotFunctions are those of PostgreSQL's that have namesakes in schema sluice, for the change feed.
var SlotFunctions = []string{"pg_create_logical_replication_slot", "pg_drop_replication_slot", "pg_replication_slot_advance", "pg_get_publication_tables"}

// unlisted is the class of a name that is neither listed nor a user's. Shard 0 runs it, or says that there is no such function.
var unlisted = class{reach: ShardZero, Effects: Effects{Varies: true, Traces: true, Unbounded: true}}

// foreign is the class of a compiled function that is neither listed nor immutable.
var foreign = class{alone: true, Effects: anything, why: "is compiled code that is not immutable, and so may use or change any shard's state", hint: "Use SQL or PL/pgSQL."}

// apply gives a function its class. Spread says that shards other than 0 have rows.
func (k class) apply(f *Function, spread bool) *Function {
	f.Reach, f.Effects, f.Sets, f.why, f.hint = k.reach, k.Effects, k.sets, k.why, k.hint
	if k.alone {
		f.Reach = ShardZero
	}
	if k.alone && spread {
		f.Reach = Unknown
	}
	return f
}

// Listed is a line of the table of classes.
type Listed struct {
	Extension, Name, Traits, Class string
	// Arguments is -1 for any number.
	Arguments int
}

// Listing returns the table of classes. Functions of the class "internal" cannot be called from SQL.
var Listing = sync.OnceValue(func() (all []Listed) {
	for line := range strings.Lines(classList) {
		fields := strings.Fields(line)
		l := Listed{Name: fields[0], Traits: fields[1], Class: fields[2], Arguments: -1}
		if extension, name, ok := strings.Cut(l.Name, ":"); ok {
			l.Extension, l.Name = extension, name
		}
		if name, arguments, ok := strings.Cut(l.Name, "/"); ok {
			l.Name = name
			l.Arguments, _ = strconv.Atoi(arguments)
		}
		if _, known := classes[l.Class]; !known && l.Class != "internal" {
			panic("unknown class in " + line)
		}
		all = append(all, l)
	}
	return all
})

// extensionClasses has each listed function under its extension's name and its own, and under its own alone, as earlier releases described it.
var extensionClasses = sync.OnceValue(func() map[[2]string]class {
	all := map[[2]string]class{}
	for _, l := range Listing() {
		if l.Extension != "" {
			all[[2]string{l.Extension, l.Name}], all[[2]string{"", l.Name}] = classes[l.Class], classes[l.Class]
		}
	}
	return all
})

// compiledClass returns the class of a user's function that has no source. One that is not listed is taken at its word only
// if it says that it is immutable, as PostgreSQL does for an index. A stable one may read any table, unseen.
func (f *Function) compiledClass() (k class, known bool) {
	if k, listed := extensionClasses()[[2]string{f.Extension, f.Name}]; listed {
		return k, true
	}
	if f.Volatility == Immutable {
		return classes["pure"], true
	}
	return foreign, false
}

// Types by which PostgreSQL marks the functions that it calls itself.
const (
	cstringOID  = 2275
	internalOID = 2281
)

// TakesState reports whether only PostgreSQL can give the function its arguments. The planner or an index calls it then, or an aggregate that counts it as its own.
func (f *Function) TakesState() bool { return slices.Contains(f.Types, internalOID) }

// RunsUnknownCodeUnseen reports whether it is compiled code of which nothing is known, and runs where no statement names it: behind an operator or cast, or for a type's text.
func (f *Function) RunsUnknownCodeUnseen() bool {
	_, known := f.compiledClass()
	return f.Source == "" && !known && !f.TakesState() && (f.Implicit || f.Result == cstringOID || slices.Contains(f.Types, cstringOID))
}

var (
	builtinsAlone  = sync.OnceValue(func() map[string][]*Function { return listBuiltins(false) })
	builtinsSpread = sync.OnceValue(func() map[string][]*Function { return listBuiltins(true) })
)

func listBuiltins(spread bool) map[string][]*Function {
	all := map[string][]*Function{}
	for _, l := range Listing() {
		if l.Extension != "" || l.Class == "internal" {
			continue
		}
		f := &Function{
			Schema: "pg_catalog", Name: l.Name, Volatility: Volatility(strings.IndexByte("isv", l.Traits[0])), arity: l.Arguments,
			Aggregate: strings.Contains(l.Traits, "a"), Window: strings.Contains(l.Traits, "w"), ReturnsSet: strings.Contains(l.Traits, "r"),
		}
		all[l.Name] = append(all[l.Name], classes[l.Class].apply(f, spread))
	}
	return all
}

func (c *Catalog) builtins(name string) []*Function {
	if c.spread {
		return builtinsSpread()[name]
	}
	return builtinsAlone()[name]
}

// Candidates returns the functions that a call may mean. For a call that no known function takes, that is one which only shard 0 may run.
func (c *Catalog) Candidates(path Path, schema, name string, arguments int) (found []*Function) {
	all := c.Functions(path, schema, name)
	for _, f := range all {
		if f.Takes(arguments) {
			found = append(found, f)
		}
	}
	// Sluice's own functions are pure, or only its nodes can call them.
	if found != nil || schema == "sluice" || c.Type(path, schema, name) != nil {
		return found
	}
	class := unlisted
	if schema == "information_schema" {
		class = classes["catalog"]
	}
	return []*Function{class.apply(&Function{Schema: "pg_catalog", Name: name, arity: -1}, c.spread)}
}

// SamplesEvenly reports whether a method of TABLESAMPLE takes each row or page by chance, so that the shards' samples add up to one.
func SamplesEvenly(method string) bool { return method == "bernoulli" || method == "system" }
