package catalog

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// A trigger may need calls only where an upsert or a move fires it on another shard than its row's, or only while a temporary table
// exists. It then gets two bodies: its own for a row that is at home, and one with calls. It has the effects of both.

// twoBodies is zero for a function that has one.
type twoBodies struct {
	// atHome is the condition under which it makes none of its calls.
	atHome string
	// awaited are the temporary tables among that condition's terms, and onlyAwaits says that it has no other.
	awaited    AbsentTables
	onlyAwaits bool
}

// chooseBodies gives f its calls, and leaves it its own body too if that mostly does.
func (c *Catalog) chooseBodies(f *Function) {
	own, bodies := f.code, c.bodiesOf(f)
	if c.chooseCalls(f, c.homeOf(f)); bodies.atHome == "" {
		return
	}
	if left := c.usage(f.code, f, nil); (bodies.onlyAwaits || left.Reach == Anywhere) && (bodies.awaited == "" || left.Absent == "") {
		f.code, f.twoBodies = own, bodies
	}
}

func (c *Catalog) bodiesOf(f *Function) (bodies twoBodies) {
	if f.Calls || f.Language != "plpgsql" || c.needsCallsAtHome(f) {
		return bodies
	}
	var terms []string
	if c.firesAwayFromRow(f) {
		if terms = append(terms, c.homeTest(f)); terms[0] == "" {
			return bodies
		}
	}
	if c.mayMissTemporary(f) {
		bodies.awaited, bodies.onlyAwaits = f.Absent, terms == nil
		for name := range f.Absent.names() {
			terms = append(terms, "NOT sluice.has_temporary("+sqltext.Literal(name)+")")
		}
	}
	bodies.atHome = strings.Join(terms, " AND ")
	return bodies
}

func (c *Catalog) firesAwayFromRow(f *Function) bool {
	return slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool { return c.leavesItsRow(r, f) })
}

// homeTest returns SQL for whether f's row is on its own shard, or "" if no one test does for all its tables.
func (c *Catalog) homeTest(f *Function) string {
	var keys []string
	for _, r := range c.fired()[f.OID] {
		if r.Kind != Distributed {
			return ""
		}
		keys = append(keys, r.KeyColumn().Base.Hashable("new."+sqltext.Quote(r.KeyColumn().Name)))
	}
	if len(slices.Compact(keys)) != 1 {
		return ""
	}
	return "(pg_catalog.texteq(tg_op, 'DELETE') OR pg_catalog.int4eq(sluice.shard_of(" + keys[0] + "), sluice.own_shard()))"
}

// needsHome reports whether a trigger's function is only right on the shard of its row.
func (c *Catalog) needsHome(function uint32) bool {
	f := c.functionByOID[function]
	return c.roams(function) && (f.atHome == "" || f.onlyAwaits)
}

// CallsAtHome is CallsRowByRow, for a statement that has sent each row to its own shard.
func (c *Catalog) CallsAtHome(tables []uint32) bool {
	return c.anyTrigger(tables, func(t Trigger) bool {
		f := c.functionByOID[t.Function]
		return c.callsInOrder(t) && (f.atHome == "" || c.TemporaryAmong(f.awaited) != "")
	})
}
