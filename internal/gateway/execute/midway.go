package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement's notes of keys are usually taken at its end. One that its code calls for may look a row up by
// an entry that is still only noted, or take those notes with its own. So they are dealt with first.

// midwayNotes follows a calling batch's notes.
type midwayNotes struct {
	// noted are the shards that have ever reported any, and shelved those that may have notes of foreign keys set aside.
	noted, shelved []int
	// undone says that a rollback may have brought notes back.
	undone bool
	// due says that an AFTER statement trigger has begun, before which PostgreSQL has checked the keys.
	due bool
}

// handOverNotes comes before q runs for a call of part i.
func (c *calling) handOverNotes(i int, q *plan.Query) error {
	r := c.run
	// A deferred trigger's write must follow the checks that were queued before it.
	followsChecks := c.parts[0].Access.Waits&shardwire.Settles != 0 && q.Modifies && r.env.Catalog.DefersKeys(q.Reached)
	followsChecks = followsChecks || c.notes.due && !r.keyWrites.relocating && r.env.Catalog.Crosses(c.writes, q.Access.Writes.With(q.CodeWrites))
	if !followsChecks && !q.ChangesGlobalKeys && (!c.mayHaveWritten(q, false) || c.missesNotes(q)) {
		return nil
	}
	// A row may refer to one that the statement has yet to write.
	stop := c.stops[i]
	return c.takeNotes(!stop.Written && !stop.Ended && (stop.InTrigger || r.writesRows()))
}

// takeNotes deals with the parts' notes so far. Early leaves those of foreign keys for later.
func (c *calling) takeNotes(early bool) error {
	r := c.run
	var shards []int
	for n, stop := range c.stops {
		if stop.Noted || c.notes.undone {
			shards, stop.Noted = append(shards, c.parts[n].Shard), false
		}
	}
	if c.notes.undone = false; shards == nil {
		return nil
	}
	if r.keyWrites.relocating {
		return sqlerr.Unsupported("Insert the new row and delete the old one, in one transaction.",
			"while rows move to another shard, their triggers cannot use their table, or a key across shards")
	}
	unnest, err := r.env.nesting.Nest(false)
	if err != nil {
		return err
	}
	defer unnest()
	if early {
		c.notes.shelved = slices.Compact(slices.Sorted(slices.Values(append(c.notes.shelved, shards...))))
		if err := c.moveNotes(shards, false); err != nil {
			return err
		}
	}
	// The statement's own checker may be in the middle of an action, whose triggers these are.
	side := &Run{x: r.x, session: r.session, env: r.env, times: c.batch.Times}
	side.env.txn, side.env.depth = callingTxn{c.transaction, side}, r.env.depth+1
	side.keyWrites = side.newKeyWrites()
	side.keyWrites.shards, side.keyWrites.deferring = shards, r.keyWrites.deferring
	side.keyWrites.target, side.keyWrites.firings = r.keyWrites.target, r.keyWrites.firings
	side.keyWrites.checker.TakeOver(&r.keyWrites.checker)
	if err := side.updateEntries(); err != nil {
		return err
	}
	r.keyWrites.byCode.Add(side.keyWrites.byCode)
	return c.kept.notices.add(side.keyWrites.checker.Notices)
}

// missesNotes reports whether the statement is an upsert or a move whose triggers fire away from their rows' shards,
// and q uses neither an entry nor a row that may yet be moved or acted on.
func (c *calling) missesNotes(q *plan.Query) bool {
	w, cat := c.run.keyWrites, c.run.env.Catalog
	target := cat.RelationByOID(w.target)
	if own := c.run.query(); target == nil || w.misplaced == nil && (!w.relocating || own == nil || own.WritesInWith) {
		return false
	}
	unsettled := cat.ActedOnFrom(target)
	for _, r := range cat.Relations() {
		if r != target && c.parts[0].Access.Rekeys.Meets(cat.Roots(r.OID)) {
			unsettled = append(unsettled, cat.ActedOnFrom(r)[1:]...)
		}
	}
	return !slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		used := cat.RelationByOID(oid)
		return used == nil || used.GlobalKeys != nil || slices.Contains(unsettled, used)
	})
}

// spareChecks follows the batch. Its shards have told whether they have notes, so the others need not be asked.
func (c *calling) spareChecks() {
	w := c.run.keyWrites
	w.shards = slices.DeleteFunc(w.shards, func(shard int) bool {
		told := false
		for _, part := range c.batch.Statements {
			if part.Shard == shard {
				told = part.MayCall()
			}
		}
		return told && !slices.Contains(c.notes.noted, shard)
	})
}

func (c *calling) unshelveNotes() error {
	shards := c.notes.shelved
	if c.notes.shelved = nil; shards == nil {
		return nil
	}
	return c.moveNotes(shards, true)
}

func (c *calling) moveNotes(shards []int, back bool) error {
	b := c.batch
	b.Statements, b.Later, b.Schema = globalkey.Shelve(shards, c.run.env.depth+1, back), nil, 0
	_, err := c.run.env.exchange(b)
	return err
}

// query returns the statement of a batch that has only one, or nil if that is COPY or the gateway's own.
func (r *Run) query() *plan.Query {
	if len(r.jobs) == 0 {
		return nil
	}
	p := r.jobs[0].statement.Plan
	if explained, ok := p.Statement.(*plan.Explain); ok {
		p = explained.Plan
	}
	q, _ := p.Statement.(*plan.Query)
	return q
}

// writesRows reports whether that statement may fire triggers by itself, and not only through its functions.
func (r *Run) writesRows() bool {
	q := r.query()
	return q == nil || q.WritesInWith || !slices.Contains([]string{"SELECT", "CALL", "DO"}, q.Command)
}

// rowOrder returns the shard of each row, unless the shards may as well fire their triggers one after another.
func (r *Run) rowOrder() []int {
	if !r.ordersRows() {
		return nil
	}
	return r.owners
}

func (r *Run) ordersRows() bool {
	if len(r.jobs) == 0 {
		return false
	}
	cat, reached := r.env.Catalog, r.jobs[0].statement.Plan.Reached()
	atHome := r.keyWrites != nil && r.keyWrites.misplaced == nil
	return cat.NotifiesRowByRow(reached) || cat.CallsRowByRow(reached) && (!atHome || cat.CallsAtHome(reached))
}

func (r *Run) callsSteadily() bool {
	q := r.query()
	return q != nil && q.CallsSteadily
}
