package plan

import (
	"cmp"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var (
	errRecursiveWrite = sqlerr.Unsupported("Run the write as a statement of its own, in the same transaction.", "a write in WITH cannot use a recursive query across shards")
	// errEntangled has a statement planned again, as one write.
	errEntangled = errors.New("the rest of a statement could tell that a write in WITH is a statement of its own")
)

// dissolveWith takes out of a statement's WITH clause each query that can stand alone. One
// that is used once becomes a subquery, which may be colocated. The others become inputs.
func (b *builder) dissolveWith(node *pg.Node) error {
	for with := withClause(node); *with != nil; {
		if err := b.attempt(); err != nil {
			return err
		}
		bound, err := b.bind(node)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(bound.CTEs, func(c *scope.CTE) bool { return c.With == *with && !c.Query.Dependent })
		if i < 0 {
			if slices.ContainsFunc(bound.CTEs, func(c *scope.CTE) bool { return c.Query.Target != nil }) {
				return errRecursiveWrite
			}
			return nil
		}
		// Queries that use no other are independent, but a write changes what the rest can read.
		for _, cte := range bound.CTEs[i:] {
			if cte.With != *with {
				continue
			}
			if cte.Query.Dependent || cte.Query.Target != nil && cte != bound.CTEs[i] {
				break
			}
			if err := b.replaceUses(bound, cte); err != nil {
				return err
			}
			if cte.Query.Target != nil {
				break
			}
		}
		if len((*with).Ctes) == 0 {
			*with = nil
		}
	}
	return nil
}

// emptyUnused takes the tables out of subqueries' WITH queries that nothing uses. PostgreSQL does not run those,
// and checks their rights only if its planner drops the subquery around them, so it is asked.
func (b *builder) emptyUnused(node *pg.Node) error {
	if !tree.Any(node, func(n *pg.Node) bool { return n != node && n.GetSelectStmt().GetWithClause() != nil }) {
		return nil
	}
	bound, err := b.bind(node)
	if err != nil {
		return err
	}
	for _, cte := range bound.CTEs {
		if len(cte.Uses) == 0 && cte.Query.Target == nil {
			cte.Definition.Ctequery, cte.Definition.Aliascolnames = tree.Node(tree.Query(nil)), nil
			if err := b.checkOriginal(); err != nil {
				return err
			}
		}
	}
	return nil
}

// dropFirstTermsLengths has the casts in a recursive query's first term give a type without its length or precision, once they have applied it.
// Gathered columns have none, and PostgreSQL wants a length in the first term to hold for the other too.
func (b *builder) dropFirstTermsLengths() {
	for _, cte := range b.bound.CTEs {
		if !cte.Recursive || len(cte.Query.Operands) != 2 {
			continue
		}
		first := cte.Query.Operands[0].Select
		if first.DistinctClause != nil && first.SortClause != nil { // it must be sorted by its very columns
			continue
		}
		var values []**pg.Node
		for _, item := range first.TargetList {
			values = append(values, &item.GetResTarget().Val)
		}
		for _, row := range first.ValuesLists {
			for i := range row.GetList().Items {
				values = append(values, &row.GetList().Items[i])
			}
		}
		for _, value := range values {
			to := (*value).GetTypeCast().GetTypeName()
			if schema, name := tree.Name(to.GetNames()); to.GetTypmods() != nil && schema == "pg_catalog" {
				*value = tree.Cast(*value, schema, name)
				(*value).GetTypeCast().TypeName.ArrayBounds, b.rendered = to.ArrayBounds, nil
			}
		}
	}
}

func (b *builder) replaceUses(bound *scope.Statement, cte *scope.CTE) error {
	contents, err := b.dissolve(bound, cte)
	if err != nil {
		return err
	}
	for _, use := range cte.Uses {
		names, own := tree.Strings(use.Node.GetRangeVar().Alias.GetColnames()), tree.Strings(cte.Definition.Aliascolnames)
		use.Node.Node = tree.Subquery(tree.Clone(contents), use.Name, append(names, own[min(len(names), len(own)):]...)...).Node
	}
	cte.With.Ctes = slices.DeleteFunc(cte.With.Ctes, func(n *pg.Node) bool { return n.GetCommonTableExpr() == cte.Definition })
	return nil
}

// dissolve returns what can stand for each use of a WITH query.
func (b *builder) dissolve(bound *scope.Statement, cte *scope.CTE) (*pg.SelectStmt, error) {
	q, node := cte.Query, cte.Query.Node()
	if q.Target == nil {
		locks := slices.ContainsFunc(slices.Concat(cte.Uses, q.Tables()), func(s *scope.Source) bool { return s.Locked })
		if len(cte.Uses) == 0 || len(cte.Uses) == 1 && !locks && b.traits(q.Node()).movable() {
			if cte.Definition.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways {
				tree.Fence(q.Select)
			}
			return q.Select, nil
		}
		if locksRows(q) {
			var err error
			if node, err = b.guardedWith(bound, cte); err != nil {
				return nil, err
			}
		}
	} else if err := cmp.Or(b.isolate(bound, q), b.checkReturnedCollations(bound, cte)); err != nil {
		return nil, err
	}
	steps := len(b.steps)
	f, err := b.plan(node, false)
	if err != nil {
		return nil, err
	}
	if len(cte.Uses) == 0 {
		_, err := b.emit(f)
		return nil, err
	}
	in, err := b.receive(b.newName(), f)
	if err != nil {
		return nil, err
	}
	return in.query(len(in.columns)), b.checkEagerCalls(bound, q, steps)
}

// isolate makes sure that the rest of a statement cannot tell that a write in its WITH clause ran first. Rows that it reads are gathered beforehand.
func (b *builder) isolate(bound *scope.Statement, write *scope.Query) error {
	if b.oneWrite {
		return nil
	}
	written := write.Target.Relation
	own, rest := b.newFootprint(), b.newFootprint()
	for _, table := range bound.Tables {
		if table.Query.Within(write) {
			own.addTable(table)
		} else {
			rest.addTable(table)
		}
	}
	own.addCalls(write.Write)
	whole := tree.Detach(write.Write)
	write.Write.Node = nil
	rest.addCalls(bound.Root.Node())
	write.Write.Node = whole.Node
	for _, part := range []*footprint{own, rest} {
		part.addCode(part.used, b.catalog.HiddenFootprint)
	}
	if rest.used.meets(own.changed) || own.used.meets(rest.changed) || own.usedAfter.meets(rest.changed) || own.carried.meets(rest.changed) {
		return errEntangled
	}
	// Actions wait for all the writes, and take turns with their checks.
	if b.linked(own.acted).meets(rest.changed) || b.linked(rest.acted).meets(own.changed) {
		return errEntangled
	}
	for _, other := range bound.Tables {
		if other.Query.Within(write) || other.Relation == nil || written == nil {
			continue
		}
		isTarget, insert := other == other.Query.Target, other.Query.Write.GetInsertStmt()
		if isTarget && b.awaits(write, other.Relation) {
			return errEntangled
		}
		if isTarget && insert != nil && insert.OnConflictClause == nil || !own.changed.meets(b.family(other.Relation.OID)) {
			continue
		}
		if isTarget || other.Locked {
			return errEntangled
		}
		groupByUsedColumns(bound, other)
		if err := b.replaceTable(place{bound: bound}, other); err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) checkReturnedCollations(bound *scope.Statement, cte *scope.CTE) error {
	write := cte.Query
	uncollated := func(o scope.Output) bool {
		c := bound.Columns[o.Expr.GetColumnRef()]
		return c != nil && c.Definition != nil && !b.isCollated(c.Definition)
	}
	if b.collated && len(cte.Uses) > 0 && (write.Open || slices.ContainsFunc(write.Outputs, func(o scope.Output) bool { return !uncollated(o) })) {
		return sqlerr.Unsupported(hintTwoStatements, "across shards, the rows of a write in WITH would lose their collations")
	}
	return nil
}

// awaits reports whether a write may break a foreign key that a later write to another table mends.
func (b *builder) awaits(write *scope.Query, later *catalog.Relation) bool {
	written, kinds := write.Target.Relation, writeKinds(write.Write)
	sets := func(columns []string) bool {
		return slices.ContainsFunc(assignments(write.Write), func(set assignment) bool { return slices.Contains(columns, set.column) })
	}
	return slices.ContainsFunc(written.ForeignKeys, func(k catalog.ForeignKey) bool {
		return k.Parent == b.root(later).OID && (kinds&catalog.Insert != 0 || sets(k.Columns))
	}) || slices.ContainsFunc(later.ForeignKeys, func(k catalog.ForeignKey) bool {
		return k.Parent == b.root(written).OID && (kinds&catalog.Delete != 0 || sets(k.ParentColumns))
	})
}

func (s source) root(r *catalog.Relation) *catalog.Relation {
	if r.Through != nil {
		r = s.catalog.RelationByOID(r.OID)
	}
	for s.catalog.RelationByOID(r.Parent) != nil {
		r = s.catalog.RelationByOID(r.Parent)
	}
	return r
}

func withClause(node *pg.Node) **pg.WithClause {
	switch n := node.Node.(type) {
	case *pg.Node_InsertStmt:
		return &n.InsertStmt.WithClause
	case *pg.Node_UpdateStmt:
		return &n.UpdateStmt.WithClause
	case *pg.Node_DeleteStmt:
		return &n.DeleteStmt.WithClause
	case *pg.Node_MergeStmt:
		return &n.MergeStmt.WithClause
	}
	return &node.GetSelectStmt().WithClause
}
