package damage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/wal"
)

// Check condemns the member if a file has shrunk although its relation lasts and the WAL gives no reason.
func (e *Extents) Check(ctx context.Context, conn *pgconn.PgConn) error {
	e.mu.Lock()
	err := e.measure(ctx, anyFile)
	judged, since := maps.Clone(e.Shrunk), e.Since
	e.vanished = false
	e.mu.Unlock()
	if err != nil || len(judged) == 0 {
		return err
	}
	lasting, err := amongRelations(ctx, conn, selectRelationFiles, slices.Collect(maps.Keys(judged)))
	if err != nil {
		return err
	}
	suspects := maps.Clone(judged)
	maps.DeleteFunc(suspects, func(name string, _ uint64) bool { return isRelationFile(name) && !slices.Contains(lasting, name) })
	searched := len(suspects) > 0
	if err := e.removeLogged(ctx, suspects, since); err != nil {
		return err
	}
	if len(suspects) > 0 {
		return e.server.Condemn(LostSign + firstName(suspects))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.Shrunk, func(name string, left uint64) bool {
		was, ok := judged[name]
		return ok && was == left
	})
	if searched {
		return e.saveShrunk() // which spares the next start that search
	}
	return nil
}

func firstName(files map[string]uint64) string { return slices.Sorted(maps.Keys(files))[0] }

// removeLogged removes the files whose shrinking the WAL explains, or could have if it still reached back far enough.
func (e *Extents) removeLogged(ctx context.Context, suspects map[string]uint64, since wal.LSN) error {
	if len(suspects) == 0 {
		return nil
	}
	reaches, err := e.server.SearchWAL(ctx, since, managersOf(suspects), func(records string) bool {
		for record := range strings.Lines(records) {
			maps.DeleteFunc(suspects, func(name string, left uint64) bool { return explains(record, name, left) })
		}
		return len(suspects) == 0
	})
	if err == nil && !reaches {
		clear(suspects)
	}
	return err
}

// managersOf returns the options with which pg_waldump shows the records that could explain these files.
func managersOf(suspects map[string]uint64) []string {
	options := map[string]bool{}
	for name := range suspects {
		options["--rmgr="+cmp.Or(managers[path.Dir(name)], "Storage")] = true
	}
	return slices.Collect(maps.Keys(options))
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
