package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A statement does not see what its own functions write, but to a shard each step is a new command.
// If a step would read such a table too late, the statement is planned again, and gathers its rows before any function runs.

// noteSight refuses a step that is sure to come too late. What calls write is known only when they run; see execute.checkSight.
func (b *builder) noteSight(step *physical.Step, t traits) error {
	if !t.effects.CallsAnything { // which would have every table gathered
		b.callsWrite[step] = b.catalog.Tables(t.footprint, catalog.CallWrites)
	}
	var late shardwire.Tables
	for _, earlier := range b.steps {
		if earlier.Changes.Meets(step.Sees) {
			b.seenLate.Add(earlier.Changes)
			return ErrSeesOwnWrites
		}
		if written := b.callsWrite[earlier]; written.Meets(step.Sees) {
			late.Add(written)
		}
	}
	b.seenLate.Add(late)
	return nil
}

// planReadingFirst plans the statement with its rows in the place of each table among readsFirst. One whose rows give a function its key must stay.
func (b *builder) planReadingFirst() (fragment, error) {
	bound, err := b.bind(tree.Clone(b.node))
	if err != nil {
		return fragment{}, err
	}
	var keyed []*scope.Source
	for _, call := range b.traits(bound.Root.Node()).keyed {
		if column := call.column(bound); column != nil {
			keyed = append(keyed, column.Source)
		}
	}
	for _, table := range bound.Tables {
		if table.Relation == nil || !b.catalog.Roots(table.Relation.OID).Meets(b.readsFirst) || slices.Contains(keyed, table) || table == table.Query.Target {
			continue
		}
		if table.System != nil || table.Locked {
			return fragment{}, ErrSeesOwnWrites
		}
		f := fragment{node: tree.Node(b.rowsOf(bound, table)), scattered: table.Kind() == catalog.Distributed}
		f.step.Route = b.routeTo(bound, table)
		in, err := b.receive(b.newName(), f)
		if err != nil {
			return fragment{}, err
		}
		b.putInPlace(table, in)
	}
	b.guessFew(draft{})
	return b.plan(bound.Root.Node(), true)
}
