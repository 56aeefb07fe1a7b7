package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// input is the rows of a step, as a table that later steps can read.
type input struct {
	name    string
	step    int
	columns []Column
}

func (b *builder) newName() string {
	b.names++
	return fmt.Sprintf("sluice_%d", b.names)
}

func inputColumn(i int) string { return fmt.Sprintf("sluice_c%d", i+1) }

func inputColumns(n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = inputColumn(i)
	}
	return names
}

func (in input) ref(i int) *pg.Node { return tree.Ref(in.name, inputColumn(i)) }

func (in input) table() *pg.Node {
	alias := &pg.Alias{Aliasname: in.name, Colnames: tree.Names(inputColumns(len(in.columns))...)}
	return tree.Table(&pg.RangeVar{Schemaname: scope.InputSchema, Relname: in.name, Alias: alias})
}

// query selects the first n columns under their own names.
func (in input) query(n int) *pg.SelectStmt {
	var targets []*pg.Node
	for i, c := range in.columns[:n] {
		targets = append(targets, tree.Target(c.Name, in.ref(i)))
	}
	return tree.Query(targets, in.table())
}

// unquoted are types whose text needs no quotes in an array.
var unquoted = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID, pgtype.BoolOID,
	pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.UUIDOID,
}

// receive makes a step of a fragment, and an input of its rows. Each column
// travels as an array of text, and is cast back to the type that PostgreSQL described.
func (b *builder) receive(name string, f fragment) (input, error) {
	columns, err := b.describe(f.node)
	if err != nil {
		return input{}, err
	}
	if err := b.noteOIDs(f, columns); err != nil {
		return input{}, err
	}
	domains, err := b.domains(f.node, columns)
	if err != nil {
		return input{}, err
	}
	in := input{name, len(b.steps), columns}
	original := tree.Clone(f.node).GetSelectStmt()
	if len(columns) == 0 {
		// Rows without columns still count.
		f.node = tree.Node(tree.Select("SELECT true FROM t"))
		f.node.GetSelectStmt().FromClause = []*pg.Node{tree.Subquery(original, name)}
	}
	arrays := tree.Select("SELECT FROM ROWS FROM (f()) AS t").FromClause[0]
	function := arrays.GetRangeFunction()
	function.Functions, function.Alias.Colnames = nil, tree.Names(inputColumns(max(1, len(columns)))...)
	rows := tree.Query(nil, arrays)
	f.step.Elements = slices.Repeat([]string{"text"}, max(1, len(columns)))
	for i := range max(1, len(columns)) {
		unnest := tree.Expr("pg_catalog.unnest($1::text[])", b.param(physical.Arg{Source: physical.FromStep, Step: in.step, Index: i}))
		function.Functions = append(function.Functions, pg.MakeListNode([]*pg.Node{unnest, {}}))
	}
	for i, c := range columns {
		value, err := b.fromText(tree.Ref(inputColumn(i)), c.Type, domains[i])
		if err != nil {
			return input{}, err
		}
		rows.TargetList = append(rows.TargetList, tree.Target("", value))
		if domains[i] == nil && slices.Contains(unquoted, c.Type) {
			f.step.Elements[i] = builtinTypes()[c.Type]
		}
	}
	if b.collated && original != nil && tree.Any(original, func(n *pg.Node) bool { return b.isTemporary(n.GetRangeVar()) }) {
		// Other shards lack the table. Its own columns have the default collation.
		if len(original.FromClause) != 1 || !b.isTemporary(original.FromClause[0].GetRangeVar()) ||
			slices.ContainsFunc(original.TargetList, func(n *pg.Node) bool { return n.GetResTarget().Val.GetColumnRef() == nil }) {
			return input{}, errUnfit
		}
	} else if b.collated && original != nil {
		// Describing does not tell collations, but a branch that never runs lends them.
		for i, c := range columns {
			if t := cmp.Or(domains[i], b.catalog.TypeByOID(c.Type)); t != nil && t.Collated && t.Kind != catalog.Composite {
				// The type's own would compete with the one that is lent.
				target := rows.TargetList[i].GetResTarget()
				target.Val = tree.Expr(`(SELECT $1 COLLATE pg_catalog."default")`, target.Val)
			}
		}
		// Without OFFSET, PostgreSQL can flatten this inside a subquery and then not run it again when an outer value changes.
		union := tree.Select("SELECT * FROM t WHERE false UNION ALL SELECT OFFSET 0")
		lender := onlyColumns(tree.Clone(original))
		if slices.ContainsFunc(b.views, func(v scope.View) bool { return tree.Equal(tree.Node(lender), v.Definition, nil) }) {
			// Put back as the view, it would need the right to every column.
			lender.LimitCount, lender.LimitOption = tree.Int(0), pg.LimitOption_LIMIT_OPTION_COUNT
		}
		union.Larg.FromClause, union.Rarg = []*pg.Node{tree.Subquery(lender, name)}, rows
		rows = union
	}
	b.inputs[name], b.received, f.gathered = rows, in, columns
	_, err = b.emit(f)
	return in, err
}

