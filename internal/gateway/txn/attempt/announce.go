package attempt

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

var errUnannounced = sqlerr.New(sqlerr.CodeInternal, "a table's lock was not announced before the commit")

// MustAnnounce reports whether Announce has to come before the next wave or the commit or, unless it is nil, before a batch.
func (a *Attempt) MustAnnounce(next *Batch) bool {
	if a.failure != nil || a.commit.begun() {
		return false
	}
	a.announces, a.passes = a.tables.unannounced && a.locksCount(next), a.mustPassLockers(next)
	return a.announces || a.passes
}

func (a *Attempt) locksCount(next *Batch) bool {
	if next == nil {
		return a.tables.count
	}
	// Between two steps of a statement it could wait for a commit that the statement holds back.
	return !next.Statements[0].Joined && next.Runs() && (a.tables.count || next.usesTables())
}

// Announce tells every shard of the attempt's new strong locks, and waits for their earlier holders.
// Before that it moves the snapshot past the earlier lockers of what has been read. Result tells how it went.
func (a *Attempt) Announce() {
	if a.result = nil; a.passes {
		a.goTo(passing)
	} else {
		a.beginAnnouncement()
	}
	a.advance()
}

func (a *Attempt) beginAnnouncement() {
	a.goTo(spreading)
	if slices.ContainsFunc(a.tables.held, heldLock.spreads) {
		locksOut := slices.ContainsFunc(a.tables.held, func(l heldLock) bool { return l.spreads() && !l.nominal })
		for _, s := range a.streams {
			if s.busy() && (s.branch || locksOut) { // a cursor may have the table, on a backend of its own
				a.await(s.call)
			}
		}
	}
}

// spreads reports whether the other shards have yet to take l. That makes their readers wait, and tells them of the commit.
func (l heldLock) spreads() bool {
	return (l.local || l.nominal) && l.unannounced() && l.Mode == shardwire.AccessExclusive
}

func (a *Attempt) spreadLocks() error {
	a.goTo(announcing)
	locks := a.tables.list(heldLock.spreads)
	if a.lost != nil || locks == nil {
		return a.lost
	}
	statements, shards := []shardwire.Statement{lockStatement(locks)}, a.env.Shards()
	for shard := 0; shard < shards && a.stage == announcing; shard++ {
		s, err := a.ensureBranch(shard, false)
		if err != nil {
			return err
		}
		c := &Call{stream: s, shard: shard, changes: true}
		c.request = shardwire.Request{Statements: statements, Shards: shards, View: a.plainView(s), TableLocks: a.tables.nominal()}
		for _, l := range c.request.TableLocks {
			c.request.Turns = append(c.request.Turns, l.Turn())
		}
		// The lock gives a backend its xid, after which it can import no snapshot.
		if at := a.Pinned(); s.kind == unbegun && a.level == RepeatableRead && !at.IsZero() {
			c.request.View = shardwire.View{Mode: shardwire.Exact, At: at}
		}
		a.addSavepoints(c)
		a.await(c)
		a.send(c)
	}
	return nil
}

func lockStatement(locks []shardwire.TableLock) shardwire.Statement {
	access := shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind, Care: shardwire.Traceless, Code: shardwire.NoCode, Mode: shardwire.AccessExclusive, Keys: shardwire.Keys{All: true}}
	var tables []string
	for _, l := range locks {
		access.Locks.Add(shardwire.Table(l.Table))
		tables = append(tables, strconv.FormatUint(uint64(l.Table), 10))
	}
	return shardwire.Statement{
		SQL:    "SELECT sluice.spread_locks('{" + strings.Join(tables, ",") + "}', $1)",
		Effect: shardwire.Writes, Options: shardwire.Privileged, Access: access,
	}
}

// announceLocks comes once the locks have been granted. The answers have raised the clock past every use that they did not hold up.
func (a *Attempt) announceLocks() error {
	a.goTo(announced)
	locks, at, shards := a.tables.list(heldLock.unannounced), a.env.Clock().Next(), a.env.Shards()
	for i := range locks {
		locks[i].At = at
	}
	for shard := 0; shard < shards && a.stage == announced; shard++ {
		s, err := a.openStream(shard, false, false)
		if err != nil {
			return err
		}
		a.errand(s, shardwire.Request{TableLocks: locks, Clock: at, Shards: shards, Then: shardwire.Release})
	}
	return nil
}

func (a *Attempt) endAnnouncement() {
	for _, l := range a.awaited[0].request.TableLocks {
		a.tables.announced(l)
	}
	a.tables.unannounced = false
	a.goTo(free)
}

// learnHolders applies the lock rule to an errand that has spread or announced locks. A later snapshot shows their holders anyway.
func (a *Attempt) learnHolders(c *Call, done *shardwire.Done) {
	if locks := c.changes || c.request.Announces(); locks && a.level == RepeatableRead && !a.view.at.IsZero() {
		a.view.floor = timestamp.Max(a.view.floor, done.Floor)
	}
}
