// Package shard runs one shard node.
package shard

import (
	"context"
	"errors"
)

// Run runs a shard node until ctx ends, and stops its PostgreSQL before it
// returns. It waits for the meta nodes if they are not up yet, and registers
// its own name and addresses with them.
func Run(ctx context.Context, config Config) error {
	return errors.New("shard nodes are not built yet")
}
