package execute

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// dispatch gives shards their parts of a step, as a physical.Dispatch says.
type dispatch interface {
	// add queues the parts.
	add(e *execution, step *physical.Step, results pgwire.Formats) (*partSet, error)
	// action names it for EXPLAIN, or is empty.
	action() string
	// allowsCursor reports whether the parts can be read one after another, and at any later time.
	allowsCursor() bool
}

var unnarrowed = routed{new(physical.Narrow)}

func dispatchOf(step *physical.Step) dispatch {
	switch d := step.Dispatch.(type) {
	case nil:
		return unnarrowed
	case *physical.Narrow:
		return routed{d}
	case *physical.Repartition:
		return repartitioned{d}
	case *physical.Deal:
		return dealt{d}
	case *physical.Copies:
		return everyCopy{d}
	}
	panic(fmt.Sprintf("nothing dispatches %T", step.Dispatch))
}

// addStep queues a step's parts.
func (e *execution) addStep(step *physical.Step, results pgwire.Formats) (*partSet, error) {
	if err := e.checkSight(step); err != nil {
		return nil, err
	}
	e.joined = e.joined && !step.Afresh
	if e.sizes != nil && e.query.Effect == shardwire.Reads { // a report gives way to short transactions
		e.run.flags |= shardwire.Bulk | shardwire.Large
	}
	parts, err := dispatchOf(step).add(e, step, results)
	if err == nil && e.uploads != nil {
		err = e.sendFiles()
	}
	return parts, err
}

// routed sends a step to the shards of its Route.
type routed struct{ *physical.Narrow }

func (routed) action() string     { return "" }
func (routed) allowsCursor() bool { return true }

func (d routed) add(e *execution, step *physical.Step, results pgwire.Formats) (*partSet, error) {
	s, err := e.statement(step, e.tables, results)
	if err != nil {
		return nil, err
	}
	var shares *division
	if key := d.Divided; key != nil {
		shares = e.run.params.divide(key, []int{key.Param}, e.run.env.Catalog.Ranges)
	}
	parts := e.newParts(nil)
	for _, t := range d.targets(e, step) {
		if shares != nil {
			if s, err = e.statementWith(step, results, shares.values[t.shard]); err != nil {
				return nil, err
			}
		}
		e.supply(step, e.tables, t.shard)
		e.addPart(parts, s, t)
	}
	return parts, nil
}

// fewRows is how many gathered rows for each shard still make it likely that some shard is not needed.
const fewRows = 8

// targets returns the shards of a step. They are valid until the next call of resolve.
func (d routed) targets(e *execution, step *physical.Step) []target {
	if d.Within == nil && !e.inWrite(step) {
		return e.run.resolve(e.run.routeOf(step))
	} else if d.Within == nil {
		return e.shardsOf(step)
	}
	route := physical.Route{Keys: slices.Clone(d.Within.Keys)}
	for _, keys := range d.Within.Columns {
		column := e.tables[keys.Step].column(keys.Column)
		// EXPLAIN without ANALYZE gathers nothing.
		if e.tables[keys.Step].spilled != nil || column.count > fewRows*e.run.env.Catalog.Shards || column.count == 0 && e.prefix != "" {
			return e.run.resolve(&step.Route)
		}
		for rest := column.elements(); len(rest) > 0; {
			var value []byte
			if value, rest, _ = pgwire.CutValue(rest); value != nil {
				route.Keys = append(route.Keys, physical.Key{Value: physical.Value{Text: string(value), Type: keys.Type.OID}, Column: keys.Type})
			}
		}
	}
	return e.run.resolve(&route)
}
