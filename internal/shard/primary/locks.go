package primary

import (
	"hash/fnv"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/core"
)

// selectLocks lists the backend's advisory locks, and those on users' tables that do more than read. Its tag is null for the latter.
const selectLocks = `SELECT mode, pg_catalog.oidsend(classid) OPERATOR(pg_catalog.||) pg_catalog.oidsend(objid) OPERATOR(pg_catalog.||) pg_catalog.int2send(objsubid)
	FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
	AND (locktype OPERATOR(pg_catalog.=) 'advisory' OR relation OPERATOR(pg_catalog.>=) 16384 AND mode OPERATOR(pg_catalog.<>) 'AccessShareLock')`

// noteLock adds a row of selectLocks to a Result.
func noteLock(result *core.Result, row pgwire.Message) {
	mode, tag := twoValues(row)
	locks := result.Locks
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
	default:
		locks.Tables = true
	}
}

// twoValues returns the first two values of a DataRow. One that is null or missing is nil.
func twoValues(row pgwire.Message) (first, second []byte) {
	first, rest, _ := pgwire.CutValue(row.Body()[2:])
	second, _, _ = pgwire.CutValue(rest)
	return first, second
}