// onlyColumns takes out of a query what does not decide its columns. Locks would make a step that only reads fail.
func onlyColumns(s *pg.SelectStmt) *pg.SelectStmt {
	s.WhereClause, s.SortClause, s.LimitCount, s.LimitOffset, s.LimitOption = nil, nil, nil, nil, pg.LimitOption_LIMIT_OPTION_DEFAULT
	tree.Walk(tree.Node(s), func(n *pg.Node) bool {
		if inner := n.GetSelectStmt(); inner != nil {
			inner.LockingClause = nil
		}
		return true
	})
	return s
}

// withInputs returns a copy of a statement in which the inputs are spelled out.
func (b *builder) withInputs(node *pg.Node) *pg.Node {
	node = tree.Clone(node)
	tree.Walk(node, func(n *pg.Node) bool {
		if v := n.GetRangeVar(); v.GetSchemaname() == scope.InputSchema {
			n.Node = tree.Subquery(tree.Clone(b.inputs[v.Relname]), v.Relname, tree.Strings(v.Alias.Colnames)...).Node
		}
		return true
	})
	return node
}

// rescanned returns the steps whose rows a statement may read again for each row of something else. PostgreSQL makes a join of most EXISTS.
func (b *builder) rescanned(bound *scope.Statement) (steps []int) {
	for _, q := range bound.Queries {
		if !q.Dependent || isSemiJoin(q) {
			continue
		}
		tree.Each(q.Node(), func(v *pg.RangeVar) {
			if v.Schemaname == scope.InputSchema {
				steps = append(steps, b.named[v.Relname].step)
			}
		})
	}
	return steps
}

// isSemiJoin reports whether a subquery is a condition of its own, which asks only whether some row exists.
func isSemiJoin(q *scope.Query) bool {
	return q.Link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK && passesRowsOn(q) && q.Select.LimitOffset == nil &&
		slices.ContainsFunc(q.Parent.Conditions, func(c scope.Condition) bool {
			not := c.Expr.GetBoolExpr()
			return c.Expr.GetSubLink() == q.Link || not.GetBoolop() == pg.BoolExprType_NOT_EXPR && not.Args[0].GetSubLink() == q.Link
		})
}

// gather runs a statement in earlier steps.
func (b *builder) gather(node *pg.Node) (input, error) {
	f, err := b.plan(node, false)
	if err != nil {
		return input{}, err
	}
	return b.receive(b.newName(), f)
}

