package topology

import (
	"time"

	"github.com/sluicedb/sluice/internal/archive"
)

// Restore is in the record of each shard of a cluster that comes from an archive; see package restore.
type Restore struct {
	// ID is the same on all shards, and Attempt rises whenever the command begins anew.
	ID      string `json:"id"`
	Attempt uint64 `json:"attempt"`
	// Asked is the moment that the operator gave, and Time that of the point which was found for it.
	Archive archive.Dir `json:"archive"`
	Asked   time.Time   `json:"asked"`
	Time    time.Time   `json:"time"`
	// Place is this shard's part of that point, and Postgres the archive's major version.
	Place    archive.Place `json:"place"`
	Postgres int           `json:"postgres"`
	// Clock is for how long the new cluster counts as having run.
	Clock time.Duration `json:"clock"`
	// Refused is set, on shard 0, once a run has failed by itself. A later one then looks for its point again.
	Refused bool `json:"refused,omitempty"`
	// Renewal is zero until all shards are settled. Then all of this shard's members have it.
	Renewal Renewal `json:"renewal,omitzero"`
}

// Renewal names the WAL by which a first member has finished a restore.
type Renewal struct {
	Timeline uint64 `json:"timeline"`
	// Nonce is random, since a member that has been replaced may have written other WAL on the same timeline.
	Nonce string `json:"nonce"`
}

// Pending reports whether the shard must not serve yet.
func (r Restore) Pending() bool { return r.ID != "" && !r.Done() }

// Done reports whether the shard has been restored, and may have served since.
func (r Restore) Done() bool { return r.Renewal.Timeline != 0 }

// Unused reports whether no member has ever taken part in an election, so that a restore can lose nothing.
func (s Shard) Unused() bool {
	for _, m := range s.Members {
		if m.Incarnation != 0 {
			return false
		}
	}
	return s.Term == 0
}
