package shardwire

import (
	"slices"
	"strings"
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

// maxShown is how much of a statement's text an Activity has.
const maxShown = 512

// Shown returns a copy of the start of the statement's text.
func (s *Statement) Shown() string { return strings.Clone(s.SQL[:min(len(s.SQL), maxShown)]) }

// StatementFor returns the statement that takes the turn, or nil.
func (r *Request) StatementFor(turn Row) *Statement {
	if i := slices.IndexFunc(r.Statements, func(s Statement) bool { return s.Turn() == turn }); turn != 0 && i >= 0 {
		return &r.Statements[i]
	}
	return nil
}
