package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Facts is what is known of a statement, with all the stored code that it may run. It holds for each step of its Program too.
// A field that permits a shortcut is set only on proof, and one that demands care is set on suspicion.
type Facts struct {
	// Proved says that it touches only the keys of its Route.
	Proved bool
	// Traceless says that it leaves nothing on a backend, but for the state of the sequences that it Draws from.
	Traceless bool
	// NoCode says that it runs no stored function.
	NoCode bool
	// PlainInsert says that it inserts rows and reads none.
	PlainInsert bool
	// KeyedWrite says that it updates or deletes the one row that a unique key names, and reads no other.
	KeyedWrite bool

	// Locks says that it may take a row, table or advisory lock, other than by its own change of a row.
	Locks bool
	// Draws says that it may call nextval or setval, and Recalls that it may call currval or lastval.
	Draws, Recalls bool
}

func (a *analysis) facts(turn *Turn) Facts {
	t := a.traits(a.node)
	code := t.userCode || a.catalog.HiddenWrites || a.effect == shardwire.RunsCode || slices.ContainsFunc(a.bound.Tables, func(t *scope.Source) bool {
		return t.Relation != nil && (t.Relation.RunsCode || t.Relation.Kind == catalog.View)
	})
	locks := slices.ContainsFunc(a.bound.Tables, func(t *scope.Source) bool { return t.Locked })
	write := a.bound.Root.Write
	return Facts{
		Proved: !a.roams(), Traceless: a.sets == nil, NoCode: !code, Locks: locks || t.joinsCommit || a.effect == shardwire.RunsCode,
		Draws: a.effect == shardwire.RunsCode || write.GetInsertStmt() != nil, Recalls: t.shardZero,
		PlainInsert: write.GetInsertStmt() != nil && a.blind(a.bound),
		KeyedWrite:  turn != nil && !code && len(a.bound.Tables) == 1 && (write.GetUpdateStmt() != nil || write.GetDeleteStmt() != nil),
	}
}
