package execute

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// mayCall is the Nesting of a client's own statement whose code may call back.
var mayCall = &shardwire.Nesting{MayCall: true}

// callingTxn stands in for the transaction while a Run has such a statement, which runs by itself.
type callingTxn struct {
	transaction
	run *Run
}

// allowCalls comes before the statement's first part.
func (r *Run) allowCalls(may bool) {
	if may {
		r.env.txn = callingTxn{r.session.txn, r}
	}
}

// send serves the calls of the parts that may run users' code. Only their batches tell the time.
func (t callingTxn) send(b txn.Batch) (answers, error) {
	runsCode := func(s txn.Statement) bool { return !s.Access.NoCode() && s.Options&shardwire.Describe == 0 }
	if b.Times.Transaction == 0 || !slices.ContainsFunc(b.Statements, runsCode) {
		return t.transaction.send(b)
	}
	for i := range b.Statements {
		if s := &b.Statements[i]; runsCode(*s) {
			s.Effect, s.Nesting = shardwire.RunsCode, cmp.Or(s.Nesting, mayCall)
		}
	}
	return t.serveCalls(b), nil
}

// renest returns a copy of a part's Nesting, which takes its place.
func renest(s *shardwire.Statement) *shardwire.Nesting {
	s.Nesting = new(*cmp.Or(s.Nesting, &shardwire.Nesting{}))
	return s.Nesting
}

// calling runs a batch whose code may call back, to its end. All parts start together, so that they share a snapshot. Each
// stops at a cue, outside all code, and from then on one runs at a time. So no shard is busy while a call is served.
type calling struct {
	callingTxn
	batch txn.Batch
	kept  *keptAnswers
	// writes has the tables that its parts may write.
	writes shardwire.Tables

	// The running parts begin at from. Each has stopped somewhere, and has its marks.
	from  int
	parts []txn.Statement
	stops []*shardwire.Callback
	marks []calls.Marks
	notes midwayNotes
	// transitions are those of the statement-level triggers that act.
	transitions calls.Transitions
}

// serveCalls runs such a batch. A failure comes from the answers, after the notices before it.
func (t callingTxn) serveCalls(b txn.Batch) answers {
	c := calling{callingTxn: t, kept: newKeptAnswers(t.run.env.Host, len(b.Statements))}
	err := c.begin(b)
	for ; err == nil && c.from < len(b.Statements); c.from += len(c.parts) {
		err = c.runParts()
	}
	c.spareChecks()
	c.kept.err = c.fail(err)
	return c.kept
}

// begin takes the batch whose options all requests are to have.
func (c *calling) begin(b txn.Batch) error {
	env := &c.run.env
	b.Commit, b.Pauses, b.Followed, b.Times = false, false, true, env.Times(true)
	b.Calls, b.Savepoints = txn.CallsAfresh, env.nesting.Savepoints()
	if c.run.callsSteadily() {
		b.Calls = txn.CallsSteadily
	}
	c.batch = b
	return env.nesting.Pay() // a backend that paid while it waits could roll that back with a block of the code
}

// fail ends the parts that wait, if there is an error, and returns the one to report.
func (c *calling) fail(err error) error {
	if errors.Is(err, txn.ErrStaleSchema) && c.marks != nil { // it cannot just be planned again
		err = txn.RestartOutdated()
	}
	if err != nil && !errors.Is(err, txn.ErrStaleSchema) {
		return c.run.env.nesting.Fail(err)
	}
	return err
}

// runParts takes as many of the batch's parts as have different shards.
func (c *calling) runParts() error {
	var shards []int
	for _, part := range c.batch.Statements[c.from:] {
		if slices.Contains(shards, part.Shard) {
			break
		}
		shards = append(shards, part.Shard)
	}
	c.parts, c.stops = slices.Clone(c.batch.Statements[c.from:][:len(shards)]), make([]*shardwire.Callback, len(shards))
	posting := c.run.posting(len(shards))
	for i := range c.parts {
		if s := &c.parts[i].Statement; s.MayCall() {
			n := renest(s)
			n.Posting, n.Cued = posting, posting == shardwire.Awaits && len(shards) > 1
		}
	}
	first := c.batch
	first.Statements, first.More = c.parts, first.More || c.from+len(shards) < len(first.Statements)
	c.writes = c.parts[0].Access.Writes
	if err := c.runUntilStop(first); err != nil {
		return err
	}
	c.marks = slices.Repeat([]calls.Marks{{Txn: c.run.env.txn, Depth: c.run.env.depth}}, len(shards))
	order := calls.NewOrder(shards, c.run.rowOrder(), c.run.watchesRows())
	if q := c.run.query(); q != nil && len(shards) > 1 && c.run.rowOrder() == nil && c.run.env.Catalog.CascadesOnCopies(q.Reached, c.parts[0].Access.Writes) {
		order.KeepInStep(max(0, slices.Index(shards, 0)))
	}
	if err := c.takeTurns(order); err != nil {
		return err
	}
	if posting != shardwire.Awaits {
		if err := c.runPosts(shards); err != nil {
			return err
		}
	}
	return c.unshelveNotes()
}

