package catalog

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// Crossing is a foreign key whose rows may be on other shards than their parents, or whose check must wait for the cascade of such a key. Package globalkey enforces it.
type Crossing struct {
	ForeignKey
	// ID changes with anything that its triggers depend on.
	ID string
	// From and To are the child's and the parent's side.
	From, To KeySide
	// Depth is the longest chain of keys within shards that leads up from the child, short of a cycle.
	Depth int
	// Early says that a shard also checks a parent's deletion against its own children, before a cascade there removes them.
	Early bool
	// Overtaking covers the children that Early does not. Overtaken says that the key has one, or its partitions' keys do.
	Overtaking *Overtaking
	Overtaken  bool
	// Declared is the key under which its parents are noted: itself, or the one that it inherits as a partition's.
	Declared *Crossing
	// Inner says that shards check the key themselves. Only the children of its Overtaking concern the gateway.
	Inner bool
	// Guards and Links are of other tables, whose triggers are made with this key's. Guards has the Inner keys that its action may reach late.
	Guards []*Crossing
	Links  []Link
}

// IsWatched reports whether shards have the right triggers. A partition that has partitions needs none.
func (x *Crossing) IsWatched() bool {
	return x.Watched == x.ID || x.Watched != "" && x.Inherited && x.From.Table.Partitioned
}

// KeySide is a table, and the columns that a foreign key has in it.
type KeySide struct {
	Table   *Relation
	Columns []*Column
}

// ShardKey returns the position of the table's shard key among the columns, or -1.
func (s KeySide) ShardKey() int {
	if s.Table.Kind != Distributed {
		return -1
	}
	return slices.Index(s.Columns, s.Table.KeyColumn())
}

// Names returns those of the columns.
func (s KeySide) Names() (names []string) {
	for _, c := range s.Columns {
		names = append(names, c.Name)
	}
	return names
}

func sideOf(r *Relation, names []string) KeySide {
	side := KeySide{Table: r}
	for _, name := range names {
		if i := r.ColumnIndex(name); i >= 0 {
			side.Columns = append(side.Columns, &r.Columns[i])
		}
	}
	return side
}

// Crossings returns them all by ID, the Inner ones too. The caller must not change the map.
func (c *Catalog) Crossings() map[string]*Crossing { return c.crossings }

// CrossingOf returns the one for a table's foreign key, or nil.
func (r *Relation) CrossingOf(name string) *Crossing {
	if i := slices.IndexFunc(r.refers, func(x *Crossing) bool { return x.Name == name }); i >= 0 {
		return r.refers[i]
	}
	return nil
}

// Crosses reports whether a foreign key is, or would be, a Crossing for where its rows are, or for where its action takes them.
func Crosses(child, parent *Relation, k ForeignKey) bool {
	return (!Colocated(child, parent, k) || clearsShardKey(child, parent, k)) && crossingMisfit(child, parent, k) == ""
}

// clearsShardKey reports whether a key between distributed tables may set its child's shard key to NULL.
func clearsShardKey(child, parent *Relation, k ForeignKey) bool {
	if child.Kind != Distributed || parent.Kind != Distributed || !slices.Contains(k.Columns, child.KeyColumn().Name) {
		return false
	}
	return k.OnUpdate == "n" || k.OnDelete == "n" && (k.Sets == nil || slices.Contains(k.Sets, child.KeyColumn().Name))
}

// crossingMisfit says why a foreign key cannot be checked across shards, or returns "".
func crossingMisfit(child, parent *Relation, k ForeignKey) string {
	from, to := sideOf(child, k.Columns), sideOf(parent, k.ParentColumns)
	switch {
	case child.Kind == Reference && parent.Kind != Distributed:
		return "a reference table can only refer to another, or to a distributed table"
	case child.Kind == Reference && k.Acts(Delete|Update):
		return "its action would change the copies of a reference table"
	case parent.Partitioned || k.Inherited && child.Parent == 0:
		return "the referenced table is partitioned"
	case child.ForcesPolicies || parent.ForcesPolicies:
		return "one of the tables forces row security on its owner"
	case k.MatchFull && len(k.Columns) > 1:
		return "it is MATCH FULL"
	case k.Unenforced:
		return "it is NOT ENFORCED"
	case len(from.Columns) == 0 || len(from.Columns) != len(to.Columns):
		return "its columns do not match"
	}
	for i, a := range from.Columns {
		b := to.Columns[i]
		family, padded := a.Base.Family(), a.Base.OID == pgtype.BPCharOID
		if family == shardkey.None || family == shardkey.Enum || family != b.Base.Family() || padded != (b.Base.OID == pgtype.BPCharOID) {
			return fmt.Sprintf("it compares %s with %s", a.TypeName, b.TypeName)
		}
		if a.Nondeterministic || b.Nondeterministic {
			return "it has a collation that lets different strings be equal"
		}
		if strings.Contains(k.OnDelete+k.OnUpdate, "d") && strings.Contains(a.Default, "(") {
			return "shards might give different values for SET DEFAULT"
		}
	}
	return ""
}

