package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/exchange"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// planOneWrite plans a statement with writes in WITH as a physical.Write. Its parts come in PostgreSQL's
// order: the queries that the main one needs, that one, and then the other writes from last to first.
func (b *builder) planOneWrite() (fragment, error) {
	node := tree.Clone(b.node)
	if err := b.emptyUnused(node); err != nil {
		return fragment{}, err
	}
	bound, err := b.dissolveInOrder(node, func(bound *scope.Statement) []*scope.CTE { return exchange.Needed(bound, nil) })
	if err != nil {
		return fragment{}, err
	}
	rest, recursive, with := tree.Query(nil), exchange.Needed(bound, nil), withClause(node)
	if slices.ContainsFunc(recursive, func(c *scope.CTE) bool { return c.Query.Target != nil }) {
		return fragment{}, errRecursiveWrite
	}
	rest.WithClause = tree.Clone(*with)
	(*with).Ctes = slices.DeleteFunc((*with).Ctes, func(n *pg.Node) bool {
		return !slices.ContainsFunc(recursive, func(c *scope.CTE) bool { return c.Definition == n.GetCommonTableExpr() })
	})
	if len((*with).Ctes) == 0 {
		*with = nil
	}
	last, err := b.planMain(node)
	if err != nil {
		return fragment{}, err
	}
	bound, err = b.dissolveInOrder(tree.Node(rest), func(bound *scope.Statement) []*scope.CTE {
		if write := exchange.LastWrite(bound); write != nil {
			return append(exchange.Needed(bound, write), write)
		}
		return nil
	})
	if err == nil && exchange.LastWrite(bound) != nil {
		err = errRecursiveWrite
	}
	if err != nil {
		return fragment{}, err
	}
	return last, b.joinWrites()
}

// dissolveInOrder takes some queries out of a WITH clause, but for the recursive ones and their users. It returns what is left.
func (b *builder) dissolveInOrder(node *pg.Node, order func(*scope.Statement) []*scope.CTE) (*scope.Statement, error) {
	for {
		if err := b.attempt(); err != nil {
			return nil, err
		}
		bound, err := b.bind(node)
		if err != nil {
			return nil, err
		}
		due := order(bound)
		i := slices.IndexFunc(due, func(c *scope.CTE) bool { return !c.Query.Dependent })
		if i < 0 {
			return bound, nil
		}
		if err := b.replaceUses(bound, due[i]); err != nil {
			return nil, err
		}
	}
}

// planMain makes steps of the main query as far as it uses tables or code. It returns the rest, which gives the client's result.
func (b *builder) planMain(node *pg.Node) (fragment, error) {
	f, err := b.plan(node, false)
	if err != nil {
		return f, err
	}
	bound, err := b.bind(f.node)
	switch {
	case err != nil:
		return f, err
	case len(bound.Tables) == 0 && b.part(bound, nil).blind():
		return f, nil
	case isRowless(f.node):
		counted := len(b.steps)
		_, err := b.emit(f)
		return fragment{count: &physical.Count{Step: counted}}, err
	}
	in, err := b.receive(b.newName(), f)
	if err != nil {
		return f, err
	}
	return fragment{node: tree.Node(in.query(len(in.columns)))}, nil
}

func isRowless(n *pg.Node) bool {
	returned := slices.Concat(n.GetInsertStmt().GetReturningList(), n.GetUpdateStmt().GetReturningList(), n.GetDeleteStmt().GetReturningList(), n.GetMergeStmt().GetReturningList())
	return n.GetSelectStmt() == nil && len(returned) == 0
}

// mergeInWith is the first version of PostgreSQL in which MERGE can be a WITH query.
const mergeInWith = 17

const hintTwoStatements = "Run two statements in one transaction."

// checkJoinable refuses a step that would not do, inside a physical.Write, what it does by itself.
func (b *builder) checkJoinable(step *physical.Step, bound *scope.Statement) error {
	q := bound.Root
	_, copies := step.Dispatch.(*physical.Copies)
	switch {
	case q.Target == nil:
		return nil
	case q.Write.GetMergeStmt() != nil && sqltext.Version() < mergeInWith:
		return sqlerr.Unsupported(hintTwoStatements, "across shards, a MERGE cannot share tables with a write in WITH before PostgreSQL %d", mergeInWith)
	case copies && b.part(bound, nil).reach.Code: // the copies are compared before its triggers would fire
		return sqlerr.Unsupported(hintTwoStatements, "a write to the reference table %s that runs stored code cannot share tables with a write in WITH", q.Target.Relation.Name)
	case q.Target.Relation != nil && b.catalog.ActsFirst(b.written(q.Target)) && slices.ContainsFunc(b.steps, func(s *physical.Step) bool { return b.changing[s] }):
		return sqlerr.Unsupported(hintTwoStatements, "across shards, the BEFORE statement trigger of %s would fire after another write in WITH", q.Target.Relation.Name)
	case step.Relocates && b.meetsOtherWrites(q.Target): // its rows arrive only after the statement
		return sqlerr.Unsupported("Change the shard key in a statement of its own.",
			"rows of %s cannot move to other shards in a statement that also writes that table, or one that a foreign key links with it", q.Target.Relation.Name)
	}
	return nil
}

// meetsOtherWrites reports whether another of the statement's writes, with what it sets off, could miss the rows that this one moves.
func (b *builder) meetsOtherWrites(mover *scope.Source) bool {
	moved := b.newFootprint()
	moved.addTable(mover)
	linked := b.linked(moved.changed)
	var writes int // the mover is among them
	for _, q := range b.bound.Queries {
		if other := b.newFootprint(); q.Target != nil {
			if other.addTable(q.Target); linked.meets(other.changed) || moved.changed.meets(other.used) || moved.changed.meets(other.usedAfter) {
				writes++
			}
		}
	}
	return writes > 1
}

// joinWrites makes one stage of all steps from the first that changes anything.
func (b *builder) joinWrites() error {
	first := slices.IndexFunc(b.steps, func(s *physical.Step) bool { return b.changing[s] })
	write := &physical.Write{Steps: slices.Clone(b.steps[first:])}
	before := len(b.stages) - len(write.Steps)
	for i, step := range write.Steps {
		if g, ok := b.stages[max(0, before+i)].(*physical.Gather); !ok || g.Step != step || step.Afresh {
			return errUnfit
		}
		step.Rank = i + 1
		if _, ok := step.Dispatch.(*physical.Narrow); ok { // a shard must know its steps when it begins
			step.Dispatch = nil
		}
		for _, input := range exchange.Inputs(step) {
			b.steps[input.Step].Elements = nil
		}
	}
	b.stages = append(b.stages[:before:before], write)
	return nil
}
