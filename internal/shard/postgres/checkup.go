package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// CheckUp looks for lost files, which then show in Damage, and returns what ChangedCollation does.
func (s *Server) CheckUp(ctx context.Context, database string) (changedCollation string, err error) {
	p := s.running.Load()
	if p == nil {
		return "", errors.New("PostgreSQL is not running")
	}
	if name := s.lostPart(); name != "" {
		p.log.noteDamage("it lacks " + name)
	}
	conn, err := s.connectTo(ctx, database, "")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	name, err := lostFile(ctx, conn)
	if err != nil {
		return "", err
	}
	if name != "" {
		p.log.noteDamage("it lacks " + name)
	}
	return firstValue(ctx, conn, selectChanged)
}

// lostFile returns the path of a relation that has no file, if there is one.
func lostFile(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	const sql = `SELECT min(path) FROM pg_class, pg_relation_filepath(oid) path
		WHERE relpersistence = 'p' AND (pg_stat_file(path, true)).size IS NULL`
	first, err := firstValue(ctx, conn, sql)
	if first == "" {
		return "", err
	}
	// The query takes no locks, so it can meet a relation that has just been dropped or rewritten.
	again, err := firstValue(ctx, conn, "SELECT pg_sleep(1);"+sql)
	if again != first {
		return "", err
	}
	return first, nil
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
