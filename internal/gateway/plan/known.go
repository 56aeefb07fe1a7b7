package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A statement is taken apart only if the planner knows all that is in it. Functions have their classes in the catalog.

// knownNode reports whether the planner knows what a kind of node may do across shards.
func knownNode(node *pg.Node) bool {
	switch node.Node.(type) {
	case nil, *pg.Node_List, *pg.Node_String_, *pg.Node_Integer, *pg.Node_Float, *pg.Node_Boolean, *pg.Node_DefElem:
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_MergeWhenClause,
		*pg.Node_CommonTableExpr, *pg.Node_ResTarget, *pg.Node_MultiAssignRef, *pg.Node_SetToDefault, *pg.Node_IndexElem,
		*pg.Node_SortBy, *pg.Node_WindowDef, *pg.Node_GroupingSet, *pg.Node_LockingClause:
	case *pg.Node_RangeVar, *pg.Node_JoinExpr, *pg.Node_RangeSubselect, *pg.Node_RangeFunction, *pg.Node_RangeTableSample, *pg.Node_ColumnDef,
		*pg.Node_RangeTableFunc, *pg.Node_RangeTableFuncCol, *pg.Node_JsonTable, *pg.Node_JsonTableColumn:
	case *pg.Node_AConst, *pg.Node_ParamRef, *pg.Node_ColumnRef, *pg.Node_AStar, *pg.Node_AIndices, *pg.Node_AIndirection, *pg.Node_AArrayExpr,
		*pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CaseExpr, *pg.Node_CaseWhen, *pg.Node_RowExpr,
		*pg.Node_CoalesceExpr, *pg.Node_MinMaxExpr, *pg.Node_TypeCast, *pg.Node_CollateClause, *pg.Node_SubLink,
		*pg.Node_FuncCall, *pg.Node_NamedArgExpr, *pg.Node_SqlvalueFunction, *pg.Node_GroupingFunc, *pg.Node_MergeSupportFunc:
	case *pg.Node_XmlExpr, *pg.Node_XmlSerialize, *pg.Node_JsonValueExpr, *pg.Node_JsonKeyValue, *pg.Node_JsonArgument, *pg.Node_JsonFuncExpr,
		*pg.Node_JsonIsPredicate, *pg.Node_JsonParseExpr, *pg.Node_JsonScalarExpr, *pg.Node_JsonSerializeExpr, *pg.Node_JsonObjectConstructor,
		*pg.Node_JsonArrayConstructor, *pg.Node_JsonArrayQueryConstructor, *pg.Node_JsonObjectAgg, *pg.Node_JsonArrayAgg:
	default:
		return false
	}
	return true
}

// checkKnown refuses to take apart a statement of which some part may mean something else than the planner sees in it.
func (b *builder) checkKnown() error {
	if tree.Any(b.node, func(n *pg.Node) bool { return !knownNode(n) }) {
		return sqlerr.Unsupported("Confine the statement to one shard key.", "this statement has syntax that cannot be run across shards")
	}
	return b.checkFields(false)
}

// checkFields refuses the Doubts that are calls: those that act, or the others.
func (b *builder) checkFields(acting bool) error {
	for _, doubt := range b.bound.Doubts {
		if doubt.Acts != acting {
			continue
		}
		if err := b.checkField(doubt); err != nil {
			return err
		}
	}
	return nil
}

// unsettled reports whether PostgreSQL must be asked what the statement means before it runs, even on one shard.
func (a *analysis) unsettled() bool {
	return a.times == nil && (a.clockTexts != nil || slices.ContainsFunc(a.bound.Doubts, func(d scope.Doubt) bool { return d.Acts }))
}

// checkField asks PostgreSQL whether a name is a field. USING takes no call in its place.
func (b *builder) checkField(doubt scope.Doubt) error {
	const undefinedColumn, notComposite = "42703", "42809"
	original := tree.Detach(doubt.Node)
	defer func() { doubt.Node.Node = original.Node }()
	fields := func(alias string) *pg.Node {
		return tree.Subquery(tree.Query([]*pg.Node{tree.Target("", tree.Clone(doubt.Fields))}), alias)
	}
	join := &pg.JoinExpr{Jointype: pg.JoinType_JOIN_INNER, Larg: fields("sluice_a"), Rarg: fields("sluice_b"), UsingClause: tree.Names(doubt.Name)}
	link := tree.Expr("EXISTS (SELECT)")
	link.GetSubLink().Subselect = tree.Node(tree.Query(nil, &pg.Node{Node: &pg.Node_JoinExpr{JoinExpr: join}}))
	doubt.Node.Node = tree.Expr("CASE WHEN $1 THEN $2 END", link, original).Node
	_, err := b.describe(b.node)
	if !isRefusal(err) {
		return err
	}
	// Any other complaint is about the question, and comes after the name has been found.
	if code := sqlerr.From(err).Code; code == undefinedColumn || code == notComposite {
		return scope.RefuseField(doubt.Name)
	}
	return nil
}

// checkTables refuses what shards cannot do to a table's rows, even if one of them has all that the statement needs.
func (a *analysis) checkTables() error {
	for _, table := range a.bound.Tables {
		if table == table.Query.Target && table.Relation == nil && table.Table.Relname == "pg_settings" {
			return sqlerr.Unsupported("Use SET.", "a setting cannot be changed through pg_settings")
		}
		if table.Key() == nil || a.catalog.Shards == 1 {
			continue
		}
		if sample := table.Node.GetRangeTableSample(); sample != nil {
			if _, method := tree.Name(sample.Method); !catalog.SamplesEvenly(method) {
				return sqlerr.Unsupported("Use BERNOULLI or SYSTEM, or ORDER BY random() with LIMIT.", "each shard would take a sample of its own with %s", method)
			}
			if t := a.traits(sample); t.shardZero || t.keyed != nil {
				return sqlerr.Unsupported("Get the value with a SELECT first, and pass it as a parameter.", "the size or seed of this sample uses rows that not every shard has")
			}
		}
		if table.System != nil && tree.Any(a.node, asksTransactionID) {
			return sqlerr.Unsupported("Store the id in a column.", "the system columns of %s do not hold this transaction id", table.Relation.Name)
		}
	}
	return nil
}

func asksTransactionID(n *pg.Node) bool {
	name := tree.Builtin(n)
	return name == "txid_current" || name == "pg_current_xact_id"
}

// usesSystemColumns reports whether a write goes by ctid, xmin or their kin, which differ between the copies
// of a row. RETURNING does not count, since one copy gives it.
func usesSystemColumns(write *pg.Node) bool {
	returning := slices.Concat(
		write.GetInsertStmt().GetReturningList(), write.GetUpdateStmt().GetReturningList(),
		write.GetDeleteStmt().GetReturningList(), write.GetMergeStmt().GetReturningList())
	found := false
	tree.Walk(write, func(n *pg.Node) bool {
		names := tree.Strings(slices.Concat(n.GetColumnRef().GetFields(), n.GetAIndirection().GetIndirection()))
		found = found || len(names) > 0 && slices.Contains(routine.SystemColumns, names[len(names)-1])
		return !slices.Contains(returning, n)
	})
	return found
}
