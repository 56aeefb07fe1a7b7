package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// This file compares the files with the writes that the WAL has told of.

// noteShortFiles looks for those that end before a settled page. It returns the relations that have no file.
func (t *tracker) noteShortFiles() (gone []wal.Relation) {
	reaches := map[place]int{}
	t.mu.Lock()
	for name, r := range t.Relations {
		reaches[place{name, 0}] = 0
		r.reach(name, func(last place, pages int) { reaches[last] = pages })
	}
	t.mu.Unlock()
	short := map[place]int{}
	for last, pages := range reaches {
		name, _ := last.file()
		var stat unix.Statx_t
		err := unix.Statx(int(t.server.dir.Fd()), path.Join(dataDir, name), 0, unix.STATX_SIZE, &stat)
		missing := errors.Is(err, fs.ErrNotExist)
		if missing && last.index == 0 {
			gone = append(gone, last.Relation)
		}
		// The inventory finds a first file that is missing.
		if has := int(stat.Size / pageSize); has < pages && (err == nil || missing && last.index >= fileChunks) {
			short[last] = last.index - last.index%fileChunks + has/chunkPages
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for last, first := range short {
		if before, known := t.short[last]; !known || first < before {
			t.short[last] = first
		}
	}
	return gone
}

// findShortFiles condemns the member if a file lacks pages that were written, or has had them made anew by replay.
func (t *tracker) findShortFiles(ctx context.Context, p *process, conn *pgconn.PgConn) error {
	if !t.server.Replicated {
		return nil
	}
	t.catchUp(ctx)
	if err := t.renew(false); err != nil {
		return err
	}
	gone := t.noteShortFiles()
	t.mu.Lock()
	for _, name := range gone {
		// A standby may not have replayed the file's making yet.
		if r := t.Relations[name]; r != nil && r.cut < t.Redo {
			delete(t.Relations, name)
		}
	}
	short := maps.Clone(t.short)
	t.mu.Unlock()
	if len(short) == 0 {
		return nil
	}
	// Most have been dropped, and one query tells that of all.
	names := map[string]uint64{}
	for last := range short {
		name, _ := last.file()
		names[name] = 0
	}
	listed, err := amongRelations(ctx, conn, selectRelationFiles, names)
	for last, first := range short {
		name, _ := last.file()
		if _, isListed := listed[name]; isListed {
			for index := first; index <= last.index && err == nil; index++ {
				err = t.judge(ctx, p, place{last.Relation, index})
			}
		} else if err == nil {
			t.forget(last.Relation)
		}
		if err != nil {
			return err
		}
		t.mu.Lock()
		delete(t.short, last)
		t.mu.Unlock()
	}
	return nil
}

// forget takes a relation of which nothing may be expected.
func (t *tracker) forget(name wal.Relation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.Relations[name]; r != nil {
		r.truncate(0, wal.LSN(t.passed.Load()))
	}
}

// judge condemns the member if a chunk lacks a settled page, unless the catalog or the rest of the WAL excuses that.
func (t *tracker) judge(ctx context.Context, p *process, at place) error {
	s := t.server
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	name, first := at.file()
	t.catchUp(ctx)
	logged, mark := t.settled(at)
	page, lost := 0, false
	// The second reading is of a relation that is known to be finished, and the second look shows that it has lasted.
	for range 2 {
		positions, err := s.readPositions(name, first, p.hasChecksums)
		if page, lost = logged.lost(positions); err != nil || !lost {
			return err
		}
		if listed, err := s.isListed(ctx, selectScrubbedFiles+finishedOnly, name); err != nil {
			return err
		} else if !listed {
			t.forget(at.Relation)
			return nil
		}
	}
	end, err := s.logEnd(ctx)
	if err == nil {
		err = t.renew(true)
	}
	if err != nil {
		return err
	}
	if t.catchUp(ctx); wal.LSN(t.passed.Load()) < wal.EndBefore(end) {
		return fmt.Errorf("%s cannot be judged, since the WAL cannot be read up to %s", name, end)
	}
	if now, markNow := t.settled(at); markNow != mark || now.Written&(1<<page) == 0 {
		return nil
	}
	if s.running.Load() != p {
		return errNotRunning // the files may be others by now
	}
	return s.condemn(fmt.Sprintf("%spage %d of %s", hollowSign, first+page, name))
}

// lacksLogged reports whether a file ends before a block that the WAL has put there. The WAL may have done that only
// after somebody missed the block, so the file is looked at last, and must not have been truncated or dropped meanwhile.
func (t *tracker) lacksLogged(ctx context.Context, name string, block int) bool {
	logged, cut := t.hasLogged(ctx, name, block)
	if !logged {
		return false
	}
	file, err := t.server.root.Stat(path.Join(dataDir, name))
	if err != nil || firstBlock(name)+int(file.Size()/pageSize) > block {
		return false
	}
	if listed, _ := t.server.isListed(ctx, selectRelationFiles, name); !listed {
		return false
	}
	logged, cutNow := t.hasLogged(ctx, name, block)
	return logged && cutNow == cut
}

// hasLogged reports whether the whole WAL leaves a file's relation with the given block, or a later one, and where it last truncates it.
func (t *tracker) hasLogged(ctx context.Context, name string, block int) (_ bool, cut wal.LSN) {
	end, err := t.server.logEnd(ctx)
	if t.catchUp(ctx); err != nil || wal.LSN(t.passed.Load()) < wal.EndBefore(end) {
		return false, 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.Relations[placeOf(name, 0).Relation]
	for i, from := block/chunkPages, block%chunkPages; r != nil && i < len(r.Chunks); i, from = i+1, 0 {
		if c := &r.Chunks[i]; (c.Fresh|c.Settled.Written)>>from != 0 {
			return true, r.cut
		}
	}
	return false, 0
}

// readPositions returns those of a whole chunk. What lies beyond the file's end counts as zeros.
func (s *Server) readPositions(name string, first int, hasChecksums bool) (positions []wal.LSN, err error) {
	pages := make([]byte, chunkPages*pageSize)
	file, err := s.root.Open(path.Join(dataDir, name))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(pages, int64(first)*pageSize)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for page := range slices.Chunk(pages, pageSize) {
		at, _ := trustedPosition(page, firstBlock(name)+first+len(positions), hasChecksums)
		positions = append(positions, at)
	}
	return positions, nil
}

// logEnd returns a position in the WAL's files after all that has been done to the data so far.
func (s *Server) logEnd(ctx context.Context) (wal.LSN, error) {
	if log := s.log.Load(); log != nil {
		return log.Flush(ctx)
	}
	conn, err := s.connect(ctx, "")
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	text, err := firstValue(ctx, conn, "SELECT pg_last_wal_replay_lsn()")
	if err != nil {
		return 0, err
	}
	return wal.ParseLSN(text)
}
