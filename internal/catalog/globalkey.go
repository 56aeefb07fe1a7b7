package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// GlobalKey is a unique index or an exclusion constraint of a distributed table that leaves out the shard key. Package globalkey enforces it.
type GlobalKey struct {
	// ID names its entries on all shards. It changes whenever they would, and equal indexes of a table share one.
	ID    string
	Name  string
	Parts []KeyPart
	// Predicate is that of a partial index, and NullsEqual is NULLS NOT DISTINCT.
	Predicate  string
	NullsEqual bool
	// A Deferrable key has its entries brought up to date only when it is checked.
	Exclusion, Deferrable bool
	// Filling says that it is being built concurrently: writes keep its entries, but older rows may have none yet.
	Filling bool
	// Calls has the functions in SQL or PL/pgSQL that its expressions and its predicate call.
	Calls []uint32
	// Unfit, if set, completes "the index ..." and says why it cannot be enforced.
	Unfit string
	// Built says that shards keep its entries. A partitioned table's needs none, since its partitions have their own.
	Built bool
	// Violated says that it is not Built since a loss of commits has left rows that conflict.
	Violated bool
	// Outdated says that its triggers are those of an earlier release.
	Outdated bool
}

// KeyPart is a column or expression of a GlobalKey.
type KeyPart struct {
	// SQL computes it from the table's columns, and Label is how errors name it.
	SQL, Label string
	// Column is its attnum, or zero for an expression.
	Column int
	// Type names the type as which the index compares it. Enum is the actual type if that is anyenum.
	Type string
	Enum uint32
	// Range names its type, if that is a built-in range whose values must not overlap.
	Range string
}

// keySpellings has, by KeyPart.Type, SQL for a text that is the same for exactly the values
// which are equal, under any settings. Entries are stored by those texts, so they must never change.
var keySpellings = map[string]string{
	"int2":        "(%s)::int2::text",
	"int4":        "(%s)::int4::text",
	"int8":        "(%s)::int8::text",
	"numeric":     "sluice.key_text((%s)::numeric)",
	"text":        "(%s)::text",
	"bpchar":      "rtrim((%s)::text, ' ')",
	"citext":      `lower((%s)::text COLLATE "default")`,
	"anyenum":     "sluice.enum_label(%s)",
	"uuid":        "(%s)::uuid::text",
	"bool":        "(%s)::bool::text",
	"bytea":       "sluice.key_text((%s)::bytea)",
	"date":        "sluice.key_text((%s)::date)",
	"time":        "(%s)::time::text",
	"timestamp":   "sluice.key_text((%s)::timestamp)",
	"timestamptz": "sluice.key_text((%s)::timestamptz)",
	"inet":        "(%s)::inet::text",
	"macaddr":     "(%s)::macaddr::text",
	"macaddr8":    "(%s)::macaddr8::text",
	"timetz":      "(%s)::timetz::text",
	"name":        "(%s)::name::text",
	"bit":         "(%s)::varbit::text",
	"varbit":      "(%s)::varbit::text",
	"money":       "encode(cash_send(%s), 'hex')",
	"float4":      floatSpelling,
	"float8":      floatSpelling,
	// Intervals are compared as if a month had 30 days.
	"interval": `CASE WHEN NOT isfinite(%[1]s) THEN (%[1]s)::interval::text ELSE trim_scale(
		(((extract(year FROM %[1]s) * 12 + extract(month FROM %[1]s)) * 30 + extract(day FROM %[1]s)) * 24 + extract(hour FROM %[1]s)) * 3600
		+ extract(minute FROM %[1]s) * 60 + extract(second FROM %[1]s))::text END`,
	// Equal documents print alike, but for the zeros at the ends of numbers.
	"jsonb":     `regexp_replace((%s)::jsonb::text, E'("(?:[^"\\\\]|\\\\.)*")|([.][0-9]*[1-9])0+\\M|[.]0+\\M', E'\\1\\2', 'g')`,
	"int4range": "(%s)::int4range::text",
	"int8range": "(%s)::int8range::text",
	"numrange":  rangeSpelling,
	"daterange": rangeSpelling,
	"tsrange":   rangeSpelling,
	"tstzrange": rangeSpelling,
	"_int2":     "(%s)::int2[]::text",
	"_int4":     "(%s)::int4[]::text",
	"_int8":     "(%s)::int8[]::text",
	"_bool":     "(%s)::bool[]::text",
	"_uuid":     "(%s)::uuid[]::text",
	"_text":     "(%s)::text[]::text",
	"_varchar":  "(%s)::text[]::text",
}

