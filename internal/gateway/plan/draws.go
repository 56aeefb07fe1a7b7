package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// ErrRecalls refuses a Query that RecallsShared, unless its session has put the values into the text.
var ErrRecalls = sqlerr.Unsupported("Use INSERT ... RETURNING, or ask in the same transaction after an INSERT of one row.",
	"currval and lastval cannot know which shard's sequence gave the last value")

// Draw is the one value that a statement is sure to take from a sequence.
type Draw struct {
	Sequence *catalog.Relation
	// BesideRow says that the shard of the inserted row does so, and not shard 0.
	BesideRow bool
}

// RecallsShared reports whether the statement has a call of currval or lastval that no one backend can answer.
func (p *Plan) RecallsShared() bool {
	if explain, ok := p.Statement.(*Explain); ok {
		return explain.Plan.RecallsShared()
	}
	q, ok := p.Statement.(*Query)
	return ok && q.recallsShared
}

// SequenceOf returns the sequence that the arguments of nextval or currval are sure to name, or nil.
func SequenceOf(cat *catalog.Catalog, path catalog.Path, args []*pg.Node) *catalog.Relation {
	if len(args) != 1 {
		return nil
	}
	s, arg := source{catalog: cat, path: path}, args[0]
	if cast := arg.GetTypeCast(); cast != nil {
		arg = cast.Arg
	}
	if tree.Builtin(arg) != "pg_get_serial_sequence" {
		return s.relationNamed(arg)
	}
	of := append(slices.Clone(arg.GetFuncCall().Args), nil, nil)
	if table := s.relationNamed(of[0]); table != nil {
		if i := table.ColumnIndex(of[1].GetAConst().GetSval().GetSval()); i >= 0 {
			return cat.RelationByOID(table.Columns[i].Sequence)
		}
	}
	return nil
}

// loneDraw returns nil unless the statement selects or inserts one row, runs no code, and draws exactly once.
func (a *analysis) loneDraw() *Draw {
	if !a.catalog.SharesSequences || !a.reach.Draws || a.reach.Code || a.reach.Resets || len(a.bound.Tables) > 1 {
		return nil
	}
	var items []*pg.Node
	var draws []*Draw
	q := a.bound.Root
	switch insert := q.Write.GetInsertStmt(); {
	case q.Select != nil && tree.Equal(a.node, tree.Node(tree.Query(q.Select.TargetList)), nil):
		for _, target := range q.Select.TargetList {
			items = append(items, target.GetResTarget().Val)
		}
	case insert == nil || insert.WithClause != nil || ignoresValues(insert) || writeKinds(q.Write) != catalog.Insert || len(valuesOf(insert)) != 1:
		return nil
	default:
		r := q.Target.Relation
		if items = valuesOf(insert)[0].Items; r == nil || r.Kind == catalog.View || r.Through != nil || r.Rules || slices.ContainsFunc(items, tree.IsStar) {
			return nil
		}
		given := insertColumns(q, len(items))
		for i := range r.Columns {
			c := &r.Columns[i]
			if at := slices.Index(given, c); at >= 0 && items[at].GetSetToDefault() == nil || !strings.Contains(c.Default, "nextval(") {
				continue
			} else if !c.OnlyDraws() {
				return nil
			}
			draws = append(draws, &Draw{a.catalog.RelationByOID(c.Sequence), r.Kind == catalog.Distributed})
		}
	}
	sure := true
	tree.Walk(a.node, func(n *pg.Node) bool {
		if isDraw(n) {
			sure = sure && slices.Contains(items, n)
			draws = append(draws, &Draw{Sequence: SequenceOf(a.catalog, a.path, n.GetFuncCall().Args)})
		}
		return true
	})
	if !sure || len(draws) != 1 || draws[0].Sequence == nil {
		return nil
	}
	return draws[0]
}
