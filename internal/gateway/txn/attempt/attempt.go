// Package attempt makes every decision in the gateway's half of package shardwire. It has no
// I/O, clock or goroutine: an Env carries out its effects, and events come back as calls.
//
// An Attempt runs one session's transactions, one try at a time. Its main parts are the view (view.go), the streams
// to the shards (stream.go), the locks on tables (tablelocks.go), the commit (finish.go) and the retry rule (retry.go).
// Rows never enter it. The caller serialises all calls, and must:
//
//   - start an operation (Queue, Send, Continue, Announce, Pay, PayAhead, RollbackTo or Commit) only while it is not Busy;
//   - call Announce before Send, Continue and Commit if the Attempt MustAnnounce, and PayAhead before Commit if it MustPay;
//   - give credit to the calls that are Awaited, whether or not anybody reads their rows;
//   - show a statement's results only once its Run has Released it;
//   - call Expire once the Deadline has passed.
//
// In return, every error but 08007 means that nothing was committed, and
// another attempt is offered only after a definite abort.
package attempt

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Env is the world around an Attempt. Its methods must not block, or call the Attempt.
type Env interface {
	// Now returns the time since any fixed moment. It is never zero.
	Now() time.Duration
	// Shards returns how many there are.
	Shards() int
	// Serving returns the first shard from near on that is in good order, or else near.
	Serving(near int) int
	// Clock returns the highest timestamp that any shard has shown this gateway.
	Clock() timestamp.Timestamp
	// Oracle returns the last tick received, and whether the oracle has stopped answering.
	Oracle() (last uint64, silent bool)
	// Replayable reports whether the client has been shown nothing, and all its input is kept.
	Replayable() bool
	// HotRows returns what the gateway knows of rows' heat.
	HotRows() *debt.HotRows

	// Open starts a stream to the primary of s.Shard. Its messages go to Answered and Probed, and its end to Closed.
	Open(s *Stream, bulk bool) (port Port, term uint64, err error)
	// AskTick asks the oracle. The answer goes to Ticked, with serial.
	AskTick(serial uint64)
	// Resolve asks a home with Force. The answer, or Undecided if none comes within patience, goes to Resolved.
	Resolve(home int, term uint64, attempt txid.Attempt, patience time.Duration)

	// Wake says that a Run has news for its reader, and whether that is a failure.
	Wake(failed bool)
	// Committed reports a commit on that many shards.
	Committed(shards int)
	// Unknown returns the error for a commit that may have happened.
	Unknown(why string) error
}

// Port is the sending end of a stream, such as a proof.Stream.
type Port interface {
	Send(link.Message)
	SendLast(link.Message)
	Close()
	// Beaten reports whether a beat has come back that began after the last Request.
	Beaten() bool
}

// Level is a transaction's isolation.
type Level byte

// The levels.
const (
	RepeatableRead Level = iota
	ReadCommitted
	// Autocommit is for a transaction known to be exactly one SQL statement.
	Autocommit
	// Bare runs statements outside any transaction block, such as VACUUM.
	Bare
)

// DefaultRetryTimeout is the default of sluice.retry_timeout.
const DefaultRetryTimeout = 10 * time.Second

// Options describe a transaction.
type Options struct {
	ID txid.ID
	// FirstAttempt is the number of its first attempt. It must exceed those of earlier transactions with the same ID.
	FirstAttempt uint32
	Level        Level
	// Serializable has what the transaction reads checked at its commit. It goes with RepeatableRead or Autocommit.
	Serializable bool
	// PrefersReadCommitted makes an Autocommit write across shards wait for its rows and go on, in place of a retry.
	PrefersReadCommitted bool
	ReadOnly             bool
	// Snapshot, unless zero, is the only one that a ReadOnly transaction at RepeatableRead may have. Another must keep it Pinned until then.
	Snapshot timestamp.Timestamp
	// Role is empty for the gateway's own work, which runs as the node's superuser and skips admission.
	Role     string
	Settings shardwire.Settings
	// RetryTimeout bounds silent retries, and waits for a primary or the oracle. Zero means 10 s.
	RetryTimeout time.Duration
	// LockTimeout, unless zero, bounds each wait for a row.
	LockTimeout time.Duration
	// Flags go with every Request. They may hold shardwire.Prompt and Record.
	Flags shardwire.Flags
	// Resent does so too.
	Resent uint8
	// ReadBack goes with the Requests that prepare or commit.
	ReadBack string
}

// stage is what the running operation does next, once it waits for nothing. advance has them in order.
type stage byte

const (
	free stage = iota
	queueing
	clearing
	anchorHeld
	anchored
	planning
	holding
	gating
	stamping
	confirming
	running
	moving
	vouching
	passing
	passed
	spreading
	announcing
	announced
	paying
	payingAhead
	quiescing
	rewinding
	ending
	leaving
)

