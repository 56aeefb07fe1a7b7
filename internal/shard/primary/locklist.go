package primary

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/lookout"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// selectHolders gives an overview.Shard, with a holder for each process and prepared transaction that has locks.
// A parallel worker's count as its leader's. $1 has the locks that parked branches wait for, which come back named, as holders of their own.
const selectHolders = `
	WITH locks AS (
		SELECT locktype, database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid, virtualtransaction, pid, mode, granted, fastpath, waitstart
		FROM pg_lock_status() WHERE mode <> 'SIReadLock' AND pid IS DISTINCT FROM sluice.backend_pid()
		UNION ALL SELECT 'relation', (SELECT oid FROM pg_database WHERE datname = current_database()), relation,
			NULL, NULL, NULL, NULL, NULL, NULL, NULL, virtualtransaction, NULL, mode, false, false, waitstart
		FROM json_to_recordset($1) AS parked (relation oid, virtualtransaction text, mode text, waitstart timestamptz)
	), processes AS (SELECT * FROM pg_stat_get_activity(NULL)), holders AS (
		SELECT coalesce(leader_pid, l.pid) AS pid, max(transactionid::text::int8) FILTER (WHERE l.pid IS NULL) AS xid, json_agg(json_build_object(
			'locktype', locktype, 'in_database', database <> 0, 'relation', relation::int8, 'page', page, 'tuple', tuple, 'virtualxid', virtualxid,
			'transactionid', transactionid::text::int8, 'classid', classid::int8, 'objid', objid::int8, 'objsubid', objsubid,
			'virtualtransaction', virtualtransaction, 'mode', mode, 'granted', granted, 'fastpath', fastpath, 'waitstart', waitstart,
			'relation_name', (SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = relation AND oid >= 16384))) AS locks
		FROM locks l LEFT JOIN processes USING (pid) GROUP BY 1, CASE WHEN l.pid IS NULL THEN virtualtransaction END
	)
	SELECT json_build_object('NextXid', pg_snapshot_xmax(pg_current_snapshot())::text::int8 & 4294967295, 'Holders', json_agg(json_build_object(
		'PID', pid, 'Locks', locks, 'Type', backend_type, 'WaitType', wait_event_type, 'WaitEvent', wait_event, 'Began', xact_start,
		'Query', CASE backend_type WHEN 'autovacuum worker' THEN query END, 'Xid', coalesce(backend_xid::text::int8, xid), 'Xmin', backend_xmin::text::int8)))
	FROM holders LEFT JOIN processes USING (pid)`

func (t *term) openLookout() error {
	if t.config.Shard != 0 {
		return nil
	}
	return lookout.Open(t.ctx, t.DataDir, t.config.Topology)
}

// standing is a branch at one moment.
type standing struct {
	core.Standing
	branch *core.Branch
	// backend is zero if it has none to itself.
	backend int
	awaited tableWait
}

// tableWait is the lock on a relation that a branch's backend was last seen to wait for, or zero.
type tableWait struct {
	Relation uint32
	Mode     string
}

func (t *term) standings() (all []standing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	backends := map[*branch]int{}
	for pid, b := range t.byPID {
		backends[b] = pid
	}
	for b := t.first; b != nil; b = b.next {
		if s := t.core.Standing(&b.Branch); s.Attempt.Session != 0 {
			all = append(all, standing{s, &b.Branch, backends[b], b.awaited})
		}
	}
	return all
}

// listLocks serves overview.MethodLocks.
func (t *term) listLocks(ctx context.Context, _ struct{}) (report overview.Shard, _ error) {
	before, began := t.standings(), time.Now()
	parked := []overview.Lock{}
	for _, s := range before {
		if s.Parked && s.awaited.Relation != 0 {
			parked = append(parked, overview.Lock{Tag: overview.Tag{Relation: s.awaited.Relation}, Transaction: s.Attempt.String(), Mode: s.awaited.Mode, Since: t.began.Add(s.Since)})
		}
	}
	if err := t.db.QueryRow(ctx, selectHolders, parked).Scan(&report); err != nil {
		return report, err
	}
	report.Holders = attribute(report.Holders, before, t.standings(), t.began, began)
	return report, nil
}

