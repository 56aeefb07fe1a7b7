package txn

import (
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// ErrStaleSchema says that the SQL statement being read, and later ones in its Batch, had no
// effect and gave no rows. The transaction is unharmed: close the Run, refresh the catalog,
// plan them again and Send.
var ErrStaleSchema = attempt.ErrStaleSchema

// Restart returns an error that Retry replays if it can, and else reports as 40001.
func Restart(reason string) error { return attempt.Restart(reason) }

// RestartOutdated is ErrStaleSchema for a statement that cannot be sent again.
func RestartOutdated() error { return attempt.RestartOutdated() }

// IsOutdated reports whether the run that follows err needs a later catalog.
func IsOutdated(err error) bool {
	restart, ok := errors.AsType[*attempt.RestartError](err)
	return ok && restart.Outdated || errors.Is(err, ErrStaleSchema)
}

// IsRestart reports whether err is such an error.
func IsRestart(err error) bool { return attempt.IsRestart(err) }

// FailedShard returns the shard whose PostgreSQL raised err, if one did.
func FailedShard(err error) (shard int, ok bool) {
	if e, ok := errors.AsType[*attempt.ShardError](err); ok {
		return e.Shard, true
	}
	return 0, false
}
