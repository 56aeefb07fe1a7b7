package plan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// These bound the strategies tried for one statement, since each may plan its subqueries again.
const (
	maxAttempts      = 2000
	attemptsPerQuery = 8
)

// maxSteps bounds a Program, each of whose steps takes a round trip to describe and another to run.
const maxSteps = 500

var (
	// errUnfit says that a strategy does not apply.
	errUnfit         = sqlerr.Unsupported("Confine the statement to one shard key.", "this statement cannot be run across shards")
	errOnlyShardZero = sqlerr.Unsupported("Get the function's value with a SELECT first, and pass it as a parameter.",
		"this write calls a function that must be evaluated once, or on shard 0, for rows on other shards")
)

// A strategy rewrites a bound statement in place.
type strategy func(bound *scope.Statement) (fragment, error)

// try returns the result of the first strategy that is not refused, by the planner or by PostgreSQL's analysis.
func (b *builder) try(node *pg.Node, strategies ...strategy) (f fragment, err error) {
	before := b.draft
	for _, s := range strategies {
		if err := b.attempt(); err != nil {
			return f, err
		}
		b.draft = before
		var bound *scope.Statement
		if bound, err = b.bind(tree.Clone(node)); err != nil {
			break
		}
		if f, err = s(bound); !isRefusal(err) {
			break
		}
	}
	return f, err
}

// attempt is called before each pass over a tree, and ends planning that has taken too many, or been canceled.
func (b *builder) attempt() error {
	if b.attempts++; b.attempts > maxAttempts+attemptsPerQuery*len(b.bound.Queries) || len(b.steps) > maxSteps {
		return sqlerr.New("54001", "statement has too many subqueries to plan across shards")
	}
	return context.Cause(b.ctx)
}

func isRefusal(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && (e.Code == sqlerr.CodeUnsupported || strings.HasPrefix(e.Code, "42"))
}

func (b *builder) planSelect(node *pg.Node, last bool) (fragment, error) {
	if node.GetSelectStmt().LockingClause == nil {
		return b.planRows(node, last)
	}
	return b.planLocks(node, last)
}

// planRows tries the strategies in order of how much work they leave on the shards.
func (b *builder) planRows(node *pg.Node, last bool) (fragment, error) {
	if b.caller.Method == Sized {
		var err error
		if node, err = b.decorrelate(node); err != nil {
			return fragment{}, err
		}
	}
	if b.locksBeforeLimit(node.GetSelectStmt()) {
		before := b.draft
		if f, err := b.try(node, b.sortBeforeLocks); !isRefusal(err) {
			return f, err
		}
		b.draft = before
	}
	if from := node.GetSelectStmt().FromClause; len(from) == 1 && from[0].GetRangeSubselect().GetSubquery().GetSelectStmt().GetGroupClause() != nil {
		before := b.draft
		if f, err := b.try(node, b.besideSubquery); !isRefusal(err) {
			return f, err
		}
		b.draft = before
	}
	return b.try(node,
		b.partitioned(b.pushDown, last),
		func(bound *scope.Statement) (fragment, error) { return b.pushDownUnion(bound, last) },
		b.filtersFirst(b.partitioned(b.splitAggregates, last)),
		b.partitioned(b.shipColumns, last),
		b.onOneBackend)
}

// partitioned makes a strategy of something that runs on the shards of a query's best partition.
func (b *builder) partitioned(s func(place) (fragment, error), last bool) strategy {
	return func(bound *scope.Statement) (fragment, error) {
		p, ok := b.choosePartition(bound, b.partitionsOf(bound))
		if !ok {
			return fragment{}, errUnfit
		}
		return s(place{bound: bound, scattered: true, last: last, partition: p})
	}
}

// onOneBackend gathers all distributed rows that a statement needs.
func (b *builder) onOneBackend(bound *scope.Statement) (fragment, error) {
	return fragment{node: bound.Root.Node()}, b.supplyPlace(place{bound: bound}, bound.Root)
}

