package damage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// judgeUnreadable notes and returns damage for a page that stays as it was read, unless the WAL has changed it since
// the redo point. Such a page may be half written, or torn by a loss of power, and its image is in the WAL.
func (c *Scrub) judgeUnreadable(ctx context.Context, name bounds.File, file *os.File, page int, content []byte, redo wal.LSN) error {
	stays := func() bool {
		again := make([]byte, pageSize)
		_, err := file.ReadAt(again, int64(page)*pageSize)
		return err == nil && bytes.Equal(again, content)
	}
	if c.server.IsDamaged() && !c.hurried || !stays() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	// An interrupted build may have left pages torn that it had not logged.
	if finished, err := Finished(ctx, c.server, name.String()); len(finished) == 0 {
		return err
	}
	changed, err := c.isChangedSince(ctx, redo, name, page)
	if err = cmp.Or(err, ctx.Err()); err == nil && !changed && stays() {
		sign := fmt.Sprintf("page %d of %s fails its checksum", page, name)
		c.server.NoteDamage(sign)
		return fmt.Errorf("%w: %s", ErrDamaged, sign)
	}
	return err
}

func (c *Scrub) isChangedSince(ctx context.Context, since wal.LSN, name bounds.File, page int) (changed bool, err error) {
	r := name.Relation()
	options := []string{fmt.Sprintf("--relation=%d/%d/%d", r.Space, r.Database, r.Number), "--fork=main", fmt.Sprint("--block=", name.Block(page))}
	_, err = c.server.SearchWAL(ctx, since, options, func(records string) bool {
		changed = strings.Contains(records, "rmgr: ")
		return changed
	})
	return changed, err
}
