package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/damage"
)

// A crash leaves behind the files of transactions that never commit. Some indexes are built before they are logged, so
// such a file may keep a torn page, which would fail every copy and base backup.

// mendOrphans begins to clear those pages. It takes a promoted process, and an inventory from before any client could use that.
func (s *Server) mendOrphans(p *process, before damage.Inventory) {
	if !p.hasChecksums {
		return
	}
	ctx, prepared, looked := p.lifetime(), "", false
	mend := func(asking context.Context) bool {
		orphans, done, err := s.findOrphans(asking, before, &prepared, !looked)
		looked = looked || err == nil
		s.clearOrphans(ctx, p, orphans, done)
		return done || lacksDatabase(err)
	}
	first := sync.OnceValue(func() bool {
		const patience = 20 * time.Second // whatever holds the query up may be waiting for a copy
		asking, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return mend(asking)
	})
	p.mendOnce.Store(&first)
	go func() {
		done := !alarm.Sleep(ctx, 200*time.Millisecond) || first()
		for !done && alarm.Sleep(ctx, time.Second) {
			done = mend(ctx)
		}
	}()
}

// awaitOrphans comes before a copy.
func (s *Server) awaitOrphans() {
	if p := s.running.Load(); p != nil && p.mendOnce.Load() != nil {
		(*p.mendOnce.Load())()
	}
}

// clearOrphans may be given a prepared transaction's files too, unless it is sure. All their pages are logged, and so are left alone.
func (s *Server) clearOrphans(ctx context.Context, p *process, orphans map[string]bool, isSure bool) {
	buffer := make([]byte, mendBytes)
	for name := range orphans {
		spares := func(page int) bool { return !isSure && !p.tracker.IsUnlogged(name, page) }
		if err := s.clearTorn(ctx, path.Join(dataDir, name), buffer, spares); err != nil {
			slog.Debug("cannot look at a file of no relation", "error", err) // most have just been dropped
		}
	}
}

// listPreparedMakers lists the prepared transactions, unless none holds a lock under which files are made. The weaker is a sequence's.
const listPreparedMakers = `SELECT ARRAY(SELECT transaction FROM pg_prepared_xact() WHERE EXISTS (
	SELECT FROM pg_locks WHERE pid IS NULL AND locktype = 'relation' AND mode IN ('AccessExclusiveLock', 'ShareRowExclusiveLock')))`

// findOrphans returns the inventory's files that no relation has. It is not done while a transaction remains that listPreparedMakers
// gave at its first call, since that one's files are in no catalog yet. It then returns none, unless asked for them anyway.
func (s *Server) findOrphans(ctx context.Context, before damage.Inventory, prepared *string, anyway bool) (orphans map[string]bool, done bool, err error) {
	conn, err := s.connectTo(ctx, s.Database, "")
	if err != nil {
		return nil, false, err
	}
	defer conn.Close(ctx)
	if *prepared == "" {
		if *prepared, err = firstValue(ctx, conn, listPreparedMakers); err != nil {
			return nil, false, err
		}
	}
	row, err := query(ctx, conn, fmt.Sprintf(`SELECT 'base/' || oid, NOT EXISTS (SELECT FROM pg_prepared_xact() WHERE transaction = ANY ('%s'::xid[]))
		FROM pg_database WHERE datname = current_database()`, *prepared))
	if err != nil || row[1] != "t" && !anyway {
		return nil, false, err
	}
	database, done := row[0], row[1] == "t"
	// Unlogged relations count too.
	result := conn.ExecParams(ctx, "SELECT coalesce(nullif(relfilenode, 0), pg_relation_filenode(oid)) FROM pg_class", nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, false, result.Err
	}
	listed, orphans := map[string]bool{}, map[string]bool{}
	for _, row := range result.Rows {
		listed[string(row[0])] = true
	}
	for _, name := range before.ClientsFiles() {
		if number, _, _ := strings.Cut(path.Base(name), "."); path.Dir(name) == database && !listed[number] {
			orphans[name] = true
		}
	}
	return orphans, done, nil
}

// endMakers ends the transactions that may have made files, and counts them. Each holds the strongest lock on its new relation.
const endMakers = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_get_activity(NULL)
	WHERE backend_xid IS NOT NULL AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock')`

// AbortMakers has a primary that serves no more log the end of those, so that every member removes their files.
// It gives up after patience, and they then stay as after a crash.
func (s *Server) AbortMakers(patience time.Duration) {
	log := s.log.Load()
	if log == nil {
		return
	}
	done := make(chan struct{})
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	go func() { // another query may hold the connection for longer
		defer close(done)
		for {
			row, err := log.looker.query(ctx, log.term, endMakers)
			if err != nil || row[0] == "0" || !alarm.Sleep(ctx, 2*time.Millisecond) {
				break
			}
		}
		_, _ = log.looker.query(ctx, log.term, flushLog) // an abort flushes nothing, and some have come by themselves
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}
