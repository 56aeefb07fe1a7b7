// Package advisory holds sessions' advisory locks, which outlast their transactions.
//
// The locks are PostgreSQL's own, on shard 0, so they also exclude transaction-level ones. A session
// that holds any keeps a transaction of the gateway's open there, which writes nothing and has no
// snapshot. Ending that transaction releases them all, also if the gateway or the primary dies.
// Locks that end unasked are lost, and Confirm fails until the session has given them up. While
// it holds any, shard 0 decides its commits, and refuses them once the locks are gone.
//
// A session waits by trying again. A backend that waited would use up the pool, and its snapshot
// would deadlock with CREATE INDEX CONCURRENTLY in the migration that holds the lock.
package advisory

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// maxHolders is how many of a gateway's sessions may hold locks at once. Each takes one of the backends that shard 0 has for that.
	maxHolders = 32
	// maxParked is how many of them may wait within a statement, which keeps one of shard 0's backends for clients.
	// Only fewParked may once half of those are in use, whichever gateways' sessions have them.
	maxParked, fewParked = 32, 2
	// maxLocks is how many different locks a session may hold. PostgreSQL's lock table is shared by all.
	maxLocks = 1024
	// lockStep is how many it may take without asking whether that table has room. That many for each holder take under a third of it.
	lockStep = 32

	firstPause, maxPause = time.Millisecond, 50 * time.Millisecond
)

var errLost = func() error {
	e := sqlerr.New("55000", "this session's advisory locks were lost with shard 0's primary, and others may hold them now")
	e.Hint = "Release them, or call pg_advisory_unlock_all(). Until then the session runs no statement."
	return e
}()

var errNoRoom = func() error {
	e := sqlerr.New("53200", "out of shared memory")
	e.Detail, e.Hint = "Advisory locks take half of shard 0's lock table.", "You might need to increase max_locks_per_transaction."
	return e
}()

var errLockTimeout = sqlerr.New("55P03", "canceling statement due to lock timeout")

// Lock names a lock.
type Lock struct {
	// Key is the arguments of PostgreSQL's functions, as SQL: one bigint or two integers.
	Key    string
	Shared bool
	// Lent marks a transaction-level lock on a key that the session holds, which only the same backend can be granted.
	Lent bool
}

// NewLock returns the lock on one bigint or two integers.
func NewLock(key []int64, shared bool) Lock {
	var parts []string
	for _, n := range key {
		parts = append(parts, fmt.Sprintf("'%d'", n))
	}
	return Lock{Key: strings.Join(parts, ", "), Shared: shared}
}

// call returns a query that passes the key to one of PostgreSQL's functions.
func (l Lock) call(function string) shardwire.Statement {
	if l.Shared {
		function += "_shared"
	}
	keys, args := l.keys(), "$1::pg_catalog.int8"
	if len(keys) == 2 {
		args = "$1::pg_catalog.int4, $2::pg_catalog.int4"
	}
	return shardwire.Statement{SQL: fmt.Sprintf("SELECT pg_catalog.%s(%s), sluice.backend_pid()", function, args), Bind: pgwire.TextBind(keys...)}
}

func (l Lock) keys() []string { return strings.Split(strings.ReplaceAll(l.Key, "'", ""), ", ") }

// Keeper is the gateway-wide part.
type Keeper struct {
	txns    *txn.Manager
	holders atomic.Int32
	parked  atomic.Int32
	queues  queues
}

// NewKeeper returns a Keeper.
func NewKeeper(txns *txn.Manager) *Keeper {
	return &Keeper{txns: txns, queues: queues{byLock: map[Lock]*queue{}}}
}

// Locks are one session's.
type Locks struct {
	keeper *Keeper
	// session is the session's own transaction, and probes has those that it or the locks have blocked.
	session *txn.Txn
	probes  chan shardwire.Probe
	// holds is holdsAny as of the last change.
	holds, lingers atomic.Bool
	awaited        atomic.Pointer[awaited]
	// mu guards the rest against the timer, which ends lingering.
	mu    sync.Mutex
	timer *time.Timer
	// txn is open while locks are held. It is nil if there are none, or they were lost.
	txn  *txn.Txn
	held Held
	// key is txn's, and pending the last of its questions, until that has been answered.
	key     txid.Key
	pending *question
	// crowded says that shard 0 was short of backends at the last try that failed.
	crowded bool
	// allowed is for how many locks shard 0 has had room.
	allowed int
	// backend is the process id of txn's backend, once it has been granted a lock or is pinned.
	backend string
	// counted says that the session is among the Keeper's holders, and pinned that txn stays open even without locks.
	counted, pinned bool
	// lastHolder is no earlier than the commits of all who held its locks before it.
	lastHolder timestamp.Timestamp
	// lost says that the session had locks when txn ended, and has not given all of those up since.
	lost bool
}

// Held counts how often a session has taken each of its locks. PostgreSQL has each once. One that lingers counts zero.
type Held map[Lock]int

// Held returns a copy of the counts, which is never nil.
func (l *Locks) Held() Held {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.held)
}

