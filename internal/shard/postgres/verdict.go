package postgres

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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

// selectScrubbedFiles leaves out extensions' access methods, which may treat their pages in any way.
const selectScrubbedFiles = selectRelationFiles + ` AND (relkind = 'S' OR relam IN (SELECT oid FROM pg_am WHERE amname IN ('heap', 'btree', 'hash', 'gin', 'gist', 'spgist', 'brin')))`

// isListed reports whether a file is of a relation that a query lists.
func (s *Server) isListed(ctx context.Context, selectFiles, name string) (bool, error) {
	database := s.Database
	if strings.HasPrefix(name, "base/5/") { // its number since 15
		database = "postgres"
	}
	conn, err := s.connectTo(ctx, database, "")
	if lacksDatabase(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	listed, err := amongRelations(ctx, conn, selectFiles, map[string]uint64{name: 0})
	return len(listed) > 0, err
}

// judgeLoss condemns the member for a page that has gone back, unless the catalog or the WAL excuses that.
func (c *scrub) judgeLoss(ctx context.Context, name string, page int, zeroed bool) error {
	s := c.server
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	listed, err := s.isListed(ctx, selectScrubbedFiles, name)
	if err != nil || !listed {
		return err
	}
	suspects := map[string]uint64{name: uint64(page)}
	if zeroed {
		err = s.removeLogged(ctx, suspects, c.files[name].Since)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil || len(suspects) == 0 {
		return err
	}
	if s.running.Load() != c.process {
		return errNotRunning // the files may be others by now
	}
	return s.condemn(fmt.Sprintf("%spage %d of %s", hollowSign, page, name))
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
