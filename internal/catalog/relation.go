package catalog

import (
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// FirstUserOID is the lowest OID that can differ between shards.
const FirstUserOID = 16384

// Kind says where a relation's rows are.
type Kind byte

const (
	// Plain rows are all on shard 0. Materialized views are plain.
	Plain Kind = iota
	// Distributed rows are spread by the hash of a key column. Partitions share their parent's kind.
	Distributed
	// Reference rows are copied to every shard.
	Reference
	// View has no rows, and stands for its Definition.
	View
	// Sequence gives its values on shard 0.
	Sequence
)

func (k Kind) String() string {
	return [...]string{"plain table", "distributed table", "reference table", "view", "sequence"}[k]
}

// Relation is a table, view or sequence.
type Relation struct {
	OID          uint32
	Schema, Name string
	Kind         Kind
	// Born is the schema version that made it; see Function.Precedes.
	Born uint64
	// Columns are those of SELECT *, in order.
	Columns []Column
	// Key is the index in Columns of a distributed table's shard key.
	Key int
	// KeyNumber is that column's attnum, which no other column of the table ever has.
	KeyNumber int
	// Unique lists unique indexes and exclusion constraints, the primary key first.
	Unique []Unique
	// GlobalKeys describes those unique indexes of a distributed table that leave out its shard key.
	GlobalKeys  []GlobalKey
	ForeignKeys []ForeignKey
	// Triggers are the users' own, where enabled.
	Triggers []Trigger
	// Definition is the query of a view or materialized view, with all but pg_catalog's names qualified.
	Definition   string
	Materialized bool
	Partitioned  bool
	// Bounded marks a partition other than the default one.
	Bounded bool
	// Bound is then the condition that its rows pass, unless its parent is a partition too.
	Bound string
	// PartitionKey has the columns that decide a row's partition.
	PartitionKey []string
	// HashesEnum says that the hash of an enum does. That is the hash of an OID, which differs between shards.
	HashesEnum bool
	// Owner is the role whose rights a view reads its tables with, unless it is security_invoker. A materialized view has one too.
	// Barrier is security_barrier.
	Owner   string
	Barrier bool
	// EqualsFrom has the operator's schema for each use of a user's "=" in a view's query.
	EqualsFrom []string
	// Equals has those operators' functions.
	Equals []uint32
	// Parent is the table that this one is a partition of or inherits from, or zero.
	// OtherParents are any further ones that it inherits from.
	Parent       uint32
	OtherParents []uint32
	// RowSecurity says that policies apply, Deferrable that a constraint is deferrable,
	// and Rules that the relation has rules other than a view's own.
	RowSecurity, Deferrable, Rules bool
	// Cues are those that it has hidden triggers for.
	Cues Cues
	// ForcesPolicies says that they apply to the owner too.
	ForcesPolicies bool
	// ColumnGrants says that some role has rights on single columns.
	ColumnGrants bool
	// Shared marks a sequence that other shards than 0 draw from; see Relation.DrawsAnywhere.
	Shared bool
	// Reads and Calls are the OIDs of the relations and users' functions that a view's query
	// or a table's policies use. Computes are the functions in constraints, indexes and generated columns.
	Reads, Calls, Computes []uint32
	// Policies and Checks have the expressions of the policies and check constraints.
	Policies, Checks []string
	// ClockInReads says that a view's query or a policy itself asks for the time, and ClockInWrites that a check or a trigger's condition does.
	ClockInReads, ClockInWrites bool
	// Published says that triggers capture its changes. They are told the transaction's id with the time.
	Published bool
	// Astray says that a loss of commits has left it different between shards; see CheckAlike.
	Astray bool
	// Fingerprint changes with the definition, the unique indexes, the placement and the storage files.
	// Other indexes do not count: an older snapshot gets no cached plan, and PostgreSQL knows which it may use.
	Fingerprint uint64
	// Storage changes when the relation is truncated or rewritten.
	Storage uint32

	// RunsCode, which New derives, says that a write may run users' functions, here or through a foreign key.
	RunsCode bool `json:"-"`
	// WritesRoam and ReadsRoam say that a write or a read may reach any key on its shard: through a function that
	// stays on one shard, or a trigger that changes the key.
	WritesRoam, ReadsRoam bool `json:"-"`
	// Through is the view by which a statement writes this table, in a copy that Catalog.Through made.
	Through *Relation `json:"-"`

	obstacles []Obstacle
	// refers and referred are the Crossings whose child and whose parent it is.
	refers, referred []*Crossing
	// traced says that deleting a row may leave the notes of an Overtaking.
	traced bool
	// heirs are the OIDs of its partitions, and of the tables that inherit from it.
	heirs []uint32
	// links are what findLinks gives.
	links []uint32
	// referrers are the keys that refer to it.
	referrers []Edge
	// freshDefaults are the columns whose defaults are routine.Fresh.
	freshDefaults []string
	// selects is the code that a read runs: a view's query, and policies. A write also runs that of checks, defaults and triggers' conditions.
	selects, checks, defaults *routine.Code
	conditions                []*routine.Code
}

// read parses the relation's expressions.
func (r *Relation) read() {
	if r.selects != nil {
		return
	}
	r.selects, r.checks, r.links = expressions(r.Policies...), expressions(r.Checks...), r.findLinks()
	if r.Kind == View {
		r.selects = routine.SQL(r.Definition)
	}
	var defaults []string
	for _, column := range r.Columns {
		if column.Default == "" {
			continue
		}
		defaults = append(defaults, column.Default)
		if routine.IsFresh(column.Default) {
			r.freshDefaults = append(r.freshDefaults, column.Name)
		}
	}
	r.defaults = expressions(defaults...)
	for _, t := range r.Triggers {
		if t.Definition != "" {
			r.conditions = append(r.conditions, routine.Condition(t.Definition))
		}
	}
}

func expressions(all ...string) *routine.Code {
	selects := make([]string, len(all))
	for i, expression := range all {
		selects[i] = "SELECT " + expression
	}
	return routine.SQL(selects...)
}

// QualifiedName returns the relation's name as SQL.
func (r *Relation) QualifiedName() string { return Name{r.Schema, r.Name}.String() }

// Spread reports whether shards other than 0 hold rows of the relation.
func (r *Relation) Spread() bool { return r.Kind == Distributed || r.Kind == Reference }

// HasHeirs reports whether it has partitions, or tables inherit from it.
func (r *Relation) HasHeirs() bool { return r.heirs != nil }

// ColumnIndex returns the index in Columns of the column with this name, or -1.
func (r *Relation) ColumnIndex(name string) int {
	for i := range r.Columns {
		if r.Columns[i].Name == name {
			return i
		}
	}
	return -1
}

// KeyColumn returns a distributed table's shard key.
func (r *Relation) KeyColumn() *Column { return &r.Columns[r.Key] }

// Column is a column of a relation.
type Column struct {
	Name string
	// Type is the declared type's OID, and TypeName that type as SQL, with its modifier.
	Type     uint32
	TypeName string
	// Base is the type with domains resolved, as hashing needs it.
	Base shardkey.Type
	// Collation is the collation as SQL, or empty for the database's default or none.
	Collation string
	// Nondeterministic says that the collation lets different strings be equal.
	Nondeterministic bool
	NotNull          bool
	// Default is the SQL for the value that the column gets when none is given, or empty for NULL.
	// It covers a domain's default, and is a call of sluice.nextval for an identity column.
	Default string
	// Identity is "a" for GENERATED ALWAYS AS IDENTITY, "d" for BY DEFAULT, and else empty.
	Identity string
	// Generated marks a column computed from others. It has no Default.
	Generated bool
	// Additive says that additions to it may be put off until the commit.
	Additive bool
	// Sequence is the OID of the sequence that Default draws on, or zero.
	Sequence uint32
}

// Unique is a unique index or an exclusion constraint.
type Unique struct {
	Name string
	// Columns are the plain columns that it compares by their type's ordinary equality.
	Columns []string
	// Uses, unless nil, has all the columns that decide a row's entry, in expressions and the predicate too.
	Uses    []string
	Primary bool
	// Exact says that equal Columns always mean the same row: it has no predicate,
	// expression or other operator, and is valid and not deferrable.
	Exact bool
	// Entry, for some of the others, is SQL for a row r's value, or NULL: the SHA-256 of the parts that are compared for equality, and its ranges.
	Entry string
	// Excludes says that it is an exclusion constraint.
	Excludes bool
}

// ForeignKey is a foreign key, seen from the table that has it.
type ForeignKey struct {
	// OID is the constraint's on shard 0. It orders the keys that refer to one table.
	OID           uint32
	Name          string
	Columns       []string
	Parent        uint32
	ParentColumns []string
	// OnUpdate and OnDelete are PostgreSQL's codes: a no action, r restrict, c cascade, n set null, d set default.
	OnUpdate, OnDelete string
	// Sets lists the columns that ON DELETE SET changes, if not all.
	Sets []string
	// Place counts the table's older foreign keys.
	Place int
	// Deferred is INITIALLY DEFERRED. Inherited marks a part of a partitioned table's key, or of one that refers to such a table.
	Deferrable, Deferred, NotValid, Unenforced, MatchFull, Inherited bool
	// RestrictViolation says that RESTRICT has an error of its own, as it has from PostgreSQL 18 on.
	RestrictViolation bool
	// Watched is set if shards leave it to the gateway. It is the ID of the Crossing whose triggers they have, or "-" for none.
	Watched string
}

// Trigger is a user's trigger.
type Trigger struct {
	Name     string
	Function uint32
	// On is the set of writes that fire it.
	On          Write
	Row, Before bool
	// Definition is its CREATE TRIGGER, if it has a condition.
	Definition string
	// Always says that it fires even while rows are being moved.
	Always bool
	// Transition says that it sees all of a statement's rows, in transition tables.
	Transition bool
	Deferrable bool
}

// Write is a set of the ways to change a table. The values are those of pg_trigger.tgtype.
type Write byte

// The ways to change a table. COPY is Insert, and ON CONFLICT DO UPDATE is Insert|Update.
const (
	Insert Write = 4 << iota
	Delete
	Update
	Truncate
	anyWrite = Insert | Delete | Update | Truncate
)

// TypeKind says how a type is made.
type TypeKind byte

// The kinds of type. A table's row type is Composite.
const (
	Scalar TypeKind = iota
	Enum
	Array
	Composite
	Domain
	Range
	Multirange
)

// Type is a type made by a user or an extension.
type Type struct {
	OID          uint32
	Schema, Name string
	Kind         TypeKind
	// Element is an array's element, a domain's base, a range's subtype or a multirange's range.
	Element uint32
	// Modifier is the one that a domain gives its base, if any.
	Modifier *int32
	// Fields are the types of a composite's fields, and FieldNames their names.
	Fields     []uint32
	FieldNames []string
	// Checks has the expressions of a domain's checks, and Default that of its default.
	Checks  []string
	Default string
	// Clock says that a domain's check asks for the time.
	Clock bool
	// Unsettled says that a domain's check may run users' code, or reject a value that has the type already.
	Unsettled bool
	// Collated says that the type, or a field of it, has another collation than the default.
	Collated bool
	// Values has an enum's labels, each with its value's OID on shard 0.
	Values map[string]uint32
	// OIDs holds the type's OID on each shard.
	OIDs []uint32

	code *routine.Code
}
