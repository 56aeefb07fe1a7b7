package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// anchor follows a REPEATABLE READ transaction that starts with LOCK TABLE, and so must see all that was
// committed before it got the locks. A backend that holds ACCESS EXCLUSIVE has an xid, and can import no
// snapshot. So the branches take their own, together, while commits are held back, and then keep it.
type anchor byte

const (
	noAnchor anchor = iota
	// locking has sent only locks.
	locking
	// anchoring is taking the snapshot. No savepoint helps if that fails, since some branches may have it and others not.
	anchoring
)

// Changing a setting takes a query, and so a snapshot.
var errSettingsBetweenLocks = sqlerr.Unsupported("Change settings before the first LOCK or after the last.",
	"at REPEATABLE READ, settings cannot change between the LOCK statements that begin a transaction")

// readEverything proves nothing of what it reads.
var readEverything = []shardwire.Statement{{SQL: "SELECT", Access: shardwire.Access{Care: shardwire.Traceless, Code: shardwire.NoCode}}}

func (a *Attempt) holdForAnchor() {
	a.view.anchor, a.fragileSince = anchoring, a.env.Now()
	a.beginHolds(anchorHeld)
	a.askLockers(shardwire.Request{Statements: readEverything, Flags: shardwire.Hold})
}

func (a *Attempt) takeAnchor() {
	if a.holds.spoilt {
		a.holdForAnchor()
		return
	}
	a.view.at = timestamp.Max(a.tick, a.env.Clock())
	a.goTo(anchored)
	a.askLockers(shardwire.Request{Statements: readEverything, View: shardwire.View{Mode: shardwire.Exact, At: a.view.at}})
}

func (a *Attempt) askLockers(r shardwire.Request) {
	for _, s := range slices.Clone(a.streams) {
		if s.kind == native && a.stage != free {
			a.errand(s, r)
		}
	}
}

func (a *Attempt) endAnchor() {
	for _, s := range a.streams {
		if s.kind == native {
			s.kind, s.base = imported, a.view.at
		}
	}
	a.view.anchor, a.view.late = noAnchor, false
	a.goTo(clearing)
}
