package txn

import "github.com/sluicedb/sluice/internal/gateway/txn/attempt"

// The values of Batch.Calls.
const (
	CallsAfresh   = attempt.CallsAfresh
	CallsSteadily = attempt.CallsSteadily
)

// Nest comes before the statements that stored code has called for, and unnest after them. Steady ones see what the calling statement does.
func (t *Txn) Nest(steady bool) (unnest func(), err error) {
	if err := t.start(func() { t.core.Nest(steady) }); err != nil {
		return nil, t.fail(err)
	}
	return func() {
		t.mu.Lock()
		defer t.unlock()
		t.core.Unnest()
	}, nil
}

// Savepoints returns how many are open.
func (t *Txn) Savepoints() int { return t.core.Savepoints() }

// Fail fails the transaction as an error on a shard would, and returns the error to report.
func (t *Txn) Fail(cause error) error { return t.fail(cause) }
