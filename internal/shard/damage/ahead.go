package damage

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// This file finds the pages of a former primary that are ahead of what is left of its WAL.

// isUnusedHashPage tells the one by which a hash index grows, which is also written ahead of the WAL.
func isUnusedHashPage(page []byte) bool {
	const specialAt, specialSize, hashPageID = 16, 16, 0xFF80
	field := func(at int) uint16 { return binary.NativeEndian.Uint16(page[at:]) }
	return field(specialAt) == pageSize-specialSize && field(pageSize-2) == hashPageID && field(pageSize-4) == 0
}

// EarliestChange allows for a clock that was set back: it also goes by the files that have changed since their sizes were saved.
func (e *Extents) EarliestChange(earliest time.Time) time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	for name, now := range e.changed {
		if at := time.Unix(now.Sec, 0); e.saved.Changed != nil && now != e.saved.Changed[name] && at.Before(earliest) {
			earliest = at
		}
	}
	return earliest
}

// ChangeTimes returns those of the latest measurement.
func (e *Extents) ChangeTimes() map[string]time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	times := make(map[string]time.Time, len(e.Files))
	for name := range e.Files {
		if at, known := e.changed[name]; known {
			times[name] = time.Unix(at.Sec, int64(at.Nsec))
		}
	}
	return times
}

// FilesAhead returns the files that have changed since a time, are not spared, and have a page from after end.
func (e *Extents) FilesAhead(ctx context.Context, since time.Time, isSpared func(name string) bool, end wal.LSN, hasChecksums bool) (ahead []string, err error) {
	e.mu.Lock()
	err = e.measure(ctx, anyFile)
	names := slices.Collect(maps.Keys(e.Files))
	e.mu.Unlock()
	if err != nil {
		return nil, err
	}
	pages, page := bufio.NewReaderSize(nil, chunkPages*pageSize), make(bounds.Page, pageSize)
	isAhead := func(name string) (bool, error) {
		file, err := e.dir.open(name)
		if err != nil {
			return false, err
		}
		defer file.Close()
		if info, err := file.Stat(); err != nil || info.ModTime().Before(since) {
			return false, err
		}
		pages.Reset(file)
		parsed, _ := bounds.ParseFile(name)
		for block := parsed.Block(0); ctx.Err() == nil; block++ {
			if _, err := io.ReadFull(pages, page); err != nil {
				return false, err
			}
			if page.Position() > end && !isUnusedHashPage(page) && page.IsReadable(block, hasChecksums) {
				return true, nil
			}
		}
		return false, ctx.Err()
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isRelationFile(name) })
	for _, name := range names {
		if isFirstSegment(name) {
			names = append(names, name+visibilityMap)
		}
	}
	for _, name := range slices.DeleteFunc(names, isSpared) {
		switch found, err := isAhead(name); {
		case found:
			ahead = append(ahead, strings.TrimSuffix(name, visibilityMap))
		case err == nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, syscall.EIO), errors.Is(err, fs.ErrPermission):
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		default:
			return nil, err
		}
	}
	return ahead, nil
}