// replaceQuery gives a subquery contents that need no distributed table. For several shards, they
// are an input, and so the same on each. Otherwise they may do their last step in place.
func (b *builder) replaceQuery(p place, q *scope.Query) (failure error) {
	bound, before := p.bound, b.draft
	if q.Link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK && !tree.IsLimited(q.Select) {
		q.Select.LimitCount, q.Select.LimitOption = tree.Int(1), pg.LimitOption_LIMIT_OPTION_COUNT
		b.skipItems(q)
	}
	undo := b.narrowWithin(bound, q)
	f, err := b.planSubquery(bound, q)
	if undo(); err != nil {
		return err
	}
	contents := f.node.GetSelectStmt()
	if p.scattered || f.scattered {
		in, err := b.receive(b.newName(), f)
		if err != nil {
			return err
		}
		contents = in.query(len(in.columns))
		if i := p.partition.KeyOutput(q); i >= 0 {
			defer func() {
				if failure == nil {
					p.shares.add(in, i, q.Outputs[i].Inner[0].Type, p.partition.MovesResult(q))
				}
			}()
		}
	}
	if len(q.Tables()) < len(bound.Tables) && !slices.Contains(q.Parent.Operands, q) {
		b.guessFew(before)
	}
	if err := b.checkEagerCalls(bound, q, len(before.steps)); err != nil {
		return err
	}
	for _, step := range b.steps[len(before.steps):] {
		if runsOnce(q) {
			delete(b.rereads, step)
		}
	}
	// In a UNION or an INSERT a literal takes its type from outside, which a gathered column cannot.
	for i, o := range q.Outputs {
		if tree.IsUntyped(o.Expr) && len(contents.TargetList) == len(q.Outputs) && contents.DistinctClause == nil && contents.GroupClause == nil && q.Select.GroupClause == nil &&
			len(contents.FromClause) == 1 && contents.FromClause[0].GetRangeVar().GetSchemaname() == scope.InputSchema {
			contents.TargetList[i].GetResTarget().Val = o.Expr
		}
	}
	tree.Replace(q.Select, contents)
	return nil
}

// planSubquery plans one that is to run as earlier steps.
func (b *builder) planSubquery(bound *scope.Statement, q *scope.Query) (_ fragment, err error) {
	node := b.guarded(bound, q)
	if locksRows(q) {
		if node, err = b.needOf(bound, q.Parent, func(n *pg.Node) bool { return n.GetSelectStmt() == q.Select }).guard(node); err != nil {
			return fragment{}, err
		}
	}
	return b.plan(node, false)
}

// skipItems keeps the select list of EXISTS from being computed where PostgreSQL would drop it. It still needs its rights.
func (b *builder) skipItems(q *scope.Query) {
	s := q.Select
	if q.Aggregated() || q.Unsure || q.Windows != nil || s.DistinctClause != nil || s.SortClause != nil || s.LockingClause != nil || b.returnsSets(s.TargetList) {
		return
	}
	mayReturnSet := func(o routine.Name) bool {
		return slices.ContainsFunc(b.catalog.OperatorFunctions(b.path, o.Schema, o.Name), func(f *catalog.Function) bool { return f.ReturnsSet })
	}
	if tree.Any(&pg.List{Items: s.TargetList}, func(n *pg.Node) bool { return slices.ContainsFunc(routine.Operators(n), mayReturnSet) }) {
		return
	}
	for _, item := range s.TargetList {
		if target := item.GetResTarget(); target.Val.GetAConst() == nil && target.Val.GetParamRef() == nil && target.Val.GetColumnRef() == nil && !tree.IsStar(target.Val) {
			target.Val = tree.Expr("CASE WHEN false THEN $1 END", target.Val)
		}
	}
}

// replaceTable puts in a table's place the rows and columns that the statement needs of it.
func (b *builder) replaceTable(p place, table *scope.Source) error {
	bound, name := p.bound, table.Table.Relname
	if table.System != nil && !b.passesVersions(bound, table) {
		return sqlerr.Unsupported("Join on the shard key.", "the system column %s of %s cannot be passed between shards", table.System[0], name)
	}
	if table.Locked {
		return sqlerr.Unsupported("Lock tables by their own names, and not through a view or subquery, or join on the shard key.",
			"cannot lock rows of %s, which are on other shards than the rows that they are joined with", name)
	}
	defer b.guessFew(b.draft)
	rows := b.rowsOf(bound, table)
	for _, column := range table.System {
		rows.TargetList = append(rows.TargetList, tree.Target("", tree.Ref(table.Name, column)))
	}
	b.dropRepeats(bound, table, rows)
	rows.WhereClause = tree.And(rows.WhereClause, b.newNarrower(bound, table).match())
	f := fragment{node: tree.Node(rows), scattered: table.Kind() != catalog.Plain && table.Kind() != catalog.Reference}
	f.step.Route = b.routeTo(bound, table)
	if err := b.supplyMatches(f); err != nil {
		return err
	}
	in, err := b.receiveTable(p, table, f)
	if err != nil {
		return err
	}
	b.spare(bound, table).Remove()
	if key := p.partition.KeyOf(table); key != nil {
		if i := slices.IndexFunc(in.columns, func(c Column) bool { return c.Name == table.NameOf(key) }); i >= 0 {
			p.shares.add(in, i, key.Type, p.partition.Moves(table))
		}
	}
	b.putInPlace(table, in)
	return nil
}

