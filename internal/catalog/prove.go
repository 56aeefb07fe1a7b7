package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// Prover shows that code uses only rows of the shard that it runs on. It needs the planner, which
// in turn needs this package. Each method returns "" for a proof, and else completes "the function ...".
type Prover interface {
	// Function covers f when it is called for its key argument or, if row is not nil, as a trigger of that table.
	// Of a function that is neither declared nor a trigger, it also covers the rows that are inserted.
	Function(c *Catalog, f *Function, row *Relation) string
	// Stores is Function that also covers the rows of triggers and declared functions, which shards check at run time.
	Stores(c *Catalog, f *Function, row *Relation) string
	// Site is Stores for one part of a trigger's body.
	Site(c *Catalog, f *Function, row *Relation, site *routine.Code) string
	// Names tells the columns in such a part from the function's variables.
	Names(c *Catalog, f *Function, site *routine.Code) routine.Resolver
	// Copies covers f as a trigger of a reference table, whose copies must not each read text as a time.
	Copies(c *Catalog, f *Function, r *Relation) string
	// Policy covers the tables and functions that an expression over r's rows uses.
	Policy(c *Catalog, r *Relation, expression string) string
}

const strayHint = "In each statement, compare the shard key of each distributed table with the key that the function runs for, or join on it. Use other keys from the client."

// KeyRow returns the distributed table whose row is a function's key argument, or nil.
func (c *Catalog) KeyRow(f *Function) *Relation {
	if t := c.TypeByOID(f.Arguments[f.KeyArgument-1].Type); t != nil && t.Kind == Composite {
		if r := c.Relation(nil, t.Schema, t.Name); r != nil && r.Kind == Distributed {
			return r
		}
	}
	return nil
}

// KeyType returns the type of a function's key argument or, if that is a row, of its key.
func (c *Catalog) KeyType(f *Function) shardkey.Type {
	if r := c.KeyRow(f); r != nil {
		return r.KeyColumn().Base
	}
	return c.HashedAs(f.Arguments[f.KeyArgument-1].Type)
}

// HashedAs resolves domains, and keeps a modifier by which they round.
func (c *Catalog) HashedAs(oid uint32) shardkey.Type {
	t := c.TypeByOID(oid)
	if t == nil || t.Kind != Domain {
		return shardkey.Type{OID: oid, Modifier: -1, Enum: t != nil && t.Kind == Enum, Caseless: t.isCitext()}
	}
	base := c.HashedAs(t.Element)
	if t.Modifier != nil && base.Family() != shardkey.String {
		base.Modifier = *t.Modifier
	}
	return base
}

// BaseType resolves domains.
func (c *Catalog) BaseType(oid uint32) uint32 {
	for t := c.TypeByOID(oid); t != nil && t.Kind == Domain; t = c.TypeByOID(oid) {
		oid = t.Element
	}
	return oid
}

// RowFunctions returns the users' functions that x.name may call, if x is a row.
func (c *Catalog) RowFunctions(name string) (found []*Function) {
	const anyOID, anyElementOID, anyNonArrayOID, anyCompatibleOID, anyCompatibleNonArrayOID = 2276, 2283, 2776, 5077, 5079
	for _, f := range c.functionNamed[name] {
		if len(f.Arguments) == 0 {
			continue
		}
		oid := c.BaseType(f.Arguments[0].Type)
		if t := c.TypeByOID(oid); t != nil && t.Kind == Composite ||
			slices.Contains([]uint32{pgtype.RecordOID, anyOID, anyElementOID, anyNonArrayOID, anyCompatibleOID, anyCompatibleNonArrayOID}, oid) {
			found = append(found, f)
		}
	}
	return found
}

// NamesTemporary reports whether a function, or one that it calls, names one of the transaction's temporary tables.
func (c *Catalog) NamesTemporary(f *Function) bool {
	if c.TemporaryAmong(f.Absent) != "" {
		return true
	}
	return c.Temporary != nil && f.code != nil && slices.ContainsFunc(f.code.Tables, func(t routine.Table) bool { return c.IsTemporary(t.Schema, t.Name.Name) })
}

// SchemasWith returns the schemas that have a relation or a function of this name.
func (c *Catalog) SchemasWith(name string) (schemas []string) {
	for _, r := range c.bareNamed[name] {
		schemas = append(schemas, r.Schema)
	}
	for _, f := range c.functionNamed[name] {
		schemas = append(schemas, f.Schema)
	}
	return schemas
}

// NeedsKey reports whether a relation or function of this name may be right on one shard and wrong on another.
func (c *Catalog) NeedsKey(name string) bool {
	return slices.ContainsFunc(c.bareNamed[name], func(r *Relation) bool { return r.Spread() || r.Kind == View }) ||
		slices.ContainsFunc(c.functionNamed[name], func(f *Function) bool { return f.KeyArgument > 0 })
}

// mayStayWithRow reports whether nothing but its use of distributed tables keeps f from running
// beside any row. It then needs no declaration, only the Prover's word.
func (c *Catalog) mayStayWithRow(f *Function) bool {
	return !f.Aggregate && c.codeMayStayWithRow(f.code)
}

func (c *Catalog) codeMayStayWithRow(code *routine.Code) bool {
	return c.breaksDeclaration(code) == "" && !slices.ContainsFunc(code.Tables, isSystemTable) &&
		!slices.ContainsFunc(c.calledBy(code), func(g *Function) bool { return g.Reach == ShardZero })
}

// inferKey finds the argument for whose shard an undeclared function can be proved, and reports whether there is one.
func (c *Catalog) inferKey(f *Function) bool {
	if f.KeyArgument > 0 { // its callers rely on it
		return c.prover.Function(c, f, nil) == ""
	}
	for f.KeyArgument = 1; f.KeyArgument <= len(f.Arguments); f.KeyArgument++ {
		if c.KeyType(f).Family() != shardkey.None && c.prover.Function(c, f, nil) == "" {
			return true
		}
	}
	f.KeyArgument = 0
	return false
}

// repeatable reports whether running f several times in one statement is the same as running it once, as for
// a trigger that only notifies or raises an error. Equal notifications count as one.
func (f *Function) repeatable() bool {
	return f.code != nil && f.Reach == Anywhere && !f.Calls && !f.Varies && !f.Unordered && !f.Notices && f.Sets == nil && f.code.Tables == nil
}

// strays says why f, as a trigger of r, may use another shard's rows, or returns "".
func (c *Catalog) strays(r *Relation, f *Function) string {
	if r.Kind == Reference && f.code != nil {
		return c.prover.Copies(c, f, r)
	}
	if r.Kind != Distributed || f.Reach != OneKey {
		return ""
	}
	return c.prover.Function(c, f, r)
}
