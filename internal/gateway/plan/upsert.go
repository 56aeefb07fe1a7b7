package plan

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// An INSERT whose ON CONFLICT watches a global key has its rows evaluated first, with their values in that key. See globalkey.Checker.Meet.

// arbiter is one such key, or those that hold the same values in several partitions.
type arbiter []catalog.TableKey

// arbiters returns those of an INSERT, or nil.
func (s source) arbiters(q *scope.Query) (all []arbiter) {
	insert, r := q.Write.GetInsertStmt(), q.Target.Relation
	if r == nil || s.catalog.GlobalArbiter(r, routine.ConflictOf(insert)) == nil {
		return nil
	}
	target := insert.OnConflictClause.Infer
	named := inferredKeys(r, target)
	for _, table := range s.storesOf(r) {
		keys := named
		if table != r {
			// Without a target PostgreSQL takes all of the partition's indexes, and else its parts of the parent's.
			keys = slices.DeleteFunc(inferredKeys(table, nil), func(k *catalog.GlobalKey) bool { return target != nil && !slices.ContainsFunc(named, k.SameValues) })
		}
		for _, k := range keys {
			i := slices.IndexFunc(all, func(a arbiter) bool { return a[0].SameValues(k) && a[len(a)-1].Table != table })
			if i < 0 {
				i, all = len(all), append(all, nil)
			}
			all[i] = append(all[i], catalog.TableKey{GlobalKey: k, Table: table})
		}
	}
	return all
}

// storesOf returns a table's partitions, or else the table.
func (s source) storesOf(r *catalog.Relation) []*catalog.Relation {
	if r.Partitioned {
		return s.catalog.Partitions(r)
	}
	return []*catalog.Relation{r}
}

// inferredKeys covers every index of a table that PostgreSQL may infer from a target that lacks the shard key.
func inferredKeys(r *catalog.Relation, target *pg.InferClause) (keys []*catalog.GlobalKey) {
	var alike []*catalog.GlobalKey
	for i := range r.GlobalKeys {
		k := &r.GlobalKeys[i]
		repeated := slices.ContainsFunc(keys, func(other *catalog.GlobalKey) bool { return other.ID == k.ID })
		switch {
		case repeated, k.Filling: // PostgreSQL infers no index that is being built
		case target == nil, target.Conname == k.Name:
			keys = append(keys, k)
		case target.Conname == "" && hasParts(k, target.IndexElems) && (k.Predicate == "" || target.WhereClause != nil):
			if alike = append(alike, k); spellsOut(k, target) {
				keys = append(keys, k)
			}
		}
	}
	if keys == nil { // only PostgreSQL knows which of them it takes
		return alike
	}
	return keys
}

// hasParts reports whether a target names a key's columns, and has expressions if the key does.
func hasParts(k *catalog.GlobalKey, elements []*pg.Node) bool {
	var named, wanted []string
	for _, n := range elements {
		e := n.GetIndexElem()
		if fields := e.Expr.GetColumnRef().GetFields(); fields != nil {
			named = append(named, fields[len(fields)-1].GetString_().GetSval())
		} else {
			named = append(named, e.Name)
		}
	}
	for _, part := range k.Parts {
		if part.Column == 0 {
			wanted = append(wanted, "")
		} else {
			wanted = append(wanted, usedColumns(part.SQL)[0])
		}
	}
	return slices.Equal(slices.Compact(slices.Sorted(slices.Values(named))), slices.Compact(slices.Sorted(slices.Values(wanted))))
}

// spellsOut reports whether a target repeats a key's expressions and predicate, but for casts and schemas.
func spellsOut(k *catalog.GlobalKey, target *pg.InferClause) bool {
	given := tree.Conjuncts(target.WhereClause)
	for _, n := range target.IndexElems {
		if expr := n.GetIndexElem().Expr; expr != nil {
			given = append(given, expr)
		}
	}
	var wanted []*pg.Node
	if k.Predicate != "" {
		wanted = tree.Conjuncts(tree.Expr(k.Predicate))
	}
	for _, part := range k.Parts {
		if part.Column == 0 {
			wanted = append(wanted, tree.Expr(part.SQL))
		}
	}
	return !slices.ContainsFunc(wanted, func(term *pg.Node) bool {
		return !slices.ContainsFunc(given, func(other *pg.Node) bool { return tree.Equal(outline(term), outline(other), sameName) })
	})
}