func (c *Catalog) deriveCrossings() {
	for _, child := range c.relations {
		child.refers, child.referred, child.traced = nil, nil, false
	}
	var all []*Crossing
	add := func(wanted func(child, parent *Relation, k ForeignKey) bool) {
		for _, child := range c.relations {
			for _, k := range child.ForeignKeys {
				if parent := c.relationByOID[k.Parent]; parent != nil && wanted(child, parent, k) {
					x := newCrossing(child, parent, k)
					all, child.refers, parent.referred = append(all, x), append(child.refers, x), append(parent.referred, x)
				}
			}
		}
	}
	add(Crosses)
	if far := cascading(all); len(far) > 0 {
		add(func(child, parent *Relation, k ForeignKey) bool { return c.followsCascade(child, parent, k, far) })
	}
	depths := map[*Relation]int{}
	for _, x := range all {
		x.Depth = c.depth(x.From.Table, depths)
	}
	c.crossings = map[string]*Crossing{}
	for _, x := range c.deriveOvertaking(all) {
		c.crossings[x.ID] = x
	}
}

func newCrossing(child, parent *Relation, k ForeignKey) *Crossing {
	x := &Crossing{ForeignKey: k, From: sideOf(child, k.Columns), To: sideOf(parent, k.ParentColumns)}
	defining := fmt.Appendf(nil, "%d %q %q %q %v", child.OID, k.Name, k.Columns, k.ParentColumns, []any{k.OnDelete, k.OnUpdate, k.Deferrable, k.Deferred, k.Inherited})
	for _, column := range slices.Concat(x.From.Columns, x.To.Columns) {
		defining = fmt.Appendf(defining, " %d", column.Base.OID)
	}
	x.ID = crossingID(defining)
	return x
}

func crossingID(defining []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(defining)) }

// depth follows only the keys that shards check themselves.
func (c *Catalog) depth(r *Relation, known map[*Relation]int) int {
	depth, ok := known[r]
	if ok {
		return depth
	}
	known[r] = 0
	for _, k := range r.ForeignKeys {
		if parent := c.relationByOID[k.Parent]; parent != nil && parent != r && r.CrossingOf(k.Name) == nil {
			depth = max(depth, c.depth(parent, known)+1)
		}
	}
	known[r] = depth
	return depth
}

// Acts reports whether a write of these kinds to the parent may change children.
func (k ForeignKey) Acts(kinds Write) bool {
	return kinds&Delete != 0 && strings.ContainsAny(k.OnDelete, "cnd") || kinds&Update != 0 && strings.ContainsAny(k.OnUpdate, "cnd")
}

// checkCrossing stops the writes whose triggers could tell that an action runs on each shard, and only when the statement has ended.
func (c *Catalog) checkCrossing(x *Crossing) {
	for _, kind := range []Write{Delete, Update} {
		o := Obstacle{On: kind, Columns: x.ParentColumns, Hint: "Use NO ACTION, or distribute both tables by columns that the foreign key pairs."}
		o.Passing = x.From.Table.Kind == Plain || x.To.Table.Kind == Plain
		for _, t := range x.To.Table.Triggers {
			if f := c.functionByOID[t.Function]; x.Acts(kind) && !t.Before && t.On&kind != 0 && f != nil && f.Footprint[x.From.Table.OID]&Reads != 0 {
				o.Reason = fmt.Sprintf("trigger %s would read %s before the foreign key %s has changed it", t.Name, x.From.Table.Name, x.Name)
				x.To.Table.obstruct(o)
			} else if x.Acts(kind) && !t.Before && t.On&kind != 0 && t.Transition && f != nil && c.restores(f, x) {
				o.Reason = fmt.Sprintf("trigger %s has a transition table, and would add rows before the foreign key %s has acted", t.Name, x.Name)
				x.To.Table.obstruct(o)
			} else if x.Acts(kind) && !t.Before && t.On&kind != 0 && !t.Transition && f != nil && f.Declared && c.addsChildren(f.Footprint, x) {
				declared := o
				declared.Reason = fmt.Sprintf("the declared function of trigger %s would add rows before the foreign key %s has acted", t.Name, x.Name)
				declared.Hint = "Do not declare the function."
				x.To.Table.obstruct(declared)
			}
		}
		for _, t := range x.From.Table.Triggers {
			if x.Acts(kind) && t.Transition && t.On&(Delete|Update) != 0 && x.From.Table.Kind == Distributed {
				o.Reason = fmt.Sprintf("trigger %s would not see all the rows that the foreign key %s changes", t.Name, x.Name)
				x.To.Table.obstruct(o)
			}
		}
	}
}