// Attempt is one session's current try at its current transaction.
type Attempt struct {
	env     Env
	options Options
	history history
	// ticks numbers the asks, so that an answer to an earlier attempt's is not mistaken.
	ticks uint64
	// guard outlasts transactions, as the locks do that it stands for.
	guard txid.Key
	try

	// code is that of the current statement.
	code codeReads
	// lastHolder is for LastHolder.
	lastHolder timestamp.Timestamp
}

// try is the state that each attempt starts afresh.
type try struct {
	id txid.Attempt
	// level is Autocommit only until started, and single says that it was.
	level                      Level
	started, single            bool
	wrote, wroteRows, collided bool
	// writing says that a write has begun, which may not have reached a shard yet.
	writing bool
	// flags has those that hold for all later Requests, once a batch had them.
	flags shardwire.Flags
	// replanned says that statements have been taken back.
	replanned bool
	// trips counts the Runs.
	trips int
	// hot says that it holds a row for which others are likely to wait.
	hot bool
	// times are the last that a Run had. Payments take them along, since they may write published tables.
	times shardwire.Times

	view       view
	streams    []*Stream
	savepoints savepoints
	commit     committer
	searches   map[search]struct{}
	merged     merger
	tables     tableLocks
	debts      debt.Book
	// paidEarly says that a debt has had to take its lock before the commit.
	paidEarly bool
	// outer has the statements that wait for calls, outermost first.
	outer []caller
	// These say what the last MustAnnounce has found due.
	announces, passes bool
	// renewals counts the Runs in a row that were Outdated.
	renewals int

	// The running operation. It waits for the awaited calls and, while ticking, for the oracle.
	stage    stage
	run      *Run
	awaited  []*Call
	ticking  bool
	tick     timestamp.Timestamp
	deadline time.Duration
	holds    holdRounds
	result   error
	// fragileSince is when an operation that has Grace began.
	fragileSince time.Duration
	// unconfirmed is for confirmLocks, when it has to wait for a busy branch and begin again.
	unconfirmed timestamp.Timestamp

	// lost is the error with which a branch that held something has ended. Its Run may have been given up, and so
	// tell nobody. Nothing may then be sent, rewound or committed.
	lost error
	// failure is set from an error until RollbackTo or the end. doomed says that no savepoint helps.
	failure error
	doomed  bool
	// leavers have been rolled back, and not yet ended by their shards.
	leavers []*Stream
}

// Init readies a new Attempt for Begin.
func (a *Attempt) Init(env Env) {
	a.env = env
	a.failure, a.doomed = ErrEnded, true
}

// Begin starts a transaction, after the last has ended.
func (a *Attempt) Begin(o *Options) {
	a.options = *o
	a.history.begin(a.env)
	a.reset(txid.Attempt{ID: o.ID, N: o.FirstAttempt})
}

func (a *Attempt) reset(id txid.Attempt) {
	a.view.inherited = false
	a.try = try{id: id, level: a.options.Level, streams: a.streams[:0], awaited: a.awaited[:0], view: a.view.emptied(), debts: a.debts.Emptied(), tables: a.tables.emptied()}
}

// Configure sets the options for what follows. The level counts only until the attempt has Started.
func (a *Attempt) Configure(o *Options) {
	a.options = *o
	if !a.started {
		a.level = o.Level
	}
}

// ID returns the attempt's id.
func (a *Attempt) ID() txid.Attempt { return a.id }

// Started reports whether a statement has been sent. Like Level, Wrote and
// Doomed, it changes only in the caller's own operations, never with an event.
func (a *Attempt) Started() bool { return a.started }

// Undoes reports whether another attempt would undo anything that has been sent, with or without a result. A replay may then not begin after it.
func (a *Attempt) Undoes() bool { return a.started }

// Level returns the level that a Started attempt runs at, which is never Autocommit.
func (a *Attempt) Level() Level { return a.level }

// Wrote reports whether a statement may have written or locked anything.
func (a *Attempt) Wrote() bool { return a.wrote }

// BeginWrite notes that a write has begun, with questions or steps that only read.
func (a *Attempt) BeginWrite() { a.writing = true }

// OnlyReads reports whether the attempt has neither written nor begun to.
func (a *Attempt) OnlyReads() bool { return !a.wrote && !a.writing }

// Doomed reports whether Abort or Commit has been called.
func (a *Attempt) Doomed() bool { return a.doomed }

// Failure returns what has failed or ended the attempt, or nil.
func (a *Attempt) Failure() error { return a.failure }

// Busy reports whether an operation is running.
func (a *Attempt) Busy() bool { return a.stage != free }

// Result returns the error of the last Queue, RollbackTo or Commit, once that has ended.
func (a *Attempt) Result() error { return a.result }

// Deadline returns when Expire is due, or zero.
func (a *Attempt) Deadline() time.Duration {
	if due := a.holds.due; due != 0 && (a.deadline == 0 || due < a.deadline) {
		return due
	}
	return a.deadline
}

// Awaited yields the calls with statements that the running operation waits for.
func (a *Attempt) Awaited() iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for _, c := range a.awaited {
			if c.Run != nil && c.state == sent && !yield(c) {
				return
			}
		}
	}
}