// outline returns a copy of an expression without what PostgreSQL adds when it prints one.
func outline(expr *pg.Node) *pg.Node {
	expr = tree.Clone(expr)
	tree.Walk(expr, func(n *pg.Node) bool {
		for n.GetTypeCast() != nil {
			n.Node = n.GetTypeCast().Arg.Node
		}
		if e := n.GetAExpr(); e != nil {
			e.Name = e.Name[len(e.Name)-1:]
		} else if call := n.GetFuncCall(); call != nil {
			call.Funcname = call.Funcname[len(call.Funcname)-1:]
		}
		return true
	})
	return expr
}

// usedColumns returns the columns in expressions of an index.
func usedColumns(expressions ...string) (names []string) {
	for _, sql := range expressions {
		tree.Walk(tree.Expr(sql), func(n *pg.Node) bool {
			if ref := n.GetColumnRef(); ref != nil {
				names = append(names, ref.Fields[0].GetString_().GetSval())
			}
			return true
		})
	}
	return names
}

func keyColumns(k *catalog.GlobalKey) []string {
	names := usedColumns(k.Condition())
	for _, part := range k.Parts {
		names = append(names, usedColumns(part.SQL)...)
	}
	return names
}

// prepareUpsert refuses what cannot be known of a row before it reaches a shard, and notes the columns that must be.
func (a *analysis) prepareUpsert(q *scope.Query) error {
	r := q.Target.Relation
	k := a.catalog.GlobalArbiter(r, routine.ConflictOf(q.Write.GetInsertStmt()))
	if k == nil {
		return nil
	}
	refuse := func(k *catalog.GlobalKey, why string) error {
		return sqlerr.Unsupported(catalog.ArbiterHint, "ON CONFLICT cannot use %s, which leaves out the shard key and %s", k.Name, why)
	}
	nested := func(partition *catalog.Relation) bool {
		return partition.Partitioned || partition.Bounded && partition.Bound == ""
	}
	if r.Kind != catalog.Distributed || r.Through != nil || slices.ContainsFunc(a.catalog.Partitions(r), nested) {
		return refuse(k, "belongs to a view's table, to a partition of a partition, or to one by an expression")
	}
	for _, keys := range a.arbiters(q) {
		k := keys[0].GlobalKey
		if i := slices.IndexFunc(keys, func(k catalog.TableKey) bool { return !a.catalog.Locates(k.GlobalKey) }); i >= 0 {
			return refuse(keys[i].GlobalKey, "is deferrable or an exclusion constraint")
		}
		for _, name := range slices.Concat(keyColumns(k), []string{r.KeyColumn().Name}, r.PartitionKey) {
			generated := func(k catalog.TableKey) bool { return k.Table.Columns[k.Table.ColumnIndex(name)].Generated }
			if slices.ContainsFunc(keys, generated) || a.catalog.TriggersChange(r, name) {
				return refuse(k, "depends on "+name+", which is generated or set by a trigger")
			}
			a.arbitrated = append(a.arbitrated, &r.Columns[r.ColumnIndex(name)])
		}
	}
	return nil
}

// position returns SQL for the position of the key whose table a row of r belongs in, or for NULL if there is none.
func (s source) position(r *catalog.Relation, keys arbiter) string {
	if !r.Partitioned {
		return "0"
	}
	sql, needsAll := "CASE WHEN false THEN 0", !keys[len(keys)-1].Table.Bounded // the default partition has what the others leave
	for _, partition := range s.catalog.Partitions(r) {
		if i := slices.IndexFunc(keys, func(k catalog.TableKey) bool { return k.Table == partition }); i >= 0 || needsAll {
			sql += fmt.Sprintf(" WHEN %s THEN NULLIF(%d, -1)", cmp.Or(partition.Bound, "true"), i)
		}
	}
	return sql + " END"
}