// restores reports whether f may put a parent back with children, and no call has the key's action run first.
func (c *Catalog) restores(f *Function, x *Crossing) bool {
	return f.Footprint[x.Parent]&(Claims|Seizes) != 0 && c.addsChildren(f.Footprint, x)
}

// addsChildren reports whether code may itself insert rows that the action of x can reach.
func (c *Catalog) addsChildren(code Footprint, x *Crossing) bool {
	return slices.ContainsFunc(c.ActedOnFrom(x.From.Table), func(r *Relation) bool { return code[r.OID]&Claims != 0 })
}

// precedes reports whether PostgreSQL would run the key's action before a trigger of its parent.
func (x *Crossing) precedes(t Trigger) bool { return !t.Before && x.Acts(t.On) }

func (r *Relation) actsBefore(t Trigger) bool {
	return slices.ContainsFunc(r.referred, func(x *Crossing) bool { return x.precedes(t) })
}

// overtakesAction reports whether part of a trigger adds children that an action which is yet to run would change. A call has that run first.
func (c *Catalog) overtakesAction(f *Function, part Footprint) bool {
	for _, r := range c.fired()[f.OID] {
		for _, x := range r.referred {
			if slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Function == f.OID && !t.Transition && x.precedes(t) }) && c.addsChildren(part, x) {
				return true
			}
		}
	}
	return false
}

// assignsReference reports whether a write may give a row of r, or of an heir, another parent on another shard.
func (c *Catalog) assignsReference(r *Relation, write routine.Table) bool {
	moves := r.refers != nil && r.Kind == Distributed && c.changesAny(r, []string{r.KeyColumn().Name}, write) // by a DELETE and an INSERT
	return moves || slices.ContainsFunc(r.refers, func(x *Crossing) bool { return c.changesAny(r, x.Columns, write) }) ||
		write.Assigned != nil && r.hidesKeys() && len(c.crossings) > 0 ||
		slices.ContainsFunc(r.heirs, func(oid uint32) bool { return c.assignsReference(c.relationByOID[oid], write) })
}

// awaitsCrossings says why code could only be right if foreign keys were enforced after each of its statements, or returns "".
func (c *Catalog) awaitsCrossings(code *routine.Code, f Footprint) (why, hint string) {
	for _, oid := range slices.Sorted(maps.Keys(f)) {
		r := c.relationByOID[oid]
		if r == nil {
			continue
		}
		var concerned []*Crossing
		if f[oid]&Rekeys != 0 {
			concerned = r.referred
		}
		if i := slices.IndexFunc(concerned, func(x *Crossing) bool { return x.Acts(Delete|Update) && f[x.From.Table.OID]&Writes != 0 }); i >= 0 {
			return "may set off the action of " + concerned[i].Name + ", whose rows are on other shards", "Send that statement from the client."
		}
		if f[oid]&Claims != 0 {
			concerned = slices.Concat(concerned, r.refers)
		}
		if code.CatchesOrphans && len(concerned) > 0 {
			return "could not catch a violation of " + concerned[0].Name + ", whose rows are on several shards",
				"Catch other errors by name, and handle foreign_key_violation in the client."
		}
	}
	return "", ""
}

// DefersKeys reports whether one of these relations has a deferrable global key or trigger, or is on either side of a deferrable Crossing.
func (c *Catalog) DefersKeys(relations []uint32) bool {
	deferrable := func(x *Crossing) bool { return x.Deferrable }
	return c.Deferrable && slices.ContainsFunc(relations, func(oid uint32) bool {
		r := c.relationByOID[oid]
		return r != nil && (r.Cues.Turn != 0 || slices.ContainsFunc(r.refers, deferrable) || slices.ContainsFunc(r.referred, deferrable) ||
			slices.ContainsFunc(r.GlobalKeys, func(k GlobalKey) bool { return k.Deferrable }) || slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Deferrable }))
	})
}

// DeferredParents returns the tables that the checks which shards defer by themselves may look at.
func (c *Catalog) DeferredParents() (f Footprint) {
	for _, r := range c.relations {
		for _, k := range r.ForeignKeys {
			if k.Deferrable && r.CrossingOf(k.Name) == nil {
				f.Add(Footprint{k.Parent: Refers})
				f.Add(Footprint{r.OID: Refers})
			}
		}
	}
	return f
}
