package shardwire

import (
	"cmp"

	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Request asks a shard to take turns, run statements and perhaps finish.
type Request struct {
	// Term is the primary's term as the gateway knows it.
	Term uint64
	// Schema is the version that the statements were planned for. Zero skips the check.
	Schema uint64
	// Shards, unless zero, is how many shards the statement is run on in all. A shard that has split since refuses it.
	Shards int
	// Clock is the highest timestamp that the gateway has seen.
	Clock   timestamp.Timestamp
	Attempt txid.Attempt
	// Beat is the latest that the gateway has heard. AwaitsBeat says that it holds the
	// answer back until a later one has the same Started, so that the node need begin no round.
	Beat       timestamp.Beat
	AwaitsBeat bool
	// Age is the tick, or any earlier one, at which the transaction's first attempt began.
	// Lower is older; Attempt.Key breaks ties.
	Age uint64
	// Role is the PostgreSQL role that logged in. Empty is the node's own superuser.
	Role string
	// Settings are the session's. They, the role and each statement's SQL cross a link only once.
	Settings Settings
	// Times, unless zero, is what the statements' code gets when it asks for the time.
	Times Times
	// LockTimeout, unless zero, ends each wait for a turn with SQLSTATE 55P03.
	LockTimeout time.Duration
	View        View
	Flags       Flags
	// Turns are taken in ascending order, those with a backlog last, and then the statements' own in their order, before anything runs.
	Turns      []Row
	Statements []Statement
	Then       Then
	// Home and HomeTerm name the deciding shard, for Prepare.
	Home     uint32
	HomeTerm uint64
	// Guard, unless zero, names a transaction with SessionLocks. Commit fails with Conflict unless that has a live branch here.
	Guard txid.Key
	// Resent, unless zero, makes Commit write an outcome row for the id so many before the attempt's too.
	Resent uint8
	// ReadBack names settings, each followed by NUL, that the node reads once the branch has prepared or committed.
	ReadBack string
	// TableLocks has, for Prepare and Commit, the attempt's on any shard. With Release it announces strong ones, in place of statements.
	// With Keep it has those that the branch only claims, which fail all their writers while it lasts. Rewinds drops any that it leaves out.
	TableLocks []TableLock
}

// Settings is a list of settings as name, NUL, value, NUL, with lower-case names in ascending order.
type Settings string

// Get returns the value that a session has given a setting, or "".
func (s Settings) Get(wanted string) string {
	value, _ := s.Lookup(wanted)
	return value
}

// Lookup returns a setting's value, and whether it is in the list.
func (s Settings) Lookup(wanted string) (string, bool) {
	for rest := string(s); rest != ""; {
		var name, value string
		name, rest, _ = strings.Cut(rest, "\x00")
		if value, rest, _ = strings.Cut(rest, "\x00"); name == wanted {
			return value, true
		}
	}
	return "", false
}

// With returns the list with one setting added or replaced.
func (s Settings) With(name, value string) Settings {
	before, rest := "", string(s)
	for rest != "" {
		parts := strings.SplitN(rest, "\x00", 3)
		if parts[0] > name {
			break
		}
		if rest = parts[2]; parts[0] != name {
			before += parts[0] + "\x00" + parts[1] + "\x00"
		}
	}
	return Settings(before + name + "\x00" + value + "\x00" + rest)
}

// Times says when the transaction began and when the statement arrived, in Unix microseconds.
type Times struct {
	Transaction, Statement uint64
	// Batch counts the attempt's batches, which puts its notifications from different shards in order.
	Batch uint64
	// Session is hexadecimal digits that the node passes on to sluice.session_value, or is empty.
	Session string
}

// View says which state of the shard a Request's statements see.
type View struct {
	Mode Mode
	At   timestamp.Timestamp
	// Floor, if above At, is the latest commit that the lock rule makes the attempt see.
	Floor timestamp.Timestamp
	// Sure, under Late, is the timestamp up to which the attempt's other branches surely keep their rows. It is zero if there are none.
	Sure timestamp.Timestamp
	// Since, for a step of a statement whose other steps read tables, is the snapshot that they see. The step fails
	// if a later commit has held a lock on the whole of a table that it changes or locks, or if the primary is newer.
	Since timestamp.Timestamp
	// Tried, under Late, marks a payment. It is Done.HeldAt of the first of its statements' trials, and At is then the attempt's snapshot, if any.
	Tried timestamp.Timestamp
	// CodeSaw, for locks of keys across shards that follow their statement's code, is the timestamp up to which that has seen all commits.
	CodeSaw timestamp.Timestamp
	// Reached, in a Request of the commit, is the latest timestamp whose commits the attempt has had to see. A deferred check must not miss those.
	Reached timestamp.Timestamp
	// Pinned, under Latest, is the tick of a snapshot that the attempt keeps although this Request does not use it, or zero.
	Pinned uint64
	// Seen is what the attempt has seen on this shard. It counts under Movable, and in a check.
	// With KeepsHold it is, unless empty, all that the hold is still for once the Request has its snapshot.
	Seen []Access
}

// Kept returns the snapshot for which the attempt keeps old rows on every shard, or zero. A READ COMMITTED attempt outlasts the one that it was given.
func (v *View) Kept() timestamp.Timestamp {
	if v.Mode == Given {
		return timestamp.Timestamp{}
	}
	return cmp.Or(v.At, timestamp.Timestamp{Tick: v.Pinned})
}

// Mode is the kind of a View.
type Mode byte

const (
	// Latest is READ COMMITTED on one shard. Each statement sees every commit that anyone
	// knew of when the one before it ended. A write waits for a row and goes on.
	Latest Mode = iota
	// Given is READ COMMITTED with the snapshot at At. A write waits for a row and goes on.
	Given
	// Late is REPEATABLE READ before the attempt has a snapshot. Every statement must be Blind, or Pointed and
	// lock its row. One that finds no row has seen the state at Done.At, and Done.Missed says so.
	// With Prepare or Commit it fails the Request with Conflict as well.
	Late
	// Exact is REPEATABLE READ at At.
	Exact
	// Movable is Exact, but the node may move At up while Seen is unchanged.
	Movable
	// Bare runs one statement outside a transaction block, such as VACUUM.
	Bare
	// Certify has no statements. It requires that Seen is the same at the attempt's commit as at At. Floor is that commit's timestamp, after Propose.
	Certify
)

// Then says what follows a Request's statements if they all succeed.
type Then byte

const (
	// Keep leaves the branch open.
	Keep Then = iota
	// Release rolls back and ends the stream.
	Release
	// Settle runs whatever commit would otherwise run that may block or fail, and keeps the branch.
	Settle
	// Propose settles, and keeps a timestamp free for the home's Commit. It is in Done.Commit.
	Propose
	// Prepare settles and prepares the branch, if it joins.
	Prepare
	// Commit settles, and commits with an outcome row if the branch has an xid or the Request has Record.
	Commit
)

// Flags qualify a Request. Those marked "first" count in the Request with a stream's first statements.
type Flags uint64

const (
	// ReadOnly (first) begins the backend's transaction READ ONLY.
	ReadOnly Flags = 1 << iota
	// Native (first) begins a native branch under Exact and Movable too.
	Native
	// Postponed marks LOCK TABLE, under Late, on a branch that has run nothing else. PostgreSQL then takes no
	// snapshot. The first Request without the flag must be Exact and read everything: its snapshot becomes the branch's.
	// The node imports that if PostgreSQL still allows it, and then ignores a Hold.
	Postponed
	// Bulk (first) marks a long transfer, which gets a capped share of backends.
	Bulk
	// Starting marks an attempt that holds nothing on other shards and has shown the client nothing. It yields
	// backends to work already begun, and may be refused as Overloaded. Only others find a row's queue full.
	Starting
	// Fresh says that the attempt has shown the client nothing, so that a Conflict costs only a silent retry.
	Fresh
	// Record makes Commit write an outcome row even without an xid.
	Record
	// NoWait fails with Conflict in place of waiting more than a moment for a turn.
	NoWait
	// Guessed says that no statement may follow for the Request's Turns. It goes on
	// without a turn that has not changed hands for a second, and gives up one that no statement has named within a second.
	Guessed
	// Hold holds back commits on what the Request's statements read. They are not run.
	Hold
	// KeepsHold leaves this shard's hold in place for a later Request.
	KeepsHold
	// Holding says that some shard holds commits back for a later step of the attempt. A wait
	// for a transaction that has begun to commit then fails with Conflict, since it may never end.
	Holding
	// Deferrable says that the schema has deferrable constraints, so a branch that writes must settle.
	Deferrable
	// ChangesSchema marks the branch as one that raises the schema version.
	ChangesSchema
	// SessionLocks marks a branch that keeps session-level advisory locks. Their next holders
	// see what was committed up to the Clock of the Request that gives them up. Done.Floor names the last holder of those that it gets.
	SessionLocks
	// Whole says that no later Request of this branch has statements, so
	// its snapshot need not wait for commits on other keys.
	Whole
	// Prompt has each statement's end reported as it comes, not with the next one's output.
	Prompt
	// Crowding says that one of the attempt's branches has reported Short. It finds a row's queue full sooner.
	Crowding
	// Large marks a result that is likely to be large. Gateways admit those apart, and shards ignore it.
	Large
	// Pressed marks an attempt for which epochs are cut short: it has made many round trips, or holds a hot row.
	Pressed
	// Confirm asks, in place of statements, whether the branch's backend still has its transaction.
	Confirm
	// Joint says that other Requests run beside it, or run other steps of its statement.
	// It may then name an earlier Schema, if only other tables have changed since.
	Joint
	// Pauses says that the rows may wait for a client that is idle. Unless its branch needs a backend anyway, it counts as Bulk does.
	Pauses
	// ChangesCode says, with ChangesSchema, that some function may come to do what earlier plans did not allow for.
	ChangesCode
	// OnlyLocks says that the attempt has written no rows on any shard, apart from what DDL rewrites.
	OnlyLocks
	// Renewable says that the statements only read, and can be given a later snapshot if this one is Outdated.
	Renewable
	// ListsLocks asks for Done.TableLocks.
	ListsLocks
	// Unseeing says that the attempt's later statements are likely to be Blind, or to find the rows that they pin.
	// The node then spends no time on making its snapshot and its Floor exact for others.
	Unseeing
	// Reserves, in place of statements, has new writers of what the View's Seen writes wait for the branch's next statements. The
	// answer comes once the present ones have ended, or after a second.
	Reserves
	// Restarts, under Exact or Movable, makes an imported branch of a native one that has only taken advisory locks. It keeps those.
	Restarts
	// Impatient fails with Conflict after a second's wait for a lock, since the attempt's other shards are prepared meanwhile.
	Impatient
	// Skims leaves out those of the Turns that have a backlog, since the attempt has more to take on other shards.
	Skims
	// Dated says that the Request is Datable, and that its Beat was asked for after the attempt's first query.
	// The attempt has then nothing more to prove of an answer which is that of the state at the Beat.
	Dated
	// Patient says that the client has paused a few batches ago, and so is not held back by a longer epoch.
	Patient
	// Orders says that the Guessed Turns name no rows, and only put statements in an order. A wait for one closes no deadlock, and gives no error.
	Orders
	// Urgent marks an operator's look at the cluster, and the brief questions that precede one. Those get backends that no other work can have.
	Urgent
	// Unladen says that the attempt keeps no other backend, so that its wait for one closes no cycle.
	Unladen
	// Brief, with Orders, gives the Turns back once the branch's next write has its rows.
	Brief
	// Mends marks the work that follows a loss of commits. Until that is done, the shard serves no other role's.
	Mends
)

// Has reports whether any of the given flags is set.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// Statement is one SQL statement with its parameters.
type Statement struct {
	SQL string
	// ParamTypes are type OIDs as this shard knows them; zero leaves a type to PostgreSQL.
	ParamTypes []uint32
	// Bind is the body of a Bind message after its two names: parameter formats,
	// values and result formats. Empty means no parameters and text results. It must never change once sent.
	Bind    []byte
	Effect  Effect
	Options Options
	Access  Access
	// Nesting is nil unless stored code may call back in it, or has called for it.
	Nesting *Nesting
}

// Effect is what a statement may do besides returning rows.
type Effect byte

const (
	// Reads changes nothing and runs no user code, so the node may run it twice.
	Reads Effect = iota
	// Writes may write or lock rows, or hold anything else until the transaction ends.
	Writes
	// RunsCode is Writes that may also run users' functions. The branch must settle.
	RunsCode
)

// Options qualify a Statement.
type Options uint16

const (
	// Describe answers with ParameterDescription and RowDescription or NoData, and runs nothing.
	Describe Options = 1 << iota
	// WithRowDescription sends RowDescription or NoData before the statement's rows.
	WithRowDescription
	// Once keeps the statement out of the backend's cache of prepared statements.
	Once
	// Privileged has the node add its token as one more parameter, of type bytea, after those in
	// Bind. Functions that change Sluice's own tables pass it to sluice.authorize.
	Privileged
	// Rewinds marks ROLLBACK TO SAVEPOINT. It must be the first statement of its Request.
	Rewinds
	// CopiesIn marks COPY FROM STDIN, which must be the last statement of its Request.
	// The gateway may send CopyData right behind the Request.
	CopiesIn
	// Moves marks a DELETE whose rows will be inserted again under other keys.
	Moves
	// Unprepared says that the client sent it as text or as the unnamed statement, which PostgreSQL would plan each time.
	Unprepared
	// Heard says that the client is to get its notices, although it is Privileged.
	Heard
	// Own marks one of a gateway's few texts whose meaning no setting or schema changes. It stays prepared.
	Own
)

// Changes reports whether s may leave anything in its transaction.
func (s *Statement) Changes() bool { return s.Effect != Reads && s.Options&Describe == 0 }

// Blind reports whether s needs no snapshot, whatever it finds.
func (s *Statement) Blind() bool { return s.Access.Blind() || s.Options&Describe != 0 }

// Pins reports whether s locks the one row that it depends on, and so is exempt if it finds it.
func (s *Statement) Pins() bool {
	return s.Changes() && s.Access.Grip == Pinned && s.Access.Proved() && !s.Access.Blind() && s.Access.Row != 0
}

// Adds reports whether s only adds to additive columns of the row that it Pins.
func (s *Statement) Adds() bool { return s.Access.Addition >= Adds && s.Pins() }

// Rereads reports whether s may take further snapshots as it goes, as each query of a volatile function does at READ COMMITTED.
func (s *Statement) Rereads() bool { return s.Effect == RunsCode || !s.Access.NoCode() }

// MayLockRows reports whether s may lock or write any.
func (s *Statement) MayLockRows() bool {
	a := &s.Access
	return s.Changes() && (a.Writes != "" || a.Refers != "" || a.Locks != "" && !a.LocksTables() || !a.Proved() && (!a.Blind() || !a.NoCode()))
}

// HidesLocks reports whether only PostgreSQL can tell which locks s takes.
func (s *Statement) HidesLocks() bool { return s.Changes() && !s.Access.Lockless() }

// HidesKeys reports whether only PostgreSQL can tell in which tables s stores or frees unique keys.
func (s *Statement) HidesKeys() bool { return s.HidesLocks() && !s.Access.Shares() && !s.Blind() }

// MayDraw reports whether s may call nextval or setval.
func (s *Statement) MayDraw() bool { return s.Access.Draws() || s.HidesLocks() && !s.Access.NoCode() }

// Datable reports whether s is a query that depends on nothing but rows whose commits the shard's ledger lists.
func (s *Statement) Datable() bool {
	a := &s.Access
	plain := a.Proved() && a.NoCode() && a.Sequences == 0 && !a.LocksTables() && s.Options&(Describe|Privileged|CopiesIn) == 0
	return plain && (a.Reads != "" || a.Writes != "") && !a.Reads.Meets(UnknownTables)
}

// Turn returns the row for which s queues, or zero. A Blind statement that is
// on whole tables, or not Proved, may name some other lock in place of a row.
func (s *Statement) Turn() Row {
	if a := &s.Access; s.Changes() && (a.Grip&LocksRow != 0 || a.Blind() && (a.LocksTables() || !a.Proved())) {
		return a.Row
	}
	return 0
}

// Changes reports whether any of r's statements may leave anything in its transaction.
func (r *Request) Changes() bool {
	for i := range r.Statements {
		if r.Statements[i].Changes() {
			return true
		}
	}
	return false
}

// Datable reports whether r's answer, if it succeeds, comes in one message and tells only of rows in known tables.
func (r *Request) Datable() bool {
	for i := range r.Statements {
		if !r.Statements[i].Datable() {
			return false
		}
	}
	return len(r.Statements) > 0 && r.Then <= Release && !r.Flags.Has(Hold|Prompt|Bulk|Large|ChangesSchema|SessionLocks)
}

// Tries reports whether r's statements are additions that are to be rolled back.
func (r *Request) Tries() bool {
	return len(r.Statements) > 0 && r.Statements[0].Access.Owed() && !r.Pays()
}

// Pays reports whether r's statements are additions that have been tried.
func (r *Request) Pays() bool { return !r.View.Tried.IsZero() }

// Rewinds reports whether r begins with ROLLBACK TO SAVEPOINT.
func (r *Request) Rewinds() bool {
	return len(r.Statements) > 0 && r.Statements[0].Options&Rewinds != 0
}
