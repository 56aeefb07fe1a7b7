package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// A loss of power can tear a page, and replay puts an image over it. This file is for the two kinds of page where that fails,
// as it would on all members at once. Nothing here is synced, since the next loss of power brings the next look.

// mendTornPages takes a stopped server. It looks once in the node's life, and after a copy or a rewind, which read beside writes.
// What else is wrong with a file, PostgreSQL will say.
func (s *soundness) mendTornPages(ctx context.Context, c control) error {
	if !c.hasChecksums() || s.mended && !s.exists(labelFile) {
		return nil
	}
	if err := s.mendMaps(ctx); err != nil {
		return err
	}
	if err := s.mendBuckets(c); damage.IsHardship(err) {
		return err
	}
	s.mended = true
	return nil
}

// mendBuckets gives a right checksum to the torn pages of hash indexes that replay will replace. Vacuum's records name a
// bucket's first page without an image, only to have it locked, and replay would die of reading it before its image comes.
func (s *soundness) mendBuckets(c control) error {
	type block struct {
		wal.Relation
		number int
	}
	replaced := map[block]bool{}
	err := s.scanReplay(c, func(r *wal.Record) {
		for i := range r.Blocks {
			b := &r.Blocks[i]
			at := block{b.Relation, int(b.Number)}
			if _, read := replaced[at]; read && b.Fork == 0 && (b.Restored || b.Anew) {
				replaced[at] = true
			} else if !read && r.Manager == wal.HashManager && !b.Restored && !b.Anew {
				replaced[at] = false
			}
		}
	})
	for at, is := range replaced {
		if is && !damage.IsHardship(err) {
			file, page := bounds.FileOf(at.Relation, uint32(at.number))
			err = s.reseal(file.String(), page)
		}
	}
	return err
}

// scanReplay visits the records that a stopped server will replay. Their end is a Fault.
func (s *storage) scanReplay(c control, visit func(*wal.Record)) error {
	system, _ := strconv.ParseUint(c["Database system identifier"], 10, 64)
	redo, err := s.replayStart()
	files, listErr := s.listWAL()
	if err = cmp.Or(err, listErr); err != nil {
		return err
	}
	return s.scanWAL(wal.Position{System: system, Timeline: files.written, LSN: math.MaxUint64}, redo, visit)
}

var labelledStart = regexp.MustCompile(`^START WAL LOCATION: (\S+)`)

// replayStart returns where a stopped server's replay will begin. After a copy or a rewind, the control file may name a later point.
func (s *storage) replayStart() (wal.LSN, error) {
	label, err := s.root.ReadFile(labelFile)
	if errors.Is(err, fs.ErrNotExist) {
		return s.redo()
	} else if err != nil {
		return 0, err
	}
	start := labelledStart.FindSubmatch(label)
	if start == nil {
		return 0, fmt.Errorf("%w: its backup label names no start", ErrDamaged)
	}
	return wal.ParseLSN(string(start[1]))
}

func (s *soundness) reseal(name string, page int) error {
	file, err := s.root.OpenFile(path.Join(dataDir, name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, block := make(bounds.Page, pageSize), firstBlock(name)+page
	if _, err := file.ReadAt(content, int64(page)*pageSize); err != nil || content.IsReadable(block, true) {
		return err
	}
	slog.Info("letting replay pass a torn page of a hash index, which it then replaces", "file", name, "page", page)
	content.SetChecksum(block)
	_, err = file.WriteAt(content, int64(page)*pageSize)
	return err
}

// mendBytes are read at a time.
const mendBytes = 64 * pageSize

var mapFile = regexp.MustCompile(`^\d+_(vm|fsm)(\.\d+)?$`)

// mendMaps clears the torn pages of visibility and free space maps, which change without an image. PostgreSQL reads
// such a page as zeros, which is always right, but leaves it on the disk for each reading and each base backup to call damage.
func (s *soundness) mendMaps(ctx context.Context) error {
	databases, err := s.names(dataDir + "/base")
	if damage.IsHardship(err) {
		return err
	}
	dirs := []string{dataDir + "/global"}
	for _, database := range databases {
		dirs = append(dirs, dataDir+"/base/"+database)
	}
	pages := make([]byte, mendBytes)
	for _, dir := range dirs {
		names, err := s.names(dir)
		for _, name := range names {
			if mapFile.MatchString(name) && !damage.IsHardship(err) && ctx.Err() == nil {
				err = s.clearTorn(ctx, path.Join(dir, name), pages, nil)
			}
		}
		if damage.IsHardship(err) {
			return err
		}
	}
	return ctx.Err()
}

// clearTorn writes zeros over the pages that fail their checksums, in a file that nothing else writes. Spares, unless nil, names pages to leave.
func (s *soundness) clearTorn(ctx context.Context, name string, buffer []byte, spares func(page int) bool) error {
	file, err := s.root.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for page := 0; err == nil && ctx.Err() == nil; {
		var n int
		n, err = file.ReadAt(buffer, int64(page)*pageSize)
		for rest := buffer[:n]; len(rest) >= pageSize; rest, page = rest[pageSize:], page+1 {
			if bounds.Page(rest[:pageSize]).IsReadable(firstBlock(name)+page, true) || spares != nil && spares(page) {
				continue
			}
			slog.Info("clearing a torn page that holds no data", "file", name, "page", page)
			if _, err := file.WriteAt(make([]byte, pageSize), int64(page)*pageSize); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// firstBlock returns the number, within its relation, of a file's first page.
func firstBlock(name string) int {
	segment, _ := strconv.Atoi(strings.TrimPrefix(path.Ext(name), "."))
	return segment * (1 << 30 / pageSize)
}