const (
	// Zero has two signs, and NaN many patterns.
	floatSpelling = "CASE WHEN (%[1]s)::float8 = 'NaN' THEN 'NaN' ELSE encode(float8send((%[1]s)::float8 + 0), 'hex') END"
	rangeSpelling = `CASE WHEN (%[1]s) IS NOT NULL THEN
		ARRAY[isempty(%[1]s)::text, lower_inc(%[1]s)::text, upper_inc(%[1]s)::text, sluice.key_text(lower(%[1]s)), sluice.key_text(upper(%[1]s))]::text END`
)

// Spelling returns SQL for a text that stands for the part's value, and for all equal ones. It needs a search path of pg_catalog alone.
func (p KeyPart) Spelling() string { return fmt.Sprintf(keySpellings[p.Type], p.SQL) }

// Compares reports whether the part is that column, under its type's own equality.
func (p KeyPart) Compares(c *Column) bool {
	named := p.Column != 0 && (p.SQL == c.Name || p.SQL == `"`+strings.ReplaceAll(c.Name, `"`, `""`)+`"`)
	return named && (p.Type == "citext") == c.Base.Caseless && (p.Type == "bpchar") == (c.Base.OID == pgtype.BPCharOID)
}

// Condition returns the SQL that a row must pass to be in the key.
func (k *GlobalKey) Condition() string { return cmp.Or(k.Predicate, "true") }

// Locates reports whether, between statements, each value of k has exactly one entry.
func (c *Catalog) Locates(k *GlobalKey) bool {
	_, hasEntries := c.tableKeys[k.ID]
	return hasEntries && k.Built && !k.Filling && !k.Exclusion && !k.Deferrable
}

// misfit completes "the index ..." and says why k cannot be enforced, or returns "".
func (k *GlobalKey) misfit() string {
	for _, p := range k.Parts {
		if keySpellings[p.Type] == "" && p.Range == "" {
			return "compares values of type " + p.Type
		}
	}
	return k.Unfit
}

// checkUnique stops the writes to a distributed table whose unique keys or exclusion constraints cannot all be enforced.
func checkUnique(r *Relation) {
	key, all := r.KeyColumn().Name, r.Unique
	if k := r.fillingKey(); k != nil {
		all = append(slices.Clip(all), Unique{Name: k.Name})
	}
	for _, u := range all {
		o := Obstacle{On: Insert | Update, Hint: fmt.Sprintf("Add %s to the constraint or index, or use a reference table.", key)}
		switch k := r.GlobalKey(u.Name); {
		case k != nil && k.misfit() != "":
			o.Reason = fmt.Sprintf("%s leaves out the shard key %s and %s, so the shards cannot enforce it", u.Name, key, k.misfit())
		case k != nil && k.Violated:
			o.Reason, o.Hint = "a loss of commits has left rows that conflict in "+u.Name, "Run REINDEX on the table, and delete the rows that it names until it succeeds."
		case k == nil && !slices.Contains(u.Columns, key):
			o.Reason = fmt.Sprintf("%s does not compare the shard key %s for equality, so no shard can enforce it", u.Name, key)
		default:
			continue
		}
		r.obstruct(o)
	}
}

// KeyFunctions returns the users' functions on which a key's values depend, at any depth.
func (c *Catalog) KeyFunctions(k *GlobalKey) (all []*Function) {
	add := func(f *Function) {
		if f != nil && f.code != nil && !slices.Contains(all, f) {
			all = append(all, f)
		}
	}
	for _, oid := range k.Calls {
		add(c.functionByOID[oid])
	}
	for i := 0; i < len(all); i++ {
		for _, f := range c.calledBy(all[i].code) {
			add(f)
		}
	}
	return all
}

// checkKeyFunctions stops writes if a key's function may not be as immutable as it says. An index finds a row's old entry
// by the row's place, and so gets away with that. A global key computes the value again, and would keep the entry for good.
func (c *Catalog) checkKeyFunctions(r *Relation) {
	for _, k := range r.GlobalKeys {
		for _, oid := range k.Calls {
			f := c.functionByOID[oid]
			if f == nil || f.Volatility == Immutable && f.Reach == Anywhere && !f.Folds && !f.Writes && !f.Role && c.asksNothing(f) && !slices.Contains(f.Types, pgtype.TimestamptzOID) {
				continue
			}
			r.obstruct(Obstacle{
				On:     anyWrite,
				Reason: fmt.Sprintf("%s leaves out the shard key %s and calls %s, whose result may depend on tables, settings, the time zone or chance", k.Name, r.KeyColumn().Name, f.Name),
				Hint:   "Let the function use nothing but its arguments, and pass a time as a timestamp without time zone.",
			})
		}
	}
}

func (r *Relation) fillingKey() *GlobalKey {
	if i := slices.IndexFunc(r.GlobalKeys, func(k GlobalKey) bool { return k.Filling }); i >= 0 {
		return &r.GlobalKeys[i]
	}
	return nil
}

