// Package shards connects a gateway to the shards' primaries.
package shards

import (
	"context"
	"errors"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// Cluster is a gateway's view of the shards.
type Cluster struct{}

// New returns a Cluster with no links yet. The topology must have loaded.
func New(t *topology.Client, key secret.Secret) *Cluster { return nil }

// Run follows the topology and serves lookups until ctx ends.
func (c *Cluster) Run(ctx context.Context) {}

// Count returns the number of shards.
func (c *Cluster) Count() int { return 0 }

// SchemaSeen returns the highest schema version that any shard has reported.
func (c *Cluster) SchemaSeen() uint64 { return 0 }

// Outcome is the answer of sluice.transaction_outcome.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Expired   Outcome = "expired"
)

// Outcome looks a transaction up, and stops it from committing if it has not. It fails with 08007 after 30 s.
func (c *Cluster) Outcome(ctx context.Context, id txid.ID) (Outcome, error) { return "", nil }

// Read runs statements on one shard's latest state, outside any client's transaction, rolls
// back, and returns all their messages and the shard's schema version. It repeats them through
// a failover until ctx ends. The caller sets Statements and perhaps Role (empty is the
// node's superuser), Settings and Schema; ErrStaleSchema reports another version than Schema.
func (c *Cluster) Read(ctx context.Context, shard int, r shardwire.Request) (shardwire.Rows, uint64, error) {
	return nil, 0, nil
}

// ErrStaleSchema says that a shard has another schema version, and ran nothing.
var ErrStaleSchema = errors.New("the schema has changed")
