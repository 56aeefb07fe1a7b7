package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// Replay shows a standby only the pages that are written. After a promotion it would read all others from the disk, for minutes.
// So it asks its primary which pages are hot, and keeps those in the kernel's cache. See journal/rejoining.md.

const (
	// A standby asks every warmInterval, or so seldom that the primary spends one part in listingShare of a processor on it.
	warmInterval, listingShare = time.Minute, 500
	// It reads one page at a time, and after each warmStint rests for warmRest times as long.
	warmStint, warmRest = 2 * time.Millisecond, 3
)

// declareBuffers is never committed. The library is that of the standard module pg_buffercache, which only this needs.
const declareBuffers = `BEGIN; CREATE FUNCTION pg_temp.buffers() RETURNS SETOF record LANGUAGE c AS '$libdir/pg_buffercache', 'pg_buffercache_pages'`

// selectHot takes the pages that have been used again since they were read. Each has twelve bytes: its database, relation and block.
const selectHot = `SELECT string_agg(oidsend(database) || oidsend(relation) || oidsend(block::oid), '') FROM pg_temp.buffers()
	AS (id int, relation oid, space oid, database oid, fork int2, block int8, dirty bool, uses int2, pins int) WHERE fork = 0 AND uses > 1 GROUP BY id >> 16`

// KeepWarm takes a standby, and runs until ctx ends. It does nothing while the data fits into the buffers, since the scrub soon reads that.
func (s *Server) KeepWarm(ctx context.Context, upstream Upstream) {
	var buffers int
	var hasWarned bool
	for pause := warmInterval; alarm.Sleep(ctx, pause); {
		if buffers == 0 {
			buffers = s.countBuffers(ctx)
		}
		if p := s.running.Load(); p == nil || buffers == 0 || p.extents.Pages() <= buffers {
			continue
		}
		began := time.Now()
		hot, err := s.listHotPages(ctx, upstream)
		if pause = max(warmInterval, min(listingShare*time.Since(began), time.Hour)); err == nil {
			err = s.readIntoCache(ctx, hot)
		}
		if err != nil && ctx.Err() == nil && !hasWarned {
			hasWarned = true
			slog.Warn("cannot keep the primary's hot pages in memory, so reads may be slow after a failover", "error", err)
		}
	}
}

// countBuffers returns zero if PostgreSQL does not say.
func (s *Server) countBuffers(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := s.connect(ctx, "")
	if err != nil {
		return 0
	}
	defer conn.Close(ctx)
	text, _ := firstValue(ctx, conn, "SELECT setting FROM pg_settings WHERE name = 'shared_buffers'")
	count, _ := strconv.Atoi(text)
	return count
}

// hotPages has the numbers of some pages, by their files. It is no larger than the primary's buffers are many.
type hotPages map[bounds.File][]int

func (s *Server) listHotPages(ctx context.Context, upstream Upstream) (hotPages, error) {
	conn, err := s.connectOn(ctx, upstream.Addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	if _, err := query(ctx, conn, declareBuffers); err != nil {
		return nil, err
	}
	hot, rows := hotPages{}, conn.ExecParams(ctx, selectHot, nil, nil, nil, []int16{pgproto3.BinaryFormat})
	for rows.NextRow() {
		const entrySize = 12
		for list := rows.Values()[0]; len(list) >= entrySize; list = list[entrySize:] {
			word := func(i int) uint32 { return binary.BigEndian.Uint32(list[4*i:]) }
			file, page := bounds.FileOf(wal.Relation{Database: word(0), Number: word(1)}, word(2))
			hot[file] = append(hot[file], page)
		}
	}
	_, err = rows.Close()
	return hot, err
}

// readIntoCache really reads each page, since advice would not make the kernel keep one, and would flood the disk.
func (s *Server) readIntoCache(ctx context.Context, hot hotPages) error {
	defer cores.AddThreads(1)() // commits wait for the node's own
	buffer, since := make([]byte, pageSize), time.Now()
	read := func(name bounds.File) error {
		file, err := s.root.Open(path.Join(dataDir, name.String()))
		if err != nil {
			return err
		}
		defer file.Close()
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // or it reads more
		for _, page := range slices.Sorted(slices.Values(hot[name])) {
			if _, err := file.ReadAt(buffer, int64(page)*pageSize); err != nil {
				return err
			}
			if worked := time.Since(since); worked > warmStint {
				if !alarm.Sleep(ctx, warmRest*worked) {
					return ctx.Err()
				}
				since = time.Now()
			}
		}
		return nil
	}
	for name := range hot {
		// Replay may not have made a page yet, or have removed it.
		if err := read(name); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}
