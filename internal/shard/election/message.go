package election

import (
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// MaxMembers is the size of a shard with redundancy. The only other size is 1.
const MaxMembers = 3

// ID names one run of one member. The zero ID names none.
type ID struct {
	// Index is the member's place among the shard's members.
	Index int
	// Incarnation rises with each start of that member, from 1.
	Incarnation uint64
}

// Roster holds the latest known incarnation of each member.
type Roster [MaxMembers]uint64

// Record is what the meta nodes hold for the shard.
type Record struct {
	Term uint64
	// Served is the last term that had a serving primary.
	Served uint64
	Roster Roster
	// Led, for New, says that the member's last incarnation served Term.
	Led bool
}

// Role is a member's part in its term.
type Role byte

// The roles.
const (
	Standby   Role = iota
	Candidate      // took the term, and collects reports
	Leader         // was appointed; is being promoted or serves
	Resigned       // led this term, has given up its lease, and never leads it again
)

// State is what one member tells another.
type State struct {
	Roster Roster
	Term   uint64
	Role   Role `json:",omitzero"`

	Trusted bool `json:",omitzero"`
	// Suspects means that the member sees no working leader or election.
	Suspects bool `json:",omitzero"`
	// Unable means that no report is to be expected.
	Unable bool `json:",omitzero"`
	// Damaged means that the member has no data to report, and has waited out the lease that it last granted.
	Damaged bool `json:",omitzero"`
	// Shared is how far a Damaged or Outdated member knows that another's disk has reached.
	Shared wal.Position `json:",omitzero"`
	// LastCommit ends those commits in a Damaged member's log of which it cannot tell whether it has acknowledged them.
	LastCommit wal.Position `json:",omitzero"`
	// Outdated means that the member's disk is known to lack some of what it has acknowledged.
	Outdated bool `json:",omitzero"`
	// Cleared means that the member is new or gave up its data when both others held it, and has acknowledged nothing since.
	Cleared bool `json:",omitzero"`
	// Unread means that the member is a former primary that must read its files before it leads or follows.
	Unread bool `json:",omitzero"`
	// Unfit means that the member has stepped down, and wants another to lead.
	Unfit bool `json:",omitzero"`
	// Full means that the member's disk is nearly full.
	Full bool `json:",omitzero"`

	// Reported means that Position is the member's report for Term.
	Reported bool         `json:",omitzero"`
	Position wal.Position `json:",omitzero"`
	// Winner is set by the member that took Term.
	Winner ID `json:",omitzero"`
	// Successor is the member that one which resigns wants to lead next.
	Successor ID `json:",omitzero"`

	// A leader tells whether it holds a lease and hears a standby, whether it serves, and answers the recipient's Join.
	Leased    bool      `json:",omitzero"`
	Serving   bool      `json:",omitzero"`
	Admission Admission `json:",omitzero"`

	// A standby tells its leader the last Message.Asked that it granted, and how it is attached.
	Granted  time.Duration `json:",omitzero"`
	Join     Join          `json:",omitzero"`
	Attached bool          `json:",omitzero"`
}

// Message carries a State.
type Message struct {
	From ID
	// Sequence orders one incarnation's messages.
	Sequence uint64
	State
	// Asked is a leader's request for a lease: the time on its own clock.
	Asked time.Duration `json:",omitzero"`
	// Late is how late a leader has lately woken.
	Late time.Duration `json:",omitzero"`
	// Hears says that a leader has lately heard from the recipient.
	Hears bool `json:",omitzero"`
	// History comes from a promoted leader until the recipient asks to join.
	History *wal.History `json:",omitzero"`
}

// Join asks the leader for a replication slot.
type Join struct {
	// Number tells one incarnation's requests apart, from 1.
	Number uint64
	// Discard says that the member holds data that it must replace.
	Discard bool `json:",omitzero"`
}

// Admission answers the Join with the same Number.
type Admission struct {
	Number uint64
	// Target is the end of the leader's log after it made the slot. It lies
	// beyond all that the member, or an earlier incarnation, has acknowledged.
	Target wal.LSN
	// Covered says that the third member holds the log up to Target.
	Covered bool `json:",omitzero"`
}