// operate begins an operation whose Result tells how it went.
func (a *Attempt) operate(first stage) {
	a.result = nil
	a.goTo(first)
	a.advance()
}

// advance runs the operation until it has to wait, or has ended.
func (a *Attempt) advance() {
	for a.stage != free && !a.waits() {
		var err error
		if !a.unconfirmed.IsZero() {
			if err = a.confirmLocks(a.unconfirmed); err != nil {
				a.stop(err)
			}
			continue
		}
		switch a.stage {
		case queueing:
			err = a.takeNextTurns()

		// A wave of statements.
		case clearing:
			err = a.clearWay()
		case anchorHeld:
			a.takeAnchor()
		case anchored:
			a.endAnchor()
		case planning:
			err = a.planWave()
		case holding:
			a.holdCommits()
		case gating:
			a.gateAtSnapshot()
		case stamping:
			err = a.takeSnapshot()
		case confirming:
			a.sendWave()
		case running:
			err = a.judgeWave()
		case moving:
			a.resendBehind()
		case vouching:
			a.endWave()

		case passing:
			err = a.passLockers()
		case passed:
			a.endPassing()
		case spreading:
			err = a.spreadLocks()
		case announcing:
			err = a.announceLocks()
		case announced:
			a.endAnnouncement()

		case paying:
			err = a.payWhile(a.Owes())
		case payingAhead:
			err = a.payWhile(a.MustPay())

		case quiescing:
			err = a.rewindBranches()
		case rewinding:
			if !a.savepoints.early {
				a.failure = nil
			}
			a.goTo(free)

		case ending:
			a.endStreams()
		case leaving:
			a.goTo(free)
		}
		if err != nil {
			a.stop(err)
		}
	}
}

func (a *Attempt) waits() bool {
	if a.ticking || a.stage == leaving && len(a.leavers) > 0 || a.stage == ending && a.commit.pending() {
		return true
	}
	for _, c := range a.awaited {
		if c.state == planned || c.state == sent {
			return true
		}
	}
	return false
}

// goTo ends a stage. The next one waits for the calls that are made or awaited after this.
func (a *Attempt) goTo(next stage) {
	clear(a.awaited)
	a.awaited = a.awaited[:0]
	a.deadline, a.unconfirmed, a.holds = 0, timestamp.Timestamp{}, holdRounds{}
	a.stage = next
	if next == free {
		a.run = nil
	}
}

func (a *Attempt) await(c *Call) {
	if c != nil {
		a.awaited = append(a.awaited, c)
	}
}

// stop gives up the running operation, and a commit that can still be recalled. Calls that were sent go on.
func (a *Attempt) stop(cause error) {
	if a.stage >= ending {
		a.recallCommit(cause)
		return
	}
	r := a.run
	if a.stage != free {
		a.result = cause
		a.ticking = false
		a.goTo(free)
	}
	if r != nil {
		r.err = cmp.Or(r.err, cause)
		a.env.Wake(true)
	}
	a.recallCommit(cause)
	if r != nil {
		a.cancelUnsent(r, cause)
	}
}

// Fail marks the transaction as failed. It reports whether a savepoint may bring it back. If not, call Abort.
func (a *Attempt) Fail(cause error) (rescuable bool) {
	if len(a.savepoints.open) == 0 || IsRestart(cause) || a.doomed || a.view.anchor == anchoring {
		return false
	}
	a.failure = cmp.Or(a.failure, cause)
	a.stop(cause)
	if slices.ContainsFunc(a.streams, (*Stream).busy) {
		a.deadline = a.env.Now() + cancelGrace // the client may never return to its savepoint
	}
	return true
}

func (a *Attempt) askTick() {
	a.ticks++
	a.ticking = true
	a.deadline = a.env.Now() + a.Patience()
	a.env.AskTick(a.ticks)
}

// Ticked takes the oracle's answer.
func (a *Attempt) Ticked(serial uint64, tick timestamp.Timestamp) {
	if !a.ticking || serial != a.ticks {
		return
	}
	a.ticking = false
	a.deadline = 0
	a.tick = tick
	if a.commit.pending() {
		a.do(a.commit.coordinator.Ticked(tick))
	}
	a.advance()
}

// Expire ends the wait whose Deadline has passed, if any has.
func (a *Attempt) Expire() {
	if due := a.holds.due; due != 0 && a.env.Now() >= due {
		a.giveWay()
		a.advance()
	}
	if a.deadline == 0 || a.env.Now() < a.deadline {
		return
	}
	a.deadline = 0
	switch {
	case a.ticking:
		a.stop(FinalRestart("the timestamp oracle is unavailable"))
	case a.stage == quiescing || a.stage == free:
		a.cancelDropped()
	case a.stage == leaving:
		a.forgetLeavers()
	}
	a.advance()
}

// Forget frees what a transaction that has ended still refers to. Its id and the history stay.
func (a *Attempt) Forget() {
	a.streams, a.awaited, a.view, a.tables = nil, nil, view{}, tableLocks{}
	a.reset(a.id)
}
