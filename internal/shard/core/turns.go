package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A branch queues for a row here before it goes to PostgreSQL. It then takes no new backend while it waits, and
// its snapshot can still move. Turns only order work: PostgreSQL's row locks still decide what is correct.

const (
	// guessLease is the longest that a guessed turn keeps others from the row,
	// and that a guess waits in a queue that does not move.
	guessLease = time.Second
	// briefWait is how long NoWait waits. That outlasts a commit, and giving up wastes the work done on other shards.
	briefWait = 30 * time.Millisecond
	// passes is how many of those sent back from a row's full queue may be on their way to it again. With
	// one, the row would stand idle while that transaction repeats its earlier statements.
	passes = 8
)

// passFor names a turn that stands for a place in a row's queue. Its number is low, so that it is taken before any row.
func passFor(row shardwire.Row, session uint64) shardwire.Row {
	return (row>>32)*passes + shardwire.Row(session%passes) + 1
}

// turn is a row that some branch holds.
type turn struct {
	holder *Branch
	since  time.Duration
	// laden counts the waiters that keep backends meanwhile, here or on other shards.
	laden int
	// urgent are the waiters that others wait for in turn, and jumped says that the holder was one.
	urgent []*Branch
	jumped bool
}

// turns is a branch's part in them.
type turns struct {
	held []shardwire.Row
	// ahead are the guesses that no statement has named yet. They are safe until aheadUntil.
	ahead      []shardwire.Row
	aheadUntil time.Duration
	// single are those that the running Request took for just one statement, and taken counts all that it has dealt with.
	single []shardwire.Row
	taken  int
	// brief are those that it has only until its next write.
	brief []shardwire.Row
	// laden and urgent are as for a turn, and waited says that it has had to wait for one.
	laden, urgent, waited bool
	// contested is the one with the longest queue of those that it waited for.
	contested shardwire.Row
	// hottest is the one with the most heat of those that it has had.
	hottest shardwire.Row
	heat    shardwire.Heat
}

func rowResource(row shardwire.Row) waits.Resource {
	return waits.Resource{Kind: waits.Row, ID: uint64(row)}
}

func (c *Core) waiting(row shardwire.Row) []*waits.Waiter[*Branch] {
	return c.waits.Queue(rowResource(row))
}

func (c *Core) beginTurns(b *Branch) {
	slices.Sort(b.Request.Turns)
	c.putBacklogLast(b)
	b.turns.taken, b.turns.single = 0, b.turns.single[:0]
	c.enter(b, queuing)
}

// putBacklogLast keeps a row that others wait for from being held while its taker goes on to further rows. Otherwise each
// wait would lead to a retry that holds the row longer. The shard judges that, so that all gateways keep one order. See journal/backlogs.md.
func (c *Core) putBacklogLast(b *Branch) {
	r := b.Request
	i := slices.IndexFunc(r.Turns, func(row shardwire.Row) bool { return c.backlog.Has(row, c.now) })
	if i < 0 || r.Flags.Has(shardwire.Guessed) {
		return
	}
	row := r.Turns[i]
	r.Turns, b.Done.Skimmed = slices.Delete(r.Turns, i, i+1), r.Flags.Has(shardwire.Skims)
	if !b.Done.Skimmed {
		r.Turns = append(r.Turns, row)
	}
}

// takeTurns takes the Request's own turns in their global order, then the statements' in the order in which PostgreSQL would lock the rows.
func (c *Core) takeTurns(b *Branch) bool {
	r, own := b.Request, &b.turns
	if b.canceled {
		return c.fail(b, Cancellation())
	}
	// A branch that holds commits back must not wait for their turns.
	for ; own.taken < len(r.Turns)+len(r.Statements) && b.hold == nil; own.taken++ {
		row, ahead := b.turnAt(own.taken)
		switch holder := c.turns[row].holder; {
		case row == 0:
		case holder == nil:
			c.grant(b, row)
		case holder == b && !ahead:
			own.single = without(own.single, row)
			own.ahead = without(own.ahead, row)
		case holder == b:
		case slices.Contains(holder.search.blockers, b):
			c.leaveWait(b) // PostgreSQL has the holder wait for b, which may get the row there at once
		case ahead && r.Flags.Has(shardwire.Guessed) && c.now-max(b.since, c.lastMove(row)) >= guessLease,
			r.Flags.Has(shardwire.Orders) && r.LockTimeout > 0 && c.now-b.since >= r.LockTimeout:
			c.leaveWait(b)
		default:
			return c.queue(b, row, holder)
		}
	}
	if r.Flags.Has(shardwire.Reserves) && r.View.Seen != nil {
		return c.beginReservation(b)
	}
	if len(r.Statements) == 0 && r.Then != shardwire.Commit && r.View.At.Less(r.View.Floor) && len(r.View.Seen) > 0 {
		return c.beginCheck(b)
	}
	return c.beginRun(b)
}

