package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os/exec"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/wal"
)

// selectRelationFiles gives the current files of the catalogs that have none in pg_class.
const selectRelationFiles = `SELECT CASE WHEN relisshared THEN 'global' ELSE 'base/' || d.oid END || '/' ||
		coalesce(nullif(relfilenode, 0), pg_relation_filenode(c.oid))
	FROM pg_class c, pg_database d
	WHERE datname = current_database() AND relpersistence = 'p' AND (reltablespace = 0 OR relisshared)` + storedOnly

// storedOnly is needed because a table that a rule has made a view keeps its file's number, in PostgreSQL 15.
const storedOnly = ` AND relkind IN ('r', 'i', 'S', 't', 'm')`

// findCutFile returns a file that has shrunk although its relation lasts and the WAL gives no reason, if there is one.
// If it finds one, it marks the data as hollow.
func (s *Server) findCutFile(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	e := &s.extents
	e.mu.Lock()
	err := s.measure(anyFile)
	judged, since := maps.Clone(e.Shrunk), e.Since
	e.vanished = false
	e.mu.Unlock()
	if err != nil || len(judged) == 0 {
		return "", err
	}
	suspects, err := amongRelations(ctx, conn, selectRelationFiles, judged)
	if err != nil {
		return "", err
	}
	searched := len(suspects) > 0
	if err := s.removeLogged(ctx, suspects, since); err != nil {
		return "", err
	}
	cut := ""
	if len(suspects) > 0 {
		cut = firstName(suspects)
		if err := s.markHollow(cut); err != nil {
			return cut, err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.Shrunk, func(name string, left uint64) bool {
		was, ok := judged[name]
		return ok && was == left
	})
	if searched {
		return cut, s.saveShrunk() // which spares the next start that search
	}
	return cut, nil
}

func firstName(files map[string]uint64) string { return slices.Sorted(maps.Keys(files))[0] }

// amongRelations leaves out the files of relations that a query does not list.
func amongRelations(ctx context.Context, conn *pgconn.PgConn, selectFiles string, shrunk map[string]uint64) (map[string]uint64, error) {
	result := conn.ExecParams(ctx, selectFiles, nil, nil, nil, nil).Read()
	relations := map[string]bool{}
	for _, row := range result.Rows {
		relations[string(row[0])] = true
	}
	kept := maps.Clone(shrunk)
	maps.DeleteFunc(kept, func(name string, _ uint64) bool {
		relation, _, _ := strings.Cut(name, ".")
		return isRelationFile(name) && !relations[relation]
	})
	return kept, result.Err
}

// removeLogged removes the files whose shrinking the WAL explains, or could have if it still reached back far enough.
func (s *Server) removeLogged(ctx context.Context, suspects map[string]uint64, since wal.LSN) error {
	if len(suspects) == 0 {
		return nil
	}
	segments, err := s.segmentsSince(since)
	if err != nil {
		return err
	}
	// The reason is mostly in the newest.
	for _, at := range slices.Backward(segments) {
		records, err := s.describeSegment(ctx, at, since, managersOf(suspects))
		if err != nil {
			return err
		}
		for record := range strings.Lines(records) {
			maps.DeleteFunc(suspects, func(name string, left uint64) bool { return explains(record, name, left) })
		}
		if len(suspects) == 0 {
			return nil
		}
	}
	if len(segments) == 0 || segments[0].LSN > since || !s.exists(segmentFile(segments[0].Timeline, since)) {
		clear(suspects)
	}
	return nil
}

// segmentsSince returns the starts of the segments, of any timeline, that hold WAL from the given position on.
func (s *Server) segmentsSince(since wal.LSN) ([]wal.Position, error) {
	files, err := s.listWAL()
	if err != nil {
		return nil, err
	}
	var segments []wal.Position
	for timeline, names := range files.names {
		for _, name := range names {
			var high, low wal.LSN
			if _, err := fmt.Sscanf(name[8:], "%08X%08X", &high, &low); err != nil {
				continue // a history file
			}
			start := high<<32 + low*wal.SegmentSize
			if start+wal.SegmentSize <= since {
				continue
			}
			if begun, err := s.isBegun(name, start); err != nil {
				return nil, err
			} else if begun {
				segments = append(segments, wal.Position{Timeline: timeline, LSN: start})
			}
		}
	}
	slices.SortFunc(segments, func(a, b wal.Position) int { return cmp.Compare(a.LSN, b.LSN) })
	return segments, nil
}

// isBegun reports whether a segment holds the WAL that its name says. PostgreSQL renames an old one and overwrites it.
func (s *Server) isBegun(name string, start wal.LSN) (bool, error) {
	const addressOffset = 8 // in the header of a page
	var address [8]byte
	file, err := s.root.Open(walDir + "/" + name)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(address[:], addressOffset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return false, nil
	}
	return wal.LSN(binary.NativeEndian.Uint64(address[:])) == start, err
}

// managersOf returns the options with which pg_waldump shows the records that could explain these files.
func managersOf(suspects map[string]uint64) []string {
	options := map[string]bool{}
	for name := range suspects {
		options["--rmgr="+cmp.Or(managers[path.Dir(name)], "Storage")] = true
	}
	return slices.Collect(maps.Keys(options))
}

// describeSegment returns a line for each record that begins in a segment, and perhaps for later ones.
func (s *Server) describeSegment(ctx context.Context, segment wal.Position, since wal.LSN, options []string) (string, error) {
	args := slices.Clone(options)
	if since > segment.LSN {
		args = append(args, "--start="+since.String())
	}
	args = append(args, inherited+segmentFile(segment.Timeline, segment.LSN))
	if next := segmentFile(segment.Timeline, segment.LSN+wal.SegmentSize); s.exists(next) {
		args = append(args, inherited+next) // the last record may end there
	}
	runtime.LockOSThread() // for Pdeathsig
	defer runtime.UnlockOSThread()
	out, err := s.command(ctx, syscall.SIGKILL, "pg_waldump", args...).Output()
	// It takes the end of the WAL for an error.
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 && !hardship.Match(exit.Stderr) {
		err = nil
	}
	return string(out), err
}

// These match pg_waldump's lines.
var (
	truncationRecord = regexp.MustCompile(`desc: TRUNCATE (\S+) to (\d+) blocks`)
	// A file whose PREPARE is still to be replayed is no loss either.
	twoPhaseRecord  = regexp.MustCompile(`desc: (?:COMMIT|ABORT)_PREPARED (\d+):|tx: +(\d+),.* desc: PREPARE `)
	commitLogRecord = regexp.MustCompile(`^rmgr: CLOG .* desc: (?:TRUNCATE|ZEROPAGE page (\d+))`)
	multiXactRecord = regexp.MustCompile(`^rmgr: MultiXact .* desc: (?:TRUNCATE_ID|ZERO_(?:OFF|MEM)_PAGE (\d+))`)
)

// explains reports whether a record makes PostgreSQL leave no more than so many pages in a file.
func explains(record, name string, left uint64) bool {
	const relationPages, commitPages = 1 << 30 / pageSize, 32 // in a file
	number, _ := strconv.ParseUint(path.Base(name), 16, 64)
	switch path.Dir(name) {
	case preparedDir:
		match := twoPhaseRecord.FindStringSubmatch(record)
		return match != nil && match[1]+match[2] == fmt.Sprint(uint32(number))
	case commitDir, offsetsDir, membersDir:
		match := commitLogRecord.FindStringSubmatch(record)
		if path.Dir(name) != commitDir {
			match = multiXactRecord.FindStringSubmatch(record)
		}
		return match != nil && (match[1] == "" || match[1] == fmt.Sprint(number*commitPages))
	}
	relation, suffix, _ := strings.Cut(name, ".")
	match := truncationRecord.FindStringSubmatch(record)
	if match == nil || match[1] != relation {
		return false
	}
	segment, _ := strconv.ParseUint(suffix, 10, 32)
	pages, _ := strconv.ParseUint(match[2], 10, 32)
	return pages <= segment*relationPages+left
}
