package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// mergeByMatches runs a MERGE that matches on anything. It first looks for each source row's matches, and then deals the row
// to every shard that has one, or else to the shard of the key that it would insert. There PostgreSQL finds the same again.
func (b *builder) mergeByMatches(bound *scope.Statement) (fragment, error) {
	q, merge, r := bound.Root, bound.Root.Write.GetMergeStmt(), bound.Root.Target.Relation
	if why := b.matchingObstacle(bound); why != "" {
		return fragment{}, sqlerr.Unsupported("Match on the shard key and insert that same value, or use INSERT ... ON CONFLICT.",
			"this MERGE could store a row of %s on another shard than the one that it searched, since %s", r.Name, why)
	}
	name := q.Sources[0].Name
	source, err := b.gather(tree.Node(tree.Query([]*pg.Node{tree.Target("", tree.Star(name))}, merge.SourceRelation)))
	if err != nil {
		return fragment{}, err
	}
	width := len(source.columns)
	if err := b.nameScalar(bound, q.Sources[0], source.columns); err != nil {
		return fragment{}, err
	}
	b.replaced, b.targets = append(b.replaced, name), append(b.targets, r.QualifiedName())
	matches, err := b.gatherMatches(q, numberedSource(source, name))
	if err != nil {
		return fragment{}, err
	}
	placed, err := b.placeSourceRows(q, source, matches)
	if err != nil {
		return fragment{}, err
	}
	// At READ COMMITTED a match may have gone by the time that it is locked.
	const gone = "'a concurrent transaction has changed a row that MERGE had matched'"
	for _, when := range mergeClauses(q.Write, pg.CmdType_CMD_INSERT) {
		when.Values[keyPosition(r, when)] = tree.Expr("CASE WHEN NOT $1 THEN $2 WHEN sluice.restart_code("+gone+") IS NULL THEN NULL END", placed.ref(width), placed.ref(width+1))
	}
	merge.SourceRelation = besideColumns(placed.table(), placed.name, source.columns, name)
	if merge.ReturningList != nil && hasMergeClause(q, pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE) {
		// PostgreSQL would build its whole row above the outer join, and so not as NULL where there is none.
		tree.Fence(merge.SourceRelation.GetJoinExpr().Rarg.GetRangeSubselect().Subquery.GetSelectStmt())
	}
	for i, item := range slices.Backward(merge.ReturningList) {
		if star := item.GetResTarget().Val; tree.IsStar(star) && len(star.GetColumnRef().GetFields()) == 1 {
			merge.ReturningList = slices.Replace(merge.ReturningList, i, i+1, tree.Target("", tree.Star(name)), tree.Target("", tree.Star(q.Target.Name)))
		}
	}
	f, err := b.dealMerge(q.Write, &physical.Deal{Step: placed.step, Column: width + 2, Type: r.KeyColumn().Base})
	f.step.AnyKey = true // a row is dealt by only one of its matches on a shard
	return f, err
}

// matchingObstacle says why mergeByMatches does not apply, or returns "".
func (b *builder) matchingObstacle(bound *scope.Statement) string {
	q, merge, r := bound.Root, bound.Root.Write.GetMergeStmt(), bound.Root.Target.Relation
	inserts := mergeClauses(q.Write, pg.CmdType_CMD_INSERT)
	twice := []*pg.Node{merge.JoinCondition}
	for _, when := range unmatchedClauses(merge) {
		twice = append(twice, when.Condition)
	}
	lacksKey := func(when *pg.MergeWhenClause) bool {
		return keyPosition(r, when) < 0 || when.Values[keyPosition(r, when)].GetSetToDefault() != nil
	}
	switch from := q.Sources[0].Relation; {
	case len(q.Sources) != 2 || b.isUnsureOfSource(bound) || merge.WithClause != nil:
		return "its source is a join or a recursive query, or has columns that are not known"
	case slices.ContainsFunc(twice, func(n *pg.Node) bool { return n != nil && !b.traits(n).silent() }):
		return "a condition is volatile"
	case slices.ContainsFunc(inserts, lacksKey):
		return "it inserts no shard key"
	case len(b.unmovedKeys(bound)) > len(inserts):
		return "it sets a shard key, and " + b.relocationObstacle(bound)
	case !b.keysCalls(bound, scope.Partition{}):
		return "it calls a function that uses the rows of one shard"
	case from != nil && !b.borrow(from, "SELECT"), !b.borrow(r, "SELECT"):
		return "the role may not read all columns of its tables"
	}
	return ""
}

func unmatchedClauses(merge *pg.MergeStmt) (clauses []*pg.MergeWhenClause) {
	for _, n := range merge.MergeWhenClauses {
		if when := n.GetMergeWhenClause(); when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET {
			clauses = append(clauses, when)
		}
	}
	return clauses
}

