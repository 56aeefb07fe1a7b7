package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL has one limit for all slots. WAL that went before the tracker had read it would cost the member
// its bounds, so that limit is all the disk's room. The node holds the other slots to their smaller share.

// trimSlots moves those up to a position, and ends a copy that lags so far.
const trimSlots = `SELECT CASE WHEN active THEN pg_terminate_backend(active_pid)::text ELSE pg_replication_slot_advance(slot_name, '%[1]s')::text END
	FROM pg_replication_slots WHERE slot_name <> '` + trackerSlot + `' AND restart_lsn < '%[1]s'`

// limitSlots looks again after each segment, until the process has exited.
func (t *search) limitSlots(p *process) {
	ctx := p.lifetime()
	for looked := wal.LSN(0); ; {
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
		at := t.tracker.Position()
		if at/wal.SegmentSize == looked/wal.SegmentSize {
			continue
		}
		if err := t.keepAtMost(ctx, at, wal.LSN(t.server.budget().KeptWAL)<<20); err != nil {
			slog.Debug("cannot limit the WAL that is kept for others", "error", err)
			continue
		}
		looked = at
	}
}

// keepAtMost logs in only if there is older WAL.
func (t *search) keepAtMost(ctx context.Context, at, kept wal.LSN) error {
	from := at - min(at, kept)
	names, err := t.server.names(walDir)
	if !slices.ContainsFunc(names, func(name string) bool {
		match := walFileName.FindStringSubmatch(name)
		return match != nil && match[2] != ".history" && match[2] < segmentNumber(from)
	}) {
		return err
	}
	return t.tendSlots(ctx, fmt.Sprintf(trimSlots, from))
}
