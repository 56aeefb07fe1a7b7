// Package commit is the gateway's part in committing one attempt, with no I/O and no clock.
//
// The caller starts a Coordinator, carries out the Actions that each call returns, in order,
// and reports what comes back until Outcome is no longer Pending. Two rules keep commits atomic:
//
//   - The home is told to commit only after every participant has prepared, with a clock no
//     lower than their proposals and the tick.
//   - Once the home has been told, only the home's word aborts a participant. Without it the
//     participants are merely hung up on, and ask the home themselves.
package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Home is the index of the deciding branch. The others, from 1, are the participants.
const Home = 0

// Outcome is what the gateway knows of the attempt.
type Outcome byte

// The outcomes. Only Aborted allows a replay.
const (
	Pending Outcome = iota
	Committed
	Aborted
	Unknown
)

// Verb says what an Action does to its branch.
type Verb byte

const (
	// Request sends a Request with Then and Clock. Report its end with Answered.
	Request Verb = iota
	// Decide sends the Decision and ends the stream.
	Decide
	// HangUp ends the stream.
	HangUp
	// Resolve asks the home with Force. Report the answer, or the lack of one, with Resolved.
	Resolve
	// Certify has the attempt's reads outside the home checked up to Clock. Report success with Certified, and failure with Interrupt.
	Certify
)

// Action is one thing for the caller to do.
type Action struct {
	Verb     Verb
	Branch   int
	Then     shardwire.Then
	Clock    timestamp.Timestamp
	Decision shardwire.Decision
}

type phase byte

const (
	settling phase = iota
	preparing
	certifying
	committing
	resolving
	ended
)

type state byte

const (
	open state = iota
	asked
	prepared
	gone
)

// Coordinator follows one commit. It must not be copied after Start.
type Coordinator struct {
	branches []state
	phase    phase
	clock    timestamp.Timestamp
	ticked   bool
	outcome  Outcome
	// certifications counts those that may still be begun.
	certifications int
	few            [8]state
}

// maxCertifications is how many timestamps a commit tries, if readers keep passing them.
const maxCertifications = 5

// Work describes the attempt to be committed.
type Work struct {
	Branches int
	// Unsettled says that one has reported Unsettled.
	Unsettled bool
	// Certifies says that it is SERIALIZABLE, and has read other shards than the home.
	Certifies bool
}

// Start begins a commit.
func (c *Coordinator) Start(w Work) []Action {
	*c = Coordinator{}
	c.branches = append(c.few[:0], make([]state, w.Branches)...)
	if w.Certifies {
		c.certifications = maxCertifications
	}
	if w.Unsettled && w.Branches > 1 {
		return c.ask(Home, shardwire.Settle)
	}
	return c.advance()
}

// Outcome returns Pending until nothing is left to do.
func (c *Coordinator) Outcome() Outcome { return c.outcome }

// Ticked reports a tick that was asked for after the client's COMMIT arrived.
func (c *Coordinator) Ticked(tick timestamp.Timestamp) []Action {
	c.clock, c.ticked = timestamp.Max(c.clock, tick), true
	return c.advance()
}

// Answered reports the Done of a Request. A stream that ended without one counts as Unknown.
func (c *Coordinator) Answered(branch int, failure shardwire.Failure, at timestamp.Timestamp) []Action {
	if c.branches[branch] != asked {
		return nil
	}
	switch {
	case c.phase == committing && failure == shardwire.Unknown:
		c.branches[Home], c.phase = gone, resolving
		return []Action{{Verb: HangUp}, {Verb: Resolve}}
	case c.phase == committing && failure == shardwire.Behind && c.certifications > 0:
		c.phase, c.branches[Home], c.clock = preparing, open, timestamp.Max(c.clock, at)
	case c.phase == committing:
		return c.decide(shardwire.Decision{Committed: failure == shardwire.None, At: at})
	case failure != shardwire.None:
		c.branches[branch] = open
		return c.Interrupt()
	case c.phase == settling:
		c.branches[branch] = open
	case branch == Home:
		c.branches[Home], c.clock = open, timestamp.Max(c.clock, at)
	default:
		c.branches[branch], c.clock = prepared, timestamp.Max(c.clock, at)
	}
	return c.advance()
}

// Certified reports that all the checks of Certify have passed.
func (c *Coordinator) Certified() []Action {
	if c.phase != certifying {
		return nil
	}
	return c.commit()
}

func (c *Coordinator) commit() []Action {
	c.phase, c.branches[Home] = committing, asked
	return []Action{{Verb: Request, Then: shardwire.Commit, Clock: c.clock}}
}

// Resolved reports the home's answer to Resolve, Undecided if there was none.
func (c *Coordinator) Resolved(r shardwire.Resolution) []Action {
	switch {
	case c.phase != resolving:
		return nil
	case r.Fate == shardwire.Undecided:
		return c.end(Unknown, nil)
	}
	return c.decide(shardwire.Decision{Committed: r.Fate == shardwire.Committed, At: r.At})
}

// Recallable reports whether Interrupt would abort the commit.
func (c *Coordinator) Recallable() bool { return c.phase < committing }

// Interrupt aborts, unless the home has been told to commit.
func (c *Coordinator) Interrupt() []Action {
	if !c.Recallable() {
		return nil
	}
	return c.decide(shardwire.Decision{})
}

func (c *Coordinator) advance() []Action {
	for _, s := range c.branches {
		if s == asked {
			return nil
		}
	}
	switch {
	case c.phase == settling && c.certifications > 0:
		c.phase = preparing
		actions := c.ask(Home, shardwire.Prepare)
		actions[Home].Then = shardwire.Propose
		return actions
	case c.phase == settling && len(c.branches) > 1:
		c.phase = preparing
		return c.ask(Home+1, shardwire.Prepare)
	case c.phase == preparing && c.ticked && c.certifications > 0:
		c.phase = certifying
		c.certifications--
		return []Action{{Verb: Certify, Clock: c.clock}}
	case c.phase <= preparing && c.ticked:
		return c.commit()
	}
	return nil
}

func (c *Coordinator) ask(from int, then shardwire.Then) (actions []Action) {
	for i := from; i < len(c.branches); i++ {
		c.branches[i] = asked
		actions = append(actions, Action{Verb: Request, Branch: i, Then: then})
	}
	return actions
}

func (c *Coordinator) decide(d shardwire.Decision) []Action {
	if d.Committed {
		return c.end(Committed, &d)
	}
	return c.end(Aborted, &shardwire.Decision{})
}

func (c *Coordinator) end(outcome Outcome, d *shardwire.Decision) []Action {
	actions := make([]Action, 0, len(c.branches))
	for i, s := range c.branches {
		if d != nil && i != Home && (s == prepared || s == asked && c.phase == preparing) {
			actions = append(actions, Action{Verb: Decide, Branch: i, Decision: *d})
		} else if s != gone {
			actions = append(actions, Action{Verb: HangUp, Branch: i})
		}
		c.branches[i] = gone
	}
	c.phase, c.outcome = ended, outcome
	return actions
}