// lastMove returns when a turn last changed hands, or the one that its holder waits for.
func (c *Core) lastMove(row shardwire.Row) time.Duration {
	t := c.turns[row]
	if on := t.holder.wait.On; on.Kind == waits.Row {
		return max(t.since, c.turns[shardwire.Row(on.ID)].since)
	}
	return t.since
}

// turnAt returns the nth turn that the Request needs, and whether it is taken ahead of any statement.
func (b *Branch) turnAt(n int) (shardwire.Row, bool) {
	r := b.Request
	if n < len(r.Turns) {
		return r.Turns[n], true
	}
	return r.Statements[n-len(r.Turns)].Turn(), false
}

// grant gives b the turn that it is trying to take.
func (c *Core) grant(b *Branch, row shardwire.Row) {
	own := &b.turns
	t := c.turns[row]
	t.holder, t.since = b, c.now
	c.turns[row] = t
	own.held = append(own.held, row)
	if heat := c.heat.Take(row, c.now); heat > own.heat {
		own.hottest, own.heat = row, heat
	}
	switch _, ahead := b.turnAt(own.taken); {
	case !ahead:
		own.single = append(own.single, row)
	case b.Request.Flags.Has(shardwire.Guessed):
		own.ahead = append(own.ahead, row)
		own.aheadUntil = c.now + guessLease
		if b.Request.Flags.Has(shardwire.Brief) {
			own.brief = append(own.brief, row)
		}
	}
}

// queue waits for a busy turn, or fails.
func (c *Core) queue(b *Branch, row shardwire.Row, holder *Branch) bool {
	r := b.Request
	if b.wait.On != rowResource(row) {
		if f := c.joinQueue(b, row, holder); f != nil {
			return c.fail(b, f)
		}
	}
	var deadline time.Duration
	if r.LockTimeout > 0 {
		deadline = b.wait.Since + r.LockTimeout
	}
	switch {
	case deadline != 0 && c.now >= deadline:
		return c.fail(b, lockTimeout())
	case c.outOfPatience(b):
		return c.fail(b, stillLocked())
	case b.obstructs():
		return c.fail(b, conflict("it stood in a long queue for a row, and kept a change of schema or a LOCK waiting", row))
	case r.Flags.Has(shardwire.NoWait) && c.now-b.since >= briefWait:
		return c.fail(b, conflict("a row is being changed by a concurrent transaction", row))
	case r.Flags.Has(shardwire.NoWait):
		c.waits.SetAlarm(&b.wait, min(b.since+briefWait, cmp.Or(deadline, b.since+briefWait)))
		return false // it needs no search, since it breaks any cycle by giving up
	case r.Flags.Has(shardwire.Holding) && holder.entry != nil:
		return c.fail(b, heldBack(row))
	case holder.state != queuing && c.now > holder.turns.aheadUntil && slices.Contains(holder.turns.ahead, row):
		c.returnTurn(holder, row)
		c.wake(b)
	default:
		c.search(b)
	}
	c.recall(b, firstSearch, slowestSearch, deadline)
	return false
}

