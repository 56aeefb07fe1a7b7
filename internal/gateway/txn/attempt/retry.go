package attempt

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	firstBackoff = time.Millisecond
	maxBackoff   = 100 * time.Millisecond
	// minPatience lets a healthy cluster answer even when sluice.retry_timeout is next to nothing.
	minPatience = time.Second
	// maxTurns is the most rows that a transaction remembers for its retries.
	maxTurns = 1024
	// patientTries is how many attempts may lose a row that they do not name, before the next has other writers wait.
	patientTries = 2
)

// history is what a transaction's attempts pass on to each other, and to the rerun that follows a 40001.
type history struct {
	age      uint64
	precedes bool
	// tries counts the attempts before this one, and until is set by the first failure that could be retried.
	tries int
	until time.Duration
	// asked has the rows that any attempt has named. fought has those over which it, or the run before it, has lost.
	asked, fought []turn
	// lostBefore has those that runs with other keys have lost, and doubtful says that fought is all from those.
	lostBefore []turn
	doubtful   bool
	// contended says that the last attempt ended in a conflict or a deadlock.
	contended bool
	// cautious rules out the shortcuts that rely on a retry.
	cautious bool
	// altered says that an attempt, or the run before this one, came to change the schema.
	altered bool
	// crashes counts the attempts whose backend was the first to die, in the run before this one too. crashed says that this is one.
	crashes int
	crashed bool
	// defaults counts the attempts that have failed for their debts, in the runs before this one too.
	defaults int
	// restarted says that the client was told to run the transaction again.
	restarted bool
	opening   opening

	// toTake has the turns that Queue has yet to take, and queued says that this attempt has taken some.
	toTake []turn
	// skimmed has those of the shards that have left some out. Queue comes back to them, and is then returning.
	skimmed   []turn
	returning bool
	// toReserve are the writes for which it also has other writers wait.
	toReserve []sighting
	guessed   bool
	queued    bool
	// ordering says that the turns are those of PlanOrder.
	ordering bool
}

// turn is a row's place in the one order in which attempts queue for several.
type turn struct {
	shard int
	row   shardwire.Row
}

func (a turn) compare(b turn) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.row, b.row))
}

func inOrder(turns []turn) []turn {
	slices.SortFunc(turns, turn.compare)
	return slices.Compact(turns)
}

// begin keeps the age and the lost rows of a transaction that the client may be running again.
func (h *history) begin(env Env) {
	last := *h
	*h = history{}
	if cap(last.asked) <= 16 {
		h.asked = last.asked[:0]
	}
	h.age, _ = env.Oracle()
	if last.restarted {
		h.age, h.opening = last.age, last.opening
		h.fought, h.lostBefore = last.fought, last.lostBefore
		h.altered, h.crashes, h.defaults = last.altered, last.crashes, last.defaults
	}
}

func (h *history) ask(s *Statement) {
	if row := s.Turn(); row != 0 && len(h.asked) < maxTurns {
		h.asked = append(h.asked, turn{s.Shard, row})
	}
}

// noteContention learns from an answer which row is fought over.
func (a *Attempt) noteContention(c *Call, done *shardwire.Done) {
	h, row := &a.history, turn{c.shard, done.Row}
	if c.request.Flags.Has(shardwire.Orders) {
		return
	}
	a.collided = true
	if done.Failure == shardwire.None || done.Failure == shardwire.Behind {
		if c.stream.branch && !a.commit.begun() && !a.commit.homeIsFixed {
			a.commit.home = c.stream
		}
		return
	}
	if len(h.fought) < maxTurns && !slices.Contains(h.fought, row) {
		h.fought = append(h.fought, row)
	}
}

var openingSeed = maphash.MakeSeed()

// opening stands for a transaction's first statement. A rerun has the same text, but may have drawn new keys.
type opening struct{ text, keys uint64 }

func openingOf(s *Statement) opening {
	o := opening{maphash.String(openingSeed, s.SQL), uint64(s.Access.Row)}
	for _, key := range s.Access.Keys.Hashes {
		o.keys += key
	}
	return o
}

// doubtLostRows is for a run with other keys, which in a pool is another request. It keeps the rows that are lost whatever the keys.
func (h *history) doubtLostRows() {
	lost := h.fought
	h.fought = slices.DeleteFunc(slices.Clone(lost), func(t turn) bool { return !slices.Contains(h.lostBefore, t) })
	h.lostBefore, h.doubtful = lost, true
}

