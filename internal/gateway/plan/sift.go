package plan

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// KeepsKeys reports whether the statement, with its code, uses only rows of the keys by which it is routed. Code that stays on
// one key is proved or declared to. A trigger that changes a key is checked only after the row has met the table's indexes.
func (q *Query) KeepsKeys() bool {
	cat := q.spread.source.catalog
	return cat != nil && !q.arbitrates && (q.Effect == shardwire.Reads || !triggersChangeKeys(cat, q.Reached))
}

// keepsKeys is that of a Query. Each row goes to its own key's shard.
func (in *CopyIn) keepsKeys() bool {
	return in.Access.Shares() && !triggersChangeKeys(in.catalog, in.Reached)
}

func triggersChangeKeys(cat *catalog.Catalog, relations []uint32) bool {
	return slices.ContainsFunc(relations, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return r != nil && r.Kind == catalog.Distributed && cat.TriggersChange(r, r.KeyColumn().Name)
	})
}

// AvoidsStrays reports whether the statement, with all that it sets off, has no DDL and uses no table that can have strays on the shard.
// A child of shard 0 has copies of the plain tables, to which a reference table's foreign keys lead.
func (q *Query) AvoidsStrays(shard int) bool {
	cat := q.spread.source.catalog
	return cat != nil && q.Access.Shares() && !slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return r != nil && (r.Kind == catalog.Distributed || r.Kind == catalog.Plain && shard != 0)
	})
}

// sifting is a step's text, and the top 32 bits of the first and last hash whose rows it is to see.
type sifting struct {
	sql         string
	first, last uint32
}

// Sift returns the text of one of q's steps, changed to skip the rows that a split has left outside a shard's Bounds.
// It reports false if the step could meet such rows in some other way. The shard then has it wait until they are deleted.
func (q *Query) Sift(sql string, first, last uint32) (string, bool) {
	s, wanted := q.spread.source, sifting{sql, first, last}
	// Code stays on the key of the row for which it runs, so it needs no sifting of its own.
	if !q.KeepsKeys() || !q.Access.Shares() {
		return "", false
	}
	sifted, known := q.sifted.Load(wanted)
	if !known {
		// A step that has been made to Fit has another text at each run.
		if sifted = s.sift(wanted); s.params < MaxParams/2 {
			q.sifted.Store(wanted, sifted)
		}
	}
	return sifted.(string), sifted != ""
}

func (s source) sift(wanted sifting) string {
	statements, err := sqltext.Parse(wanted.sql)
	if err != nil || len(statements) != 1 {
		return ""
	}
	whole := statements[0].Stmt
	node := whole
	if copyOut := whole.GetCopyStmt(); copyOut != nil {
		if v := copyOut.Relation; v != nil {
			if r := s.catalog.Relation(s.path, v.Schemaname, v.Relname); r == nil || r.Partitioned {
				return "" // PostgreSQL refuses these, and not the query
			}
		}
		node = s.copiedQuery(copyOut)
		copyOut.Query, copyOut.Relation, copyOut.Attlist = node, nil, nil
	}
	if node.GetSelectStmt() == nil && node.GetInsertStmt() == nil && node.GetUpdateStmt() == nil && node.GetDeleteStmt() == nil && node.GetMergeStmt() == nil {
		return ""
	}
	if tree.Any(node, readsAsOwner) {
		return ""
	}
	tree.ShareSources(node)
	bound, err := s.bind(node)
	if err != nil {
		return ""
	}
	for i, table := range bound.Tables {
		if table == bound.Root.Target && (&analysis{source: s, bound: bound}).updatesCopiesInPlace() {
			continue
		}
		if scope.ViewBehind(table.Table) < 0 && !wanted.siftTable(table, "sluice sift "+strconv.Itoa(i)) {
			return ""
		}
	}
	for i, view := range bound.Views {
		if scope.ViewBehind(view.Name) < 0 && !wanted.siftView(view, "sluice sift view "+strconv.Itoa(i)) {
			return ""
		}
	}
	sifted, err := tree.Print(whole)
	if err != nil {
		return ""
	}
	return sifted
}

// updatesCopiesInPlace reports whether the statement is an UPDATE of a reference table that changes nothing to which a row can refer.
func (a *analysis) updatesCopiesInPlace() bool {
	q := a.bound.Root
	r := q.Target.Relation
	return q.Write.GetUpdateStmt() != nil && r != nil && r.Kind == catalog.Reference && !r.Rules && !r.HasHeirs() &&
		!slices.ContainsFunc(r.Unique, func(u catalog.Unique) bool { return a.mayAssign(u.Columns) })
}

// exposeHiddenKeys has the views that hide their rows' shard keys taken apart while a split has left strays, so that their tables can be sifted.
func (b *builder) exposeHiddenKeys() {
	if len(b.catalog.Halves) == 0 {
		return
	}
	for _, view := range b.views {
		tables := view.Source().Subquery.Tables()
		if view.Key() != nil || !slices.ContainsFunc(tables, isDistributed) {
			continue
		}
		for _, table := range tables {
			if table.Relation != nil && !b.borrow(table.Relation, "SELECT") {
				return
			}
		}
		b.exposed, b.rendered = append(b.exposed, view.Relation), nil
	}
}