// pushDown runs the whole query on each shard. What remains is at most DISTINCT, ORDER BY and LIMIT.
func (b *builder) pushDown(p place) (fragment, error) {
	q, s, last := p.bound.Root, p.bound.Root.Select, p.last
	if !q.SeparatesGroups(p.partition.HoldsKey) {
		return fragment{}, errUnfit
	}
	t := &tail{builder: b, bound: p.bound, distinct: !q.Separates(p.partition.HoldsKey)}
	mayOverlock := b.mayOverlock(p.bound)
	f, err := b.scatter(p, q.Node())
	if err != nil || !t.distinct && s.SortClause == nil && !tree.IsLimited(s) {
		return f, err
	}
	// PostgreSQL makes the rows of a set after DISTINCT ON and the sort, which a second pass would undo.
	sets := b.returnsSets(s.TargetList)
	if sets && t.distinct && s.DistinctClause[0].Node != nil {
		return f, errUnfit
	}
	limited := tree.IsLimited(s)
	if err := t.locate(); err != nil {
		return f, err
	}
	final := tree.Query(nil)
	final.LimitCount, final.LimitOffset, final.LimitOption = s.LimitCount, s.LimitOffset, s.LimitOption
	limit, offset, counted := t.widenLimit()
	locked := slices.ContainsFunc(p.bound.Tables, func(t *scope.Source) bool { return t.Locked })
	locks, inOrder := locked && limit != nil, locked && s.SortClause != nil && waitsForLocks(s)
	// Once they are locked, a client's rows can stream, where a Claim would have to keep them all.
	streams := last && !limited && b.traits(s).silent()
	if (locks || inOrder) && !streams && !sets && counted && final.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES && t.canClaim() {
		return t.claim(f, final, &physical.Claim{Limit: limit, Offset: offset, InOrder: inOrder, OneList: limit != nil && s.SortClause != nil && !skipsLocked(s)})
	}
	if inOrder && !limited {
		if err := t.lockInOrder(f); err != nil {
			return f, err
		}
	}
	// Each shard would call a function for its own first rows, and in its own order. Calls that stay with their keys are independent.
	if calls := b.traits(f.node); calls.shows() && (limited || s.SortClause != nil && calls.keyed == nil) {
		return f, errUnfit
	}
	if !locks && last && counted && (!t.distinct || t.sortsByAll()) && final.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		if merged, err := t.merge(&f); merged || err != nil {
			f.output.Limit, f.output.Offset, f.output.Distinct = limit, offset, t.distinct
			return f, err
		}
	}
	if sets && s.SortClause != nil && !locked {
		return f, errUnfit
	}
	in, err := b.receive(b.newName(), f)
	if err != nil {
		return f, err
	}
	if t.finish(final, in); locks {
		final.WhereClause = noSurplus(final, in)
	}
	// A role that lacks a right gets PostgreSQL's error from the step that locks, so its refusal comes after that.
	if locks && mayOverlock && b.caller.Restricted {
		final.WhereClause = tree.Expr("(SELECT $1 IS NULL)", refuseOverlocks())
	} else if locks && mayOverlock {
		b.overlocks = true
	}
	return fragment{node: tree.Node(final)}, nil
}

// tail is the DISTINCT, ORDER BY and LIMIT of a query, which must be applied again to the shards' combined rows.
type tail struct {
	*builder
	bound    *scope.Statement
	distinct bool
	// sorted and unique have the column of each item of ORDER BY and DISTINCT ON.
	// Hidden columns, which follow the client's, count -1, -2 and so on.
	sorted, unique []int
	hidden         int
	// listed is set once there is a Claim.
	listed listedRows
}

func (t *tail) locate() error {
	s := t.bound.Root.Select
	all := len(s.DistinctClause) == 1 && s.DistinctClause[0].Node == nil
	for _, item := range s.SortClause {
		t.sorted = append(t.sorted, t.column(item.GetSortBy().Node))
	}
	for _, item := range s.DistinctClause {
		if t.distinct && !all {
			t.unique = append(t.unique, t.column(item))
		}
	}
	ambiguous := slices.ContainsFunc(s.SortClause, func(n *pg.Node) bool { return t.bound.Positions[n.GetSortBy().Node] < 0 }) ||
		slices.ContainsFunc(s.DistinctClause, func(n *pg.Node) bool { return t.bound.Positions[n] < 0 })
	if ambiguous || t.hidden > 0 && (all || tree.IsSetOperation(s)) {
		return errUnfit
	}
	return nil
}

// sortsByAll reports whether rows that DISTINCT takes for equal are just those that ORDER BY does.
func (t *tail) sortsByAll() bool {
	q := t.bound.Root
	return t.unique == nil && !q.Open && t.sorted != nil && len(slices.Compact(slices.Sorted(slices.Values(t.sorted)))) == len(q.Outputs)
}

func (t *tail) column(item *pg.Node) int {
	q := t.bound.Root
	if position, ok := t.bound.Positions[item]; ok {
		return position
	}
	if i := slices.IndexFunc(q.Outputs, func(o scope.Output) bool { return t.bound.Same(o.Expr, item) }); i >= 0 {
		return i
	}
	added := q.Select.TargetList[len(q.Select.TargetList)-t.hidden:]
	if i := slices.IndexFunc(added, func(n *pg.Node) bool { return t.bound.Same(n.GetResTarget().Val, item) }); i >= 0 {
		return -1 - i
	}
	return t.hide(item)
}