// PlanTurns comes before an attempt's first Send, and returns the shards on which it should first Queue, if any.
// A retry takes all its rows, one shard after another and before its snapshot, so it can neither deadlock nor
// conflict over them. So does a whole transaction that is likely to be contested. A rerun can only guess: it takes those that it lost.
func (a *Attempt) PlanTurns(b *Batch, contested bool) (shards []int) {
	h := &a.history
	if h.tries == 0 && !b.Commit {
		opening := openingOf(&b.Statements[0])
		if opening.text != h.opening.text {
			h.fought, h.lostBefore = nil, nil
		}
		if opening != h.opening {
			h.doubtLostRows()
			h.opening, h.altered, h.crashes, h.defaults = opening, false, 0, 0
		}
	}
	h.guessed, h.toReserve = h.tries == 0 && !b.Commit, nil
	h.skimmed, h.returning, h.ordering = nil, false, false
	switch {
	case h.queued:
		return nil
	case h.tries == 0 && b.Commit:
		h.fought, h.altered = nil, false
		if !contested || a.options.Level == ReadCommitted && !b.Exempt() {
			return nil
		}
		h.toTake = inOrder(b.turns())
	case h.guessed:
		h.toTake = inOrder(slices.Clone(h.fought))
	default:
		h.asked = inOrder(h.asked)
		h.toTake = inOrder(slices.Concat(h.asked, h.fought, h.keyTurns(b), a.planReservations(b)))
	}
	h.toTake = a.leaveToHome(b, h.toTake)
	if h.toReserve == nil && !b.spansShards() && !slices.ContainsFunc(h.toTake, func(t turn) bool { return !b.names(t) }) {
		return nil // the shard queues the Request itself, and then moves the snapshot up
	}
	for _, t := range h.toTake {
		shards = append(shards, t.shard)
	}
	return slices.Compact(shards)
}

func (b *Batch) turns() (turns []turn) {
	for i := range b.Statements {
		if s := &b.Statements[i]; s.Turn() != 0 {
			turns = append(turns, turn{s.Shard, s.Turn()})
		}
	}
	return turns
}

func (b *Batch) names(t turn) bool {
	return slices.ContainsFunc(b.Statements, func(s Statement) bool { return s.Shard == t.shard && s.Turn() == t.row })
}

// keyTurns gives the retry of a contended batch turns for its writes that name no single row: one for
// each shard key or, where those are unknown, for the shard. They are coarser than the rows' locks, so only
// a batch that commits may have them, as it cannot keep others waiting on its client.
func (h *history) keyTurns(b *Batch) (turns []turn) {
	const wholeShard = 1
	if !h.contended || !b.Commit {
		return nil
	}
	for i := range b.Statements {
		s := &b.Statements[i]
		if s.Turn() != 0 || s.Blind() || !s.Changes() || len(turns) >= maxTurns {
			continue
		}
		if s.Access.Keys.All || !s.Access.Proved() {
			turns = append(turns, turn{s.Shard, wholeShard})
			continue
		}
		for _, key := range s.Access.Keys.Hashes {
			turns = append(turns, turn{s.Shard, shardwire.Row(key | wholeShard)})
		}
	}
	return turns
}

// planReservations fills in toReserve, and returns a turn of no row for each shard concerned.
func (a *Attempt) planReservations(b *Batch) (turns []turn) {
	h := &a.history
	if !h.contended || h.tries < patientTries || a.options.Level == ReadCommitted {
		return nil
	}
	for i := range b.Statements {
		if s := &b.Statements[i]; s.Turn() == 0 && s.Changes() && s.Access.Proved() && !s.Blind() && !s.Access.Waits.Has(shardwire.Skips) && len(turns) < maxTurns {
			h.toReserve, turns = append(h.toReserve, sighting{s.Shard, s.Access}), append(turns, turn{shard: s.Shard})
		}
	}
	return turns
}

// Queue takes the turns that PlanTurns has chosen. Result tells how it went.
func (a *Attempt) Queue() { a.operate(queueing) }