func isDistributed(table *scope.Source) bool { return table.Key() != nil }

// readsAsOwner reports whether n calls a function that is given its query as text.
func readsAsOwner(n *pg.Node) bool {
	if call := n.GetFuncCall(); call != nil {
		schema, name := tree.Name(call.Funcname)
		return schema == "sluice" && strings.HasPrefix(name, "read_as_")
	}
	return false
}

// siftTable adds the condition for one table, if it needs one, and reports whether that is enough.
func (s sifting) siftTable(table *scope.Source, name string) bool {
	r, q := table.Relation, table.Query
	switch {
	case r == nil:
		return true
	case r == catalog.Sizes || r.Rules || r.Kind == catalog.View:
		return false
	case r.Kind != catalog.Distributed:
		// Foreign keys would lead from a changed row to rows of any key.
		insert := q.Write.GetInsertStmt()
		return table != q.Target || insert != nil && insert.OnConflictClause == nil
	case table == q.Target && q.Write.GetInsertStmt() != nil:
		return true
	case !mayReadKey(table):
		return false
	}
	owned := s.owned(table, table.Key())
	switch {
	case table == q.Target:
		return restrictTarget(q.Write, owned)
	case table.System == nil:
		joinOn(table.Node, owned, name)
	case q.Select != nil && (slices.Contains(q.From, table) || !table.Padded() && !hasNamedJoin(q.Select)): // a further join would hide the system columns
		q.Select.WhereClause = tree.And(owned, q.Select.WhereClause)
	default:
		return false
	}
	return true
}

// hasNamedJoin reports whether a join's alias may hide its tables' names from WHERE.
func hasNamedJoin(s *pg.SelectStmt) bool {
	return tree.Any(&pg.List{Items: s.FromClause}, func(n *pg.Node) bool { return n.GetJoinExpr().GetAlias() != nil })
}

// mayReadKey reports whether a role that may run the statement can also read a table's key.
func mayReadKey(table *scope.Source) bool {
	if table.Relation.KeyColumn().Name == catalog.HiddenKey {
		return false
	}
	if r := table.Relation; r.ColumnGrants || r.Through != nil && r.Through.ColumnGrants {
		return table.Key().Used
	}
	return table != table.Query.Target || slices.ContainsFunc(table.Fields, func(f scope.Field) bool { return f.Column.Used })
}

// restrictTarget makes a write search only rows that meet a condition, and reports whether it could.
func restrictTarget(write, condition *pg.Node) bool {
	switch update, deletion, merge := write.GetUpdateStmt(), write.GetDeleteStmt(), write.GetMergeStmt(); {
	case update != nil:
		update.WhereClause = tree.And(condition, update.WhereClause)
	case deletion != nil:
		deletion.WhereClause = tree.And(condition, deletion.WhereClause)
	case slices.ContainsFunc(merge.MergeWhenClauses, func(n *pg.Node) bool {
		return n.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE
	}):
		return false
	default:
		merge.JoinCondition = tree.And(condition, merge.JoinCondition)
	}
	return true
}

// siftView puts a view back in place of its definition, with a condition on the column that shows the key of all its rows.
func (s sifting) siftView(view scope.View, name string) bool {
	source := view.Source()
	tables := source.Subquery.Tables()
	if slices.ContainsFunc(tables, func(t *scope.Source) bool { return t.Relation == catalog.Sizes }) {
		return false
	}
	key := view.Key()
	view.Restore()
	if !slices.ContainsFunc(tables, isDistributed) || onlyChecksRights(source.Query) {
		return true
	}
	if key == nil || view.Relation.ColumnGrants && !key.Used {
		return false
	}
	joinOn(source.Node, s.owned(source, key), name)
	return true
}

// onlyChecksRights reports whether q is that of a rightsCheck, which reads no row.
func onlyChecksRights(q *scope.Query) bool {
	never := q.Select.GetWhereClause().GetAConst().GetBoolval()
	return never != nil && !never.Boolval
}

func (s sifting) owned(source *scope.Source, key *scope.Column) *pg.Node {
	hashable := key.Type.Hashable("$1")
	if key.Definition != nil {
		hashable = key.Definition.Base.Hashable("$1")
	}
	return tree.Expr("sluice.owns($1, $2, $3)", tree.Expr(hashable, tree.Ref(source.Name, source.NameOf(key))), bigint(s.first), bigint(s.last))
}

// joinOn filters a table by a join with one empty row, which can stand wherever the table does, and leaves it its name and columns.
func joinOn(table, condition *pg.Node, name string) {
	join := &pg.JoinExpr{Jointype: pg.JoinType_JOIN_INNER, Larg: tree.Detach(table), Rarg: tree.Subquery(tree.Select("SELECT"), name), Quals: condition}
	table.Node = &pg.Node_JoinExpr{JoinExpr: join}
}

func bigint(n uint32) *pg.Node {
	return tree.Cast(pg.MakeAConstStrNode(strconv.FormatUint(uint64(n), 10), -1), "pg_catalog", "int8")
}
