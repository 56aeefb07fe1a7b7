package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxGather is how many bytes of rows one statement may keep in memory. Few kinds cannot spill long before.
	MaxGather = 64 << 20
	// MaxGatherTotal is the same for all of a gateway's statements together.
	MaxGatherTotal = 256 << 20
	// pieceSize is how much of a large INSERT ... SELECT goes out at a time.
	pieceSize = 8 << 20
	// plannedRows is how many gathered rows justify planning a step for them.
	plannedRows = 500
	// maxRescanned is how many still count as few, if a correlated subquery reads them for each outer row.
	maxRescanned = 1000
)

// gather runs a physical.Gather.
type gather struct{ *physical.Gather }

func (g gather) run(e *execution) error {
	if e.ranAhead() {
		return nil
	}
	if err := e.checkDateStyle(g.Step); err != nil {
		return err
	}
	c := collector{execution: e, step: g.Step, table: new(table), by: g.Groups}
	c.guessed = g.Guess && g.Step.Effect == shardwire.Reads && e.mayStartOver()
	rescans := func(s *physical.Step) bool { return slices.Contains(s.Rescans, len(e.tables)-1) }
	switch err := c.collect(); {
	case err != nil:
		return err
	case c.guessed && c.table.rows > maxRescanned && slices.ContainsFunc(e.steps, rescans):
		return errWrongGuess
	case c.table.spilled != nil && g.Groups != nil && e.planned != nil:
		return e.regroup()
	}
	return nil
}

// Without ANALYZE, a guess is judged by the shard's estimate.
func (g gather) explain(x *explainer) error {
	if g.Guess && !x.options.Analyze && x.mayStartOver() {
		size, err := x.expectedSize(g.Step)
		if err != nil {
			return err
		} else if size > float64(x.run.env.GatherMemory) {
			return errWrongGuess
		}
	}
	return x.showEarlier(g.Step, func() error { return g.run(x.execution) })
}

func (g gather) allowsCursor() bool { return g.Step.Effect == shardwire.Reads }

// gather runs a step in a batch of its own, and keeps its rows in memory.
func (e *execution) gather(step *physical.Step, later []*physical.Step) error {
	e.run.later = e.announce(later)
	defer func() { e.run.later = nil }()
	gathered := new(table)
	parts, err := e.addStep(step, nil)
	if err == nil {
		err = e.drain(parts, gathered.add)
	}
	return e.keep(step, gathered, err)
}

// keep notes the end of such a step.
func (e *execution) keep(step *physical.Step, gathered *table, err error) error {
	if err != nil {
		return e.run.explainUpsert(err)
	}
	e.job.changed = e.job.changed || step.Effect != shardwire.Reads
	e.tables = append(e.tables, gathered)
	return nil
}

// announce lists the parts of later steps that must share a READ COMMITTED statement's snapshot.
func (e *execution) announce(steps []*physical.Step) (parts []txn.Statement) {
	for _, step := range steps {
		if step.Afresh {
			break
		}
		if step.Blind || !e.run.env.txn.ReadsCommitted() {
			continue
		}
		effect, targets := step.Effect, e.possibleShards(step)
		if e.query.Calls || e.inWrite(step) {
			effect = shardwire.RunsCode
		} else if step.Polls {
			effect = e.effect(step)
		}
		for _, t := range targets {
			parts = append(parts, txn.Statement{Shard: t.shard, Statement: shardwire.Statement{Effect: effect, Access: t.accessFor(e.run.access(e.query, step))}})
		}
	}
	return parts
}

// possibleShards returns those to which a step may go, whatever rows the earlier ones give.
func (e *execution) possibleShards(step *physical.Step) []target {
	if isDealtAnywhere(step) {
		return e.run.resolve(&physical.Route{All: true})
	}
	return e.shardsOf(step)
}

func isDealtAnywhere(step *physical.Step) bool {
	d, ok := step.Dispatch.(*physical.Deal)
	return ok && !d.AndRoute
}

// drain sends parts as a batch of their own, and reads their rows. Taking the
// shards in order makes a final step's result the same from run to run.
func (e *execution) drain(parts *partSet, use func(row [][]byte)) error {
	if err := e.sendEarlier(parts); err != nil {
		return err
	}
	if err := e.each(parts.rows(true), use); err != nil {
		return err
	}
	return e.run.endBatch()
}

// sendEarlier sends the parts of a step that others follow.
func (e *execution) sendEarlier(parts *partSet) error {
	parts.more = true
	return e.run.send(txn.Batch{More: true})
}

// each reads rows to their end, counts them against the limits, and keeps their notices for the client.
func (e *execution) each(rows stream, use func(row [][]byte)) error {
	var row [][]byte
	for {
		messages, err := rows.Next()
		if messages == nil || err != nil {
			return err
		}
		if err := e.run.reserve(len(messages)); err != nil {
			e.overflowed = true
			return err
		}
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() != dataRow {
				e.notices = append(e.notices, m...)
				continue
			}
			row, _, _ = pgwire.CutValues(row[:0], m.Body())
			use(row)
		}
	}
}

// reserve counts gathered bytes until the statement ends.
func (r *Run) reserve(size int) error {
	r.gathered += int64(size)
	total := r.x.gathered.Add(int64(size))
	switch {
	case r.gathered > MaxGather:
		e := sqlerr.New(sqlerr.CodeLimit, "the statement would gather more than %d MiB of rows from the shards", MaxGather>>20)
		e.Hint = "Filter earlier, or join and group by the shard key."
		return e
	case total > MaxGatherTotal:
		e := sqlerr.New("53200", "this gateway's statements have gathered %d MiB of rows", MaxGatherTotal>>20)
		e.Hint = "Try again when fewer statements that span shards are running."
		return e
	}
	return nil
}

// release stops counting what was gathered beyond size.
func (r *Run) release(size int64) {
	r.x.gathered.Add(size - r.gathered)
	r.gathered = size
}

// ask runs a helping query on shard 0, as part of the statement.
func (e *execution) ask(s shardwire.Statement, args []argument, results pgwire.Formats, use func(row [][]byte)) error {
	parts := e.newParts(nil)
	s.Bind, s.ParamTypes = encodeBind(args, results)
	e.addPart(parts, txn.Statement{Statement: s}, target{})
	return withoutPosition(e.drain(parts, use))
}

// asker runs a query that uses no table.
type asker func(sql string, args []argument, use func(row [][]byte)) error

func (e *execution) askHarmless(sql string, args []argument, use func(row [][]byte)) error {
	access := shardwire.Harmless
	access.Sight = shardwire.Blind
	return e.ask(shardwire.Statement{SQL: sql, Access: access}, args, nil, use)
}

// open sends a step in a Run of its own, so that its rows can be read while other steps run. The caller must end that Run's batch.
func (e *execution) open(step *physical.Step, later []*physical.Step) (*Run, *partSet, error) {
	r := e.run
	reader := &Run{x: r.x, session: r.session, env: r.env, params: r.params, times: r.times, keyWrites: r.keyWrites, later: e.announce(later)}
	e.run = reader
	parts, err := e.addStep(step, nil)
	r.scratch.files = append(r.scratch.files, reader.scratch.files...)
	if e.run = r; err == nil {
		err = reader.send(txn.Batch{More: true, Pauses: true})
	}
	return reader, parts, err
}
