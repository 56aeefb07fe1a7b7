package ddl

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// In PostgreSQL a transaction that has a table may go on using it while DDL waits. Here it may have the table
// on one shard and come to another later. So DDL waits on one shard at a time, and holds the table on no other meanwhile.
// Steady traffic always has the table somewhere, so then it insists: it waits on all at once, and wins any deadlock. See journal/ddl-locks.md.

const (
	// lockPatience is how long DDL keeps a table on some shards while it waits for it on others.
	lockPatience = 50 * time.Millisecond
	// DDL lets go for at most politeRounds waits, and only if at most politeShards are busy.
	politeRounds, politeShards = 3, 8
)

// politeness follows a statement's waits on single shards.
type politeness struct{ rounds, next int }

// allows reports whether to let go of all shards, and wait on the first of those that are busy.
// If that is not past the last one, new holders have come in meanwhile, and would again.
func (p *politeness) allows(busy []int) bool {
	if len(busy) == 0 || len(busy) > politeShards || p.rounds == politeRounds || busy[0] < p.next {
		return false
	}
	p.rounds, p.next = p.rounds+1, busy[0]+1
	return true
}

var (
	savepoint = sql("SAVEPOINT sluice_ddl")
	rollBack  = sql("ROLLBACK TO sluice_ddl")
	release   = sql("RELEASE sluice_ddl")
)

// tableLock is an element of what sluice.take_locks takes.
type tableLock struct{ Name, Mode string }

// mayLockElsewhere reports whether the statement could need tables that are in use on the other shards.
func (c *change) mayLockElsewhere() bool {
	// PostgreSQL lets a transaction use a new enum's values only if no savepoint came between.
	enum := c.Tree.GetCreateEnumStmt() != nil || c.Tree.GetAlterEnumStmt() != nil
	return !enum && c.stage != rehearsing && c.before.Shards > 1 && slices.ContainsFunc(c.before.Relations(), (*catalog.Relation).Spread)
}

// savepoints says which shards have one that is still to be released. That can wait for their next round trip.
type savepoints byte

const (
	onNone savepoints = iota
	onFirstOnly
	onAll
)

// runFirst runs a statement's part on shard 0, and returns once the tables that it locked there are locked on all shards.
// It may take two runs. Study gets the replies of each, and returns the transaction's strong locks.
func (c *change) runFirst(statements []shardwire.Statement, study func([][]reply) (string, error)) (savepoints, error) {
	if c.hurried.IsZero() { // a move gives way, and comes again
		c.Txn.Precede()
	}
	var opening []shardwire.Statement
	saves, hadLocks := c.mayLockElsewhere(), c.locked || !c.Alone
	if hadLocks {
		opening = append(opening, privileged("strong_locks"))
	}
	if saves {
		opening = append(opening, savepoint)
	}
	replies, err := c.lockThen(slices.Concat(opening, statements)...)
	if err != nil {
		return onNone, err
	}
	had := "[]"
	if hadLocks {
		had = replies[0][0].value()
	}
	has, err := study(replies[len(opening):])
	if err != nil {
		return onNone, err
	}
	locks, err := c.newLocks(had, has)
	if err != nil || !saves {
		return onNone, err
	}
	// Each shard computes at its own moment, so what they read must not change from before shard 0 begins.
	sources := c.fillSources()
	for _, r := range sources {
		locks, c.took = append(locks, tableLock{Name: r.QualifiedName(), Mode: "ShareLock"}), append(c.took, Lock{OID: r.OID, Mode: "ShareLock"})
	}
	if locks == nil {
		return onFirstOnly, nil
	}
	busy := first
	if sources == nil {
		busy, err = c.tryLocks(c.others(), asJSON(locks), savepoint)
	} else {
		err = c.do(c.others(), savepoint)
	}
	if err != nil {
		return onAll, err
	}
	if undone, err := c.awaitLocks(busy, asJSON(locks)); err != nil || !undone {
		return onAll, err
	}
	if replies, err = c.send(first, statements...); err == nil {
		_, err = study(replies)
	}
	return onAll, err
}

