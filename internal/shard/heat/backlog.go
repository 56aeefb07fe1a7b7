package heat

import (
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// A row has the backlog once its waits outnumber all others by firstLead, and until they no longer do. A lead counts up to longestLead.
	firstLead, longestLead = 4, 32
	// backlogMemory is how long that lasts with no wait for it.
	backlogMemory = 10 * time.Second
)

// Backlog finds the one row, if any, that has most of a shard's waits, by Boyer and Moore's vote. Transactions order their locks by it.
// Among many contended rows none has it, since each change of that order can deadlock. The zero value is ready.
type Backlog struct {
	row      shardwire.Row
	lead     int
	standing bool
	last     time.Duration
}

// Await notes that someone has to wait for a row.
func (b *Backlog) Await(row shardwire.Row, now time.Duration) {
	if b.lead == 0 || now-b.last > backlogMemory {
		*b = Backlog{row: row}
	}
	if row != b.row {
		b.lead--
		return
	}
	b.lead, b.last = min(b.lead+1, longestLead), now
	b.standing = b.standing || b.lead >= firstLead
}

// Has reports whether a row has the backlog.
func (b *Backlog) Has(row shardwire.Row, now time.Duration) bool {
	return b.standing && row == b.row && now-b.last <= backlogMemory
}