// GlobalKey returns the one with this index's name, or nil.
func (r *Relation) GlobalKey(name string) *GlobalKey {
	if i := slices.IndexFunc(r.GlobalKeys, func(k GlobalKey) bool { return k.Name == name }); i >= 0 {
		return &r.GlobalKeys[i]
	}
	return nil
}

// TableKey is a GlobalKey that has entries, and its table.
type TableKey struct {
	*GlobalKey
	Table *Relation
}

// TableKeys returns all of those by ID. The caller must not change the map.
func (c *Catalog) TableKeys() map[string]TableKey { return c.tableKeys }

func (c *Catalog) addGlobalKeys(r *Relation) {
	for i, k := range r.GlobalKeys {
		if other, listed := c.tableKeys[k.ID]; (!listed || other.Filling) && !r.Partitioned && k.misfit() == "" {
			c.tableKeys[k.ID] = TableKey{&r.GlobalKeys[i], r}
		}
	}
}

// ChangesGlobalKeys reports whether code with this footprint may put a value into a global key or a Crossing, or take one out.
func (c *Catalog) ChangesGlobalKeys(f Footprint) bool {
	for oid, touch := range f {
		r := c.relationByOID[oid]
		if r != nil && (r.GlobalKeys != nil && touch&(Claims|Removes) != 0 || r.refers != nil && touch&Claims != 0 || (r.referred != nil || r.traced) && touch&Rekeys != 0) {
			return true
		}
	}
	return false
}

// GlobalArbiter returns a global key in which an INSERT into r may look for conflicts, or nil. The row in conflict could be on any shard.
func (c *Catalog) GlobalArbiter(r *Relation, target *routine.Conflict) *GlobalKey {
	if target == nil || len(c.tableKeys) == 0 || r.Kind == Distributed && slices.Contains(target.Columns, r.KeyColumn().Name) {
		return nil
	}
	tables := []*Relation{r}
	for i := 0; i < len(tables); i++ {
		table, below := tables[i], tables[i].heirs
		for k := range table.GlobalKeys {
			if key := &table.GlobalKeys[k]; target.Constraint == "" || target.Constraint == key.Name {
				return key
			}
		}
		if table.Kind == View {
			below = table.Reads
		}
		for _, oid := range below {
			if next := c.relationByOID[oid]; next != nil && !slices.Contains(tables, next) {
				tables = append(tables, next)
			}
		}
	}
	return nil
}

// Partitions returns those directly below a table, with the default one last.
func (c *Catalog) Partitions(r *Relation) (all []*Relation) {
	var last []*Relation
	for _, oid := range r.heirs {
		if heir := c.relationByOID[oid]; heir.Bounded {
			all = append(all, heir)
		} else if r.Partitioned {
			last = append(last, heir)
		}
	}
	return append(all, last...)
}

// SameValues reports whether two keys, of tables with the same columns, hold the same values for the same rows.
func (k *GlobalKey) SameValues(other *GlobalKey) bool {
	return k.Predicate == other.Predicate && k.NullsEqual == other.NullsEqual &&
		slices.EqualFunc(k.Parts, other.Parts, func(a, b KeyPart) bool { return a.SQL == b.SQL && a.Type == b.Type })
}

// ArbiterHint goes with the refusal of a GlobalArbiter.
const ArbiterHint = "Name a unique key that includes the shard key, or look for the row first."

// handlesDuplicates says why code could only be right if it met the duplicates of a global key itself, or returns "".
// One on another shard is not found until the statement ends.
func (c *Catalog) handlesDuplicates(code *routine.Code, f Footprint) (why, hint string) {
	for _, t := range code.Tables {
		for _, r := range c.tablesNamed(t) {
			if k := c.GlobalArbiter(r, t.Conflict); k != nil {
				return "uses ON CONFLICT on " + k.Name + ", which leaves out the shard key", ArbiterHint
			}
		}
	}
	if !code.CatchesDuplicates {
		return "", ""
	}
	for _, oid := range slices.Sorted(maps.Keys(f)) {
		if r := c.relationByOID[oid]; r != nil && r.GlobalKeys != nil && f[oid]&(Claims|Seizes) != 0 {
			return "could not catch a violation of " + r.GlobalKeys[0].Name + ", which leaves out the shard key",
				"Catch other errors by name, and handle unique_violation in the client."
		}
	}
	return "", ""
}

// SeizedOnOwnShard is Tables for Seizes, without those whose unique keys are all global. Their entries tell more exactly.
func (c *Catalog) SeizedOnOwnShard(f Footprint) (tables shardwire.Tables) {
	for oid, touch := range f {
		r := c.relationByOID[oid]
		allGlobal := r != nil && r.GlobalKeys != nil && len(r.GlobalKeys) == len(r.Unique) && r.fillingKey() == nil
		if touch&Seizes != 0 && !allGlobal {
			tables.Add(c.Roots(oid))
		}
	}
	return tables
}
