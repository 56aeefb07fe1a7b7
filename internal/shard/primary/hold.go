package primary

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// holdLimit is the longest that a statement may hold a commit back. It is below commitPatience, so that those who wait for the commit do not fail.
const holdLimit = 3 * time.Second

// hold is a branch's part in giving a READ COMMITTED statement one snapshot on several shards.
type hold struct {
	state holdState
	gate  *commit.Gate
	// lasting keeps the gate closed from one request to the next.
	lasting bool
}

type holdState byte

const (
	notHolding holdState = iota
	// holding has closed its gate.
	holding
	// holdingBound has seen the statement's BindComplete. From here on, a
	// backend with an xmin has taken the statement's snapshot.
	holdingBound
	// holdLapsed had to open its gate before the snapshot was known to be taken.
	holdLapsed
)

func (b *branch) closeGate(r *shardwire.Request) {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	b.openGate()
	lasting := r.Flags&shardwire.Lasting != 0
	b.hold, b.holding, b.spanning = hold{holding, b.t.ledger.Hold(keysOf(r)), lasting}, !lasting, lasting
}

// continueHold begins a request under a lasting hold.
func (b *branch) continueHold(r *shardwire.Request) {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	ends := r.Flags&shardwire.EndsHold != 0
	b.spanning, b.hold.lasting = !ends, !ends
	switch {
	case len(r.Statements) > 0:
		b.holding = ends
	case ends:
		b.openGate()
	case b.hold.gate != nil:
		b.t.ledger.Admit(b.hold.gate, r.Snapshot)
		b.t.wakeDecided()
	}
}

// dropHold follows the request for which commits were held, however that went.
func (b *branch) dropHold() {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	b.openGate()
	b.holding = false
}

// openGate ends the hold, if there is one. It and the functions below need t.mu.
func (b *branch) openGate() {
	if b.hold.gate != nil && b.t.ledger.Open(b.hold.gate) {
		b.t.wakeDecided()
	}
	b.hold = hold{}
}

// awaitHeld brings the shard to exactly the state at the request's snapshot, on the given keys.
func (b *branch) awaitHeld(r *shardwire.Request, keys shardwire.Keys) *failure {
	if b.hold.state == holdLapsed {
		return b.endHold()
	}
	b.t.ledger.Admit(b.hold.gate, r.Snapshot)
	b.t.wakeDecided()
	return b.followAll(func() *commit.Entry { return b.t.ledger.Blocker(r.Snapshot, keys) })
}

// limitHold opens a gate that has kept a commit waiting too long.
func (b *branch) limitHold(now time.Time) {
	if gate := b.hold.gate; gate != nil && slices.ContainsFunc(b.t.ledger.Pending(), func(e *commit.Entry) bool {
		return e.State == commit.Decided && gate.Stops(e) && now.Sub(b.t.committing[e].entered) > holdLimit
	}) {
		b.openGate()
		b.hold.state = holdLapsed
	}
}

// endHold is for when the statement has surely taken its snapshot. It fails if that may have been too late.
func (b *branch) endHold() *failure {
	lapsed := b.hold.state == holdLapsed || b.waits.gaveWay
	if !b.hold.lasting {
		b.openGate()
	}
	if lapsed {
		return fail(shardwire.Conflict, "the statement could not take one snapshot on all its shards in time")
	}
	return nil
}

// giveWay ends a wait for a lock whose holder may be unable to commit until the wait has ended.
func (b *branch) giveWay() {
	if b.request.Flags&shardwire.Lasting != 0 && b.waits.blockers != nil {
		b.waits.gaveWay = true
		b.interrupt()
	}
}

func (t *term) wakeDecided() {
	for e, b := range t.committing {
		if e.State == commit.Decided {
			b.signal()
		}
	}
}
