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

func (b *builder) planWrite(node *pg.Node) (fragment, error) {
	if err := b.spellStars(node.GetInsertStmt()); err != nil {
		return fragment{}, err
	}
	bound, err := b.bind(node)
	if err != nil {
		return fragment{}, err
	}
	q := bound.Root
	insert := node.GetInsertStmt()
	if _, known := insertWidth(q); !known && q.Target.Relation != nil {
		columns, err := b.describe(sourceOf(insert))
		if err != nil {
			return fragment{}, err
		}
		insert.Cols = columnList(insertColumns(q, len(columns)))
		if err := b.fillDefaults(q, len(columns)); err != nil {
			return fragment{}, err
		}
	}
	switch kind := q.Target.Kind(); {
	case kind != catalog.Distributed && kind != catalog.Reference:
		return b.try(node, b.onOneBackend)
	case kind == catalog.Reference && insert != nil:
		return b.try(node, b.writeCopies, b.insertGathered)
	case kind == catalog.Reference:
		return b.try(node, b.writeCopies, b.changeByKey)
	case b.placesRows:
		f, err := b.try(node, b.distributedWrites(q)...)
		f.step.Relocates = true
		return f, err
	case b.setsKey(bound, q):
		return b.changeKeys(bound, b.distributedWrites(q))
	}
	return b.try(node, b.distributedWrites(q)...)
}

// spellStars gives each field of (row).* in VALUES an item of its own. PostgreSQL too evaluates the row once for each.
func (b *builder) spellStars(insert *pg.InsertStmt) error {
	for _, row := range valuesOf(insert) {
		for i, item := range slices.Backward(row.Items) {
			if !tree.IsStar(item) {
				continue
			}
			whole := tree.Query([]*pg.Node{tree.Target("", item)})
			columns, err := b.describe(tree.Node(whole))
			if err != nil {
				return err
			}
			var fields []*pg.Node
			for n := range columns {
				field := tree.Query([]*pg.Node{tree.Target("", tree.Ref(inputColumn(n)))}, tree.Subquery(tree.Clone(whole), "sluice_row", inputColumns(len(columns))...))
				fields = append(fields, &pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: tree.Node(field)}}})
			}
			row.Items = slices.Concat(row.Items[:i], fields, row.Items[i+1:])
		}
	}
	return nil
}

// distributedWrites returns the strategies for a write to a distributed table.
func (b *builder) distributedWrites(q *scope.Query) []strategy {
	switch {
	case q.Write.GetMergeStmt() != nil:
		return []strategy{b.mergeInPlace, b.mergeGathered, b.mergeByMatches}
	case b.arbiters(q) != nil:
		return []strategy{b.insertGathered}
	case q.Write.GetInsertStmt() != nil:
		return []strategy{b.insertInPlace, b.insertGathered}
	}
	return []strategy{b.changeInPlace, b.changeByKey}
}

// sourceOf returns an INSERT's query as a statement of its own.
func sourceOf(insert *pg.InsertStmt) *pg.Node {
	s := tree.Query([]*pg.Node{tree.Target("", tree.Star("sluice_rows"))}, tree.Subquery(insert.SelectStmt.GetSelectStmt(), "sluice_rows"))
	s.WithClause = insert.WithClause
	return tree.Node(s)
}

// changeInPlace sends an UPDATE or DELETE to the shards of its rows.
func (b *builder) changeInPlace(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	p := q.Partition(q.Target)
	if !b.keysCalls(bound, p) {
		return fragment{}, errKeyedCall
	}
	return b.scatter(place{bound: bound, scattered: true, partition: p}, q.Write)
}

