package execute

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan/exchange"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// exchanges stands in for the transaction while the steps of a physical.Write run.
//
// A shard has one part, the exchange.Statement of its steps, which waits between them as code does for a call. The parts
// that need the statement's snapshot begin together. Any other begins when a step first comes to its shard.
// A step runs on each shard whose part has it, if need be without rows. Triggers fire once all have run.
type exchanges struct {
	calling
	execution *execution
	// outer takes the batches that are not the steps' own.
	outer transaction
	steps []*physical.Step
	// at is the index of the running step.
	at int
	// progress follows each of the parts.
	progress []progress
	// queued has the shard of each row that has queued triggers which take turns.
	queued []int
	// firstInputs is the value of physical.FirstInputs.
	firstInputs []byte
}

type progress struct {
	// left has the steps that the part has yet to run.
	left []*physical.Step
	// access covers all its steps, with the keys of the rows dealt to it so far.
	access shardwire.Access
	// queued counts its rows in exchanges.queued.
	queued int
}

func newExchanges(e *execution, steps []*physical.Step) *exchanges {
	r := e.run
	inner := r.env.txn
	if t, ok := inner.(callingTxn); ok {
		inner = t.transaction
	}
	return &exchanges{calling: calling{callingTxn: callingTxn{inner, r}, writes: e.query.Access.Writes}, execution: e, outer: r.env.txn, steps: steps}
}

func (x *exchanges) step() *physical.Step { return x.steps[x.at] }

// stepSQL marks a shard's share of the running step, whose Bind has the inputs as shardwire.Reply does.
const stepSQL = "-- a step of one write"

// part returns such a share, given the rows that the earlier steps have for it.
func (x *exchanges) part(tables []*table) txn.Statement {
	var inputs [][]byte
	for _, arg := range exchange.Inputs(x.step()) {
		inputs = append(inputs, []byte(tables[arg.Step].column(arg.Index).text()))
	}
	return txn.Statement{Statement: shardwire.Statement{SQL: stepSQL, Bind: []byte(sqltext.Array(inputs)), Effect: x.step().Effect, Access: x.run.access(x.execution.query, x.step())}}
}

func (x *exchanges) send(b txn.Batch) (answers, error) {
	if b.Statements[0].SQL != stepSQL {
		if x.parts == nil && b.More { // the snapshot must last until the parts begin
			b.Later = x.execution.announce(x.steps)
		}
		return x.outer.send(b)
	}
	if x.parts == nil {
		b.Statements = slices.Clone(b.Statements)
		if err := x.begin(b); err != nil {
			return nil, err
		}
	}
	x.kept = newKeptAnswers(x.run.env.Host, x.run.env.Catalog.Shards)
	if x.kept.err = x.runStep(slices.Concat(b.Statements, x.emptyShares(b.Statements))); x.kept.err == nil {
		byPart := slices.Clone(x.kept.parts)
		for n, s := range b.Statements {
			x.kept.parts[n] = byPart[x.partOn(s.Shard)]
		}
		x.kept.parts = x.kept.parts[:len(b.Statements)]
	}
	return x.kept, nil
}

// emptyShares returns those for the shards that have a step to which no rows are dealt.
func (x *exchanges) emptyShares(dealt []txn.Statement) (shares []txn.Statement) {
	if !isDealtAnywhere(x.step()) {
		return nil
	}
	none := x.part(slices.Repeat([]*table{new(table)}, len(x.execution.tables)))
	for shard := range x.run.env.Catalog.Shards {
		runs := x.partOn(shard) >= 0 || x.parts == nil && x.beginsEarly(shard)
		if runs && !slices.ContainsFunc(dealt, func(s txn.Statement) bool { return s.Shard == shard }) {
			none.Shard = shard
			shares = append(shares, none)
		}
	}
	return shares
}

// beginsEarly reports whether a shard has a step that would otherwise see later commits, or the writes of the statement's calls.
func (x *exchanges) beginsEarly(shard int) bool {
	steps, _ := x.stepsOn(shard)
	return (x.run.env.txn.ReadsCommitted() || x.execution.query.Calls) && slices.ContainsFunc(steps, func(s *physical.Step) bool { return !s.Blind })
}

// stepsOn returns the steps from the running one on that may come to a shard, and the Access that covers them.
func (x *exchanges) stepsOn(shard int) (steps []*physical.Step, all shardwire.Access) {
	e := x.execution
	for _, step := range x.steps[x.at:] {
		targets := e.possibleShards(step)
		at := slices.IndexFunc(targets, func(t target) bool { return t.shard == shard })
		if at < 0 {
			continue
		}
		access := x.run.access(e.query, step)
		if !step.Blind || !isDealtAnywhere(step) {
			access = targets[at].accessFor(access)
		}
		if steps = append(steps, step); len(steps) == 1 {
			all = access
		} else {
			all = joinAccess(all, access)
		}
	}
	return steps, all
}

// joinAccess covers two steps of one statement, which differ only as Run.access has them.
func joinAccess(a, b shardwire.Access) shardwire.Access {
	switch {
	case a.Blind() == b.Blind():
		a.Reads = a.Reads.With(b.Reads)
	case a.Blind():
		a.Sight, a.Reads = b.Sight, b.Reads
	}
	a.Writes, a.Locks, a.Refers, a.Steady = a.Writes.With(b.Writes), a.Locks.With(b.Locks), a.Refers.With(b.Refers), a.Steady.With(b.Steady)
	a.Keys.Hashes = slices.Clone(a.Keys.Hashes)
	a.Keys.Add(b.Keys)
	return a
}

