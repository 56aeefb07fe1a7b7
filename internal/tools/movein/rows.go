package movein

import (
	"context"
	"errors"
	"fmt"
	"io"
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
			leader, err := connect(ctx, w.leader.config)
			if err != nil {
				return err
			}
			defer leader.close()
			follower, err := connect(ctx, w.follower.config)
			if err != nil {
				return err
			}
			defer follower.close()
			err = leader.run(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+sqltext.Literal(snapshot))
			for next := taken.Add(1); err == nil && next <= int64(len(items)); next = taken.Add(1) {
				err = work(ctx, way{leader, follower}, items[next-1])
			}
			return err
		})
	}
	return group.Wait()
}

type piece struct {
	table *apply.Table
	page  int64
}

// copyRows makes the slot, and fills the tables as of its beginning. A snapshot ends with its command, so this always starts afresh.
func (j *job) copyRows(ctx context.Context) error {
	if err := j.old.dropSlot(ctx, j.name); err != nil {
		return err
	}
	at, snapshot, done, err := j.old.newSlot(ctx, j.name, false)
	defer done()
	if err != nil {
		return err
	}
	var names []string
	for _, t := range j.state.Tables {
		names = append(names, t.Name)
	}
	rows, _ := j.old.Query(ctx, "SELECT pg_relation_size(name::regclass) / current_setting('block_size')::int FROM unnest($1::text[]) name", names)
	sizes, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil {
		return err
	}
	var pieces []piece
	for i, pages := range sizes {
		for page := int64(0); page < pages; page += pagesAtOnce {
			pieces = append(pieces, piece{&j.state.Tables[i], page})
		}
	}
	empty, err := j.cluster.texts(ctx, "SELECT 'TRUNCATE ' || string_agg(format('%I.%I', nspname, relname), ', ')"+relationsSQL+" AND relkind IN ('r', 'p') HAVING count(*) > 0")
	if err == nil {
		err = j.cluster.run(ctx, append(empty, setPosition(at))...)
	}
	if err != nil {
		return err
	}
	var finished, copied atomic.Int64
	err = inParallel(ctx, j.Jobs, way{j.old, j.cluster}, snapshot, pieces, func(ctx context.Context, w way, p piece) error {
		rows, err := p.copy(ctx, w)
		for try := 1; try < copyTries && (client.Code(err) == sqlerr.CodeRestart || client.Code(err) == sqlerr.CodeOverloaded); try++ {
			rows, err = p.copy(ctx, w)
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", p.table.Name, err)
		}
		j.progress("%d%%, %d rows", 100*finished.Add(1)/int64(len(pieces)), copied.Add(rows))
		return nil
	})
	if err == nil {
		j.say("copied %d rows of %d tables", copied.Load(), len(names))
	}
	return err
}

func (p piece) copy(ctx context.Context, w way) (rows int64, err error) {
	reader, writer := io.Pipe()
	go func() {
		_, err := w.leader.PgConn().CopyTo(ctx, writer, fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT",
			p.table.List(), p.table.Name, p.page, p.page+pagesAtOnce))
		writer.CloseWithError(err)
	}()
	tag, err := w.follower.PgConn().CopyFrom(ctx, gathering{reader}, p.table.CopyIn())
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

// compare brings the follower exactly to a new snapshot of the leader, and then sums up each table on both.
func (j *job) compare(ctx context.Context, f *follower) error {
	at, snapshot, done, err := f.leader.newSlot(ctx, fmt.Sprint(j.name, "_", j.old.PgConn().PID()), true)
	defer done()
	if err == nil {
		err = f.applyUpTo(ctx, at)
	}
	if err != nil {
		return err
	}
	var differing, compared atomic.Int64
	err = inParallel(ctx, j.Jobs, f.way, snapshot, j.state.Tables, func(ctx context.Context, w way, t apply.Table) error {
		sql := fmt.Sprintf("SELECT count(*), coalesce(sum(('x' || left(md5(convert_to(ROW(%s)::text, 'UTF8')), 16))::bit(64)::bigint), 0)::text FROM ONLY %s", t.List(), t.Name)
		var rows [2]int64
		var sums [2]string
		err := errors.Join(w.leader.QueryRow(ctx, sql).Scan(&rows[0], &sums[0]), w.follower.QueryRow(ctx, sql).Scan(&rows[1], &sums[1]))
		if err == nil && (rows[0] != rows[1] || sums[0] != sums[1]) {
			differing.Add(1)
			j.say("%s differs: it has %d rows, and its copy %d", t.Name, rows[0], rows[1])
		}
		compared.Add(rows[0])
		return err
	})
	switch {
	case err != nil:
		return err
	case differing.Load() > 0:
		return fmt.Errorf("%d of %d tables differ", differing.Load(), len(j.state.Tables))
	}
	j.say("both sides are equal, in %d rows of %d tables", compared.Load(), len(j.state.Tables))
	return nil
}
