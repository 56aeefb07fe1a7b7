package lockrule

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// scenario is one row of the table. The holder takes its locks, adds an order and commits. The locker takes its own, and counts the orders.
type scenario struct {
	holder, locker *action
	variant
}

type variant struct {
	level   level
	opening opening
	order   order
	later   later
}

type level string

const (
	readCommitted  level = "READ COMMITTED"
	repeatableRead level = "REPEATABLE READ"
)

// opening is what the locker does while the holder is open, and before its own lock.
type opening string

const (
	locksFirst opening = ""
	// readsOther takes a snapshot that can move, and readsOrders one that cannot.
	readsOther  opening = "SELECT count(*) FROM untouched"
	readsOrders opening = countOrders
)

// order says when the holder commits, unless the locker has to wait for it.
type order string

const (
	beforeLock order = "before the lock"
	afterLock  order = "after the lock"
	afterAll   order = "last"
)

// later says how the locker counts.
type later string

const (
	inBatch       later = "in the lock's batch"
	inTransaction later = "in its transaction"
	inWrite       later = "in a write"
	afterCommit   later = "in its next transaction"
	afterRollback later = "after a rollback"
)

// moment is a point of a scenario at which a primary can fail.
type moment string

const (
	whileHeld    moment = "while the holder has its lock"
	atLock       moment = "just before the locker's lock"
	beforeCommit moment = "just before the holder's commit"
)

const (
	countOrders     = "SELECT count(*) FROM orders WHERE k = @e"
	restart         = "40001"
	lostSessionLock = "55000"
)

func (s scenario) String() string {
	return fmt.Sprintf("holder: %s\nlocker: %s\nat %s, the locker opens with %q and counts %s; the holder commits %s",
		s.holder, s.locker, s.level, s.opening, s.later, s.order)
}

// variants lists every variant.
func variants() (all []variant) {
	for _, level := range []level{readCommitted, repeatableRead} {
		for _, opening := range []opening{locksFirst, readsOther, readsOrders} {
			for _, order := range []order{beforeLock, afterLock, afterAll} {
				for _, later := range []later{inBatch, inTransaction, inWrite, afterCommit, afterRollback} {
					all = append(all, variant{level, opening, order, later})
				}
			}
		}
	}
	return all
}

// batches returns the locker's batch with the lock, and those after it.
func (s scenario) batches() (lock action, rest []string) {
	lock = *s.locker
	switch {
	case s.later == inBatch && lock.input == "":
		lock.sql += "; " + countOrders
		return lock, []string{"COMMIT"}
	case s.later == inWrite:
		return lock, []string{"INSERT INTO tallies VALUES (@e, (" + countOrders + ")) RETURNING n", "COMMIT"}
	case s.later == afterCommit:
		return lock, []string{"COMMIT", countOrders}
	case s.later == afterRollback:
		return lock, []string{"ROLLBACK", countOrders}
	}
	return lock, []string{countOrders, "COMMIT"}
}

// transcript is what a client got, up to its first error.
type transcript struct{ answers, code string }

// client sends one side of a scenario.
type client struct {
	session testcluster.Session
	names   *strings.Replacer
	transcript
	err error
}

func (c *client) send(batches ...string) {
	for _, sql := range batches {
		c.act(action{sql: sql})
	}
}

func (c *client) act(a action) {
	if c.err != nil {
		return
	}
	var answer string
	if sql := c.names.Replace(a.sql); a.input == "" {
		answer, c.err = c.session.Try("%s", sql)
	} else {
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.Patience)
		defer cancel()
		_, c.err = c.session.PgConn().CopyFrom(ctx, strings.NewReader(c.names.Replace(a.input)), sql)
	}
	if c.err != nil {
		c.code = cmp.Or(testcluster.SQLState(c.err), c.err.Error())
		return
	}
	c.answers += "[" + answer + "]"
}

// end lets go of all that the client has taken with a.
func (c *client) end(a *action) {
	if c.session.PgConn().TxStatus() != 'I' {
		c.session.Run("ROLLBACK")
	}
	if a.release != "" {
		c.session.Run("%s", a.release)
	}
}

// outcome is how a scenario went.
type outcome struct {
	holder, locker client
	// waited says that the locker had to wait for the holder.
	waited bool
}

// play runs a scenario, in which the holder ends with COMMIT or ROLLBACK. It calls reach at each moment.
func (f *fixture) play(s scenario, ending string, reach func(moment)) outcome {
	f.watcher.Run("%s", f.names.Replace(refill+f.refillMore))
	holder, locker := &client{session: f.holder, names: f.names}, &client{session: f.locker, names: f.names}
	finishHolder := func() {
		reach(beforeCommit)
		holder.send("INSERT INTO orders VALUES (@e); " + ending)
		holder.end(s.holder)
	}
	begin := "BEGIN ISOLATION LEVEL " + string(s.level) + ";"
	holder.send(begin)
	holder.act(*s.holder)
	locker.send(begin + string(s.opening))
	locker.answers = ""
	reach(whileHeld)
	if s.order == beforeLock {
		finishHolder()
	}
	reach(atLock)

	lock, rest := s.batches()
	var early []string
	if s.order == afterAll {
		early, rest = rest, nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		locker.act(lock)
		locker.send(early...)
	}()
	waited := false
	if s.order != beforeLock {
		waited = f.comesToWait(s.locker, done)
		finishHolder()
	}
	<-done
	locker.send(rest...)
	locker.end(s.locker)
	return outcome{*holder, *locker, waited}
}

// comesToWait reports whether the locker waits for a lock before it is done. On a cluster a wrong yes only makes
// the oracle accept more orders. On PostgreSQL it would invent a conflict.
func (f *fixture) comesToWait(locker *action, done <-chan struct{}) bool {
	patience := 2 * time.Second
	if locker.release != "" { // sluice.lock_waits does not list a session's lock under the session's id
		patience = 100 * time.Millisecond
	}
	for began := time.Now(); f.listsAllWaits || time.Since(began) < patience; {
		select {
		case <-done:
			return false
		case <-time.After(max(time.Millisecond, time.Since(began)/4)):
		}
		if f.waits() {
			return true
		}
	}
	return true
}

func noFault(moment) {}

// describe has a gateway learn the locker's statements. If it does that behind a lock, the wait is listed only after a second.
func (f *fixture) describe(s scenario) {
	if !slices.Contains(f.described, s.locker) && !s.locker.ddl {
		locker := client{session: f.locker, names: f.names}
		locker.send("BEGIN")
		locker.act(*s.locker)
		locker.end(s.locker)
		f.described = append(f.described, s.locker)
	}
	if s.holder.ddl || s.locker.ddl {
		f.described = nil
	}
}
