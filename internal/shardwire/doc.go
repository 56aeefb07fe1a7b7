// Package shardwire is the protocol between a gateway and a shard's primary.
//
// # Streams
//
// A stream starts with a Request. The node answers each Request with Rows any
// number of times and then one Done; the gateway sends the next Request only
// after that. A stream whose Request says Keep is a branch: the part of one
// attempt that lives on this shard, with its backend, locks and turns. Closing
// the stream rolls the branch back. A Done that reports a Failure other than
// Failed or StaleSchema ends the stream, as does any Done after Release or
// Commit. Reads on a shard where the attempt has no branch each take a stream
// of their own, with Release, and hold nothing afterwards.
//
// # Commit
//
// Branches without an xid are closed. One of the others is the home.
//
//  1. If there are several, and one reported Unsettled, each first gets a Request that says Settle.
//  2. All but the home get a Request that says Prepare, and answer with a proposal in Done.At.
//  3. The home gets a Request that says Commit, whose Clock is no lower than every proposal
//     and a tick asked for after the client's COMMIT arrived. Its commit is the decision.
//  4. The gateway answers the client and sends each participant a Decision.
//
// A participant whose stream ends without a Decision, or that waits long, asks
// the home with Resolve. So the gateway only carries messages: losing it
// strands nothing. It may send an aborting Decision only if it has not sent
// Commit or knows that the commit failed. If the home's answer is lost, it asks
// with Resolve and Force before it tells the client anything.
//
// A Request that says Commit may have statements, whose results must outlive the node. A few
// bytes are stored with the outcome, and come in the Done or else in the Resolution. Anything
// more is sent as Rows, and the node commits only once the gateway has answered a Receipt.
//
// # One native snapshot on several shards
//
// A READ COMMITTED statement that writes, or reads where the attempt has a
// branch, cannot import a snapshot. If it spans shards, each gets a Request
// with Hold, which stops conflicting commits from becoming visible and is
// answered at once. The next Request carries the statement and, as Snapshot, the
// highest of the answers' clocks and a fresh tick. The hold ends when
// PostgreSQL has taken its snapshot; if that takes too long, the Request fails with Conflict.
//
// A statement with several steps says Lasting too. A Request without statements then brings
// the Snapshot, and each step runs under the hold, which ends with the Request that says EndsHold.
//
// # Deadlocks
//
// When a Request begins to wait for a turn, or has waited a few milliseconds for
// a turn or a lock, the node sends a Probe on the stream of each branch that it
// waits for. A gateway that receives a Probe for its attempt X aborts X if X is the
// probe's origin. If X is younger than the origin, it becomes the origin. Unless X has
// seen that origin in this round, the probe is passed to every stream where X has a
// Request running. There it goes on to that Request's blockers. Only the youngest
// in a cycle gets its own probe back.
package shardwire