func (a *Attempt) takeNextTurns() error {
	h := &a.history
	if len(h.toTake) == 0 {
		h.toTake, h.skimmed, h.returning = h.skimmed, nil, true
	}
	if len(h.toTake) == 0 {
		a.goTo(free)
		return nil
	}
	a.goTo(queueing)
	var r shardwire.Request
	if !h.queued && !a.started {
		r.Flags = a.startingFlag()
	}
	if h.guessed {
		r.Flags |= shardwire.Guessed
	}
	if h.guessed && h.doubtful {
		r.Flags |= shardwire.Orders // so that a wrong guess fails nothing
	}
	if h.ordering {
		// One that has lost a conflict keeps them to its end, or the next in line would take its snapshot too early.
		r.Flags |= shardwire.Orders | shardwire.If(!h.contended || a.options.Level == ReadCommitted, shardwire.Brief)
	}
	h.queued = true
	shard := h.toTake[0].shard
	for len(h.toTake) > 0 && h.toTake[0].shard == shard {
		r.Turns = append(r.Turns, h.toTake[0].row)
		h.toTake = h.toTake[1:]
	}
	if len(h.toTake)+len(h.skimmed) > 0 && !h.returning && h.toReserve == nil {
		r.Flags |= shardwire.Skims
	}
	for _, write := range h.toReserve {
		if write.shard == shard {
			r.Flags, r.View.Seen = r.Flags|shardwire.Reserves, append(r.View.Seen, write.access)
		}
	}
	s, err := a.ensureBranch(shard, false)
	if err == nil {
		a.errand(s, r)
	}
	return err
}

func (h *history) noteSkimmed(c *Call) {
	for _, row := range c.request.Turns {
		h.skimmed = append(h.skimmed, turn{c.shard, row})
	}
}

// Collided reports whether the transaction's first attempt is this one, and has met a busy row.
func (a *Attempt) Collided() bool { return a.collided && a.history.tries == 0 }

// Tries returns how many attempts of the transaction came before this one.
func (a *Attempt) Tries() int { return a.history.tries }

// mayRetry reports whether a failure now would surely be retried.
func (a *Attempt) mayRetry() bool {
	return a.env.Replayable() && a.history.until == 0 && a.retryTimeout() >= minPatience
}

// MayRetrySoon reports whether a failure now would be retried with time to spare.
func (a *Attempt) MayRetrySoon() bool {
	h := &a.history
	early := h.until == 0 || h.until-a.env.Now() > a.retryTimeout()/2
	return early && a.env.Replayable() && a.retryTimeout() >= minPatience
}

// mayGamble reports whether the attempt may take a shortcut that a surprise turns into a retry.
func (a *Attempt) mayGamble() bool {
	return !a.history.cautious && len(a.savepoints.open) == 0 && a.MayRetrySoon()
}

func (a *Attempt) retryTimeout() time.Duration {
	return cmp.Or(a.options.RetryTimeout, DefaultRetryTimeout)
}

// Patience returns how long the transaction may still wait for a node that does not answer.
func (a *Attempt) Patience() time.Duration {
	if a.history.until == 0 || !a.env.Replayable() {
		return max(a.retryTimeout(), minPatience)
	}
	return max(a.history.until-a.env.Now(), minPatience)
}

// Backoff is the retry rule. It follows Abort, and reports whether another attempt may be made. If so,
// that should first wait for about pause, and must begin within left. Call Again or GiveUp next.
func (a *Attempt) Backoff(restart *RestartError) (pause, left time.Duration, ok bool) {
	h, now := &a.history, a.env.Now()
	if restart.Cause == Aside {
		h.until = 0
		return 0, 0, a.commit.doubt == nil && a.env.Replayable()
	}
	if h.until == 0 {
		h.until = now + a.retryTimeout()
	}
	if restart.Cause == Permanent || a.commit.doubt != nil || !a.env.Replayable() || h.until-now < firstBackoff {
		return 0, 0, false
	}
	// A retry that queues for its rows needs no pause, unless that has failed before.
	if restart.Cause == Outage || restart.Cause == Straggler || h.tries > 0 {
		pause = min(firstBackoff<<min(h.tries, 10), maxBackoff)
	}
	return pause, h.until - now, true
}

// Again begins the transaction's next attempt.
func (a *Attempt) Again(o *Options, restart *RestartError) {
	h := &a.history
	h.tries++
	a.noteDefault()
	h.altered = h.altered || a.flags.Has(shardwire.ChangesSchema)
	h.contended = restart.Cause == Contention
	h.queued, h.crashed = false, false
	a.options = *o
	a.reset(txid.Attempt{ID: a.id.ID, N: a.id.N + 1})
}

// GiveUp notes that the client has been told to run the transaction again.
func (a *Attempt) GiveUp() {
	h := &a.history
	h.restarted = a.started
	a.noteDefault()
	h.altered = h.altered || a.flags.Has(shardwire.ChangesSchema)
}