// Holds reports whether the session has any lock whose key is accepted, be it one that only lingers. l may be nil.
func (l *Locks) Holds(accept func(key string) bool) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for lock := range l.held {
		if accept(lock.Key) {
			return true
		}
	}
	return false
}

// Backend returns the process id of the backend that has the locks, or nothing. l may be nil.
func (l *Locks) Backend() string {
	if l == nil {
		return ""
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.backend
}

// awaited is a lock that has been tried in vain.
type awaited struct {
	Lock
	since time.Time
}

// Awaited returns the lock that the session is waiting for, or no key. Any goroutine may ask, and l may be nil.
func (l *Locks) Awaited() (key []int64, shared bool, since time.Time) {
	if l == nil {
		return nil, false, since
	}
	w := l.awaited.Load()
	if w == nil {
		return nil, false, since
	}
	for _, part := range w.keys() {
		n, _ := strconv.ParseInt(part, 10, 64) // PostgreSQL has taken it
		key = append(key, n)
	}
	return key, w.Shared, w.since
}

// LastHolder returns a timestamp that is no earlier than the commits of all who held the session's locks before it.
func (l *Locks) LastHolder() timestamp.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastHolder
}

// ReturnTo undoes the calls since Held gave earlier, once Keep has vouched for those locks.
func (l *Locks) ReturnTo(ctx context.Context, earlier Held) {
	l.mu.Lock()
	defer l.unlock()
	for lock := range l.held {
		l.held[lock] = earlier[lock]
	}
	l.letGo(ctx)
}

// NewLocks returns a session's Locks, which it must end with UnlockAll.
func (k *Keeper) NewLocks(session *txn.Txn) *Locks {
	l := &Locks{keeper: k, session: session, probes: make(chan shardwire.Probe, maxProbes), held: Held{}}
	session.OnProbe(l.probed)
	return l
}

// unlock releases l.mu after a change of the counts. The guard of locks that were lost stays, so that no commit passes.
func (l *Locks) unlock() {
	defer l.mu.Unlock()
	switch l.holds.Store(l.holdsAny()); {
	case !l.holds.Load():
		l.session.Unguard(l.lost)
		l.lost = false
	case l.txn != nil:
		l.session.Guard(l.key)
	}
}

func (l *Locks) holdsAny() bool {
	for _, count := range l.held {
		if count > 0 {
			return true
		}
	}
	return false
}

// Lock takes a lock, and reports whether it got it. With wait, it tries until ctx ends or the LockTimeout has passed.
// The options are the session's, without its settings: one that shard 0 refused would cost it all its locks.
func (l *Locks) Lock(ctx context.Context, o txn.Options, lock Lock, wait bool) (bool, error) {
	if err := l.Confirm(ctx); err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.unlock()
	if l.txn == nil && l.holdsAny() {
		return false, errLost
	}
	if _, has := l.held[lock]; has && l.txn != nil {
		l.held[lock]++
		l.linger()
		return true, nil
	}
	l.letGo(ctx) // the holder of this one may be waiting for them
	if len(l.held) == maxLocks {
		return false, sqlerr.New(sqlerr.CodeLimit, "a session may hold at most %d advisory locks", maxLocks)
	}
	if wait {
		err := l.await(ctx, o, lock)
		return err == nil, err
	}
	defer l.closeIfIdle()
	return l.try(ctx, o, lock)
}

// Park follows a try that has failed. It runs a wait for which a statement keeps its backend, unless too many do so.
func (l *Locks) Park(wait func() (bool, error)) (bool, error) {
	defer l.keeper.parked.Add(-1)
	if parked := l.keeper.parked.Add(1); parked > maxParked || parked > fewParked && l.crowded {
		return false, sqlerr.New(sqlerr.CodeOverloaded, "too many sessions wait for advisory locks in the middle of their work")
	}
	return wait()
}

// await tries until it has the lock.
func (l *Locks) await(ctx context.Context, o txn.Options, lock Lock) error {
	waiting := ctx
	if o.LockTimeout > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeoutCause(ctx, o.LockTimeout, errLockTimeout)
		defer cancel()
	}
	search := l.newSearch()
	defer l.awaited.Store(nil)
	if holds, _ := l.session.Holding(); !holds && len(l.held) == 0 { // or else it must take part in searches
		leave, err := l.keeper.queues.await(waiting, lock, func() { l.awaited.Store(&awaited{lock, search.began}) })
		if err != nil {
			return err
		}
		defer leave()
	}
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		got, err := l.try(ctx, o, lock)
		if !got && err == nil {
			l.awaited.Store(&awaited{lock, search.began})
			err = l.search(ctx, search, lock)
		}
		if l.closeIfIdle(); got || err != nil {
			return err
		}
		if !alarm.Sleep(waiting, pause) {
			return context.Cause(waiting)
		}
	}
}

