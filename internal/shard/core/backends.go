package core

import (
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// Work that holds backends elsewhere gives up sooner, which breaks cycles of waits for backends.
	begunPatience    = 2 * time.Second
	startingPatience = 5 * time.Second
	// unladenPatience is for a transaction that has begun and holds none.
	unladenPatience = 30 * time.Second
	// gridlockPatience is for work that holds an awaited turn, or backends elsewhere, when this shard has
	// none left. Those who have them may be waiting for it, and no probe follows such a cycle.
	gridlockPatience = 50 * time.Millisecond
	flowWindow       = 50 * time.Millisecond
	// roleMinimum is how many backends a role can count on, however many other roles keep.
	roleMinimum = 4
	// KeepersPerBackend is how many sessions may hold advisory locks for each of the clients' backends. They keep
	// backends of their own, for as long as they like, so they must not count among those that transactions need.
	KeepersPerBackend = 3
)

// class ranks demands for a backend. Each leaves a part of the backends to those before it.
type class byte

const (
	// reading ends with its Request.
	reading class = iota
	// begun holds something already.
	begun
	starting
	// bulk is a long transfer. Those together get a quarter.
	bulk
	// urgent may have half of what even reads leave.
	urgent
	classes
)

// shares counts who has the clients' backends. Which backend serves whom is the pool's affair.
type shares struct {
	size, used, bulk int
	// whole counts those of transactions that came with their commit, and so never wait for their clients.
	whole    int
	sessions map[uint64]int
	roles    map[string]*int
	// freed is when a writer last gave up one that any other could have.
	freed time.Duration
}

// share is a branch's place among them.
type share struct {
	held, whole bool
	class       class
	role        *int
}

func newShares(size int) shares {
	return shares{size: size, sessions: map[uint64]int{}, roles: map[string]*int{}}
}

func (s *shares) limit(k class) int {
	switch k {
	case reading:
		return s.size - s.size/16 // the rest are for shared reads
	case urgent:
		return s.size - s.size/32
	case begun:
		return s.size - s.size/8
	}
	return s.size - s.size/4
}

func (s *shares) short() bool { return s.used > s.size/2 }

// ladenLimit is how many may wait for one row while they keep backends. It is low only when backends are short, here or where they keep them.
func (s *shares) ladenLimit(r *shardwire.Request) int {
	if s.short() || r.Flags.Has(shardwire.Crowding) {
		return max(s.size/16, 2)
	}
	return max(s.size/2, 2)
}

func (s *shares) admits(b *Branch) bool {
	r, k := b.Request, b.share.class
	if held := s.roles[r.Role]; k == starting && (held == nil || *held < min(roleMinimum, s.size/16)) {
		k = begun
	}
	if b.share.whole && s.whole < s.size/32 && k != urgent {
		k = reading // a few go on, however many backends idle transactions keep
	}
	return s.used < s.limit(k) && (k != bulk || s.bulk < max(s.size/4, 1)) &&
		s.sessions[r.Attempt.Session] < shardwire.MaxSessionBackends
}

func (s *shares) take(b *Branch) {
	r := b.Request
	if s.roles[r.Role] == nil {
		s.roles[strings.Clone(r.Role)] = new(int)
	}
	b.share.held, b.share.role = true, s.roles[r.Role]
	s.count(b, 1)
}

func (s *shares) count(b *Branch, n int) {
	s.used += n
	*b.share.role += n
	if b.share.class == bulk {
		s.bulk += n
	}
	if b.share.whole {
		s.whole += n
	}
	session := b.Request.Attempt.Session
	if s.sessions[session] += n; s.sessions[session] == 0 {
		delete(s.sessions, session)
	}
}

func backendResource(k class) waits.Resource {
	return waits.Resource{Kind: waits.Backend, ID: uint64(k)}
}

func (b *Branch) classify() class {
	r := b.Request
	switch {
	case r.Flags.Has(shardwire.Urgent):
		return urgent
	case r.Flags.Has(shardwire.Bulk), r.Flags.Has(shardwire.Pauses) && r.Then == shardwire.Release:
		return bulk
	case r.Then == shardwire.Release && !r.Changes():
		return reading
	case r.Flags.Has(shardwire.Starting) && !b.turns.waited: // else others wait for its turn
		return starting
	}
	return begun
}

