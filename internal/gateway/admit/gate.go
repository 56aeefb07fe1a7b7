// Package admit decides when a new transaction may start.
package admit

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Gate admits transactions. Package txn calls it; the gateway only makes one.
type Gate struct{ budget *boundary.Budget }

// NewGate returns a Gate that also holds new transactions while budget is used up.
func NewGate(budget *boundary.Budget) *Gate { return &Gate{budget: budget} }

// Open reports whether a transaction may start without waiting.
func (g *Gate) Open() bool { return !g.budget.Scarce() }

// Wait waits for the gate to open, or fails with 53300.
func (g *Gate) Wait(ctx context.Context) error {
	for !g.Open() {
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return sqlerr.New(sqlerr.CodeOverloaded, "the gateway's buffers are full, and the transaction was not started")
		}
	}
	return nil
}
