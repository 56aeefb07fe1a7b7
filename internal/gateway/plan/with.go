package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// dissolveWith takes out of a statement's WITH clause each query that can stand alone. One
// that is used once becomes a subquery, which may be colocated. The others become inputs.
func (b *builder) dissolveWith(node *pg.Node) error {
	for {
		bound, err := b.bind(node)
		if err != nil {
			return err
		}
		with := withClause(node)
		i := slices.IndexFunc(bound.CTEs, func(c *scope.CTE) bool { return c.With == *with && !c.Query.Dependent })
		if i < 0 {
			if slices.ContainsFunc(bound.CTEs, func(c *scope.CTE) bool { return c.Query.Target != nil }) {
				return sqlerr.Unsupported("Run the write as a statement of its own, in the same transaction.", "a write in WITH cannot use a recursive query across shards")
			}
			return nil
		}
		cte := bound.CTEs[i]
		contents, err := b.dissolve(bound, cte)
		if err != nil {
			return err
		}
		for _, use := range cte.Uses {
			names, own := tree.Strings(use.Node.GetRangeVar().Alias.GetColnames()), tree.Strings(cte.Definition.Aliascolnames)
			use.Node.Node = tree.Subquery(tree.Clone(contents), use.Name, append(names, own[min(len(names), len(own)):]...)...).Node
		}
		cte.With.Ctes = slices.DeleteFunc(cte.With.Ctes, func(n *pg.Node) bool { return n.GetCommonTableExpr() == cte.Definition })
		if len(cte.With.Ctes) == 0 {
			*with = nil
		}
	}
}

// dissolve returns what can stand for each use of a WITH query.
func (b *builder) dissolve(bound *scope.Statement, cte *scope.CTE) (*pg.SelectStmt, error) {
	q := cte.Query
	if q.Target == nil {
		locks := slices.ContainsFunc(slices.Concat(cte.Uses, q.Tables()), func(s *scope.Source) bool { return s.Locked })
		if len(cte.Uses) == 0 || len(cte.Uses) == 1 && !locks && b.traits(q.Node()).movable() {
			return q.Select, nil
		}
		for _, use := range cte.Uses {
			if err := checkReadWhole(bound, q, use.Query); err != nil {
				return nil, err
			}
		}
	} else if err := b.checkIndependent(bound, q); err != nil {
		return nil, err
	}
	f, err := b.plan(q.Node(), false)
	if err != nil {
		return nil, err
	}
	if len(cte.Uses) == 0 {
		_, err := b.emit(f)
		return nil, err
	}
	in, err := b.receive(b.newName(), f)
	return in.query(len(in.columns)), err
}

// checkIndependent makes sure that the rest of a statement cannot tell that a write in its WITH clause ran first.
func (b *builder) checkIndependent(bound *scope.Statement, write *scope.Query) error {
	written := write.Target.Relation
	for _, other := range bound.Tables {
		insert := other.Query.Write.GetInsertStmt()
		if other.Query.Within(write) || insert != nil && insert.OnConflictClause == nil || other.Relation == nil || written == nil {
			continue
		}
		if b.mayChange(written, other.Relation, write.Write.GetInsertStmt() == nil) {
			return sqlerr.Unsupported("Use the rows that RETURNING gives, or run two statements in one transaction.",
				"across shards, a statement cannot use %s while its WITH clause writes %s", other.Relation.Name, written.Name)
		}
	}
	uncollated := func(o scope.Output) bool {
		c := bound.Columns[o.Expr.GetColumnRef()]
		return c != nil && c.Definition != nil && !b.isCollated(c.Definition)
	}
	if b.collated && (write.Open || slices.ContainsFunc(write.Outputs, func(o scope.Output) bool { return !uncollated(o) })) {
		return sqlerr.Unsupported("Run two statements in one transaction.", "across shards, the rows of a write in WITH would lose their collations")
	}
	return nil
}

// mayChange reports whether writing one table may change another, through partitions, triggers or cascades.
func (b *builder) mayChange(written, other *catalog.Relation, cascades bool) bool {
	return b.root(written) == b.root(other) || len(written.Triggers) > 0 || cascades && slices.ContainsFunc(other.ForeignKeys, func(k catalog.ForeignKey) bool {
		return slices.ContainsFunc([]string{k.OnDelete, k.OnUpdate}, func(action string) bool { return action != "a" && action != "r" })
	})
}

func (s source) root(r *catalog.Relation) *catalog.Relation {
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
