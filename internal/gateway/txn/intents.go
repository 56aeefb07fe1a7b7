package txn

import (
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/intent"
)

// Compete comes before a query that will Intend, and returns from when on others' intents count for it.
// None does if the transaction may hold the row itself, since the other would then have failed to get it.
func (t *Txn) Compete() (since time.Duration) {
	if t.holds(t.core.Wrote) {
		return math.MaxInt64
	}
	return time.Since(epoch)
}

// Intend says that the transaction is about to lock a row against all others.
// It reports false if the query should skip the row instead. See package intent.
func (t *Txn) Intend(row string, since time.Duration) bool {
	if t.tenure == nil {
		t.tenure = intent.Begin()
	}
	return t.manager.intents.Declare(t.tenure, row, since, time.Since(epoch))
}

// Missed takes back an Intend.
func (t *Txn) Missed(row string) {
	if t.tenure != nil {
		t.manager.intents.Withdraw(t.tenure, row, time.Since(epoch))
	}
}

// endTenure comes with each step that may free the transaction's rows.
func (t *Txn) endTenure() {
	if t.tenure != nil {
		t.tenure.End(time.Since(epoch))
		t.tenure = nil
	}
}