// takeShare reports whether b may have a backend now. If not it waits, or it fails with the Failure returned.
func (c *Core) takeShare(b *Branch) (bool, *Failure) {
	r := b.Request
	switch keeps := r.Flags.Has(shardwire.SessionLocks); {
	case keeps && r.Attempt.PID() != 0 && !b.txn.open && len(c.keepers) > KeepersPerBackend*c.shares.size: // DDL's have no pid
		return false, failed(sqlerr.CodeOverloaded, "too many sessions of the cluster hold advisory locks")
	case b.share.held, keeps, r.Role == "": // those two have backends of their own
		return true, nil
	}
	if b.wait.On.Kind != waits.Backend {
		b.share.class = b.classify()
		b.share.whole = r.Then >= shardwire.Prepare && b.share.class != bulk
		// Those who wait were not admitted either, so this overtakes none that could go.
		if c.shares.admits(b) {
			c.shares.take(b)
			return true, nil
		}
		c.join(b, backendResource(b.share.class))
	}
	patience := startingPatience
	laden := !r.Flags.Has(shardwire.Unladen)
	if b.share.class == begun && laden {
		patience = begunPatience
	} else if !laden && !r.Flags.Has(shardwire.Starting) && r.Then != shardwire.Release {
		patience = unladenPatience
	}
	// It differs among attempts, so that those in a cycle do not all give up together.
	gridlock := gridlockPatience + time.Duration((r.Attempt.Session+uint64(r.Attempt.N)*37)%200)*time.Millisecond
	holdsElsewhere := laden && r.Then != shardwire.Release && (b.share.class == begun || r.Flags.Has(shardwire.NoWait))
	switch waited := c.now - b.wait.Since; {
	case waited >= patience && r.Flags.Has(shardwire.Starting):
		return false, overloaded("no backend came free on a shard")
	case waited >= patience, b.obstructs(), waited >= gridlock && (holdsElsewhere || c.isAwaited(b)):
		return false, Restart(shardwire.Unavailable, "no backend came free on a shard")
	}
	c.waits.SetAlarm(&b.wait, min(c.now+gridlock, b.wait.Since+patience))
	return false, nil
}

// leaveShare gives up b's place, if it has one, to the first that may have it.
func (c *Core) leaveShare(b *Branch) {
	if !b.share.held {
		return
	}
	b.share.held = false
	if b.share.class != reading && (!b.share.whole || c.shares.whole > c.shares.size/32) {
		c.shares.freed = c.now
	}
	c.shares.count(b, -1)
	if *b.share.role == 0 && len(c.shares.roles) > c.shares.size {
		delete(c.shares.roles, b.Request.Role)
	}
	for k := range classes {
		for c.shares.used < c.shares.limit(urgent) {
			queue := c.waits.Queue(backendResource(k))
			i := slices.IndexFunc(queue, func(w *waits.Waiter[*Branch]) bool { return c.shares.admits(w.Owner) })
			if i < 0 {
				break
			}
			next := queue[i].Owner
			c.leaveWait(next)
			c.shares.take(next)
			c.wake(next)
		}
	}
}

// Short reports whether those that keep backends while they wait for another shard must make way.
func (c *Core) Short() bool { return c.shares.short() }

// Flowing reports whether backends have lately come free from work like b's. If not, those who
// have them are waiting for locks or for their clients, and a queue is no sign of overload.
func (c *Core) Flowing(b *Branch) bool {
	return b.share.class == reading || c.now-c.shares.freed < flowWindow
}

// queued returns how long the oldest demand for a backend has been waiting, of those that a new transaction like b's would follow.
func (c *Core) queued(b *Branch) (longest time.Duration) {
	if c.shares.used < c.shares.limit(starting) || !c.Flowing(b) {
		return 0
	}
	last := starting
	if b.share.class == reading {
		last = reading
	}
	for k := range last + 1 {
		if queue := c.waits.Queue(backendResource(k)); len(queue) > 0 {
			longest = max(longest, c.now-queue[0].Since)
		}
	}
	return longest
}
