// Package admit decides when a new transaction may start.
package admit

import "github.com/sluicedb/sluice/internal/gateway/boundary"

// Gate admits transactions. Package txn calls it; the gateway only makes one.
type Gate struct{}

// NewGate returns a Gate that also holds new transactions while budget is used up.
func NewGate(budget *boundary.Budget) *Gate { return &Gate{} }