// runStep takes some shards through the running step, and serves the calls of its code.
func (x *exchanges) runStep(shares []txn.Statement) error {
	var starts, resumes []txn.Statement
	first := x.parts == nil
	if first {
		x.run.env.near = shares[0].Shard + 1 // for the steps that can run anywhere
	}
	for _, share := range shares {
		i := x.partOn(share.Shard)
		if i < 0 {
			if err := x.addPart(share.Shard, &share); err != nil {
				return err
			}
			i, starts = len(x.parts)-1, append(starts, x.parts[len(x.parts)-1])
		} else {
			x.parts[i].Access = withCare(share.Access, x.progress[i].access)
			resumes = append(resumes, x.resume(i, string(share.Bind), len(shares) > 1))
		}
		p := &x.progress[i]
		if len(p.left) == 0 || p.left[0] != x.step() {
			return sqlerr.New(sqlerr.CodeInternal, "a step has come to a shard that does not expect it")
		}
		p.left, p.access = p.left[1:], joinAccess(p.access, share.Access)
	}
	for shard := 0; first && shard < x.run.env.Catalog.Shards; shard++ {
		if x.partOn(shard) < 0 && x.beginsEarly(shard) {
			if err := x.addPart(shard, nil); err != nil {
				return err
			}
			starts = append(starts, x.parts[len(x.parts)-1])
		}
	}
	if err := x.runTogether(resumes); err != nil {
		return err
	}
	if err := x.runTogether(starts); err != nil {
		return err
	}
	owners := x.run.rowOrder()
	err := x.takeTurns(calls.NewOrder(x.shards(), owners, x.run.watchesRows()))
	x.noteQueued(owners)
	return err
}

// withCare gives a step the precautions that were taken for the text of its part.
func withCare(step, part shardwire.Access) shardwire.Access {
	step.Care = part.Care
	return step
}

// addPart gives a shard its part, which begins with its share of the running step, or else waits for a later one.
func (x *exchanges) addPart(shard int, share *txn.Statement) error {
	e := x.execution
	steps, access := x.stepsOn(shard)
	if x.firstInputs = nil; share != nil {
		x.firstInputs, access = share.Bind, joinAccess(access, share.Access)
	}
	s, err := e.statement(exchange.Statement(steps), nil, nil)
	if err != nil {
		return err
	}
	s.Effect, s.Access, s.Nesting = shardwire.RunsCode, access, &shardwire.Nesting{MayCall: true, Cued: true}
	like := &x.batch.Statements[0]
	s.Joined, s.Options = like.Joined || len(x.parts) > 0, s.Options|like.Options
	x.run.address(e.query, &s, target{shard: shard, keys: access.Keys, shared: true})
	x.parts, x.stops, x.progress = append(x.parts, s), append(x.stops, new(shardwire.Callback)), append(x.progress, progress{left: steps, access: s.Access})
	return nil
}

// resume has a part leave its exchange. Without inputs it goes on to its end. Cued says that others run beside it.
func (x *exchanges) resume(i int, inputs string, cued bool) txn.Statement {
	reply := shardwire.Reply{Standing: x.marks[i].Standing(), Inputs: inputs}
	if !cued {
		reply.Passes = calls.AllRows
	}
	return resumption(x.parts[i], &reply)
}

// runTogether runs parts until each has stopped, outside all code.
func (x *exchanges) runTogether(parts []txn.Statement) error {
	if parts == nil {
		return nil
	}
	b := x.batch
	b.Statements, b.Later = parts, nil
	x.run.noteSent(parts)
	if err := x.runUntilStop(b); err != nil {
		return err
	}
	for len(x.marks) < len(x.parts) {
		x.marks = append(x.marks, calls.Marks{Txn: x.run.env.txn, Depth: x.run.env.depth})
	}
	return nil
}

func (x *exchanges) shards() (shards []int) {
	for _, part := range x.parts {
		shards = append(shards, part.Shard)
	}
	return shards
}

// noteQueued follows a step, whose rows were on these shards if they have an order.
func (x *exchanges) noteQueued(owners []int) {
	note := func(i int) bool {
		more := i >= 0 && x.progress[i].queued < x.stops[i].Queued
		if more {
			x.progress[i].queued, x.queued = x.progress[i].queued+1, append(x.queued, x.parts[i].Shard)
		}
		return more
	}
	for _, shard := range owners {
		note(x.partOn(shard))
	}
	for i := 0; i < len(x.parts); {
		if !note(i) {
			i++
		}
	}
}

// finish has the parts fire their triggers, and end.
func (x *exchanges) finish() error {
	x.kept = newKeptAnswers(x.run.env.Host, len(x.parts))
	ends := make([]txn.Statement, len(x.parts))
	for i, p := range x.progress {
		if len(p.left) > 0 {
			return sqlerr.New(sqlerr.CodeInternal, "a shard has not had all its steps")
		}
		x.parts[i].Access = p.access
		ends[i] = x.resume(i, "", len(x.parts) > 1)
	}
	err := x.runTogether(ends)
	if err == nil {
		err = x.takeTurns(calls.NewOrder(x.shards(), x.queued, false))
	}
	if err == nil {
		err = x.unshelveNotes()
	}
	x.batch.Statements = x.parts
	x.spareChecks()
	return cmp.Or(err, x.execution.each(&x.kept.notices, nil), x.kept.Free())
}