// takeTurns lets the parts go on, one at a time, until each has ended or come to an exchange.
func (c *calling) takeTurns(order *calls.Order) error {
	for i, passes := order.Next(c.stops, 0); i >= 0; i, passes = order.Next(c.stops, i) {
		if err := c.advance(i, passes); err != nil {
			return err
		}
	}
	return nil
}

// watchesRows reports whether an insert's shards must take turns at writing its rows, and not only at their AFTER triggers.
func (r *Run) watchesRows() bool {
	return len(r.jobs) > 0 && (r.jobs[0].statement.Plan.SkipsRows() || r.env.Catalog.WritesInTurn(r.jobs[0].statement.Plan.Reached()))
}

// advance takes a part from where it has stopped to its next stop.
func (c *calling) advance(i int, passes int64) error {
	if err := c.follow(i); err != nil {
		return err
	}
	reply := shardwire.Reply{Passes: passes, Standing: c.marks[i].Standing()}
	var err error
	acts := c.stops[i].Firing != nil
	switch c.stops[i].Cue {
	case shardwire.CueStatement:
		if acts, err = c.run.keyWrites.firings.Act(c.stops, i); err != nil {
			return err
		}
	case "":
		if reply.SQL, err = c.serve(i); err == nil {
			reply.Standing = c.marks[i].Succeed()
		} else if reply.Error, err = c.marks[i].Fail(err); err != nil {
			c.run.keyWrites.callFailed = true
			return err
		}
		c.notes.undone = c.notes.undone || reply.Error != nil
	}
	if acts {
		c.notes.due = c.notes.due || c.stops[i].Cue == shardwire.CueStatement && !c.stops[i].Firing.Before
		reply.SQL = c.transitions.Keep(c.parts[i].Shard, c.stops[i].Firing)
	}
	rest := c.batch
	rest.Statements, rest.Later = []txn.Statement{resumption(c.parts[i], &reply)}, nil
	if err := c.runUntilStop(rest); err != nil || !c.stops[i].Ended && c.stops[i].Cue == "" {
		return err
	}
	return c.follow(i) // another part may be next
}

func (c *calling) follow(i int) error {
	undone, err := c.marks[i].Follow(c.stops[i])
	c.notes.undone = c.notes.undone || undone
	return err
}

// resumption returns the statement that has a part go on. It may do all that the part could, but has had its row's turn.
func resumption(part txn.Statement, reply *shardwire.Reply) txn.Statement {
	s := shardwire.Statement{SQL: "-- after a call", Effect: part.Effect, Access: part.Access, Options: part.Options & (shardwire.Privileged | shardwire.Heard | shardwire.Moves)}
	s.Access.Row, s.Access.Grip = 0, 0
	s.Nesting = &shardwire.Nesting{MayCall: true, Reply: reply.Encode()}
	return txn.Statement{Statement: s, Shard: part.Shard, Joined: true}
}

// runUntilStop runs some of the parts until each has stopped.
func (c *calling) runUntilStop(b txn.Batch) error {
	run, err := c.transaction.send(b)
	if err != nil {
		return err
	}
	for n := 0; n < len(b.Statements) && err == nil; n++ {
		err = c.readPart(run, n, c.partOn(b.Statements[n].Shard))
	}
	return cmp.Or(err, run.Free())
}

// partOn returns the index of a shard's running part, or -1.
func (c *calling) partOn(shard int) int {
	return slices.IndexFunc(c.parts, func(part txn.Statement) bool { return part.Shard == shard })
}

func (c *calling) readPart(run answers, n, i int) error {
	c.stops[i] = &shardwire.Callback{Ended: !c.parts[i].MayCall()}
	for {
		messages, err := run.Next(n)
		if messages == nil || err != nil {
			c.kept.parts[c.from+i].tag = slices.Clone(run.Tag(n))
			return err
		}
		stop, err := c.kept.add(c.from+i, messages)
		if err != nil {
			return err
		}
		if stop != nil && json.Unmarshal(stop.Body(), c.stops[i]) != nil {
			return sqlerr.New(sqlerr.CodeInternal, "a shard's callback is malformed")
		}
		if stop != nil {
			for n, oid := range c.stops[i].Types {
				c.stops[i].Types[n] = c.run.env.Catalog.TypeFrom(c.parts[i].Shard, oid)
			}
		}
		if c.stops[i].Noted && !slices.Contains(c.notes.noted, c.parts[i].Shard) {
			c.notes.noted = append(c.notes.noted, c.parts[i].Shard)
		}
	}
}