// addArbiters appends to the rows of an INSERT, which have these columns, what physical.Arbiter describes.
func (b *builder) addArbiters(q *scope.Query, rows *pg.SelectStmt, columns []*catalog.Column) *physical.Upsert {
	r, arbiters := q.Target.Relation, b.arbiters(q)
	if arbiters == nil {
		return nil
	}
	ofRow := func(sql string) *pg.Node {
		expr := tree.Expr(sql)
		tree.Walk(expr, func(n *pg.Node) bool {
			if n.GetColumnRef() == nil {
				return true
			}
			c, value := &r.Columns[r.ColumnIndex(n.GetColumnRef().Fields[0].GetString_().GetSval())], tree.Expr("NULL")
			if i := slices.Index(columns, c); i >= 0 {
				value = tree.Ref(inputColumn(i))
			}
			if value = tree.Expr("$1::"+c.TypeName, value); c.Collation != "" {
				value = tree.Expr("$1 COLLATE "+c.Collation, value)
			}
			n.Node = value.Node
			return false
		})
		scope.KeepBindings(b.catalog, b.path, expr)
		return expr
	}
	hasOthers := func(table *catalog.Relation) bool { return len(inferredKeys(table, nil)) < len(table.Unique) }
	upsert := &physical.Upsert{Skips: q.Write.GetInsertStmt().OnConflictClause.Infer == nil && slices.ContainsFunc(b.storesOf(r), hasOthers) || b.triggerSkips(r)}
	if upsert.Bound = b.catalog.BoundCode(r); b.catalog.HasBoundPolicy(r) {
		upsert.Policed = r.QualifiedName()
	}
	for _, keys := range arbiters {
		k, made := keys[0].GlobalKey, physical.Arbiter{Column: 1 + len(columns) + len(rows.TargetList) - 2}
		for _, k := range keys {
			made.Keys = append(made.Keys, k.ID)
		}
		upsert.Arbiters = append(upsert.Arbiters, made)
		if given := rows.FromClause[0].GetRangeSubselect(); given != nil && slices.ContainsFunc(k.Parts, func(p catalog.KeyPart) bool { return p.Column == 0 }) {
			tree.Fence(given.Subquery.GetSelectStmt()) // or PostgreSQL would compute an expression of constants even for rows that are not in the key
		}
		position := b.position(r, keys)
		values := []string{position}
		for _, part := range k.Parts {
			values = append(values, part.Spelling())
		}
		for _, value := range values {
			if value = "CASE WHEN " + k.Condition() + " THEN " + value + " END"; r.Partitioned {
				value = "CASE WHEN (" + position + ") IS NOT NULL THEN " + value + " END" // it may fail for the rows of other partitions
			}
			rows.TargetList = append(rows.TargetList, tree.Target("", ofRow(value)))
		}
		for _, set := range assignments(q.Write) {
			keeps := k.Predicate == "" && tree.Equal(set.value, tree.Expr("excluded."+sqltext.Quote(set.column)), nil)
			upsert.Frees = upsert.Frees || !keeps && slices.Contains(keyColumns(k), set.column)
			upsert.Moves = upsert.Moves || set.column == r.KeyColumn().Name
		}
	}
	return upsert
}

// checkUpserts makes sure that no strategy has left such an INSERT to find its conflicts on whichever shard it runs.
func (b *builder) checkUpserts(step *physical.Step, bound *scope.Statement) error {
	deal, _ := step.Dispatch.(*physical.Deal)
	for _, q := range bound.Queries {
		if q.Target != nil && b.arbiters(q) != nil && (q != bound.Root || deal == nil || deal.Upsert == nil) {
			return sqlerr.Unsupported("Run the INSERT as a statement of its own.", "here ON CONFLICT cannot use a key that leaves out the shard key")
		}
	}
	return nil
}
