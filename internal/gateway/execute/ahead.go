package execute

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// An INSERT whose key is a default, such as a serial, has its row evaluated before it can go to a shard.
// Drivers send batches of those, which would take two round trips each. So the rows of
// consecutive ones are evaluated together, and the INSERTs then travel like any others.

// minAhead is the number of statements from which that pays for its savepoint.
const minAhead = 3

// alike returns the next statement, and those after it that differ only in their parameters.
func (r *Run) alike() []Statement {
	rest := r.statements[r.unsent:]
	differs := func(s Statement) bool {
		return s.Plan != rest[0].Plan || !slices.Equal(s.ParamTypes, rest[0].ParamTypes)
	}
	if n := slices.IndexFunc(rest, differs); n >= 0 {
		return rest[:n]
	}
	return rest
}

// lookAhead runs the first step of e's statement, which is the first of its batch, and of those like it that follow.
// If any fails, each is left to run alone, so that the error comes in its place.
func (r *Run) lookAhead(e *execution) error {
	own := e.job.statement
	if _, tried := r.ahead[own]; tried || !e.query.Access.NoCode() || e.values == nil {
		return nil
	}
	alike := r.alike()
	if len(alike) < minAhead {
		return nil
	}
	if err := e.lockTargets(); err != nil {
		return err
	}
	const savepoint = "rows ahead"
	t := r.env.txn
	if err := t.Savepoint(savepoint); err != nil {
		return err
	}
	r.ahead = make(map[*Statement]*execution, len(alike))
	done, err := r.evaluateAll(e, alike)
	switch err = cmp.Or(err, r.endBatch()); {
	case err == nil:
	case errors.Is(err, txn.ErrStaleSchema):
		return cmp.Or(t.Release(savepoint), err)
	case !strings.HasPrefix(sqlerr.From(err).Code, "22") && !strings.HasPrefix(sqlerr.From(err).Code, "23"):
		return err // it is not about one row's values
	default:
		if done, err = make([]*execution, len(alike)), t.RollbackTo(savepoint); err != nil {
			return err
		}
	}
	for i := range alike {
		r.ahead[&alike[i]] = done[i]
	}
	return cmp.Or(t.Release(savepoint), r.params.parse(own.Bind))
}

func (r *Run) evaluateAll(like *execution, statements []Statement) ([]*execution, error) {
	all, parts := make([]*execution, len(statements)), make([]*partSet, len(statements))
	for i := range statements {
		all[i] = new(*like)
		all[i].tables = []*table{new(table)}
		err := cmp.Or(r.params.parse(statements[i].Bind), all[i].checkDateStyle(like.steps[0]))
		if err == nil {
			parts[i], err = all[i].addStep(like.steps[0], nil)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := r.send(txn.Batch{}); err != nil {
		return nil, err
	}
	for i, e := range all {
		if err := e.each(parts[i].rows(true), e.tables[0].add); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// resumeAhead returns the execution that lookAhead has begun for a statement.
// It returns nil if that still takes round trips, and the statement is not the first of its batch.
func (r *Run) resumeAhead(j *job, first bool) *execution {
	e := *r.ahead[j.statement] // a statement that turns out not to fit into its batch is started again
	if e.job, e.joined = j, false; !first && !e.tables[0].readsKeys(e.values) {
		return nil
	}
	return &e
}

// ranAhead reports whether lookAhead has run the first step.
func (e *execution) ranAhead() bool { return e.values != nil && len(e.tables) > 0 }

// readsKeys reports whether the gateway can deal out a table's rows without asking a backend.
func (t *table) readsKeys(deal *physical.Deal) bool {
	for rest := t.column(deal.Column).elements(); len(rest) > 0; {
		var key []byte
		key, rest, _ = pgwire.CutValue(rest)
		if _, ok := deal.Type.Hash(shardkey.Value{Data: key}); !ok {
			return false
		}
	}
	return true
}
