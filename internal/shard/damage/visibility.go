package damage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL believes a visibility map, and clears its bits without giving its page a new position. So an outdated map
// shows only beside its table: a page whose bit is set also has a flag, and a checkpoint writes both or neither.

// visibilityMap ends the name of that file. Its first gigabyte covers 32 TB.
const visibilityMap = "_vm"

// judgeMap takes the pages of a chunk that lack the flag, and had not changed since redo. It notes damage if the map has their bit.
// The member is not condemned: faults of PostgreSQL's have left such bits, and those would be on all members.
func (c *Scrub) judgeMap(ctx context.Context, name bounds.File, first int, unmarked uint64, redo wal.LSN) error {
	const perPage = bounds.MappedPages
	if unmarked == 0 {
		return nil
	}
	relation := name.First().String()
	file, err := c.dir.open(relation + visibilityMap)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	page, holds, settled := make(bounds.Page, pageSize), -1, false
	for ; unmarked != 0; unmarked &= unmarked - 1 {
		block := name.Block(first + bits.TrailingZeros64(unmarked))
		if block/perPage != holds {
			holds = block / perPage
			if _, err := file.ReadAt(page, int64(holds)*pageSize); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			// Setting a bit does give it a position. Without checksums, a read beside a write may pass.
			settled = page.Position() < redo && c.hasChecksums && page.IsReadable(holds, true)
		}
		if visible, _ := page.MapSays(block); !settled || !visible {
			continue
		}
		lasting, err := listed(ctx, c.server, selectRelationFiles, name.String())
		if len(lasting) > 0 {
			c.server.NoteDamage(fmt.Sprintf("%s is outdated for block %d", relation+visibilityMap, block))
		}
		return err
	}
	return nil
}
