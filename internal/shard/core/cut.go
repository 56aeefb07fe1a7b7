package core

import (
	"cmp"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// A cut is a position in the WAL that follows all of the shard's decisions and votes up to a timestamp, and precedes all
// later commits. So the cuts of all shards at one timestamp hold its snapshot, although no shard has waited for another.
const (
	// CutPatience is how long later commits wait for CutPassed, and then for an earlier commit that a gate stops.
	CutPatience = 200 * time.Millisecond
	// flushPatience is how long they wait for earlier commits that are being written. Their own would take as long.
	flushPatience = 2 * time.Second
)

// CutState is how far a cut has come.
type CutState byte

const (
	// NoCut says that a later commit may have been let go.
	NoCut CutState = iota
	// CutPending waits for CutPassed, or for earlier commits.
	CutPending
	// CutReady says that the end of the WAL is the cut.
	CutReady
)

type cut struct {
	// at is zero if none has been announced.
	at timestamp.Timestamp
	// passedAt is the time of CutPassed, and until that at which the cut lapses. Either is zero before it is known.
	passedAt, until time.Duration
}

func (c cut) holds(now time.Duration) bool { return !c.at.IsZero() && (c.until == 0 || now < c.until) }

// Cut returns the state of the cut at a timestamp. The caller ends it once it has read the position, or meets NoCut.
func (c *Core) Cut(at timestamp.Timestamp, now time.Duration) CutState {
	if at != c.cut.at || !c.cut.holds(now) {
		return NoCut
	}
	if c.cut.passedAt == 0 {
		return CutPending
	}
	state := CutReady
	for _, e := range c.Ledger.Pending() {
		switch {
		case !decidesBy(e, at):
		case e.State != commit.Landing && now >= c.cut.passedAt+CutPatience:
			return NoCut
		default:
			state = CutPending
		}
	}
	return state
}

// decidesBy reports whether e is a decision that may belong before the cut. Of a participant the prepare is enough.
func decidesBy(e *commit.Entry, at timestamp.Timestamp) bool { return !e.Participant && e.Blocks(at) }

func (c *Core) announceCut(at timestamp.Timestamp) {
	c.endCut(c.cut.at)
	if c.Ledger.Clock().Less(at) {
		c.cut.at = at
	}
}

// passCut sees to it that nothing more is decided, or votes, up to the cut's timestamp.
func (c *Core) passCut(at timestamp.Timestamp) {
	if c.Cut(at, c.now) == NoCut {
		return
	}
	c.cut.passedAt, c.cut.until = c.now, c.now+flushPatience
	c.Ledger.Observe(at)
	for _, e := range c.Ledger.Pending() {
		if e.State == commit.Proposed && decidesBy(e, at) {
			c.push(c.committing[e])
		}
	}
}

func (c *Core) endCut(at timestamp.Timestamp) {
	if at == c.cut.at {
		c.cut = cut{}
		c.wakeAll(gateResource)
	}
}

// awaitCut makes b's commit wait if it is later than a cut that has yet to be read, and reports whether it does.
func (c *Core) awaitCut(b *Branch) bool {
	if !c.cut.holds(c.now) || !c.cut.at.Less(b.entry.At) {
		return false
	}
	c.cut.until = cmp.Or(c.cut.until, c.now+CutPatience)
	c.join(b, gateResource)
	c.waits.SetAlarm(&b.wait, c.cut.until)
	return true
}
