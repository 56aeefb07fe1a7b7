package primary

import (
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// selectKeys lists the tables with unique or exclusion keys that the backend's transaction has written. The first value is a
// table's OID if it may have stored a key there, and the second if it may have removed one. A heap-only update does neither.
// The counts include those of earlier transactions until they are flushed, so it asks for that to follow this one.
const selectKeys = `SELECT CASE WHEN rekeyed OR pg_catalog.pg_stat_get_xact_tuples_inserted(relation) OPERATOR(pg_catalog.>) 0 THEN root END,
	CASE WHEN rekeyed OR pg_catalog.pg_stat_get_xact_tuples_deleted(relation) OPERATOR(pg_catalog.>) 0 THEN root END,
	pg_catalog.pg_stat_force_next_flush()
	FROM pg_catalog.pg_lock_status(), LATERAL (SELECT
		pg_catalog.oidsend(COALESCE(pg_catalog.pg_partition_root(relation)::pg_catalog.oid, relation)) AS root,
		pg_catalog.pg_stat_get_xact_tuples_updated(relation) OPERATOR(pg_catalog.>) pg_catalog.pg_stat_get_xact_tuples_hot_updated(relation)
			OR NOT pg_catalog.current_setting('track_counts')::pg_catalog.bool AS rekeyed) counts
	WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND mode OPERATOR(pg_catalog.=) 'RowExclusiveLock' AND relation OPERATOR(pg_catalog.>=) 16384
	AND (SELECT pg_catalog.bool_or(indisunique OR indisexclusion) FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) relation)`

// noteKeys adds a row of selectKeys on some shard to a Result.
func noteKeys(result *core.Result, row pgwire.Message, shard int) {
	table := func(oid []byte) shardwire.Tables {
		switch {
		case oid == nil:
			return 0
		case shard != 0:
			return shardwire.AllTables // claims name tables by shard 0's OIDs
		}
		return shardwire.Table(binary.BigEndian.Uint32(oid))
	}
	if result.Locks == nil {
		result.Locks = new(commit.Locks)
	}
	stored, removed, _, _ := fourValues(row)
	result.Locks.Seizes |= table(stored)
	result.Locks.Removes |= table(removed)
}
