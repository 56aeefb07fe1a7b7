package serial

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// maxText bounds the statements that are rewritten, since that is done outside the planner's budget.
const maxText = 16 << 10

// insert is an INSERT of one row that leaves its shard key to a sequence.
type insert struct {
	table, sequence         *catalog.Relation
	tableName, sequenceName string
	// keyed takes the key as one more parameter.
	keyed *plan.Plan
}

// inserts has what insertOf has found, for as long as each plan lives.
var inserts sync.Map

// insertOf returns nil for any other statement.
func insertOf(s Session, p *plan.Plan) *insert {
	q, ok := p.Statement.(*plan.Query)
	if !ok || q.Command != "INSERT" || !q.Access.Draws() || q.Whole == nil || !q.Whole.Route.All || s.Catalog.Shards == 1 {
		return nil
	}
	handle := weak.Make(p)
	in, known := inserts.Load(handle)
	if !known {
		in = newInsert(s, p)
		inserts.Store(handle, in)
		runtime.AddCleanup(p, inserts.Delete, any(handle))
	}
	return in.(*insert)
}

func newInsert(s Session, p *plan.Plan) *insert {
	in := new(insert)
	in.keyed = rewritten(s, p, func(node *pg.Node) bool {
		statement := node.GetInsertStmt()
		// ON CONFLICT could hide that the key has been given again, and other draws must come in the order of their columns.
		if statement.OnConflictClause != nil || statement.WithClause != nil || tree.Any(node, s.mayDraw) {
			return false
		}
		if in.table = s.Catalog.Relation(s.Path, statement.Relation.Schemaname, statement.Relation.Relname); in.table != nil {
			in.sequence = keySequence(s.Catalog, in.table)
		}
		return in.sequence != nil && giveKey(statement, in.table, pg.MakeParamRefNode(int32(p.Params+1), -1))
	})
	if in.keyed == nil {
		return nil
	}
	q := in.keyed.Statement.(*plan.Query)
	if q.Spreads || q.Whole.Route.All || q.Whole.Route.First || q.Sets != nil {
		return nil
	}
	// No backend knows the key, so a trigger or default could not recall it, and one that draws would outdate lastval.
	if q.Access.Sequences != 0 || !q.Access.NoCode() {
		return nil
	}
	in.tableName, in.sequenceName = in.table.QualifiedName(), in.sequence.QualifiedName()
	return in
}

// rewritten returns the plan of p's statement after an edit, or nil if that or the planner refuses.
func rewritten(s Session, p *plan.Plan, edit func(*pg.Node) bool) *plan.Plan {
	if len(p.SQL) > maxText {
		return nil
	}
	parsed, err := sqltext.Parse(p.SQL)
	if err != nil || !edit(parsed[0].Stmt) {
		return nil
	}
	sql, err := tree.Print(parsed[0].Stmt)
	if err != nil {
		return nil
	}
	edited, _ := plan.New(s.Catalog, s.Path, sql)
	return edited
}

func (s Session) mayDraw(n *pg.Node) bool {
	schema, name := tree.Name(n.GetFuncCall().GetFuncname())
	return name != "" && slices.ContainsFunc(s.Catalog.Functions(s.Path, schema, name), func(f *catalog.Function) bool { return f.Draws })
}

// keySequence returns the sequence that alone fills a table's shard key, and no other of its columns, or nil.
func keySequence(cat *catalog.Catalog, table *catalog.Relation) *catalog.Relation {
	if table.Kind != catalog.Distributed || table.ColumnGrants || !table.KeyColumn().OnlyDraws() {
		return nil
	}
	key := table.KeyColumn()
	// To override one identity is to override all.
	if slices.ContainsFunc(table.Columns, func(c catalog.Column) bool {
		return c.Name != key.Name && (c.Sequence == key.Sequence || c.Identity != "")
	}) {
		return nil
	}
	return cat.RelationByOID(key.Sequence)
}

// giveKey puts a value in the place of the key's default, if the statement has one row and uses that default.
func giveKey(statement *pg.InsertStmt, table *catalog.Relation, value *pg.Node) bool {
	from := statement.SelectStmt.GetSelectStmt()
	if len(from.GetValuesLists()) != 1 || from.SortClause != nil || from.WithClause != nil || tree.IsLimited(from) {
		return false
	}
	row, name := from.ValuesLists[0].GetList(), table.KeyColumn().Name
	if slices.ContainsFunc(row.Items, tree.IsStar) {
		return false
	}
	for i := len(statement.Cols); i < len(row.Items); i++ {
		statement.Cols = append(statement.Cols, tree.Target(table.Columns[i].Name, nil))
	}
	statement.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	switch at := slices.IndexFunc(statement.Cols, func(n *pg.Node) bool { return n.GetResTarget().Name == name }); {
	case at < 0:
		statement.Cols, row.Items = append(statement.Cols, tree.Target(name, nil)), append(row.Items, value)
	case row.Items[at].GetSetToDefault() != nil:
		row.Items[at] = value
	default:
		return false
	}
	return true
}
