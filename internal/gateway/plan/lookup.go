package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Lookup says that a statement needs only the shard of one row, which it names by a global key.
type Lookup struct {
	// Key is that key's ID, and Values has a value for each of its parts.
	Key    string
	Values []physical.Key
	// Also has the other shard keys that the statement uses. They must be on that shard too.
	Also physical.Route
	// Direct says that the statement has no rows and no effect unless it finds the row.
	Direct bool
}

// lookupShards is the number of shards from which a lookup asks fewer than all.
const lookupShards = 3

// located stands for the shard key of the row that a Lookup finds.
var located = new(pg.Node)

// lookup returns the Lookup for a statement that would otherwise ask every shard, or nil.
func (a *analysis) lookup() *Lookup {
	// Which shard a statement runs on would tell of rows that these hide.
	if a.catalog.Shards < lookupShards || slices.ContainsFunc(a.views, func(v scope.View) bool { return v.Relation.Barrier }) {
		return nil
	}
	for _, table := range a.bound.Tables {
		r := table.Relation
		if table.Key() == nil || r.RowSecurity || r.HasHeirs() || r.Through != nil || table == table.Query.Target && table.Query.Write.GetInsertStmt() != nil {
			continue
		}
		for i := range r.GlobalKeys {
			if l := a.lookupBy(table, &r.GlobalKeys[i]); l != nil {
				return l
			}
		}
	}
	return nil
}

func (a *analysis) lookupBy(table *scope.Source, k *catalog.GlobalKey) *Lookup {
	if !a.catalog.Locates(k) || !a.implies(table, k.Predicate) {
		return nil
	}
	r, l := a.newRouter(a.bound), &Lookup{Key: k.ID}
	for _, part := range k.Parts {
		value, known := a.pinnedPart(r.pins, table, part)
		if !known {
			return nil
		}
		l.Values = append(l.Values, value)
	}
	r.pins[table.Key()] = []scope.Pin{{Expr: located}}
	r.pins = a.bound.MorePins(r.pins, func(*pg.Node) bool { return false })
	route := r.addAll()
	l.Also.Keys = slices.DeleteFunc(route.Keys, func(k physical.Key) bool { return k == physical.Key{} })
	l.Direct = a.isDirect(table)
	if route.All || route.First || a.effect == shardwire.Reads && len(l.Also.Keys) > 0 {
		return nil
	}
	return l
}

// pinnedPart returns the one value that the conditions allow for a part of a key.
func (a *analysis) pinnedPart(pins scope.Pins, table *scope.Source, part catalog.KeyPart) (physical.Key, bool) {
	for c, values := range pins {
		if c.Source != table || c.Definition == nil || !part.Compares(c.Definition) || len(values) != 1 || values[0].Array || values[0].Type != c.Type {
			continue
		}
		v, known := a.value(values[0].Expr)
		return physical.Key{Value: v, Column: c.Type}, known && a.listOf(v.Param) == nil
	}
	return physical.Key{}, false
}

// implies reports whether the conditions on a table repeat those of an index. Only tests of a bare column are sure to mean the same.
func (a *analysis) implies(table *scope.Source, predicate string) bool {
	if predicate == "" {
		return true
	}
	var filters []*pg.Node
	for _, filter := range a.bound.Filters(table) {
		if filter.Direct() {
			filters = append(filters, tree.Conjuncts(filter.Expr)...)
		}
	}
	return !slices.ContainsFunc(tree.Conjuncts(tree.Expr(predicate)), func(term *pg.Node) bool {
		resolved := tree.Any(term, func(n *pg.Node) bool { return n.GetAExpr() != nil || n.GetFuncCall() != nil || n.GetTypeCast() != nil })
		return resolved || !slices.ContainsFunc(filters, func(filter *pg.Node) bool { return tree.Equal(term, filter, sameName) })
	})
}

// sameName compares references to the columns of one table.
func sameName(a, b *pg.ColumnRef) bool {
	return tree.Equal(a.Fields[len(a.Fields)-1], b.Fields[len(b.Fields)-1], nil)
}

func (a *analysis) isDirect(table *scope.Source) bool {
	q := a.bound.Root
	if len(a.bound.Tables) != 1 || len(a.bound.Queries) != 1 || q.Write.GetMergeStmt() != nil {
		return false
	}
	if s := q.Select; s != nil {
		// An aggregate gives a row for none.
		mayAggregate := tree.Any(s, func(n *pg.Node) bool {
			return n.GetFuncCall() != nil || n.GetJsonObjectAgg() != nil || n.GetJsonArrayAgg() != nil
		})
		return !mayAggregate && s.GroupClause == nil && s.HavingClause == nil && len(q.Sources) == 1 && q.Sources[0] == table
	}
	return q.Target == table
}
