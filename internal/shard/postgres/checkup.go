package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// CheckUp looks for lost files, which then show in Damage. It fails with ErrDamaged if rows are missing that no
// statement would miss. It also describes one collation whose version here is not the recorded one, if there is any.
// PostgreSQL must have replayed all the WAL that it had when it started.
func (s *Server) CheckUp(ctx context.Context) (changedCollation string, err error) {
	p := s.running.Load()
	if p == nil {
		return "", errors.New("PostgreSQL is not running")
	}
	if name := s.lostPart(); name != "" {
		p.log.noteDamage("it lacks " + name)
	}
	conn, err := s.connectTo(ctx, s.Database, "")
	const noSuchDatabase = "3D000"
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == noSuchDatabase {
		return "", nil // a new shard has none yet
	} else if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	now, lost, err := s.findLosses(ctx, conn, *p.inventory.Load())
	switch {
	case err != nil:
		return "", err
	case lost.hollow != "":
		sign := "it has lost the rows in " + lost.hollow
		p.log.noteDamage(sign)
		return "", errors.Join(fmt.Errorf("%w: %s", ErrDamaged, sign), s.write(hollowMark, sign, true))
	case lost.missing != "":
		p.log.noteDamage("it lacks " + lost.missing)
	}
	p.inventory.Store(&now)
	return firstValue(ctx, conn, selectChanged)
}

// checkReplay makes a fenced standby's first checkup, since after another restart nothing would show what its replay has made anew.
func (s *Server) checkReplay(ctx context.Context) error {
	p := s.running.Load()
	if state, _ := p.log.current(); p.checked || !state.readable {
		return nil
	}
	p.checked = true
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second) // the WAL may end while a catalog is locked
	defer cancel()
	// Other failures show later.
	if _, err := s.CheckUp(ctx); errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

// HasTransactionOlderThan looks at the transactions of clients, and not at the node's own.
func (s *Server) HasTransactionOlderThan(ctx context.Context, age time.Duration) (bool, error) {
	conn, err := s.connect(ctx, "")
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	row, err := query(ctx, conn, fmt.Sprintf(`SELECT 1 FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND usename <> 'postgres' AND xact_start < now() - interval '%d ms'`, age.Milliseconds()))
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
