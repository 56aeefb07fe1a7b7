package postgres

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
)

// session runs a script's statements on one connection. After the script's first error, all its sessions do nothing.
type session struct {
	ctx  context.Context
	conn *pgconn.PgConn
	err  *error
}

// value returns the first column of the last statement's first row.
func (s session) value(sql string) string {
	if *s.err != nil {
		return ""
	}
	value, err := firstValue(s.ctx, s.conn, sql)
	*s.err = err
	return value
}

// write begins a transaction that inserts each of its rows in a subtransaction, and returns its xid.
func (s session) write(kind string, rows int) uint64 {
	inserts := strings.Repeat("SAVEPOINT s; INSERT INTO t VALUES ('"+kind+"');", rows)
	xid, _ := strconv.ParseUint(s.value("BEGIN;"+inserts+"SELECT pg_current_xact_id()"), 10, 64)
	return xid
}

func (s session) mark() (*snapshot.Mark, error) {
	if *s.err != nil {
		return nil, *s.err
	}
	const binary = 1
	result := s.conn.ExecParams(s.ctx, "SELECT pg_current_snapshot()", nil, nil, nil, []int16{binary}).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	return snapshot.DecodeMark(result.Rows[0][0])
}

// proveSnapshots learns the format of snapshot files from one that PostgreSQL exports, and proves that a file
// built in it is read as meant. A reader that took a running subtransaction for finished would destroy its rows.
func (s *Server) proveSnapshots(ctx context.Context, learn func(exported []byte) (snapshot.Format, error)) (snapshot.Format, error) {
	const (
		unlisted = 100 // more subtransactions than a snapshot lists
		begin    = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;"
		count    = "SELECT string_agg(kind || ' ' || n, ', ' ORDER BY kind) FROM (SELECT kind, count(*) n FROM t GROUP BY kind) kinds"
	)
	var failure error
	var holder, large, small, reader session
	for _, each := range []*session{&holder, &large, &small, &reader} {
		conn, err := s.connect(ctx, "")
		if err != nil {
			return "", err
		}
		defer conn.Close(ctx)
		*each = session{ctx, conn, &failure}
	}
	reader.value("CREATE TABLE t (kind text)")
	large.write("large", unlisted)
	small.write("small", 2)
	reader.write("shown", 2)
	reader.value("COMMIT")
	name := holder.value(begin + "SELECT pg_export_snapshot()")
	hidden := reader.write("hidden", 2)
	reader.value("COMMIT")
	mark, err := reader.mark()
	if err != nil {
		return "", err
	}

	exported, err := s.root.ReadFile(path.Join(dataDir, "pg_snapshots", name))
	if err != nil {
		return "", err
	}
	format, err := learn(exported)
	if err != nil {
		return "", err
	}
	source, err := format.SourceOf(exported)
	if err != nil {
		return "", err
	}
	view := mark.View()
	view.Hide(hidden)
	if err := s.write(dataDir+"/pg_snapshots/B", string(view.AppendFile(nil, source)), false); err != nil {
		return "", err
	}

	during := reader.value(begin + "SET TRANSACTION SNAPSHOT 'B';" + count)
	imported, err := reader.mark()
	if err != nil {
		return "", fmt.Errorf("it does not import a built snapshot: %w", err)
	}
	large.value("COMMIT")
	small.value("COMMIT")
	after := reader.value("COMMIT;" + count)
	if failure != nil {
		return "", failure
	}
	if !view.Equal(imported) || during != "shown 2" || after != fmt.Sprintf("hidden 2, large %d, shown 2, small 2", unlisted) {
		return "", fmt.Errorf("it misreads a built snapshot: that showed the rows %q, and left %q", during, after)
	}
	return format, nil
}
