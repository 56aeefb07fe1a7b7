package primary

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A query that takes an advisory lock takes a snapshot too, from before its wait. To import a later one, the backend
// needs a new transaction. Its session holds the locks in between, which it gets at once, since it has them already.

func lockAgain(function string) string {
	return fmt.Sprintf(`SELECT pg_catalog.count(CASE
		WHEN whole AND shared THEN pg_catalog.%[1]s_shared(key)::pg_catalog.text WHEN whole THEN pg_catalog.%[1]s(key)::pg_catalog.text
		WHEN shared THEN pg_catalog.%[1]s_shared(high, low)::pg_catalog.text ELSE pg_catalog.%[1]s(high, low)::pg_catalog.text END)
		FROM (SELECT objsubid OPERATOR(pg_catalog.=) 1, mode OPERATOR(pg_catalog.=) 'ShareLock', classid::pg_catalog.int4, objid::pg_catalog.int4,
				pg_catalog.int8or(pg_catalog.int8shl(classid::pg_catalog.int8, 32), objid::pg_catalog.int8)
			FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) sluice.backend_pid() AND locktype OPERATOR(pg_catalog.=) 'advisory'
			OFFSET 0) held (whole, shared, high, low, key)`, function)
}

var lockForSession, lockForTransaction = lockAgain("pg_advisory_lock"), lockAgain("pg_advisory_xact_lock")

// restart is the beginning of a Job that KeepsAdvisory. It runs by itself, so that no cancel leaves the locks with the session.
func (p *pipeline) restart() *core.Failure {
	job, backend := &p.Job, p.backend
	backend.QueueOwn(lockForSession)
	backend.QueueOwn("ROLLBACK")
	backend.QueueOwn(beginImported)
	err := backend.QueueImport(job.View.AppendFile(nil, p.holder.source))
	backend.QueueOwn(lockForTransaction)
	backend.QueueOwn("SELECT sluice.backend_unlock_all(), pg_catalog.pg_current_xact_id()")
	if err == nil {
		_, err = backend.Run()
	}
	if err == nil && job.OldSchema {
		err = backend.Replan()
	}
	if err != nil {
		return core.Restart(shardwire.Unavailable, "the shard cannot give the transaction its snapshot: "+err.Error())
	}
	p.skip(backend.QueueSettings(p.profile, true))
	return nil
}