// insertInPlace runs an INSERT ... SELECT on each shard, if every row that a shard selects belongs on that shard.
func (b *builder) insertInPlace(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	width, _ := insertWidth(q)
	from, key := q.Operands[0], slices.Index(insertColumns(q, width), q.Target.Relation.KeyColumn())
	partitions := from.ResultPartitions()
	// Such a function needs the order only among the rows of its own shard, unless it calls.
	if insert, order := q.Write.GetInsertStmt(), from.Select.GetSortClause(); order != nil && insert.ReturningList == nil &&
		b.seesOwnRows(q.Target.Relation, insert.SelectStmt) && !b.traits(insert.SelectStmt).effects.Calls {
		from.Select.SortClause = nil
		partitions, from.Select.SortClause = from.ResultPartitions(), order
	}
	p, ok := b.choosePartition(bound, slices.DeleteFunc(partitions, func(p scope.Partition) bool {
		return key >= len(from.Outputs) || !from.Outputs[key].Holds(func(c *scope.Column) bool { return p.HoldsKey(c) && storesUnchanged(c.Type, q.Target.Key().Type) })
	}))
	if !ok || b.shardsNumber(q.Target.Relation) {
		return fragment{}, errUnfit
	}
	return b.scatter(place{bound: bound, scattered: true, partition: p}, q.Write)
}

// writeCopies sends a write to every copy of a reference table, if all are sure to end up alike.
func (b *builder) writeCopies(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	// With FROM, which of several matches an UPDATE uses depends on the copy's physical order.
	if q.Write.GetUpdateStmt().GetFromClause() != nil || slices.ContainsFunc(bound.Queries, func(sub *scope.Query) bool { return sub.Dependent && revealsOrder(sub) }) {
		return fragment{}, errCopiesDiffer
	}
	if from := q.Operands; from != nil && q.Write.GetInsertStmt().OnConflictClause != nil && from[0].Tables() != nil {
		return fragment{}, errUnfit // which duplicate wins depends on the order
	}
	queued, err := b.queueFirst(bound)
	if err != nil {
		return fragment{}, err
	}
	f, err := b.everywhere(bound)
	f.step.Afresh = queued
	return f, err
}

var errCopiesDiffer = sqlerr.Unsupported("Get the values with a SELECT first, and pass them as parameters.",
	"this write could leave the copies of a reference table different")

// everywhere finishes a write to a reference table.
func (b *builder) everywhere(bound *scope.Statement) (fragment, error) {
	node := bound.Root.Write
	if err := b.supplyPlace(place{bound: bound, scattered: true}, bound.Root); err != nil {
		return fragment{}, err
	}
	if !b.traits(node).movable() || usesSystemColumns(node) {
		return fragment{}, errCopiesDiffer
	}
	return fragment{node: node, scattered: true, step: everyCopy(false)}, b.checkTextTimes(bound.Root)
}

// insertGathered evaluates an INSERT's rows once, and then inserts them where they belong.
func (b *builder) insertGathered(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	insert := q.Write.GetInsertStmt()
	width, _ := insertWidth(q)
	columns := insertColumns(q, width)
	if columns == nil || width == 0 || fillsParts(insert) {
		return fragment{}, errFillsParts
	}
	if hasOrder(q) && b.callsAfterDealing(q) && !b.writesOneRow(bound) {
		return fragment{}, errCallsOutOfOrder
	}
	var err error
	ofValues, notifies := valuesOf(insert) != nil, b.notifiesInRuns(q)
	if ofValues {
		columns = inEvaluationOrder(q.Target.Relation, valuesOf(insert), columns)
		columns, err = b.typeValues(insert, columns)
	} else {
		err = b.typeLiterals(q.Operands[0], columns)
	}
	if err != nil {
		return fragment{}, err
	}
	rows := sourceOf(insert).GetSelectStmt()
	rows.FromClause[0].GetRangeSubselect().Alias.Colnames = tree.Names(inputColumns(len(columns))...)
	if r := q.Target.Relation; r.Kind == catalog.Distributed {
		key := tree.Ref(inputColumn(slices.Index(columns, r.KeyColumn())))
		rows.TargetList = append(rows.TargetList, storedKey(r, key))
	}
	upsert := b.addArbiters(q, rows, columns)
	in, err := b.gatherRows(rows)
	if err != nil {
		return fragment{}, err
	}
	insert.WithClause = nil
	r := q.Target.Relation
	b.targets = append(b.targets, r.QualifiedName())
	f, err := b.insertInput(r, insert, columns, in)
	if deal := f.insert.deal; deal != nil {
		f.insert.ofValues, f.insert.inRuns = ofValues, notifies
		if b.shardsNumber(r) {
			deal.Draws, f.insert.inRuns, f.insert.inPieces = true, b.insertsInRuns(r, insert), false
		}
		if b.defaultSeesRows && (!f.insert.inRuns || upsert != nil) {
			return f, errOwnRows
		}
		if deal.Upsert = upsert; upsert != nil {
			f.insert.ofValues, f.insert.inPieces = false, false
			f.insert.inRuns = upsert.Skips && !deal.Draws && b.insertsInRuns(r, insert)
			f.byLocks = b.caller.ReadsCommitted // or commits would be held back while it waits for their values
		}
	}
	return f, err
}

