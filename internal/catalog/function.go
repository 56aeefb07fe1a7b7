package catalog

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/sluicedb/sluice/internal/catalog/routine"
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
	Strict       bool
	Trigger      bool
	// Born is the schema version that made it; see Precedes.
	Born uint64
	// ReturnsCursor says that a result is a refcursor.
	ReturnsCursor bool
	// Arguments are the input arguments. They are not known for built-in functions.
	Arguments []Argument
	// Outputs has the positions, from 1 and among all arguments, of those that are only output.
	Outputs []int
	// Names has the names of all arguments, and Cursors the positions, from 0, of the refcursors among them.
	Names   []string
	Cursors []int
	// HasOutputs says that some argument is a result.
	HasOutputs bool
	// Result is the type of the result, and Types has those of all arguments.
	Result uint32
	Types  []uint32
	// Results has the types of the arguments that are results.
	Results []uint32
	// Assigns has their positions, as in Outputs, if it is a procedure.
	Assigns []int
	// Clauses names the settings of its SET clauses.
	Clauses []string
	// Configures says that it has a SET clause for a setting that is not PostgreSQL's own.
	Configures bool
	Owner      uint32
	// Definer is SECURITY DEFINER.
	Definer bool
	// RoleClause says that it has one for the role, and StringsClause one that may turn standard_conforming_strings off.
	RoleClause, StringsClause bool
	// UserClause says that it has one for a search path with "$user".
	UserClause bool
	// Defaults is how many of the last Arguments have a default.
	Defaults            int
	Procedure, Variadic bool
	// Declared says that the function was declared to stay on one key's shard.
	Declared bool
	// KeyArgument is the position, from 1, of the argument that holds the key, or zero.
	KeyArgument int
	// Language and Source are the function's code. Source is empty for a compiled function, and calls the steps of an aggregate.
	Language, Source string
	// Extension is the one that a compiled function belongs to.
	Extension string
	// EqualsFrom is as for a view, if the body is kept parsed.
	EqualsFrom []string
	// BodyLength is how much of Source is a body that PostgreSQL keeps as text.
	BodyLength int
	// Implicit says that an operator, cast, aggregate or domain calls it, so that no statement names it.
	Implicit bool

	// The fields below are derived by New from Source.

	Reach     Reach `json:"-"`
	Effects   `json:"-"`
	Footprint Footprint `json:"-"`
	// Sets are the settings that it may change.
	Sets []Setting `json:"-"`
	// ChangesSchema says that it holds DDL and uses no rows beyond shard 0's. A call is then DDL, like a DO block.
	ChangesSchema bool `json:"-"`

	// TakesIDs says that it may make regclass or its kin of an argument that is an oid.
	TakesIDs bool `json:"-"`

	// usesRows and leavesShardZero describe its statements other than DDL.
	usesRows, leavesShardZero bool

	why, hint string
	// whole is as it was read, and code is without the sites that call. Body also has what the procedures that it calls may assign.
	whole, code, body *routine.Code
	// layout is nil unless its body is kept as text. Calls has the sites that call, once they are chosen.
	layout func() *routine.Layout
	calls  map[int]routine.Bound
	chosen bool
	twoBodies
	// wanted is the body that shards should have, and guarded says that it checks some text for 'now'.
	wanted                              string
	guarded, numbersObjects, looksUpIDs bool
	mentionsDepth, namesInexact         bool
	// blind says where it cannot check that.
	blind string
	// done is that of the statement, if this is a DO block.
	done <-chan struct{}
	// arity is the number of a built-in's arguments, or -1 for any.
	arity int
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
	if f.Builtin() {
		return f.arity < 0 || f.arity == arguments
	}
	return f.Aggregate || arguments >= len(f.Arguments)-f.Defaults && (f.Variadic || arguments <= len(f.Arguments))
}

// Builtin reports whether the function is PostgreSQL's own.
func (f *Function) Builtin() bool { return f.Schema == "pg_catalog" }

// Acts reports whether it can be told how often, and when, the function runs.
func (f *Function) Acts() bool {
	return f.Writes || f.Notices || (f.Volatility == Volatile || f.Aggregate) && (f.Varies || f.usesRows)
}

// Body returns what the function's body holds, or nil for a compiled function.
func (f *Function) Body() *routine.Code { return f.body }

// read parses the function's code, as it will be once it has been rebound.
func (f *Function) read() {
	if f.whole == nil && f.Source != "" {
		f.parse()
		f.mentionsDepth = mentionsDepth(f.Source)
		f.namesInexact = namesInexact.MatchString(f.code.Text())
		whole, trigger := f.code, f.Trigger
		if f.whole = whole; f.BodyLength > 0 && !f.Aggregate {
			f.layout = sync.OnceValue(func() *routine.Layout { return whole.Layout(trigger) })
		}
	}
}

func (f *Function) parse() {
	header := routine.Header{Name: f.Name, Arguments: slices.Clone(f.Names), Outputs: f.HasOutputs || f.Outputs != nil, Done: f.done}
	header.Types = map[string]string{}
	for i, a := range f.Arguments {
		position := f.Position(i+1) - 1
		for len(header.Arguments) <= position {
			header.Arguments = append(header.Arguments, "")
		}
		header.Arguments[position] = a.Name
		header.Types["$"+strconv.Itoa(position+1)] = a.TypeName
		if a.Name != "" {
			header.Types[a.Name] = a.TypeName
		}
	}
	header.Cursors = f.Cursors
	body, further, language := f.Source, "", f.Language
	if f.BodyLength > 0 && !f.Aggregate {
		body, further = routine.OwnText(f.Source[:f.BodyLength]), f.Source[f.BodyLength:]
	}
	if f.Aggregate {
		language = "sql"
	}
	f.code = routine.Function(header, language, body, further)
	if f.BodyLength == 0 || f.Aggregate || !f.code.NeedsRebinding() {
		return
	}
	if rebound := f.code.Rebind(body, language); rebound != body {
		f.code = routine.Function(header, language, rebound, further)
	}
}

// Rebound returns the body that shards should have in place of the function's, if that is another.
func (f *Function) Rebound() (body string, differs bool) {
	return f.wanted, f.wanted != "" && f.wanted != f.Source[:f.BodyLength]
}

// Signature returns the function's name and arguments, as regprocedure takes them.
func (f *Function) Signature() string {
	var types []string
	for _, a := range f.Arguments {
		types = append(types, a.TypeName)
	}
	return Name{f.Schema, f.Name}.String() + "(" + strings.Join(types, ", ") + ")"
}

// Rebind makes a block, statement or expression use the transaction's time, and Sluice's notifications.
func Rebind(source, language string) string { return routine.Read(source).Rebind(source, language) }

// Precedes reports whether f was made before a relation. OIDs wrap around, so they order only what one statement has made.
// For two objects of 0.3.0 or before, nothing else is known.
func (f *Function) Precedes(r *Relation) bool {
	switch {
	case f.Born != r.Born:
		return f.Born < r.Born
	case f.Born == 0:
		return f.OID < r.OID
	}
	return int32(f.OID-r.OID) < 0
}
