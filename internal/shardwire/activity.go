package shardwire

import (
	"time"

	"github.com/sluicedb/sluice/internal/txid"
)

// MethodActivity takes an empty struct, and returns a serving primary's Activity.
const MethodActivity = "shard.activity"

// Activity is what a primary is doing, for operators to see.
type Activity struct {
	BusyBackends, Backends, AwaitingBackend int
	// Waits has the longest waits first, and HotRows the hottest rows.
	Waits   []Wait
	HotRows []HotRow
}

// Wait is one transaction held up by another.
type Wait struct {
	Waiter, Holder txid.ID
	// Kind is "turn" for a row's queue, "lock" for a lock in PostgreSQL, or "commit" for a commit under way.
	Kind   string
	Waited time.Duration
	SQL    string
}

// HotRow is a row that transactions have lately found taken.
type HotRow struct {
	// Collisions is a lower bound, a second.
	Collisions float64
	// SQL and Params are those of a statement that names the row, if one was seen.
	SQL    string
	Params []string
}