// keyPosition returns that of the shard key among the values that a clause inserts, or -1.
func keyPosition(r *catalog.Relation, when *pg.MergeWhenClause) int {
	return slices.Index(namedColumns(r, when.TargetList, len(when.Values)), r.KeyColumn())
}

// sourceRow is the position of a row in a numberedSource.
func sourceRow() *pg.Node { return tree.Ref("sluice_source", "sluice_row") }

// numberedSource is an input as an item of FROM with some name, beside its sourceRow.
func numberedSource(source input, name string) *pg.Node {
	counted := tree.Select("SELECT *, pg_catalog.row_number() OVER () AS sluice_row")
	counted.FromClause = []*pg.Node{source.table()}
	return besideColumns(tree.Subquery(counted, "sluice_source"), "sluice_source", source.columns, name)
}

// besideColumns joins the rows of an input with their own first columns, under the names that the statement has for those.
// So its whole row stays as it was, and the input's further columns can be named too.
func besideColumns(rows *pg.Node, alias string, columns []Column, name string) *pg.Node {
	own := tree.Query(nil)
	for i, c := range columns {
		own.TargetList = append(own.TargetList, tree.Target(c.Name, tree.Ref(alias, inputColumn(i))))
	}
	named := tree.Subquery(own, name)
	named.GetRangeSubselect().Lateral = true
	return joinOf(pg.JoinType_JOIN_INNER, rows, named, nil)
}

func joinOf(kind pg.JoinType, left, right, on *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_JoinExpr{JoinExpr: &pg.JoinExpr{Jointype: kind, Larg: left, Rarg: right, Quals: on}}}
}

// gatherMatches returns the sourceRow and the shard key of each match.
func (b *builder) gatherMatches(q *scope.Query, source *pg.Node) (input, error) {
	merge, column := q.Write.GetMergeStmt(), q.Target.Relation.KeyColumn()
	key, err := b.castTo(tree.Ref(q.Target.Name, column.Name), column.Type)
	if err != nil {
		return input{}, err
	}
	return b.gather(tree.Node(tree.Query([]*pg.Node{tree.Target("", sourceRow()), tree.Target("sluice_key", key)},
		joinOf(pg.JoinType_JOIN_INNER, source, tree.Table(merge.Relation), merge.JoinCondition))))
}

// placeSourceRows returns the rows to deal. After the source's columns they tell whether they have a match, the key to insert if not, and where to go.
func (b *builder) placeSourceRows(q *scope.Query, source, matches input) (input, error) {
	r := q.Target.Relation
	column, matched := r.KeyColumn(), tree.Expr("$1 IS NOT NULL", matches.ref(0))
	inserted := tree.Expr("CASE WHEN $1 THEN NULL END", matched)
	for _, when := range unmatchedClauses(q.Write.GetMergeStmt()) {
		value := tree.Expr("NULL")
		if when.CommandType == pg.CmdType_CMD_INSERT {
			value = when.Values[keyPosition(r, when)]
		}
		value, err := b.castFor(value, column)
		if err != nil {
			return input{}, err
		}
		inserted.GetCaseExpr().Args = append(inserted.GetCaseExpr().Args, pg.MakeCaseWhenNode(tree.And(when.Condition, tree.Expr("true")), value, 0))
	}
	eachShard := tree.Select("SELECT DISTINCT ON ($1, sluice.shard_of($2)) *", matches.ref(0), tree.Expr(column.Base.Hashable("$1"), matches.ref(1)))
	eachShard.FromClause = []*pg.Node{matches.table()}
	rows := tree.Select("SELECT ORDER BY $1", sourceRow())
	rows.FromClause = []*pg.Node{joinOf(pg.JoinType_JOIN_LEFT, numberedSource(source, q.Sources[0].Name), tree.Subquery(eachShard, matches.name),
		tree.Expr("$1 OPERATOR(pg_catalog.=) $2", sourceRow(), matches.ref(0)))}
	rows.TargetList = []*pg.Node{tree.Target("", tree.Star(q.Sources[0].Name)), tree.Target("", matched), tree.Target("", inserted), tree.Target("", matches.ref(1))}

	width := len(source.columns)
	placed := tree.Query(nil, tree.Subquery(rows, "sluice_rows", inputColumns(width+3)...))
	for i := range width + 2 {
		placed.TargetList = append(placed.TargetList, tree.Target("", tree.Ref(inputColumn(i))))
	}
	found, given := tree.Ref(inputColumn(width+2)), tree.Ref(inputColumn(width+1))
	stored, err := b.castTo(storedKey(r, given).GetResTarget().Val, column.Type)
	if err != nil {
		return input{}, err
	}
	placed.TargetList = append(placed.TargetList, tree.Target("sluice_key", tree.Expr("CASE WHEN $1 IS NULL THEN $2 ELSE $3 END", given, found, stored)))
	return b.gather(tree.Node(placed))
}
