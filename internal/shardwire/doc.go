// Package shardwire is the protocol between a gateway and a shard's primary.
//
// # Streams
//
// A stream starts with a Request. The node answers each Request with Rows any number of times and
// then one Done; the gateway sends the next Request only after that. A stream whose Request says
// Keep is a branch: the part of one attempt that lives on this shard, with its backend, locks and
// turns. Closing the stream rolls the branch back. A Done whose Failure Ends it is the stream's
// last message, as is any Done after Release or Commit. A read that needs nothing of the
// attempt's branch may take a stream of its own, with Release.
//
// Nothing leaves the node until every commit that it could reveal is durable, and only under the
// node's lease. If that takes seconds, the Request fails with NotPrimary, or Unknown if it commits.
//
// A clock can stop, so the node also has a standby confirm its term, in a round that covers the timestamps which its
// answer tells of. A Beat makes one round cover all up to its Tick. A message that lacks one only costs a round.
// That the term lasted until the Request was sent is shown by another round or, with AwaitsBeat, by the gateway's next beat.
// A REPEATABLE READ attempt needs that only once. Its later Requests are Dated, and their answers stand if they show no later commit.
//
// A session may have MaxSessionBackends streams with a backend on one shard. More wait, and then fail.
//
// # What a statement sees
//
// A branch's first statements make it one of two kinds, for good.
//
// An imported branch has a snapshot of its own, at the View's At. Exact and Movable begin one, unless
// the Request says Native. Its statements can see a later At only if what they read has not changed
// in between. Otherwise they fail with Conflict.
//
// A native branch runs at PostgreSQL's READ COMMITTED. A statement there can see the state at At
// only if what it reads has not changed since. The node holds later commits on those tables and keys
// back until PostgreSQL has taken the statement's snapshot. If it is too late for that, a Movable
// View moves and any other is Behind. A statement that only reads, and needs neither the branch's
// writes nor tables that it has locked exclusively, is better sent on a stream of its own, where any At will do.
//
// Two kinds of statement are exempt, since they are right at any later snapshot: those that are Blind,
// and those that are Pointed, lock their row and find it. Under Exact and Movable that row must not have
// changed since At, or the View has to move. Late takes only these two kinds.
//
// # Moving the snapshot
//
// An attempt's snapshot may move up to any timestamp until which all that it has seen is unchanged.
// What it has seen is the Access of each statement so far that was not exempt.
//
// If all of that is on one shard, and the attempt has no other Request running, the gateway says Movable
// and lists it in Seen. The node moves the snapshot if that escapes a conflict, and tells where in Done.At.
// Otherwise the gateway says Exact. After Behind it checks Seen on each shard, from At up to Done.Floor,
// and sends the Request again with that as At. A check is a Request without statements whose View has
// At, Floor and Seen. It needs no backend, and fails with Conflict if anything in Seen has changed.
//
// Exempt statements count on their locks, which a branch can lose unnoticed: with its backend, its link or its primary.
// Whoever then changes its rows commits later than the Clock and At of its last successful Request. So before an attempt
// is shown a later state than that, the branch gets a Request with Confirm and a Clock that is high enough.
// Under Late there is no At to go by, and Done.Recent tells.
//
// # The lock rule
//
// Done.Floor is no earlier than the commit of any earlier holder of the locks that the Request took,
// or zero if View.At is zero or high enough. The gateway keeps the highest, and sends it as View.Floor
// until At has passed it. A statement that is not exempt runs only if what it reads is the same at At
// and at Floor. The node applies that rule to later statements of the same Request too, and to the
// statement itself if it runs code. The gateway checks those that ran on other shards meanwhile.
//
// The node learns from PostgreSQL which locks a statement took that is not Proved. If such a
// statement, or one that waits for rows without naming one, raises the Floor in a Request that says
// Fresh, it fails with Conflict: a rerun is cheap then, and later it would not be.
//
// # Table locks
//
// A stream that only reads keeps no lock, and a branch that has matched no row is in no commit. So weak locks do
// not hold strong ones up as they would on one PostgreSQL. One rule stands in for that: an attempt that writes commits
// only if nobody else has had a conflicting strong lock since it took its weak one. A read's counts from its snapshot,
// or from Done.Unlocked if the snapshot has moved there by the commit.
//
//  1. Once an attempt has strong locks, it Announces them to every shard, with a time later than all that the shards
//     have told it. Each waits for the holders that are committing already, and gives the last of their commits as Floor.
//  2. Prepare and Commit list the attempt's weak locks, and fail with Conflict if a strong one has a later time.
//     They list its ACCESS EXCLUSIVE locks too, which get the time of the commit. Every shard takes part in that.
//
// DDL that removes and rewrites no rows is announced only once its transaction uses a table. Code's locks are known
// only afterwards, from Done.TableLocks, and are then taken on the other shards. While such code runs, the
// commits on its shard take real locks on what they have read. Those in Done.Undone are only announced.
//
// # One snapshot for a READ COMMITTED statement
//
// A statement with parts on several shards, or with several steps, is Given its snapshot. Where it needs a
// native branch, a Request with Hold first stops commits on what its statements read, and is answered
// at once. At is the highest of the answers' clocks and a fresh tick. The hold ends once the next Request
// without KeepsHold has taken its snapshot, or at once if that has no statements. Any Request with
// an At lets the commits up to At through. A hold lapses after keeping a commit waiting for a second. It only makes
// Behind unlikely, and Exact may use it too.
//
// # Commit
//
// The branches that reported Joins commit together, and the others are closed. One is the home.
//
//  1. If there are several, and one reported Unsettled, each first gets a Request that says Settle.
//  2. All but the home get a Request that says Prepare, and answer with a proposal in Done.Commit.
//     One that turns out not to join answers without Joins, and its stream ends.
//  3. The home gets a Request that says Commit, and Record if any branch prepared. Its Clock is no lower
//     than every proposal and a tick asked for after the client's COMMIT arrived. Its commit is the decision.
//  4. The gateway answers the client and sends each participant a Decision.
//
// Prepare and Commit may come with statements, if no branch of the attempt can be unsettled or there is only one.
// A Prepare that fails, except with Unknown, leaves nothing prepared once the stream has ended.
// If no branch reported HasXid or Drew and nothing is to be recorded, closing them all will do.
//
// A participant whose stream ends without a Decision, or that waits long, asks the home with
// Resolve, through the gateway while that answers. So the gateway only carries messages: losing it strands nothing. It may send an aborting
// Decision only if it has not sent Commit or knows that the commit failed. If the home's answer is
// lost, it asks with Resolve and Force before it tells the client anything.
//
// The results of statements that come with Commit must outlive the node. A few bytes are stored
// with the outcome, and come in the Done or else in the Resolution. Anything more is sent
// as Rows, and the node commits only once the gateway has answered a Receipt.
//
// # Certifying
//
// A SERIALIZABLE attempt runs as at REPEATABLE READ. If it writes, all that it has seen must also be unchanged at its
// commit's timestamp, so that the order of timestamps is a serial one. The home checks its own part as it decides,
// under Certify. If the attempt has read other shards, the timestamp must be known before:
//
//  1. While the participants prepare, the home gets Propose. The highest of all votes and a fresh tick is the timestamp.
//  2. Each other shard that was read gets a check under Certify. It raises its clock, so later writers commit later.
//  3. The home commits at exactly that timestamp. If a reader has waited too long and passed it, the
//     answer is Behind, with a new vote, and the gateway goes back to step 2.
//
// # Additions
//
// A statement that Adds may be tried: it is sent as Owed, with Native and Release. It then sees only whether its row exists,
// so others' additions never put it Behind. If it finds none it is Behind and Missed, and has to run as any other. The attempt pays by sending it again on a native branch, under Late with Tried.
// That fails with Conflict if a commit has named the row for anything but an addition since. A payment may come with Prepare or
// Commit, and is then Impatient if there are several branches. With Keep its Floor covers the row's holders, those that added too.
//
// # Calls of stored code
//
// A call ends its Request as if the statement had ended, with a Callback among its rows. The gateway runs what it asks
// for in further Requests, on that branch too, and then sends the rest of the statement as one with a Reply. See Nesting.
//
// # Deadlocks
//
// When a Request begins to wait for another branch, the node sends a Probe on that branch's stream,
// even if it has prepared. It repeats that at growing intervals. Those ahead in the same queue get none.
// A gateway that receives a Probe for its attempt X aborts X if X is the probe's origin. If X is
// younger than the origin, it becomes the origin. Unless X has seen that origin in this round, the
// probe is passed to every stream where X has a Request running. There it goes on to that Request's
// blockers. Only the youngest in a cycle gets its own probe back.
//
// Thousands may queue behind a transaction with precedence, while it waits for hundreds. So it answers the probes
// that have no Leader with a few searches of its own, as the Leader. The first ordinary waiter that this meets stays its
// origin. If that comes back to the Leader, it goes on only to the Shard by which it left.
//
// A session's advisory locks and its transaction count as one: a probe that either blocks goes on to where the session
// waits. A session that waits for such a lock has no Request running, and names its blockers itself, by Via.
package shardwire