func (b *builder) putInPlace(table *scope.Source, in input) {
	table.Node.Node, b.replaced = tree.Subquery(in.query(len(in.columns)), table.Name).Node, append(b.replaced, table.Name)
}

// rowsOf returns a query for the columns that the statement needs of a table, in the rows that pass its filters.
func (b *builder) rowsOf(bound *scope.Statement, table *scope.Source) *pg.SelectStmt {
	rows := tree.Query(nil, tree.Clone(table.Node))
	for _, field := range bound.Needed(table, b.spare(bound, table)) {
		rows.TargetList = append(rows.TargetList, tree.Target("", tree.Ref(table.Name, field.Name)))
	}
	if table.Open {
		rows.TargetList = []*pg.Node{tree.Target("", tree.Star(table.Name))}
	}
	rows.WhereClause = b.filter(bound, table)
	return rows
}

// spare returns what need not be done with a gathered table. Among few rows that would save nothing.
func (b *builder) spare(bound *scope.Statement, table *scope.Source) scope.Spare {
	if b.caller.Method != Sized {
		return scope.Spare{}
	}
	return bound.Spare(table, b.filters(bound, table))
}

// dropRepeats has each shard give its distinct rows, if only their existence counts and that halves them.
func (b *builder) dropRepeats(bound *scope.Statement, table *scope.Source, rows *pg.SelectStmt) {
	// Equal values of other types can differ, as 1.0 and 1.00 do.
	inexact := func(f scope.Field) bool {
		return !isInteger(f.Column.Type.OID) && !slices.Contains([]uint32{pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.DateOID}, f.Column.Type.OID)
	}
	if b.caller.Method != Sized || !isSemiJoin(table.Query) || rows.TargetList == nil || table.Open || !b.traits(table.Query.Select).silent() ||
		slices.ContainsFunc(bound.Needed(table, b.spare(bound, table)), inexact) {
		return
	}
	all := b.estimate(table, rows)
	if rows.DistinctClause = []*pg.Node{{}}; b.estimate(table, rows).Rows > all.Rows/2 {
		rows.DistinctClause = nil
	}
}

// supplyMatches supplies the subqueries in which a gathered table's rows look for partners.
func (b *builder) supplyMatches(f fragment) error {
	bound, err := b.bind(f.node)
	if err != nil {
		return err
	}
	p := place{bound: bound, scattered: f.scattered}
	if f.scattered && b.caller.Method == Sized {
		p.partition = bound.Root.Partition(bound.Root.Sources[0])
	}
	for _, match := range bound.Root.Children {
		if err := b.supplySubquery(p, match); err != nil {
			return err
		}
	}
	return nil
}

// dropStars takes the star out of each EXISTS (SELECT * ...), unless that asks for more rights than the rest of the subquery.
func (b *builder) dropStars(node *pg.Node) error {
	bound, err := b.bind(node)
	for _, q := range bound.Queries {
		targets := q.Select.GetTargetList()
		if q.Link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK && passesRowsOn(q) && q.Select.SortClause == nil && len(targets) == 1 &&
			targets[0].GetResTarget().Val.GetColumnRef() != nil && tree.IsStar(targets[0].GetResTarget().Val) &&
			!slices.ContainsFunc(q.Sources, func(s *scope.Source) bool { return s.Relation == nil || s.Relation.ColumnGrants }) {
			q.Select.TargetList = nil
		}
	}
	return err
}

// routeTo returns the shards that hold the needed rows of some tables that are not plain.
func (b *builder) routeTo(bound *scope.Statement, tables ...*scope.Source) physical.Route {
	r := b.newRouter(bound)
	for _, table := range tables {
		r.addColumn(table.Key())
	}
	return r.finish()
}
