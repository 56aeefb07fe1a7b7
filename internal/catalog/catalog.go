// Package catalog describes a cluster's schema to its gateways.
//
// Every object exists on every shard, because all DDL runs on all of them. Only
// rows differ: a distributed table's are spread by key, a reference table's are
// copied, and a plain table is an empty shell everywhere but on shard 0.
//
// A Catalog is immutable, and so is all that it points to. OIDs are shard 0's.
// The SQL that Install returns keeps a description of each object in the table
// sluice.objects, on every shard and in the transaction that changes the object. A Catalog
// is built from those rows, so loading one waits for no lock on a user's table.
//
// From those rows it also works out what stored code reaches (usage.go, reach.go), from
// the classes of compiled functions (class.go) and what package routine reads in the others, and so
// which uses of a table cannot be right across shards (obstacle.go).
package catalog

import (
	"slices"
	"sync"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Name is the name of an object within a schema.
type Name struct{ Schema, Name string }

// String returns the name as SQL, qualified and quoted.
func (n Name) String() string { return sqltext.Quote(n.Schema) + "." + sqltext.Quote(n.Name) }

// Contents is what a Catalog is built from. Tests may fill in only what they need.
type Contents struct {
	Relations []*Relation
	Functions []*Function
	Types     []*Type
	Roles     []*Role
	Hooks     Hooks
	// Prover is passed on to the catalogs that follow from this one.
	Prover Prover
}

// Catalog is the schema at one version.
type Catalog struct {
	// Version is the committed schema version, as shardwire.Request.Schema wants it.
	Version uint64
	// Private marks a catalog that also holds one transaction's uncommitted DDL.
	// Nothing derived from it may be cached by Version.
	Private bool
	// Changed says that this DDL includes more than temporary tables, so that the transaction holds the schema's lock.
	Changed bool
	// Temporary lists the transaction's temporary tables. Like system catalogs they are on shard 0, and are no Relations.
	Temporary []TemporaryTable
	// Shards counts the shards, and Ranges says which owns a key.
	Shards int
	Ranges *shardkey.Ranges
	// Halves are the two shards of the last split, while they may have each other's rows.
	Halves []int
	// Deferrable says that some constraint is deferrable.
	Deferrable bool
	// SharesSequences says that some sequence is Shared.
	SharesSequences bool
	// Hidden and HiddenFootprint are what any statement may do through the checks of domains.
	Hidden          Effects
	HiddenFootprint Footprint
	// DomainsStore says that one of them may write rows, or store anything else.
	DomainsStore bool
	// HiddenOnZero says that one of them uses shard 0's tables, as it may while no table is spread.
	HiddenOnZero bool
	// UnfitDomain, if not nil, has a check that shards cannot run.
	UnfitDomain *Type
	// StaleBody, if not nil, is a function whose committed body is not the one that this catalog's plans take for granted.
	StaleBody *Function
	// Collated says that some type is; see Type.Collated.
	Collated bool

	prover        Prover
	relations     []*Relation
	relationByOID map[uint32]*Relation
	// bareNamed has relations without their schemas, since a function's search path is only known at run time.
	bareNamed     map[string][]*Relation
	functions     []*Function
	functionNamed map[string][]*Function
	functionByOID map[uint32]*Function
	types         []*Type
	typeByOID     map[uint32]*Type
	typesByName   map[string][]*Type
	roles         map[string]*Role
	roleByOID     map[uint32]*Role
	hooks         Hooks
	operatorNamed map[string][]Operator
	tableKeys     map[string]TableKey
	crossings     map[string]*Crossing
	// hasInexact is findInexact, once.
	hasInexact func() bool
	// fields, fired and turns are made when first needed; see indexFields, indexTriggers and wantedTurns.
	fields func() map[string][]uint32
	fired  func() map[uint32][]*Relation
	turns  func() map[uint32]Write
	// codeScope is made when first needed too, and lasts until the functions are derived again.
	codeScope func() *codeScope
	// spread says that some table is distributed or a reference table.
	spread bool
	// objects are the rows of sluice.objects, which later versions share. Uncommitted has the keys of those that may differ from the origin's.
	objects     map[string]object
	revision    uint64
	origin      *origin
	uncommitted edits
}

// TemporaryTable is a table that lasts no longer than its transaction.
type TemporaryTable struct {
	Name string
	// Lasting says that PostgreSQL would keep it after the commit.
	Lasting bool
	// Plain says that no user's code, and nothing that uses or locks anything but sequences, is in its definition, or in those that it could cascade to.
	Plain bool
	// Draws says that those may call nextval.
	Draws bool
	// Deferrable lists such constraints of all the temporary tables, as SET CONSTRAINTS takes them.
	Deferrable string
}

// IsTemporary reports whether a name means one of the transaction's temporary tables.
func (c *Catalog) IsTemporary(schema, name string) bool {
	return c.TemporaryTable(schema, name) != nil
}

// TemporaryTable returns the one that a name means, or nil.
func (c *Catalog) TemporaryTable(schema, name string) *TemporaryTable {
	i := slices.IndexFunc(c.Temporary, func(t TemporaryTable) bool { return t.Name == name })
	if i < 0 || schema != "" && schema != "pg_temp" {
		return nil
	}
	return &c.Temporary[i]
}

// TemporaryRunsCode reports whether some temporary table is not Plain.
func (c *Catalog) TemporaryRunsCode() bool {
	return slices.ContainsFunc(c.Temporary, func(t TemporaryTable) bool { return !t.Plain })
}

// WithTemporary returns a Private catalog that has these temporary tables.
func (c *Catalog) WithTemporary(tables []TemporaryTable) *Catalog {
	next := *c
	next.Private, next.Temporary = true, tables
	return &next
}

// New builds a catalog from copies of the contents, and derives the fields that depend on other objects.
func New(version uint64, shards int, contents Contents) *Catalog {
	c := &Catalog{
		Version: version, Shards: shards, Ranges: shardkey.EvenRanges(shards), prover: contents.Prover,
		relationByOID: make(map[uint32]*Relation, len(contents.Relations)),
		bareNamed:     make(map[string][]*Relation, len(contents.Relations)),
		functionNamed: map[string][]*Function{}, functionByOID: map[uint32]*Function{},
		types: contents.Types, typeByOID: make(map[uint32]*Type, len(contents.Types)), typesByName: make(map[string][]*Type, len(contents.Types)),
		roles: map[string]*Role{}, roleByOID: map[uint32]*Role{}, hooks: contents.Hooks, operatorNamed: map[string][]Operator{},
		tableKeys: map[string]TableKey{}, origin: new(origin),
	}
	for _, given := range contents.Relations {
		c.bareNamed[given.Name] = append(c.bareNamed[given.Name], c.addRelation(given))
	}
	for _, given := range contents.Functions {
		f := new(*given)
		f.read()
		f.SetsRole = f.RoleClause
		c.functions = append(c.functions, f)
		c.functionNamed[f.Name], c.functionByOID[f.OID] = append(c.functionNamed[f.Name], f), f
	}
	for _, t := range contents.Types {
		c.typesByName[t.Name], c.typeByOID[t.OID] = append(c.typesByName[t.Name], t), t
		c.Collated = c.Collated || t.Collated
	}
	for _, o := range contents.Hooks.Operators {
		c.operatorNamed[o.Name] = append(c.operatorNamed[o.Name], o)
	}
	c.addRoles(contents.Roles)
	c.resetIndexes()
	c.linkRelations()
	c.deriveFunctions()
	c.deriveHidden()
	c.checkRelations()
	c.codeScope = sync.OnceValue(c.findCodeScope)
	return c
}

// addRelation returns the catalog's own copy.
func (c *Catalog) addRelation(given *Relation) *Relation {
	r := new(*given)
	r.read()
	c.relations, c.relationByOID[r.OID] = append(c.relations, r), r
	c.spread, c.Deferrable = c.spread || r.Spread(), c.Deferrable || r.Deferrable
	c.addGlobalKeys(r)
	return r
}

func (c *Catalog) addRoles(roles []*Role) {
	for _, r := range roles {
		c.roles[r.Name], c.roleByOID[r.OID] = r, r
	}
}

func (c *Catalog) resetIndexes() {
	c.fields, c.fired, c.turns = sync.OnceValue(c.indexFields), sync.OnceValue(c.indexTriggers), sync.OnceValue(c.wantedTurns)
	c.hasInexact = sync.OnceValue(c.findInexact)
}

// Relations returns all of the users' relations. The caller must not change the slice.
func (c *Catalog) Relations() []*Relation { return c.relations }

// UserFunctions returns all of the users' functions. The caller must not change the slice.
func (c *Catalog) UserFunctions() []*Function { return c.functions }

// FunctionByOID returns a user's function, or nil.
func (c *Catalog) FunctionByOID(oid uint32) *Function { return c.functionByOID[oid] }

// Types returns all of the users' types. The caller must not change the slice.
func (c *Catalog) Types() []*Type { return c.types }

// RelationByOID returns a relation, or nil.
func (c *Catalog) RelationByOID(oid uint32) *Relation { return c.relationByOID[oid] }

// Relation finds a user's relation; schema is empty for an unqualified name. It returns nil for
// a temporary table, a system catalog, an index or a name that does not exist, which are all matters for shard 0.
func (c *Catalog) Relation(path Path, schema, name string) *Relation {
	if c.IsTemporary(schema, name) {
		return nil
	}
	named := c.bareNamed[name]
	if name == Sizes.Name {
		named = append(slices.Clip(named), Sizes)
	}
	return find(named, path, schema, func(r *Relation) string { return r.Schema })
}

// Named returns the relations of that name in all schemas. The caller must not change the slice.
func (c *Catalog) Named(name string) []*Relation { return c.bareNamed[name] }

// CodeMayName reports whether a function may use a table by this name alone.
func (c *Catalog) CodeMayName(name string) bool {
	return slices.ContainsFunc(c.functions, func(f *Function) bool {
		return f.code != nil && (f.code.Dynamic != "" || slices.ContainsFunc(f.code.Tables, func(t routine.Table) bool { return t.Name == routine.Name{Name: name} }))
	})
}

// Type finds a user's type, or returns nil.
func (c *Catalog) Type(path Path, schema, name string) *Type {
	return find(c.typesByName[name], path, schema, func(t *Type) string { return t.Schema })
}

// typeSchemas returns the schemas with a type of this name.
func (c *Catalog) typeSchemas(name string) (schemas []string) {
	for _, t := range c.typesByName[name] {
		schemas = append(schemas, t.Schema)
	}
	return schemas
}

// TypeByOID returns a user's type, or nil for a built-in one, whose OID is the same on every shard.
func (c *Catalog) TypeByOID(oid uint32) *Type { return c.typeByOID[oid] }

// TypeOn returns the OID that a shard has for the type that shard 0 knows as oid.
func (c *Catalog) TypeOn(shard int, oid uint32) uint32 {
	if oid < FirstUserOID {
		return oid
	}
	if t := c.typeByOID[oid]; t != nil && shard < len(t.OIDs) {
		return t.OIDs[shard]
	}
	return oid
}

// TypeFrom is the inverse of TypeOn: it returns shard 0's OID for the type that a shard knows as oid.
func (c *Catalog) TypeFrom(shard int, oid uint32) uint32 {
	for _, t := range c.types {
		if shard < len(t.OIDs) && t.OIDs[shard] == oid {
			return t.OID
		}
	}
	return oid
}

// Functions returns every function that a call by this name might resolve to, built-in ones
// included, or none if there is no such function. Overloads of a built-in come as one.
func (c *Catalog) Functions(path Path, schema, name string) []*Function {
	var found []*Function
	if schema == "" || schema == "pg_catalog" || schema == "sluice" && (name == "nextval" || slices.Contains(SlotFunctions, name)) {
		found = slices.Clip(c.builtins(name))
	}
	for _, f := range c.functionNamed[name] {
		if f.Schema == schema || schema == "" && slices.Contains(path, f.Schema) {
			found = append(found, f)
		}
	}
	return found
}

// Role returns a role, or nil. The nodes' own superuser is not among them.
func (c *Catalog) Role(name string) *Role { return c.roles[name] }

// find chooses among the objects of one name.
func find[T any](named []*T, path Path, schema string, schemaOf func(*T) string) *T {
	if schema != "" {
		path = Path{schema}
	}
	for _, schema := range path {
		for _, object := range named {
			if schemaOf(object) == schema {
				return object
			}
		}
	}
	return nil
}
