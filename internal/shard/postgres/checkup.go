package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// CheckUp looks for lost files, which then show in Damage. It fails with ErrDamaged if rows are missing that no
// statement would miss. PostgreSQL must have replayed all the WAL that it had when it started.
func (s *soundness) CheckUp(ctx context.Context) error {
	_, err := s.checkUp(ctx)
	return err
}

// checkUp also returns a file that is missing, if there is one.
func (s *soundness) checkUp(ctx context.Context) (missing string, err error) {
	p := s.running.Load()
	if p == nil {
		return "", errNotRunning
	}
	part := s.lostPart()
	if log := s.log.Load(); log != nil && errors.Is(s.checkHistory(log.term), ErrDamaged) {
		part = strings.TrimPrefix(historyFile(log.term), dataDir+"/")
	}
	missing, err = p.check(ctx)
	if missing != "" && s.watchesFiles() && s.hasOwnWAL() { // it went while nothing watched
		return missing, s.condemn("it lacks " + missing)
	}
	if missing == "" && err == nil {
		p.tracker.FoundAllFiles()
	}
	if missing = cmp.Or(part, missing); missing != "" {
		p.log.noteDamage("it lacks " + missing)
	}
	return missing, err
}

// hasOwnWAL reports whether the log may end with records that this member has written and no other has.
func (s *soundness) hasOwnWAL() bool { return s.log.Load() != nil || s.exists(ledMark) }

// FilesShrank looks at the sizes of the clients' files, and reports whether a CheckUp has one to judge.
func (s *soundness) FilesShrank(ctx context.Context) bool {
	p := s.running.Load()
	return p != nil && p.extents.Shrank(ctx)
}

// watchesFiles reports whether a primary stops for a missing file. In a shard of one there is no better copy.
func (s *soundness) watchesFiles() bool { return s.Guarded && s.Replicated }

// KeepsFiles reports that a primary has had all its files so far, so that stored code has caught no error for one. It is cheap.
func (s *soundness) KeepsFiles() bool {
	log := s.log.Load()
	return log != nil && log.tracker.KeepsFiles()
}

// IsBusy reports whether searches for damage should give way to clients.
func (s *soundness) IsBusy() bool {
	p := s.running.Load()
	return p != nil && p.tracker.IsBusy()
}

var errNotRunning = errors.New("PostgreSQL is not running")

// lacksDatabase reports whether a connection failed because the shard is so new that it has none.
func lacksDatabase(err error) bool {
	const noSuchDatabase = "3D000"
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.Code == noSuchDatabase
}

// checkReplay makes a fenced standby's first checkup, since after another restart nothing would show what its replay has made anew.
// It makes another if a file has shrunk.
func (s *soundness) checkReplay(ctx context.Context) error {
	p := s.running.Load()
	if state, _ := p.log.current(); !state.readable || p.checked && !s.FilesShrank(ctx) {
		return nil
	}
	p.checked = true
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second) // the WAL may end while a catalog is locked
	defer cancel()
	// Other failures show later.
	if err := s.CheckUp(ctx); errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

// HasTransactionOlderThan looks at the transactions of clients, and not at the node's own.
func (s *Server) HasTransactionOlderThan(ctx context.Context, age time.Duration) (bool, error) {
	return s.hasOldTransaction(ctx, age, "true")
}

// HasWriterOlderThan is HasTransactionOlderThan for those that change the schema, or have been at work on one statement that long and write.
// It leaves out those that are old only because they wait, for a row here or elsewhere.
func (s *Server) HasWriterOlderThan(ctx context.Context, age time.Duration) (bool, error) {
	return s.hasOldTransaction(ctx, age, fmt.Sprintf(`pid IN (SELECT pid FROM pg_locks WHERE locktype = 'relation' AND mode <> 'AccessShareLock'
		AND (mode NOT IN ('RowShareLock', 'RowExclusiveLock')
			OR state = 'active' AND wait_event_type IS DISTINCT FROM 'Lock' AND query_start < now() - interval '%d ms'))`, age.Milliseconds()))
}

func (s *Server) hasOldTransaction(ctx context.Context, age time.Duration, condition string) (bool, error) {
	conn, err := s.connect(ctx, "")
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	row, err := query(ctx, conn, fmt.Sprintf(`SELECT 1 FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND usename <> 'postgres' AND xact_start < now() - interval '%d ms' AND %s`, age.Milliseconds(), condition))
	return row != nil, err
}

// firstValue is query for a single value, which is empty if there is no row.
func firstValue(ctx context.Context, conn *pgconn.PgConn, sql string) (string, error) {
	row, err := query(ctx, conn, sql)
	if len(row) == 0 {
		return "", err
	}
	return row[0], nil
}