// attribute gives PostgreSQL's holders to the branches that had them both before and after it listed them.
// It leaves out those that changed hands meanwhile, which would pass for strangers. The first standings were taken by began.
func attribute(listed []overview.Holder, before, after []standing, epoch, began time.Time) (holders []overview.Holder) {
	type tenancy struct {
		session uint64
		backend int
	}
	stayed, byBackend, byXid, byAttempt := map[tenancy]bool{}, map[uint32]int{}, map[uint32]int{}, map[string]int{}
	lent := map[uint32]bool{0: true} // a prepared transaction has no process, and is always some branch's
	for _, s := range after {
		stayed[tenancy{s.Attempt.Session, s.backend}], lent[uint32(s.backend)] = true, true
	}
	places := map[*core.Branch]int{}
	for i, s := range before {
		places[s.branch], byAttempt[s.Attempt.String()], lent[uint32(s.backend)] = i, i, true
		holders = append(holders, overview.Holder{PID: s.Attempt.PID(), Session: true, Keeper: s.Keeper, Ending: s.Ending, Since: epoch.Add(s.Since)})
		if s.backend != 0 && stayed[tenancy{s.Attempt.Session, s.backend}] {
			byBackend[uint32(s.backend)] = i
		}
		if s.Xid != 0 {
			byXid[uint32(s.Xid)] = i
		}
	}
	for i, s := range before {
		for _, other := range s.Behind {
			if j, lives := places[other]; lives {
				holders[i].Behind = append(holders[i].Behind, j)
			}
		}
	}
	for _, h := range listed {
		i, known := byBackend[h.PID]
		if h.PID == 0 {
			i, known = byAttempt[h.Locks[0].Transaction]
		}
		// A prepared transaction has its savepoints' ids too.
		if at := slices.IndexFunc(h.Locks, func(l overview.Lock) bool { _, has := byXid[l.Xid]; return has }); h.PID == 0 && at >= 0 {
			i, known = byXid[h.Locks[at].Xid], true
		}
		if !known {
			if !lent[h.PID] && !h.Began.IsZero() && h.Began.Before(began) {
				holders = append(holders, h)
			}
			continue
		}
		for j := range h.Locks {
			if h.PID == 0 {
				h.Locks[j].Transaction = "" // an attempt's id is secret, and nobody waits for this one
			}
		}
		holders[i].Locks, holders[i].Backend = append(holders[i].Locks, h.Locks...), cmp.Or(holders[i].Backend, h.Backend)
	}
	for i, s := range before {
		if h := &holders[i]; s.Turn != 0 && h.Behind != nil {
			held := holders[h.Behind[0]].Locks
			if at := slices.IndexFunc(held, func(l overview.Lock) bool { return l.Type == "advisory" && advisoryTurn(l.Tag) == s.Turn }); at >= 0 {
				h.Locks = append(h.Locks, overview.Lock{Tag: held[at].Tag, Mode: "ExclusiveLock", Since: h.Since})
			}
		}
	}
	return holders
}

// advisoryTurn returns the turn that gateways have a call of pg_advisory_xact_lock queue for.
func advisoryTurn(t overview.Tag) shardwire.Row {
	key := []int64{int64(*t.Class)<<32 | int64(*t.Object)}
	if *t.Part == 2 {
		key = []int64{int64(int32(*t.Class)), int64(int32(*t.Object))}
	}
	hash := uint64(len(key))
	for _, n := range key {
		hash = shardwire.MixHash(hash, shardkey.Sum(strconv.AppendInt(nil, n, 10)))
	}
	return shardwire.RowOf(0, hash)
}
