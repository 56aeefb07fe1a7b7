package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Basis is what a query's rows depend on as it is when each is computed, and not as it was when the query began.
type Basis struct {
	Role     bool
	Settings routine.SettingNames
	// Tables are those that its volatile functions read. Temporary says that they may read a temporary one.
	Tables    []uint32
	Temporary bool
}

func (a *analysis) basis() Basis {
	r := &a.reach
	readsAny := r.Rereads && r.AnyTable
	basis := Basis{Role: r.Role || r.Code || r.Asks.Has("role"), Settings: r.Asks, Temporary: r.revisitsTemporary || readsAny}
	if a.node.GetSelectStmt() != nil && a.mayConvertTimes() {
		basis.Settings = basis.Settings.With(routine.ConversionSettings)
	}
	for _, oid := range a.reached(nil) {
		if readsAny || r.footprint[oid]&catalog.Revisits != 0 {
			basis.Tables = append(basis.Tables, oid)
		}
	}
	return basis
}

// WrittenBy reports whether a statement may change one of the tables.
func (b *Basis) WrittenBy(cat *catalog.Catalog, p *Plan) bool {
	if b.Tables == nil && !b.Temporary {
		return false
	}
	switch s := p.Statement.(type) {
	case *Query:
		return s.Effect != shardwire.Reads && b.writtenWith(cat, &s.Access, s.Reached, s.Calls)
	case *CopyIn:
		return b.writtenWith(cat, &s.Access, s.Reached, s.Calls)
	case *Explain:
		return s.Analyze && b.WrittenBy(cat, s.Plan)
	case *DDL:
		return b.writtenByDDL(cat, s.Tree)
	}
	return false
}

// ReadsWhatIsWritten reports whether a statement may change any table that q uses.
func (q *Query) ReadsWhatIsWritten(cat *catalog.Catalog, p *Plan) bool {
	return (&Basis{Tables: q.Reached, Temporary: len(cat.Temporary) > 0}).WrittenBy(cat, p)
}

func (b *Basis) writtenWith(cat *catalog.Catalog, access *shardwire.Access, reached []uint32, calls bool) bool {
	writes := access.Writes
	if !access.Shares() || calls {
		writes = shardwire.AllTables
	}
	return b.Temporary && writes.Meets(shardwire.UnknownTables) ||
		slices.ContainsFunc(b.Tables, func(oid uint32) bool { return writes.Meets(cat.Roots(oid)) && slices.Contains(reached, oid) })
}

func (b *Basis) writtenByDDL(cat *catalog.Catalog, statement *pg.Node) bool {
	switch n := statement.Node.(type) {
	case *pg.Node_LockStmt, *pg.Node_CreateStmt, *pg.Node_IndexStmt, *pg.Node_CommentStmt, *pg.Node_VacuumStmt:
		return false
	case *pg.Node_DoStmt:
		u := cat.Analyze(tree.BlockSource(n.DoStmt))
		return u.AnyTable || u.DDL || u.Writes && b.Temporary ||
			slices.ContainsFunc(b.Tables, func(oid uint32) bool { return u.Footprint[oid]&catalog.Writes != 0 })
	}
	return true
}
