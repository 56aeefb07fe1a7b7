package primary

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// selectLocks lists the backend's advisory locks, and those on users' tables that do more than read. Its tag is null for the latter.
// Temporary tables are left out, since nobody else waits for them.
// The last value is the OID of a table that is closed to writers, unless claims know that by a parent.
// It fails if code has changed pg_authid, pg_auth_members, pg_db_role_setting, pg_shdepend or pg_database, for which
// PostgreSQL fires no event trigger. It keeps no lock on the last two, so their statistics tell when to look.
const selectLocks = `SELECT mode, pg_catalog.oidsend(classid) OPERATOR(pg_catalog.||) pg_catalog.oidsend(objid) OPERATOR(pg_catalog.||) pg_catalog.int2send(objsubid),
	sluice.emptied(CASE WHEN mode OPERATOR(pg_catalog.=) 'AccessExclusiveLock' THEN relation END),
	CASE WHEN mode OPERATOR(pg_catalog.=) ANY ('{ShareLock, ShareRowExclusiveLock, ExclusiveLock, AccessExclusiveLock}') THEN CASE
		WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.=) relation) THEN pg_catalog.oidsend(relation) END END
	FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
	AND (locktype OPERATOR(pg_catalog.=) 'advisory' OR relation OPERATOR(pg_catalog.>=) 16384 AND mode OPERATOR(pg_catalog.<>) 'AccessShareLock'
		AND (SELECT relpersistence OPERATOR(pg_catalog.=) 't' FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) relation) IS NOT TRUE)
	OR CASE WHEN pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND (relation OPERATOR(pg_catalog.=) ANY ('{1260, 1261, 2964}') AND mode OPERATOR(pg_catalog.=) 'RowExclusiveLock'
			OR locktype OPERATOR(pg_catalog.=) 'virtualxid'
			AND (pg_catalog.pg_stat_get_xact_tuples_updated(1214) OPERATOR(pg_catalog.+) pg_catalog.pg_stat_get_xact_tuples_updated(1262)) OPERATOR(pg_catalog.>) 0)
		THEN sluice.refuse_role_change() END`

// noteLock adds a row of selectLocks on some shard to a Result.
func noteLock(result *core.Result, row pgwire.Message, shard int) {
	mode, tag, emptied, closed := fourValues(row)
	locks := result.Locks
	for oid := range slices.Chunk(emptied, 4) {
		locks.Emptied |= shardwire.Table(binary.BigEndian.Uint32(oid))
	}
	if emptied != nil && shard != 0 {
		locks.Emptied = shardwire.AllTables // claims name tables by shard 0's OIDs
	}
	if tag != nil {
		hash := fnv.New64a()
		_, _ = hash.Write(tag) // it never fails
		locks.Advisory = append(locks.Advisory, hash.Sum64())
		return
	}
	switch string(mode) {
	case "RowShareLock":
		locks.Rows = true
	case "RowExclusiveLock": // nextval takes it too
		result.Drew = true
	case "ShareUpdateExclusiveLock":
		locks.Tables = true
	default:
		locks.Tables = true
		if closed == nil || shard != 0 {
			locks.Closed = shardwire.AllTables
		} else {
			locks.Closed |= shardwire.Table(binary.BigEndian.Uint32(closed))
		}
	}
}

// fourValues returns the first four values of a DataRow. One that is null or missing is nil.
func fourValues(row pgwire.Message) (first, second, third, fourth []byte) {
	first, rest, _ := pgwire.CutValue(row.Body()[2:])
	second, rest, _ = pgwire.CutValue(rest)
	third, rest, _ = pgwire.CutValue(rest)
	fourth, _, _ = pgwire.CutValue(rest)
	return first, second, third, fourth
}
