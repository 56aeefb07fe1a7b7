// Package core decides everything that a shard's primary does for gateways during one term. It does no I/O,
// reads no clock and never blocks: the caller reports each Event to Step, and carries out the Effects in order.
//
// Each stream is a Branch, which is in one state at a time. A Request takes its turns (turns.go), waits for the
// commits that it must see and for a backend (statements.go, backends.go), and runs as one or more Jobs. The branch then
// stays open, or commits as the home, or prepares (finish.go). Package commit says what each statement sees.
// Every wait is in one table, and has an alarm.
//
// Commits are visible in PostgreSQL before they are durable. So every row, error, vote and resolution leaves
// through the outbox (outbox.go), once all that it could reveal is durable, a standby has
// confirmed the term far enough (proof.go), and while the lease holds.
//
// A commit is never interrupted. If its result is unknown the term ends.
package core

import (
	"time"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/heat"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/wal"
)

// Config is what a Core needs for its term.
type Config struct {
	Term uint64
	// Schema is the schema version at the term's start.
	Schema uint64
	Layout Layout
	// HasSequences says that statements draw from sequences here. Other shards get values that are durable already.
	HasSequences bool
	// Backends is how many may run clients' statements.
	Backends int
	// Leased reports that no later term can have begun. It must be cheap.
	Leased func() bool
	// AskRound returns the first confirming round that begins after the call. It must not block.
	AskRound func() confirm.Round
}

// Core is the state of one term. Its caller serialises all calls, and those of its Ledger.
type Core struct {
	Ledger *commit.Ledger
	Counts Counts

	config Config
	now    time.Duration
	out    *Effects
	// ready are the branches that can go on before Step returns.
	ready []*Branch

	waits      waits.Table[*Branch]
	turns      map[shardwire.Row]turn
	heat       heat.Gauge
	backlog    heat.Backlog
	shares     shares
	prepared   preparedShares
	committing map[*commit.Entry]*Branch
	// keepers has the branches with sessions' advisory locks.
	keepers  map[txid.Key]*Branch
	branches int
	// retrying counts the Requests that were parked for rows, and are trying again.
	retrying int
	searches uint64

	// durable is how far the WAL is durable.
	durable wal.LSN
	// coverage says how far the term is known to have lasted.
	coverage confirm.Coverage
	epochs   epochs
	// pausedUntil holds all commits back.
	pausedUntil time.Duration
	split       splitting

	schema uint64
	// changes are the latest commits that changed it, and remembered the version before the first of them.
	changes    []schemaChange
	remembered uint64
	// codeChanged is the version that the last commit with ChangesCode gave.
	codeChanged uint64
	// changing counts the open branches that change the schema, and landing those whose commit may be visible already.
	changing, landing int
	// signUntil is the end of the last signingSpan.
	signUntil time.Duration
	// excluding has the branches that may have locked a table against readers.
	excluding    map[*Branch]struct{}
	hidden       hiddenLocks
	reservations reservations
}

// New returns the Core of a term that starts with the given ledger.
func New(config Config, ledger *commit.Ledger) *Core {
	return &Core{
		Ledger: ledger, config: config, coverage: confirm.NewCoverage(config.AskRound),
		schema: config.Schema, remembered: config.Schema, shares: newShares(config.Backends), split: splitting{Layout: config.Layout},
		turns: map[shardwire.Row]turn{}, committing: map[*commit.Entry]*Branch{}, keepers: map[txid.Key]*Branch{},
		excluding: map[*Branch]struct{}{}, prepared: preparedShares{byHome: map[uint32]int{}},
	}
}

// Step applies an event, and appends what must be done about it to out. Time never goes back.
func (c *Core) Step(now time.Duration, e *Event, out *Effects) {
	c.now, c.out = now, out
	switch b := e.Branch; {
	case e.Kind == Tick:
		for w := c.waits.Due(now); w != nil; w = c.waits.Due(now) {
			c.ring(w.Owner)
		}
	case e.Kind == Durable:
		c.raiseDurable(e.LSN)
	case e.Kind == Confirmed:
		c.raiseConfirmed(e.Round)
	case e.Kind == Paused:
		c.pause(e.Until)
	case e.Kind == Swept:
		c.swept(e.Split.Mark)
	case b.state != ended:
		c.apply(b, e)
		c.noteStay(b)
	}
	for i := 0; i < len(c.ready); i++ {
		b := c.ready[i]
		b.woken = false
		c.advance(b)
	}
	clear(c.ready)
	c.ready = c.ready[:0]
	c.openEpoch()
}