// inEvaluationOrder sorts a lone row's values by the table's columns, as PostgreSQL does. It returns the columns in their new order.
func inEvaluationOrder(r *catalog.Relation, rows []*pg.List, columns []*catalog.Column) []*catalog.Column {
	if len(rows) != 1 {
		return columns
	}
	sorted, values := slices.Clone(columns), slices.Clone(rows[0].Items)
	slices.SortFunc(sorted, func(a, b *catalog.Column) int { return r.ColumnIndex(a.Name) - r.ColumnIndex(b.Name) })
	for i, c := range sorted {
		rows[0].Items[i] = values[slices.Index(columns, c)]
	}
	return sorted
}

// gatherRows is gather for the rows of an INSERT, which heeds Caller.SpellsDates.
func (b *builder) gatherRows(rows *pg.SelectStmt) (input, error) {
	if !b.caller.SpellsDates {
		return b.gather(tree.Node(rows))
	}
	columns, err := b.describe(tree.Node(rows))
	if err != nil {
		return input{}, err
	}
	var targets []*pg.Node
	for i, c := range columns {
		value := tree.Ref(inputColumn(i))
		if b.catalog.HoldsDates(c.Type) {
			value = tree.Expr("sluice.spell("+b.catalog.Exactly("$1", c.Type)+")", value)
		}
		targets = append(targets, tree.Target("", value))
	}
	in, err := b.gather(tree.Node(tree.Query(targets, tree.Subquery(rows, "sluice_dates", inputColumns(len(columns))...))))
	if err != nil {
		return input{}, err
	}
	for i, c := range columns {
		if targets[i] = tree.Target("", tree.Ref(inputColumn(i))); b.catalog.HoldsDates(c.Type) {
			if targets[i].GetResTarget().Val, err = b.fromText(tree.Ref(inputColumn(i)), c.Type, nil); err != nil {
				return input{}, err
			}
		}
	}
	b.inputs[in.name] = tree.Query(targets, tree.Subquery(b.inputs[in.name], in.name, inputColumns(len(columns))...))
	in.columns = columns
	b.received = in
	return in, nil
}

// insertsInRuns reports whether a statement for each run of rows does what the whole INSERT would.
func (a *analysis) insertsInRuns(r *catalog.Relation, insert *pg.InsertStmt) bool {
	return insert.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE && !a.noticesRuns(r, insert)
}

// noticesRuns reports whether anything in an INSERT waits for its last row, or could tell that its first rows were another statement's.
func (a *analysis) noticesRuns(r *catalog.Relation, insert *pg.InsertStmt) bool {
	reads := func(n *pg.Node) bool { return n.GetSubLink() != nil || len(a.userFunctions(n)) > 0 }
	return a.awaitsLastRow(r) || r.RowSecurity && len(r.Reads)+len(r.Calls) > 0 ||
		slices.ContainsFunc(insert.ReturningList, func(item *pg.Node) bool { return tree.Any(item, reads) })
}

