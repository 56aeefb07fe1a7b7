package split

import (
	"time"

	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/wal"
)

// The calls that a primary answers.
const (
	// MethodSeal takes a Seal, and answers with an empty struct once nothing else can write.
	MethodSeal = "split.seal"
	// MethodState answers with a State.
	MethodState = "split.state"
	// MethodEnd answers with a wal.Position that follows all that was logged before the call.
	MethodEnd = "split.end"
	// MethodLend takes the index of a child's member, keeps WAL for it, and answers with a wal.History.
	MethodLend = "split.lend"
)

// The calls that a child's members answer. Each takes a Target, and answers with an empty struct.
const (
	// MethodReplay waits until the member has replayed its parent's log that far.
	MethodReplay = "split.replay"
	// MethodServe waits until the member is the child's primary, with that log in its history.
	MethodServe = "split.serve"
)

// SealLimit is the longest that a split holds its parent's writes back. The attempt then fails.
const SealLimit = 5 * time.Second

// Seal names the open transaction that changes the ranges.
type Seal struct {
	Transaction txid.Key
	Child       int
}

// Target is a position in the parent's log, for one attempt.
type Target struct {
	Attempt uint64
	At      wal.Position
}

// State is what a primary's durable data says, at a moment when it is not sealed.
type State struct {
	// Shards is one more than the number of this shard's last child, or more.
	Shards int
	// Strays says that rows of the other half are left. The deletion has been through Swept of their tables' Pages.
	Strays       bool
	Swept, Pages int64
	// Stalled is the longest that a write waited for the deletion's end.
	Stalled time.Duration
	// Bytes is the size of the database.
	Bytes int64
}