func (t *tail) hide(expr *pg.Node) int {
	s := t.bound.Root.Select
	t.hidden++
	s.TargetList = append(s.TargetList, tree.Target(hiddenColumn(t.hidden), expr))
	return -t.hidden
}

func hiddenColumn(n int) string { return fmt.Sprintf("sluice_key%d", n) }

func index(column, visible int) int {
	if column < 0 {
		return visible - column - 1
	}
	return column
}

// rowCounts returns a query's LIMIT and OFFSET. Counted says that the gateway can read them itself.
func (b *builder) rowCounts(s *pg.SelectStmt) (limit, offset *physical.Value, counted bool) {
	counted = true
	read := func(n *pg.Node) *physical.Value {
		if n == nil {
			return nil
		}
		v, ok := b.value(n)
		if v.Param > 0 && ok {
			ok = v.Param <= len(b.caller.ParamTypes) && isInteger(b.caller.ParamTypes[v.Param-1]) && (v.Cast == 0 || isInteger(v.Cast))
		} else {
			ok = ok && (v.Null || isInteger(v.Type))
		}
		counted = counted && ok
		return &v
	}
	limit, offset = read(s.LimitCount), read(s.LimitOffset)
	return limit, offset, counted
}

// widenLimit makes each shard return every row that could be among the client's. It returns what rowCounts did before.
func (t *tail) widenLimit() (limit, offset *physical.Value, counted bool) {
	s := t.bound.Root.Select
	limit, offset, counted = t.rowCounts(s)
	switch {
	case t.countsCandidates(s.LimitCount):
	case limit == nil || !counted:
		s.LimitCount, s.LimitOption = nil, pg.LimitOption_LIMIT_OPTION_DEFAULT
	case offset != nil:
		s.LimitCount = tree.Expr("LEAST($1::numeric + COALESCE($2::int8, 0), 9223372036854775807)::int8", s.LimitCount, s.LimitOffset)
	}
	s.LimitOffset = nil
	return limit, offset, counted
}

// mergeable lists the types whose binary form the gateway can compare.
var mergeable = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID, pgtype.BoolOID,
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.UUIDOID, pgtype.ByteaOID,
}

// merge sets a fragment up for the gateway to merge its sorted streams, if the gateway can compare the keys.
func (t *tail) merge(f *fragment) (bool, error) {
	q := t.bound.Root
	if t.sorted == nil {
		return true, nil
	}
	columns, err := t.describe(f.node)
	if err != nil {
		return false, err
	}
	visible := len(columns) - t.hidden
	var keys []physical.SortKey
	for i, item := range q.Select.SortClause {
		by, column := item.GetSortBy(), t.sorted[i]
		key := sortKey(by, index(column, visible), columns[index(column, visible)].Type)
		// Every shard's database has the collation C.
		bytewise := shardkey.FamilyOf(key.Type) == shardkey.String && !t.collated
		if by.UseOp != nil || !bytewise && !slices.Contains(mergeable, key.Type) {
			return false, nil
		}
		if column >= 0 && !isInteger(key.Type) && !bytewise {
			// The client may want this column as text, so the gateway needs a copy of its own.
			if column >= len(q.Outputs) || q.Outputs[column].Expr == nil || !t.traits(q.Outputs[column].Expr).movable() {
				return false, nil
			}
			key.Column = index(t.hide(q.Outputs[column].Expr), visible)
		}
		keys = append(keys, key)
	}
	f.output.Order, f.output.Hidden = keys, t.hidden
	return true, nil
}

func sortKey(by *pg.SortBy, column int, oid uint32) physical.SortKey {
	key := physical.SortKey{Column: column, Type: oid, Descending: by.SortbyDir == pg.SortByDir_SORTBY_DESC}
	key.NullsFirst = by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_DEFAULT && key.Descending
	return key
}

// finish completes the query that applies the tail to the gathered rows.
func (t *tail) finish(final *pg.SelectStmt, in input) {
	s := t.bound.Root.Select
	visible := len(in.columns) - t.hidden
	rows := in.query(visible)
	final.TargetList, final.FromClause = rows.TargetList, rows.FromClause
	for i, item := range s.SortClause {
		by := tree.Clone(item)
		by.GetSortBy().Node = in.ref(index(t.sorted[i], visible))
		final.SortClause = append(final.SortClause, by)
	}
	for _, column := range t.unique {
		final.DistinctClause = append(final.DistinctClause, in.ref(index(column, visible)))
	}
	if t.distinct && t.unique == nil {
		final.DistinctClause = s.DistinctClause
	}
}
