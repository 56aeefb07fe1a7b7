package primary

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// selectLocks lists the backend's advisory locks, and those on users' tables that do more than read. Its tag is null for the latter.
// Temporary tables are left out, since nobody else waits for them.
// The third value is not null if the table has been truncated, and the last has the tables by which claims know it.
// It fails if code has changed pg_authid, pg_auth_members, pg_db_role_setting, pg_shdepend or pg_database, for which
// PostgreSQL fires no event trigger. It keeps no lock on the last two, so their statistics tell when to look.
const selectLocks = `SELECT mode, pg_catalog.oidsend(classid) OPERATOR(pg_catalog.||) pg_catalog.oidsend(objid) OPERATOR(pg_catalog.||) pg_catalog.int2send(objsubid),
	sluice.emptied(CASE WHEN mode OPERATOR(pg_catalog.=) 'AccessExclusiveLock' THEN relation END),
	sluice.claimed_as(relation)
	FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) sluice.backend_pid()
	AND (locktype OPERATOR(pg_catalog.=) 'advisory' OR relation OPERATOR(pg_catalog.>=) 16384 AND mode OPERATOR(pg_catalog.<>) 'AccessShareLock'
		AND (SELECT relpersistence OPERATOR(pg_catalog.=) 't' FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) relation) IS NOT TRUE)
	OR CASE WHEN pid OPERATOR(pg_catalog.=) sluice.backend_pid()
		AND (relation OPERATOR(pg_catalog.=) ANY ('{1260, 1261, 2964}') AND mode OPERATOR(pg_catalog.=) 'RowExclusiveLock'
			OR locktype OPERATOR(pg_catalog.=) 'virtualxid'
			AND (pg_catalog.pg_stat_get_xact_tuples_updated(1214) OPERATOR(pg_catalog.+) pg_catalog.pg_stat_get_xact_tuples_updated(1262)) OPERATOR(pg_catalog.>) 0)
		THEN sluice.refuse_role_change() END`

var lockModes = map[string]shardwire.LockMode{
	"RowShareLock": shardwire.RowShare, "RowExclusiveLock": shardwire.RowExclusive, "ShareUpdateExclusiveLock": shardwire.ShareUpdateExclusive,
	"ShareLock": shardwire.Share, "ShareRowExclusiveLock": shardwire.ShareRowExclusive, "ExclusiveLock": shardwire.Exclusive,
}

// noteLock adds a row of selectLocks to a Result.
func noteLock(result *core.Result, row pgwire.Message) {
	name, tag, emptied, claimed := fourValues(row)
	locks, mode := result.Locks, cmp.Or(lockModes[string(name)], shardwire.AccessExclusive)
	if tag != nil {
		locks.Advisory = append(locks.Advisory, advisoryLock(tag, mode == shardwire.Share))
		return
	}
	if claimed != nil && len(claimed) == 0 && mode == shardwire.AccessExclusive {
		locks.Dropped = true
		return
	}
	tables := claimedTables(claimed)
	locks.Tables[mode].Add(tables)
	if emptied != nil {
		locks.Emptied.Add(tables)
	}
	result.Drew = result.Drew || mode == shardwire.RowExclusive // nextval takes it too
}

// claimedTables reads a value of sluice.claimed_as.
func claimedTables(claimed []byte) shardwire.Tables {
	tables := shardwire.AllTables
	if len(claimed) > 0 {
		tables = shardwire.NoTables
	}
	for oid := range slices.Chunk(claimed, 4) {
		tables.Add(shardwire.Table(binary.BigEndian.Uint32(oid)))
	}
	return tables
}

// fourValues returns the first four values of a DataRow. One that is null or missing is nil.
func fourValues(row pgwire.Message) (first, second, third, fourth []byte) {
	first, rest, _ := pgwire.CutValue(row.Body()[2:])
	second, rest, _ = pgwire.CutValue(rest)
	third, rest, _ = pgwire.CutValue(rest)
	fourth, _, _ = pgwire.CutValue(rest)
	return first, second, third, fourth
}