// newLocks notes the locks that a statement added. It returns, for sluice.take_locks, those on tables that have rows on other shards.
func (c *change) newLocks(before, after string) ([]tableLock, error) {
	var had, has []Lock
	if err := errors.Join(json.Unmarshal([]byte(before), &had), json.Unmarshal([]byte(after), &has)); err != nil {
		return nil, err
	}
	c.holds = has
	old := make(map[Lock]bool, len(had))
	for _, l := range had {
		old[l] = true
	}
	var added []tableLock
	for _, l := range has {
		r := c.before.RelationByOID(l.OID)
		if r == nil || old[l] {
			continue
		}
		c.took = append(c.took, l)
		if r.Spread() {
			added = append(added, tableLock{Name: r.QualifiedName(), Mode: l.Mode})
		}
	}
	return added, nil
}

// tryLocks returns the shards that did not give the locks in time. Other statements may go before.
func (c *change) tryLocks(shards []int, locks string, before ...shardwire.Statement) (busy []int, err error) {
	replies, err := c.send(shards, append(before, privileged("take_locks", locks, lockPatience.String()))...)
	if err != nil {
		return nil, err
	}
	for i, r := range replies[len(before)] {
		if r.value() != "t" {
			busy = append(busy, shards[i])
		}
	}
	return busy, nil
}

// awaitLocks gets the locks on all shards, and reports whether it has undone all since the savepoint for that.
func (c *change) awaitLocks(busy []int, locks string) (undone bool, err error) {
	wait := privileged("take_locks", locks, "")
	for polite := new(politeness); polite.allows(busy); undone = true {
		if err := c.do(c.all(), rollBack); err != nil {
			return true, err
		}
		if err := c.do(busy[:1], wait); err != nil {
			return true, err
		}
		if busy, err = c.tryLocks(c.all(), locks); err != nil {
			return true, err
		}
	}
	return undone, c.do(busy, wait)
}

// lockAhead keeps all others from those of some tables that are still there. A statement that follows then has to run only once.
func (c *change) lockAhead(tables []*catalog.Relation) error {
	locks := []tableLock{}
	for _, known := range tables {
		if r := c.before.RelationByOID(known.OID); r != nil {
			const mode = "AccessExclusiveLock"
			locks, c.took = append(locks, tableLock{Name: r.QualifiedName(), Mode: mode}), append(c.took, Lock{OID: r.OID, Mode: mode})
		}
	}
	busy, err := c.tryLocks(c.all(), asJSON(locks), savepoint)
	if err == nil {
		_, err = c.awaitLocks(busy, asJSON(locks))
	}
	if err != nil {
		return err
	}
	return c.do(c.all(), release)
}

// hasRights reports whether the transaction may keep the schema locked.
func (c *change) hasRights(throughCode bool) (bool, error) {
	if c.locked || c.before.Changed {
		return true, nil
	}
	flag := "false"
	if throughCode {
		flag = "true"
	}
	r, err := c.ask(privileged("has_ddl_right", flag))
	return r.value() == "t", err
}

// runWithoutRights gives a role that has no right to DDL the answer to its statement, and leaves it no lock.
func (c *change) runWithoutRights(k kind) error {
	replies, err := c.send(first, savepoint, privileged("begin_change", string(k), ""), c.own(), rollBack, release)
	if err != nil {
		return err
	}
	// It owns nothing, so there was nothing to drop. Of a role it can alter only its own password, which nothing reads before the commit.
	if c.postponed = c.Tree.GetAlterRoleStmt() != nil; c.postponed || c.Tree.GetDropStmt() != nil {
		c.messages, c.tag = append(c.messages, replies[2][0].messages...), replies[2][0].tag
		return nil
	}
	return sqlerr.Unsupported("Run it by itself, outside a transaction block.", "a role with no right to change the schema cannot keep it locked")
}
