package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/wal"
)

// Canary asks a primary how it is doing, one question at a time. It keeps its
// connection, since starting a backend takes long on a machine that is merely busy.
type Canary struct {
	server *Server
	conn   *pgconn.PgConn
}

// NewCanary returns a Canary that connects when it is first used, and lasts as long as the context given then.
func (s *Server) NewCanary() *Canary { return &Canary{server: s} }

// Commit returns once a commit is on this disk and on a standby's.
func (c *Canary) Commit(ctx context.Context) error {
	_, err := c.query(ctx, "SELECT pg_logical_emit_message(true, 'sluice', '')")
	return err
}

// Replicated returns how far the foremost standby has the log on its disk.
func (c *Canary) Replicated(ctx context.Context) (wal.LSN, error) {
	row, err := c.query(ctx, "SELECT coalesce(max(flush_lsn), '0/0') FROM pg_stat_replication")
	if err != nil {
		return 0, err
	}
	return wal.ParseLSN(row[0])
}

func (c *Canary) query(ctx context.Context, sql string) ([]string, error) {
	if c.conn == nil || c.conn.IsClosed() {
		conn, err := c.server.connect(ctx, "")
		if err != nil {
			return nil, err
		}
		socket := conn.Conn()
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		c.conn = conn
	}
	return query(ctx, c.conn, sql)
}

// TryDisk writes a few bytes durably.
func (s *Server) TryDisk() error {
	return s.write(trialFile, "Sluice writes this to test the disk.\n", true)
}
