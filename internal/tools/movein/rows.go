package movein

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

const (
	// A table is copied in pieces of that many pages, each in a transaction that is tried that many times.
	pagesAtOnce = 4096
	copyTries   = 5
)

// inParallel does some work for each item, with a connection to the leader at a snapshot and one to the follower.
func inParallel[T any](ctx context.Context, jobs int, w way, snapshot string, items []T, work func(context.Context, way, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(jobs, len(items)) {
		group.Go(func() error {
			leader, err := w.leader.again(ctx)
			if err != nil {
				return err
			}
			defer leader.close()
			leader.snapshot = snapshot
			follower, err := w.follower.again(ctx)
			if err != nil {
				return err
			}
			defer follower.close()
			// Each item has a transaction of its own, so that no table stays locked.
			begin := "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " + sqltext.Literal(snapshot)
			if leader.isOld { // side.read has objects to make
				begin = strings.Replace(begin, " READ ONLY", "", 1)
			}
			for next := taken.Add(1); err == nil && next <= int64(len(items)); next = taken.Add(1) {
				if err = leader.run(ctx, begin); err == nil {
					err = work(ctx, way{leader, follower}, items[next-1])
				}
				if err == nil {
					err = leader.run(ctx, "ROLLBACK")
				}
			}
			return err
		})
	}
	return group.Wait()
}

// A rewrite moves rows between pieces, and TRUNCATE hides them even from older snapshots. Both give the table a new file. Locks
// would keep them away, but the application would then queue behind them for as long as the copy takes.
const filesSQL = `SELECT pg_relation_filenode(name::regclass), pg_relation_size(name::regclass) / current_setting('block_size')::int FROM unnest($1::text[]) name`

type file struct {
	Node  uint32
	Pages int64
}

func (s side) files(ctx context.Context, tables []apply.Table) ([]file, error) {
	rows, _ := s.Query(ctx, filesSQL, names(tables))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[file])
}

var errRewritten = errors.New("tables are rewritten more often than they can be read")

// piece is some pages of a table, or with none all of it.
type piece struct {
	table       int
	page, pages int64
}

// copyRows makes the slot, and fills the tables as of its beginning. A snapshot ends with its command, so this always starts afresh.
func (j *job) copyRows(ctx context.Context) error {
	if err := j.old.dropSlot(ctx, j.name); err != nil {
		return err
	}
	tables := j.state.Tables
	first, err := j.old.files(ctx, tables)
	if err != nil {
		return err
	}
	at, snapshot, done, err := j.old.newSlot(ctx, j.name, false)
	defer done()
	if err != nil {
		return err
	}
	files, err := j.old.files(ctx, tables)
	if err != nil {
		return err
	}
	var pieces []piece
	for i, f := range files {
		for page := int64(0); page < f.Pages; page += pagesAtOnce {
			pieces = append(pieces, piece{i, page, pagesAtOnce})
		}
	}
	empty, err := j.cluster.texts(ctx, "SELECT 'TRUNCATE ' || string_agg(format('%I.%I', nspname, relname), ', ')"+relationsSQL+" AND relkind IN ('r', 'p') HAVING count(*) > 0")
	if err == nil {
		err = j.cluster.write(ctx, append(empty, j.cluster.setPosition(at))...)
	}
	copied := make([]atomic.Int64, len(tables))
	// Each further round takes the tables that got new files during the last, each in one statement. One that was then empty stays so.
	for round := 0; err == nil && (round == 0 || len(pieces) > 0); round++ {
		if round == copyTries {
			return errRewritten
		}
		last := files
		if err = j.copyPieces(ctx, snapshot, pieces, copied); err == nil {
			files, err = j.old.files(ctx, tables)
		}
		pieces = nil
		for i := 0; err == nil && i < len(files); i++ {
			if files[i].Node != last[i].Node && (copied[i].Swap(0) > 0 || round == 0) {
				pieces = append(pieces, piece{table: i})
				err = j.cluster.transact(ctx, tables[i].Name, func() error { return j.cluster.run(ctx, "DELETE FROM ONLY "+tables[i].Name) })
			}
		}
	}
	if j.state.Script.Settled = 0; err == nil && !slices.EqualFunc(first, files, func(a, b file) bool { return a.Node == b.Node }) {
		err = j.old.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&j.state.Script.Settled)
	}
	if err != nil {
		return err
	}
	var rows int64
	for i := range copied {
		rows += copied[i].Load()
	}
	j.say("copied %d rows of %d tables", rows, len(tables))
	return j.save(ctx)
}

// copyPieces adds the rows that it has copied to their tables' counts.
func (j *job) copyPieces(ctx context.Context, snapshot string, pieces []piece, copied []atomic.Int64) error {
	var finished, total atomic.Int64
	return inParallel(ctx, j.Jobs, way{j.old, j.cluster}, snapshot, pieces, func(ctx context.Context, w way, p piece) error {
		t := &j.state.Tables[p.table]
		query := fmt.Sprintf("SELECT %s FROM ONLY %s", t.List(), t.Name)
		if p.pages > 0 {
			query += fmt.Sprintf(" WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'", p.page, p.page+p.pages)
		}
		rows, err := w.copy(ctx, t.Name, query, t)
		for try := 1; try < copyTries && (client.Code(err) == sqlerr.CodeRestart || client.Code(err) == sqlerr.CodeOverloaded); try++ {
			rows, err = w.copy(ctx, t.Name, query, t)
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", t.Name, err)
		}
		copied[p.table].Add(rows)
		j.progress("%d%%, %d rows", 100*finished.Add(1)/int64(len(pieces)), total.Add(rows))
		return nil
	})
}

// copy gives the rows of a query on a relation of the leader's to a table on the follower.
func (w way) copy(ctx context.Context, relation, query string, into *apply.Table) (rows int64, err error) {
	err = w.leader.read(ctx, relation, query, func(leader side, query string) error {
		return w.follower.transact(ctx, relation, func() (err error) {
			rows, err = way{leader, w.follower}.pipe(ctx, query, into)
			return err
		})
	})
	return rows, err
}

// transact changes one of the cluster's relations in a transaction of its own.
func (s side) transact(ctx context.Context, relation string, work func() error) error {
	return s.onUsersPath(ctx, func() error {
		err := s.run(ctx, "BEGIN; "+s.guard)
		if err == nil {
			err = s.asOwner(ctx, relation, work)
		}
		if err != nil {
			return errors.Join(err, s.run(ctx, "ROLLBACK"))
		}
		return s.run(ctx, "COMMIT")
	})
}

func (w way) pipe(ctx context.Context, query string, into *apply.Table) (rows int64, err error) {
	reader, writer := io.Pipe()
	go func() {
		_, err := w.leader.PgConn().CopyTo(ctx, writer, "COPY ("+query+") TO STDOUT")
		writer.CloseWithError(err)
	}()
	tag, err := w.follower.PgConn().CopyFrom(ctx, gathering{into.Inputs(reader)}, into.CopyIn())
	// Reading on keeps the snapshot's connection usable.
	if _, failure := io.Copy(io.Discard, reader); failure != nil {
		return 0, failure
	}
	return tag.RowsAffected(), err
}

// gathering fills each read, so that a row does not take a message and a system call of its own.
type gathering struct{ io.Reader }

func (g gathering) Read(p []byte) (n int, err error) {
	for more := 0; err == nil && n < len(p); n += more {
		more, err = g.Reader.Read(p[n:])
	}
	return n, err
}