func (c *Core) joinQueue(b *Branch, row shardwire.Row, holder *Branch) *Failure {
	r, t := b.Request, c.turns[row]
	*c.out = append(*c.out, Effect{Kind: Collide, Branch: b, Other: holder, Row: row})
	pass := passFor(row, r.Attempt.Session)
	laden := len(r.Statements) > 0 && (b.txn.open || !r.Flags.Has(shardwire.Starting) && !r.Pays())
	if laden && t.laden >= c.shares.ladenLimit(r) && !slices.Contains(b.turns.held, pass) {
		// One that has read the row cannot outlast another's change to it, so a place in the queue would not help its rerun.
		if slices.ContainsFunc(r.View.Seen, func(seen shardwire.Access) bool { return seen.Row == row }) {
			pass = row
		}
		return conflict("too many transactions that hold other rows are waiting for one", pass)
	}
	c.join(b, rowResource(row))
	if laden {
		t.laden++
		c.turns[row] = t
	}
	b.turns.laden, b.turns.waited = laden, true
	c.Counts.TurnWaits++
	c.backlog.Await(row, c.now)
	// One that holds nothing, or takes its turns in order, seldom closes a cycle.
	b.search = search{next: c.now + firstSearch}
	if laden || len(r.Statements) > 0 && len(b.turns.held) > 0 {
		b.search.next = c.now
	}
	return nil
}

// urge lets b, for which another transaction waits, go ahead in its queue. Otherwise one
// row's backlog would spread to every row that its waiters hold. See journal/overload.md.
func (c *Core) urge(b *Branch) {
	if b.wait.On.Kind != waits.Row || b.turns.urgent {
		return
	}
	row := shardwire.Row(b.wait.On.ID)
	t := c.turns[row]
	t.urgent = append(t.urgent, b)
	c.turns[row] = t
	b.turns.urgent = true
}

// leaveQueue is for leaveWait.
func (c *Core) leaveQueue(b *Branch) {
	row := shardwire.Row(b.wait.On.ID)
	t := c.turns[row]
	if b.turns.laden {
		t.laden--
	}
	if b.turns.urgent {
		t.urgent = slices.DeleteFunc(t.urgent, func(other *Branch) bool { return other == b })
	}
	c.turns[row] = t
	b.turns.laden, b.turns.urgent = false, false
}

// pass gives a turn to the oldest that waits for it or, every other time, to an urgent one.
func (c *Core) pass(row shardwire.Row) {
	queue := c.waiting(row)
	if len(queue) == 0 {
		delete(c.turns, row)
		return
	}
	next, t := queue[0].Owner, c.turns[row]
	if t.jumped = !t.jumped && len(t.urgent) > 0; t.jumped {
		next = slices.MinFunc(t.urgent, func(a, b *Branch) int { return cmp.Compare(a.age, b.age) })
	}
	c.turns[row] = t
	if len(queue) > len(c.waiting(next.turns.contested)) {
		next.turns.contested = row
	}
	c.Counts.TurnWaited += c.now - next.wait.Since
	c.leaveWait(next)
	c.grant(next, row)
	next.turns.taken++
	c.wake(next)
}

func (c *Core) leaveTurns(b *Branch) {
	own := &b.turns
	for _, row := range own.held {
		c.pass(row)
	}
	own.held, own.ahead, own.single, own.brief = own.held[:0], nil, nil, nil
}

// returnTurn gives back a turn whose row b has not locked.
func (c *Core) returnTurn(b *Branch, row shardwire.Row) {
	own := &b.turns
	own.held = without(own.held, row)
	own.ahead = without(own.ahead, row)
	own.single = without(own.single, row)
	own.brief = without(own.brief, row)
	c.pass(row)
}

// endOrder follows a Request that has ended well. From here on PostgreSQL's locks keep the order, and let strangers pass.
func (c *Core) endOrder(b *Branch) {
	if len(b.turns.brief) == 0 || b.Request.Flags.Has(shardwire.Hold) {
		return
	}
	locked := slices.ContainsFunc(b.Request.Statements, func(s shardwire.Statement) bool { return s.MayLockRows() })
	for locked && len(b.turns.brief) > 0 {
		c.returnTurn(b, b.turns.brief[0])
	}
}

// keepsFromTurn reports whether other waits for one of b's turns.
func (b *Branch) keepsFromTurn(other *Branch) bool {
	return other.wait.On.Kind == waits.Row && slices.Contains(b.turns.held, shardwire.Row(other.wait.On.ID))
}

// isAwaited reports whether anyone waits for one of b's turns.
func (c *Core) isAwaited(b *Branch) bool {
	return slices.ContainsFunc(b.turns.held, func(row shardwire.Row) bool { return len(c.waiting(row)) > 0 })
}

func without(rows []shardwire.Row, row shardwire.Row) []shardwire.Row {
	return slices.DeleteFunc(rows, func(other shardwire.Row) bool { return other == row })
}