// Deadline returns when the next Tick is due, if one is.
func (c *Core) Deadline() (time.Duration, bool) { return c.waits.Next() }

func (c *Core) apply(b *Branch, e *Event) {
	switch e.Kind {
	case Requested:
		c.accept(b, e.Request)
	case Canceled:
		c.stop(b, false)
	case HungUp:
		c.stop(b, true)
	case Receipted:
		b.receipted = true
		c.wake(b)
	case Decided:
		c.decided(b, e.Decision)
	case Probed:
		c.probed(b, e.Probe, e.Via)
	case Bound:
		c.bound(b)
	case Produced:
		c.produced(b)
	case Ran:
		c.ran(b)
	case Inspected:
		c.inspected(b, e.Inspection)
	case Examined:
		c.examined(b, e.Cleared)
	case Answered:
		c.answered(b, e.Resolution)
	case Recovered:
		c.recover(b, e.GID, e.Xid)
	case Sealed:
		c.seal(b, e.Split.Layout)
	case Queried:
		c.query(b, e.Resolve)
	}
}

// advance takes b through its states until it has to wait. Each step reports whether b is in a new one.
func (c *Core) advance(b *Branch) {
	for c.step(b) {
	}
	c.noteStay(b)
}

func (c *Core) step(b *Branch) bool {
	switch b.state {
	case idle:
		return c.rest(b)
	case queuing:
		return c.takeTurns(b)
	case reserving:
		return c.reserve(b)
	case looking:
		return c.look(b)
	case checking:
		return c.check(b)
	case announcing:
		return c.announce(b)
	case running:
		c.passRows(b)
	case parked:
		return c.park(b)
	case finishing:
		return c.finish(b)
	case delivering:
		return c.deliver(b)
	case deciding:
		return c.decide(b)
	case landing:
		return c.land(b)
	case answering:
		return c.answer(b)
	case prepared:
		return c.awaitDecision(b)
	case resolving:
		return c.resolve(b)
	}
	return false
}

// ring handles b's alarm. A state that waits looks at the time itself.
func (c *Core) ring(b *Branch) {
	if b.state == running && !b.outbox.rows {
		c.watch(b)
	} else {
		c.wake(b)
	}
}

// wake has b's state looked at again. It keeps its place in any queue.
func (c *Core) wake(b *Branch) {
	if !b.woken {
		b.woken = true
		c.ready = append(c.ready, b)
	}
}

func (c *Core) wakeAll(on waits.Resource) {
	for _, w := range c.waits.Queue(on) {
		c.wake(w.Owner)
	}
}

// join makes b wait for a resource, unless it does already, and reports whether the wait is new.
func (c *Core) join(b *Branch, on waits.Resource) bool {
	if b.wait.On == on {
		return false
	}
	c.waits.Leave(&b.wait)
	c.waits.Join(&b.wait, on, b.age, c.now)
	return true
}

// enter puts b in a state, with no wait and no alarm. It returns true, for a step to return.
func (c *Core) enter(b *Branch, s state) bool {
	c.leaveWait(b)
	c.waits.ClearAlarm(&b.wait)
	b.state, b.since = s, c.now
	return true
}

func (c *Core) leaveWait(b *Branch) {
	if b.wait.On.Kind == waits.Row {
		c.leaveQueue(b)
	}
	c.waits.Leave(&b.wait)
}

// recall sets b's alarm for a next look at a wait: soon at first, less often as it lasts, and by the deadline unless that is zero.
func (c *Core) recall(b *Branch, first, most, deadline time.Duration) {
	at := c.now + min(max((c.now-b.since)/2, first), most)
	if deadline != 0 {
		at = min(at, deadline)
	}
	c.waits.SetAlarm(&b.wait, at)
}

func (c *Core) emit(kind EffectKind, b *Branch) {
	*c.out = append(*c.out, Effect{Kind: kind, Branch: b})
}

func (c *Core) endTerm(cause error) { *c.out = append(*c.out, Effect{Kind: EndTerm, Cause: cause}) }
