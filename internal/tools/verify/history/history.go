// Package history is the record of what clients sent and got back, and the
// checks of that record. It does no I/O and knows nothing of Sluice's insides.
//
// The data is a table of cells. A write appends its transaction's number to a
// cell's list, and a cell's version is the length of that list. The lists that
// are read at the end therefore say which transactions took effect, how often
// and in what order, whatever their clients were told. Each transaction stays
// within one generation of cells, so lists stay short and generations are
// checked one at a time.
package history

import (
	"fmt"
	"strings"
	"time"
)

// Time is the time since the run began, on the one clock of the recording process.
type Time = time.Duration

// Outcome is what a transaction's own replies told its client.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Unknown   Outcome = "unknown"
)

// LostConnection stands in Txn.Code for a reply that never came.
const LostConnection = "lost"

// History is the record of a run.
type History struct {
	Txns    []*Txn   `json:"transactions"`
	Lookups []Lookup `json:"lookups"`
	Faults  []Fault  `json:"faults"`
	// Listeners has one entry for each connection that listened for notifications.
	Listeners []Listener `json:"listeners"`
	// Feed has the cells of each transaction in the change feed, or is nil if that was not read. It covers the keys below FirstUnpublished.
	Feed             [][]Cell `json:"feed"`
	FirstUnpublished int64    `json:"first_unpublished"`
	// Final holds the list of each cell that was written.
	Final map[int64][]int64 `json:"final"`
	// Copies holds, for each shard, the lists in its copy of the reference table.
	Copies []map[int64][]int64 `json:"copies"`
	// Restores are those made from the run's archive.
	Restores []Restore `json:"restores"`
	// OutsideFaults says that others may have injected faults that are not in Faults.
	OutsideFaults bool `json:"outside_faults"`
	// Crashes describes nodes that panicked or stopped unasked, and Stuck what did not recover after the faults ended.
	Crashes []string `json:"crashes"`
	Stuck   []string `json:"stuck"`
	// FalseAlarms describes members that called themselves damaged, although no fault had harmed them.
	FalseAlarms []string `json:"false_alarms"`
}

