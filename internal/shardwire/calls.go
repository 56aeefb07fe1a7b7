package shardwire

import (
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// The methods that a serving primary answers through link.Call. After any
// error the caller finds the primary again and repeats the call.
const (
	MethodResolve = "shard.resolve"
	MethodLookup  = "shard.lookup"
	MethodPin     = "shard.pin"
)

const (
	// PinAfter is the age from which a gateway pins a snapshot on every shard, and how often it does so again.
	// A shard remembers only its last million commits for the snapshots that are not pinned.
	PinAfter = 5 * time.Second
	// PinLease is how long a pin lasts.
	PinLease = time.Minute
)

// Pins lists old snapshots that a gateway may still bring to the shard. The answer is an empty struct.
type Pins []timestamp.Timestamp

// Resolve asks a home what became of an attempt.
type Resolve struct {
	Attempt txid.Attempt
	// Term is the home's term when the attempt ran. No earlier primary answers.
	Term uint64
	// Clock raises the home's clock, so that an attempt not yet committing commits later than this.
	Clock timestamp.Timestamp
	// Force aborts the attempt, and earlier ones, unless it is committing. The answer is never Undecided.
	Force bool
	// AfterLoss is set by a participant that has gone on from an old disk. Its branch may have outlived the outcome, and is then Aborted.
	AfterLoss bool `json:",omitempty"`
}

// MethodPassOn is the one call that a gateway answers, on the links that it has dialled. It takes a PassOn, and gives the Resolution.
const MethodPassOn = "gateway.resolve"

// PassOn asks a gateway to put a participant's question to the home, so that the two shards need no link.
type PassOn struct {
	Home     int
	Question Resolve
}

// Fate is what a home knows of an attempt.
type Fate byte

// The fates. Committed and Aborted are final.
const (
	Undecided Fate = iota
	Committed
	Aborted
)

// Resolution answers Resolve.
type Resolution struct {
	Fate Fate
	// At is the commit timestamp or, while Undecided, a lower bound for it.
	At timestamp.Timestamp
	// Rows are those that were stored with the commit.
	Rows Rows `json:",omitempty"`
}

// MaxLookup is the most ids in one Lookup.
const MaxLookup = 4096

// Lookup asks a shard for outcome rows. A transaction has committed if any shard
// says so, else expired if any says so, and aborted once all say FoundFence.
type Lookup struct {
	IDs []txid.ID
	// Fence durably stops each id without a row from committing on this shard.
	Fence bool
	// Shards is how many are asked. If this one has split since, it answers FoundSplit, and all must be asked again.
	Shards int
}

// Finding is what one shard has for one id.
type Finding byte

// The findings. FoundNothing comes only without Fence, and FoundFence only with it.
const (
	FoundNothing Finding = iota
	FoundCommit
	FoundFence
	FoundExpired
	FoundSplit
	// FoundOldCommit is FoundExpired for an id whose commit has not been purged yet.
	FoundOldCommit
)

// Findings answers Lookup, in the order of its ids.
type Findings []Finding
