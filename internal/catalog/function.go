package catalog

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
)

// Volatility is what a function declares about its result.
type Volatility byte

// The volatilities, in ascending order.
const (
	Immutable Volatility = iota
	Stable
	Volatile
)

// Reach says on which shards a function gives the right result.
type Reach byte

const (
	// Anywhere writes no table and reads none but reference tables.
	Anywhere Reach = iota
	// ShardZero also uses plain tables, sequences or system catalogs.
	ShardZero
	// OneKey is proved to stay on one key's shard: that of its KeyArgument if it has one,
	// and else that of the row for which it is called.
	OneKey
	// Unknown may use rows on any shard. Calls must be refused, with Function.Refusal.
	Unknown
)

// Function is a function, procedure or aggregate.
type Function struct {
	OID          uint32
	Schema, Name string
	Volatility   Volatility
	Aggregate    bool
	Window       bool
	ReturnsSet   bool
	Trigger      bool
	// ReturnsCursor says that a result is a refcursor.
	ReturnsCursor bool
	// Arguments are the input arguments. They are not known for built-in functions.
	Arguments []Argument
	// Outputs has the positions, from 1 and among all arguments, of those that are only output.
	Outputs []int
	// Defaults is how many of the last Arguments have a default.
	Defaults            int
	Procedure, Variadic bool
	// Declared says that the function was declared to stay on one key's shard.
	Declared bool
	// KeyArgument is the position, from 1, of the argument that holds the key, or zero.
	KeyArgument int
	// Language and Source are the function's code. Source is empty for compiled functions.
	Language, Source string
	// BodyLength is how much of Source is a body that PostgreSQL keeps as text.
	BodyLength int
	// Implicit says that an operator, cast, aggregate or domain calls it, so that no statement names it.
	Implicit bool

	// The fields below are derived by New from Source.

	Reach Reach `json:"-"`
	// Writes says that it may write or lock rows, or change the session's state.
	Writes bool `json:"-"`
	// Varies says that shards may give different results for the same arguments, as for random().
	Varies bool `json:"-"`
	// Clock says that it may ask for the transaction's time, which the shard must then be told.
	Clock bool `json:"-"`
	// Sets are the settings that it may change.
	Sets []Setting `json:"-"`
	// ChangesSchema says that it holds DDL and uses no rows beyond shard 0's. A call is then DDL, like a DO block.
	ChangesSchema bool `json:"-"`

	// usesRows and leavesShardZero describe its statements other than DDL.
	usesRows, leavesShardZero bool

	why  string
	code *code
}

// Argument is an input argument of a function.
type Argument struct {
	Name     string
	Type     uint32
	TypeName string
}

// Position returns where input argument n stands among all arguments. Both count from 1.
func (f *Function) Position(n int) int {
	for _, output := range f.Outputs {
		if output <= n {
			n++
		}
	}
	return n
}

// Takes reports whether a call with so many arguments may be one of f. CALL lists the output arguments too.
func (f *Function) Takes(arguments int) bool {
	if f.Procedure {
		arguments -= len(f.Outputs)
	}
	return f.Builtin() || f.Aggregate || arguments >= len(f.Arguments)-f.Defaults && (f.Variadic || arguments <= len(f.Arguments))
}

// Builtin reports whether the function is PostgreSQL's own.
func (f *Function) Builtin() bool { return f.Schema == "pg_catalog" }

// builtinList has a line for each name in pg_proc of PostgreSQL 15 to 18, with the highest
// volatility of its overloads (i, s or v) and a for aggregate, w for window, r for returning a set.
//
//go:embed builtins.txt
var builtinList string

var (
	// These run SQL that they are given, or keep data outside tables.
	unboundedPrefixes = []string{"query_to_xml", "table_to_xml", "schema_to_xml", "database_to_xml", "cursor_to_xml", "ts_stat"}
	// These answer from one server's catalogs or state.
	shardZeroPrefixes = []string{
		"pg_", "has_", "lo_", "loread", "lowrite", "to_reg", "reg", "txid_", "nextval", "currval", "setval", "lastval",
		"format_type", "obj_description", "col_description", "shobj_description", "inet_server_", "inet_client_",
	}
	anywherePrefixes = []string{"regexp_", "regr_", "pg_sleep", "pg_typeof", "pg_trigger_depth", "pg_size_", "pg_column_size", "pg_input_", "pg_client_encoding", "pg_notify"}
	writingPrefixes  = []string{"lo_", "lowrite", "nextval", "setval", "set_config", "setseed", "pg_advisory_", "pg_try_advisory_", "pg_notify"}
	clockFunctions   = []string{"now", "transaction_timestamp", "statement_timestamp", "age", "pg_notify"}
)

var builtins = sync.OnceValue(func() map[string]*Function {
	all := map[string]*Function{}
	for line := range strings.Lines(builtinList) {
		name, traits, _ := strings.Cut(strings.TrimSpace(line), " ")
		starts := func(prefixes []string) bool {
			return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
		}
		f := &Function{
			Schema: "pg_catalog", Name: name, Volatility: Volatility(strings.IndexByte("isv", traits[0])),
			Aggregate: strings.Contains(traits, "a"), Window: strings.Contains(traits, "w"), ReturnsSet: strings.Contains(traits, "r"),
			Writes: starts(writingPrefixes),
		}
		switch {
		case starts(unboundedPrefixes):
			f.Reach, f.why = Unknown, "runs SQL that is only known at run time"
		case starts(shardZeroPrefixes) && !starts(anywherePrefixes):
			f.Reach = ShardZero
		}
		// Equal notifications from the copies of a reference table count as one.
		f.Varies = f.Volatility == Volatile && name != "pg_notify" || f.Reach != Anywhere
		f.Clock = slices.Contains(clockFunctions, name)
		all[name] = f
	}
	return all
})
