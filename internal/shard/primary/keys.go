package primary

import (
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// selectKeys lists the tables with unique or exclusion keys that the backend's transaction has written. The first three values
// are a table's OID if it has inserted, deleted or updated rows there. A heap-only update changes no key, and does not count.
// The fourth is how many rows it has updated in all tables.
// The counts include those of earlier transactions until they are flushed, so it asks for that to follow this one.
const selectKeys = `SELECT CASE WHEN pg_catalog.pg_stat_get_xact_tuples_inserted(relation) OPERATOR(pg_catalog.>) 0 OR uncounted THEN root END,
	CASE WHEN pg_catalog.pg_stat_get_xact_tuples_deleted(relation) OPERATOR(pg_catalog.>) 0 OR uncounted THEN root END,
	CASE WHEN updated OPERATOR(pg_catalog.>) pg_catalog.pg_stat_get_xact_tuples_hot_updated(relation) THEN root END,
	pg_catalog.int8send(total::pg_catalog.int8), pg_catalog.pg_stat_force_next_flush()
	FROM (SELECT relation, updated, pg_catalog.sum(updated) OVER () AS total, NOT pg_catalog.current_setting('track_counts')::pg_catalog.bool AS uncounted,
			pg_catalog.oidsend(COALESCE(pg_catalog.pg_partition_root(relation)::pg_catalog.oid, relation)) AS root
		FROM pg_catalog.pg_lock_status(), pg_catalog.pg_stat_get_xact_tuples_updated(relation) updated
		WHERE pid OPERATOR(pg_catalog.=) sluice.backend_pid() AND mode OPERATOR(pg_catalog.=) 'RowExclusiveLock' AND relation OPERATOR(pg_catalog.>=) 16384) written
	WHERE (SELECT pg_catalog.bool_or(indisunique OR indisexclusion) FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) relation)`

// countUpdate follows a statement's CommandComplete.
func (b *branch) countUpdate(s *shardwire.Statement, completion pgwire.Message) {
	keepsKeys := s.Access.Row != 0 && s.Access.Seizes == "" && s.Access.Removes == ""
	if keepsKeys && string(completion.Body()) == "UPDATE 1\x00" {
		b.keptKeys++
	}
}

// noteKeys adds a row of selectKeys on some shard to a Result.
func noteKeys(result *core.Result, row pgwire.Message, shard int, keptKeys uint64) {
	table := func(oid []byte) shardwire.Tables {
		switch {
		case oid == nil:
			return ""
		case shard != 0:
			return shardwire.AllTables // claims name tables by shard 0's OIDs
		}
		return shardwire.Table(binary.BigEndian.Uint32(oid))
	}
	if result.Locks == nil {
		result.Locks = new(commit.Locks)
	}
	stored, removed, updated, updates := fourValues(row)
	if updated != nil && binary.BigEndian.Uint64(updates) != keptKeys {
		stored, removed = updated, updated
	}
	result.Locks.Seizes.Add(table(stored))
	result.Locks.Removes.Add(table(removed))
}