// awaitsLastRow reports whether a trigger or foreign key of r may go by all the rows that a statement inserts.
func (s source) awaitsLastRow(r *catalog.Relation) bool {
	return s.awaitsLastRowFor(r, func(t catalog.Trigger) bool { return !t.Row || !t.Before })
}

// awaitsLastRowFor counts only the triggers that pass a test.
func (s source) awaitsLastRowFor(r *catalog.Relation, test func(catalog.Trigger) bool) bool {
	waits := func(t catalog.Trigger) bool { return t.On&(catalog.Insert|catalog.Update) != 0 && test(t) }
	// Other partitions than its own and those above it get no rows.
	line := s.family(r.OID)
	for above := s.catalog.RelationByOID(r.OID); above != nil; above = s.catalog.RelationByOID(above.Parent) {
		line[above.OID] = true
	}
	return slices.ContainsFunc(s.catalog.Relations(), func(table *catalog.Relation) bool {
		return s.root(table) == s.root(r) && (line[table.OID] && slices.ContainsFunc(table.Triggers, waits) ||
			slices.ContainsFunc(table.ForeignKeys, func(k catalog.ForeignKey) bool { return k.Parent == table.OID || k.Parent == s.root(r).OID }))
	})
}

// storedKey is a column with the key as the table will store it, after any rounding.
func storedKey(r *catalog.Relation, key *pg.Node) *pg.Node {
	return tree.Target("sluice_key", tree.Expr("$1::"+r.KeyColumn().TypeName, key))
}

// typeValues makes VALUES stand alone: each value gets its column's type, and DEFAULT goes. It returns the columns left.
func (b *builder) typeValues(insert *pg.InsertStmt, columns []*catalog.Column) ([]*catalog.Column, error) {
	rows := valuesOf(insert)
	for i := len(columns) - 1; i >= 0; i-- {
		if !slices.ContainsFunc(rows, func(row *pg.List) bool { return row.Items[i].GetSetToDefault() == nil }) {
			for _, row := range rows {
				row.Items = slices.Delete(row.Items, i, i+1)
			}
			columns = slices.Delete(columns, i, i+1)
			continue
		}
		for _, row := range rows {
			value := row.Items[i]
			if value.GetSetToDefault() != nil {
				value = b.defaultExpr(columns[i])
			}
			var err error
			if row.Items[i], err = b.castFor(value, columns[i]); err != nil {
				return nil, err
			}
		}
	}
	if len(rows) == 1 {
		// A lone row of an INSERT may call functions that return sets, as other VALUES may not.
		var targets []*pg.Node
		for _, value := range rows[0].Items {
			targets = append(targets, tree.Target("", value))
		}
		insert.SelectStmt = tree.Node(tree.Query(targets))
	}
	return columns, nil
}

// insertInput makes an input the source of an INSERT. For a distributed table the input ends with storedKey.
func (b *builder) insertInput(r *catalog.Relation, insert *pg.InsertStmt, columns []*catalog.Column, in input) (fragment, error) {
	insert.Cols, insert.SelectStmt = columnList(columns), tree.Node(in.query(len(columns)))
	node := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}
	bound, err := b.bind(node)
	if err != nil {
		return fragment{}, err
	}
	if r.Kind == catalog.Reference {
		return b.everywhere(bound)
	}
	if !b.keysCalls(bound, scope.Partition{}) {
		return fragment{}, errKeyedCall
	}
	f, err := b.scatter(place{bound: bound, scattered: true}, node)
	deal := &physical.Deal{Step: in.step, Column: len(columns), Type: r.KeyColumn().Base}
	deal.Numbered = len(insert.ReturningList) > 0 && (conflictSkips(insert) || b.triggerSkips(r))
	f.step.Dispatch, f.insert.deal = deal, deal
	f.insert.inPieces = len(insert.ReturningList) == 0 && len(r.Triggers) == 0 &&
		insert.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE && !b.awaitsLastRow(r)
	return f, err
}
