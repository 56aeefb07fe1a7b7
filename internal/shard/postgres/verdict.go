package postgres

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// This file looks for an excuse for a page that the scrub suspects.

// judgeTime bounds that search.
const judgeTime = time.Minute

// isListed reports whether a file is of a relation that a query lists.
func (s *Server) isListed(ctx context.Context, selectFiles, name string) (bool, error) {
	listed, err := s.listedIn(ctx, s.databaseOf(name), selectFiles, []string{name})
	return len(listed) > 0, err
}

// listedIn does the same for some files of one database.
func (s *Server) listedIn(ctx context.Context, database, selectFiles string, names []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	conn, err := s.connectTo(ctx, database, "")
	if lacksDatabase(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	files := map[string]uint64{}
	for _, name := range names {
		files[name] = 0
	}
	listed, err := amongRelations(ctx, conn, selectFiles, files)
	return slices.Collect(maps.Keys(listed)), err
}

// judgeUnreadable notes and returns damage for a page that stays as it was read, unless the WAL has changed it since
// the redo point. Such a page may be half written, or torn by a loss of power, and its image is in the WAL.
func (c *scrub) judgeUnreadable(ctx context.Context, name string, file *os.File, page int, content []byte, redo wal.LSN) error {
	s := c.server
	stays := func() bool {
		again := make([]byte, pageSize)
		_, err := file.ReadAt(again, int64(page)*pageSize)
		return err == nil && bytes.Equal(again, content)
	}
	if s.Damage() != nil && !c.hurried || !stays() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	// An interrupted build may have left pages torn that it had not logged.
	if listed, err := s.isListed(ctx, selectRelationFiles+finishedOnly, name); err != nil || !listed {
		return err
	}
	changed, err := s.isChangedSince(ctx, redo, name, page)
	if err = cmp.Or(err, ctx.Err()); err == nil && !changed && stays() {
		sign := fmt.Sprintf("page %d of %s fails its checksum", page, name)
		c.process.log.noteDamage(sign)
		return fmt.Errorf("%w: %s", ErrDamaged, sign)
	}
	return err
}

// firstBlock returns the number, within its relation, of a file's first page.
func firstBlock(name string) int {
	segment, _ := strconv.Atoi(strings.TrimPrefix(path.Ext(name), "."))
	return segment * (1 << 30 / pageSize)
}

func (s *Server) isChangedSince(ctx context.Context, since wal.LSN, name string, page int) (bool, error) {
	// The numbers are those of the two built-in tablespaces.
	relation, _, _ := strings.Cut(strings.NewReplacer("base/", "1663/", "global/", "1664/0/").Replace(name), ".")
	options := []string{"--relation=" + relation, "--fork=main", fmt.Sprint("--block=", firstBlock(name)+page)}
	segments, err := s.segmentsSince(since)
	if err != nil {
		return false, err
	}
	for _, at := range slices.Backward(segments) {
		if records, err := s.describeSegment(ctx, at, since, options); err != nil || strings.Contains(records, "rmgr: ") {
			return true, err
		}
	}
	return false, nil
}
