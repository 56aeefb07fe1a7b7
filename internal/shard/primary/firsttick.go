package primary

import (
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// firstTick returns a fresh tick, which lies above every timestamp that an earlier primary answered with.
//
// Meta nodes that have lost their records count from zero again. Below the watermark no id could
// commit, and below the feed's head no change would be in order. So the ticks then leap ahead.
func (t *term) firstTick(watermark uint32) (timestamp.Timestamp, error) {
	fed, err := t.readFeedTick()
	if err != nil {
		return timestamp.Timestamp{}, err
	}
	stored := max(fed, uint64(watermark)*uint64(time.Second.Microseconds()))
	start, err := t.config.Oracle.Start(t.ctx)
	if err != nil || start.Tick >= stored {
		return start, err
	}
	slog.Warn("the ticks lie below those in this shard's data, and are moved ahead", "tick", start.Tick, "stored", stored)
	// The watermark trails the ticks by a little more than the retention.
	return t.config.Oracle.StartAbove(t.ctx, stored+2*uint64(t.config.Retention.Microseconds()))
}

// readFeedTick gives zero for the data of a release that had no feed.
func (t *term) readFeedTick() (tick uint64, err error) {
	const undefinedTable = "42P01"
	err = t.db.QueryRow(t.ctx, "SELECT tick FROM sluice.feed_head").Scan(&tick)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == undefinedTable {
		return 0, nil
	}
	return tick, err
}