func (l *Locks) try(ctx context.Context, o txn.Options, lock Lock) (got bool, err error) {
	if _, err := l.answer(ctx); err != nil { // so that one which is pending afterwards is this try
		return false, err
	}
	if err := l.checkRoom(ctx); err != nil {
		return false, err
	}
	row, err := l.askFor(ctx, o, lock.call("pg_try_advisory_lock"))
	if l.pending != nil { // it may be granted yet
		l.queue(lock.call("pg_advisory_unlock"))
	}
	if err != nil {
		return false, err
	}
	if row[0] != "t" {
		l.crowded = l.txn.Crowded()
		return false, nil
	}
	if !l.counted {
		if l.counted = true; l.keeper.holders.Add(1) > maxHolders {
			l.close()
			return false, sqlerr.New(sqlerr.CodeOverloaded, "at most %d sessions of a gateway may hold advisory locks at once", maxHolders)
		}
	}
	l.held[lock], l.backend = 1, row[1]
	l.lastHolder = timestamp.Max(l.lastHolder, l.txn.LastHolder())
	return true, nil
}

const roomSQL = "SELECT sluice.has_room_for_locks()"

// checkRoom lets a session take a few locks at a time, for as long as half of shard 0's lock table is left to others.
func (l *Locks) checkRoom(ctx context.Context) error {
	if l.allowed = min(l.allowed, len(l.held)+lockStep); len(l.held) < max(l.allowed, lockStep) {
		return nil
	}
	row, err := l.ask(ctx, shardwire.Statement{SQL: roomSQL, Access: shardwire.Access{Proof: shardwire.Lockless}})
	if err != nil {
		return err
	}
	if row[0] != "t" {
		return errNoRoom
	}
	l.allowed = len(l.held) + lockStep
	return nil
}

// Pin makes Backend known, and keeps it the same until Unpin, whichever locks come and go.
func (l *Locks) Pin(ctx context.Context, o txn.Options) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pinned = true; l.backend != "" || len(l.held) > 0 {
		return nil
	}
	row, err := l.askFor(ctx, o, shardwire.Statement{SQL: "SELECT sluice.backend_pid()"})
	if err == nil {
		l.backend = row[0]
	}
	return err
}

// Unpin follows Pin.
func (l *Locks) Unpin() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pinned = false
	l.closeIfIdle()
}

// Unlock undoes one Lock, and reports whether the session still had the lock. With linger, others get it only at LetGo.
func (l *Locks) Unlock(ctx context.Context, lock Lock, linger bool) bool {
	l.mu.Lock()
	defer l.unlock()
	if l.held[lock] == 0 {
		return false
	}
	if l.held[lock] == 1 && !linger {
		return l.release(ctx, lock)
	}
	had := l.confirm(ctx) == nil
	l.held[lock]--
	l.linger()
	return had
}

// release goes on by itself if ctx ends first.
func (l *Locks) release(ctx context.Context, lock Lock) (had bool) {
	if l.txn != nil {
		l.queue(lock.call("pg_advisory_unlock"))
		_, err := l.answer(ctx)
		had = err == nil
	}
	delete(l.held, lock)
	l.closeIfIdle()
	return had
}

// UnlockAll releases every lock that is not lent and, without linger, returns once others can take them. l may be nil, here and in Confirm.
func (l *Locks) UnlockAll(ctx context.Context, linger bool) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.unlock()
	if linger || slices.ContainsFunc(slices.Collect(maps.Keys(l.held)), func(lock Lock) bool { return lock.Lent }) {
		_ = l.confirm(ctx) // it notes a loss
		for lock := range l.held {
			if !lock.Lent {
				l.held[lock] = 0
			}
		}
		if linger {
			l.linger()
		} else {
			l.letGo(ctx)
		}
		return
	}
	if l.txn != nil {
		_, _ = l.ask(ctx, shardwire.Statement{SQL: "SELECT pg_catalog.pg_advisory_unlock_all()"}) // a failure releases them too
	}
	clear(l.held)
	l.close()
}

// Confirm asks shard 0 whether the session's locks, if it has any, still stand.
func (l *Locks) Confirm(ctx context.Context) error {
	if l == nil || !l.holds.Load() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.confirm(ctx)
}

func (l *Locks) confirm(ctx context.Context) error {
	switch {
	case !l.holdsAny():
		return nil
	case l.txn == nil:
		return errLost
	}
	_, err := l.ask(ctx, shardwire.Statement{SQL: "SELECT", Access: shardwire.Access{Proof: shardwire.Lockless}})
	return err
}

func (l *Locks) open(o txn.Options) {
	o.ID.Key, o.Level = txid.NewSeries().WithPID(o.ID.PID()), txn.ReadCommitted
	l.txn, l.key = l.keeper.txns.NewTxn(nil, nil), o.ID.Key
	l.txn.OnProbe(l.probedThroughLocks)
	l.txn.Begin(o)
}

func (l *Locks) close() {
	if t, q := l.txn, l.pending; q != nil {
		t.Interrupt(errLost)
		go func() {
			<-q.done
			t.Close()
		}()
	} else if t != nil {
		t.Close()
	}
	l.txn, l.pending, l.backend = nil, nil, ""
	l.uncount()
}

func (l *Locks) closeIfIdle() {
	switch {
	case len(l.held) > 0:
	case l.pinned:
		l.uncount()
	default:
		l.close()
	}
}

func (l *Locks) uncount() {
	if l.counted {
		l.counted = false
		l.keeper.holders.Add(-1)
	}
}
