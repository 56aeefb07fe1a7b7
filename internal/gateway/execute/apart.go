package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// An INSERT with a serial key has its rows evaluated on shard 0, which would then have to take part in its commit.
// A draw is never undone, and the shard answers only once it is durable. So if the statement is a
// whole transaction, that step runs apart from it. See journal/sequences.md.

// drawsApart reports whether a step only evaluates the VALUES of such a statement, and leaves nothing but its draws.
func (e *execution) drawsApart(step *physical.Step) bool {
	r, q := e.run, e.query
	alone := r.commit && len(r.statements) == 1 && !r.env.txn.Started() && e.prefix == ""
	onlyDraws := q.Access.Draws && q.Access.Proved() && q.Access.NoCode && q.Access.Traceless && !q.Access.Recalls && !q.Notifies
	return alone && onlyDraws && e.values != nil && step == e.steps[0] && r.env.Catalog.Shards > 1
}

// gatherApart is gather for such a step. It uses a backend as the session would, so that currval is as right as ever.
func (e *execution) gatherApart(step *physical.Step, t onShards) error {
	r := e.run
	s, err := e.statement(step, nil, nil)
	if err != nil {
		return err
	}
	s.Access = shardwire.Harmless
	s.Access.Proof, s.Access.Blind, s.Access.Draws, s.Access.Folds = shardwire.Shallow, true, true, e.query.Access.Folds
	s.Effect = shardwire.Writes
	request := r.env.outside(s.Statement)
	request.Attempt.Session, request.Times = t.Attempt().Session, r.times
	rows, _, err := r.x.cluster.ReadWithin(r.env.Context, r.env.Patience, 0, request)
	if err != nil {
		return err
	}
	gathered := new(table)
	for m, rest := pgwire.Cut(rows); m != nil; m, rest = pgwire.Cut(rest) {
		switch m.Type() {
		case dataRow:
			row, _, _ := pgwire.CutValues(nil, m.Body())
			gathered.add(row)
		case 'N':
			e.notices = append(e.notices, m...)
		}
	}
	e.tables = append(e.tables, gathered)
	return r.reserve(len(rows))
}