// Txn is one transaction. Clients never run one again, so it has at most one effect.
type Txn struct {
	// N is its number, from 1.
	N          int64  `json:"n"`
	ID         string `json:"id,omitempty"`
	Kind       string `json:"kind"`
	Gateway    int    `json:"gateway"`
	Generation int64  `json:"generation"`
	// PerStatement is READ COMMITTED, or a single-shard statement in autocommit. Otherwise there is one snapshot.
	PerStatement bool `json:"per_statement,omitempty"`
	// Follows is the number of the transaction before it in one pipeline.
	Follows int64 `json:"follows,omitempty"`
	// Relocks is the number of a transaction that has just ended, and whose rows it locks with NOWAIT.
	Relocks int64 `json:"relocks,omitempty"`
	// Misnumbered says that its session's next id was not the one that clients are told to expect.
	Misnumbered bool `json:"misnumbered,omitempty"`
	// Keys are the cells that it set out to write.
	Keys []int64 `json:"keys,omitempty"`
	// Savepoints says that it takes some other writes back.
	Savepoints bool `json:"savepoints,omitempty"`
	// Alters says that it changes the schema too. Such transactions run one after another.
	Alters bool `json:"alters,omitempty"`
	// Notifies says that it sends its number as a notification.
	Notifies bool `json:"notifies,omitempty"`
	// MayViolate is the SQLSTATE of a constraint that it may run into.
	MayViolate string `json:"may_violate,omitempty"`
	// Sale is set if it takes a stall's lock, counts that stall's tickets, and adds one.
	Sale *Sale `json:"sale,omitempty"`

	Start Time `json:"start"`
	// LastSent is when its last batch was sent, and End when that was answered or given up.
	LastSent Time `json:"last_sent"`
	End      Time `json:"end"`

	Statements []Statement `json:"statements,omitempty"`
	Outcome    Outcome     `json:"outcome"`
	// Code is the SQLSTATE that ended it, or LostConnection, and Error the message.
	Code  string `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
}

// Sale is the selling of one ticket.
type Sale struct {
	Stall int64 `json:"stall"`
	// Counted is how many tickets it found under the lock, or -1 if its client was not told.
	Counted int64 `json:"counted"`
	// Serializable says that it relies on that level, in place of a lock.
	Serializable bool `json:"serializable,omitempty"`
}

// Listener is what one connection heard.
type Listener struct {
	Gateway int `json:"gateway"`
	// From is when its LISTEN was answered.
	From  Time    `json:"from"`
	Heard []Heard `json:"heard"`
	// Finished says that it stayed until a notification that was sent after every other.
	Finished bool `json:"finished"`
}

// Heard is one notification.
type Heard struct {
	Txn int64 `json:"txn"`
	At  Time  `json:"at"`
}

// Statement is a statement of which the client received some result.
type Statement struct {
	Sent     Time `json:"sent"`
	Answered Time `json:"answered"`
	// Write says that Cells are the versions that it made, not those that it read.
	Write bool   `json:"write,omitempty"`
	Cells []Cell `json:"cells,omitempty"`
	// Rows is how many rows came or were counted, and Expected how many there are.
	Rows     int64 `json:"rows"`
	Expected int64 `json:"expected"`
	// Repeated and Misplaced count rows that came again, and that were out of order or not asked for.
	Repeated  int64 `json:"repeated,omitempty"`
	Misplaced int64 `json:"misplaced,omitempty"`
	// Sum is the total balance of whole generations. Every write leaves that at zero.
	Sum int64 `json:"sum,omitempty"`
	// OneShard says that it names a few cells, which all lie on one shard.
	OneShard bool `json:"one_shard,omitempty"`
	// Drawn is a value that it got from the sequence.
	Drawn int64 `json:"drawn,omitempty"`
	// Breaches is set if it counts the rows that break keys.
	Breaches *int64 `json:"breaches,omitempty"`
	// Surplus is set if it compares an additive column with the sum of what was added to it.
	Surplus *int64 `json:"surplus,omitempty"`
	// Marks are the transactions whose changes of the schema it shows as the latest, on any shard.
	Marks []int64 `json:"marks,omitempty"`
	// Large says that the rows that came are more than a gateway buffers, so they have left it before the batch's end.
	Large bool `json:"large,omitempty"`
	// Complete is false if an error cut the result short.
	Complete bool `json:"complete"`
}

// Cell is one version of a cell, and the transaction that made it.
type Cell struct {
	Key     int64 `json:"key"`
	Version int32 `json:"version"`
	Writer  int32 `json:"writer"`
}

// Lookup is one answer of sluice.transaction_outcome.
type Lookup struct {
	Txn      int64  `json:"txn"`
	Asked    Time   `json:"asked"`
	Answered Time   `json:"answered"`
	Answer   string `json:"answer"`
	// Error is set instead of Answer if the call failed for good.
	Error string `json:"error,omitempty"`
}

// Fault is one injected fault. It ends when the cluster is healthy again.
type Fault struct {
	Kind  string   `json:"kind"`
	Nodes []string `json:"nodes"`
	// Parts describes the faults that it is made of, if there are several.
	Parts []string `json:"parts,omitempty"`
	// Gateways lists the gateways that it struck.
	Gateways []int `json:"gateways,omitempty"`
	// Shard is the shard whose primary it struck, or -1.
	Shard int `json:"shard"`
	// Shards is how many, from Shard on, if it struck several.
	Shards int  `json:"shards,omitempty"`
	Start  Time `json:"start"`
	End    Time `json:"end"`
}

// Reads counts the statements that only read, and gave rows.
func (t *Txn) Reads() (n int) {
	for _, s := range t.Statements {
		if !s.Write && s.Rows > 0 {
			n++
		}
	}
	return n
}

func (t *Txn) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "T%d (%s, id %s, gateway %d, %s to %s, %s", t.N, t.Kind, t.ID, t.Gateway, seconds(t.Start), seconds(t.End), t.Outcome)
	if t.Code != "" {
		fmt.Fprintf(&b, ": %s %s", t.Code, t.Error)
	}
	return b.String() + ")"
}

func (f Fault) String() string {
	if f.Parts != nil {
		return fmt.Sprintf("%s: %s, %s to %s", f.Kind, strings.Join(f.Parts, " with "), seconds(f.Start), seconds(f.End))
	}
	return fmt.Sprintf("%s of %s, %s to %s", f.Kind, strings.Join(f.Nodes, " and "), seconds(f.Start), seconds(f.End))
}

func seconds(t Time) string { return fmt.Sprintf("%.6fs", t.Seconds()) }
