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
// commit, below the feed's head no change would be in order, and a participant that learned of an
// earlier commit would hide it and all later ones from every snapshot. So the ticks then leap ahead.
func (t *term) firstTick(watermark uint32) (timestamp.Timestamp, error) {
	fed, err := t.readFeedTick()
	if err != nil {
		return timestamp.Timestamp{}, err
	}
	recorded, err := t.readForgottenTick()
	if err != nil {
		return timestamp.Timestamp{}, err
	}
	stored := max(fed, recorded, uint64(watermark)*uint64(time.Second.Microseconds()))
	start, err := t.config.Oracle.Start(t.ctx)
	if err != nil || start.Tick >= stored {
		return start, err
	}
	slog.Warn("the ticks lie below those in this shard's data, and are moved ahead", "tick", start.Tick, "stored", stored)
	// The watermark trails the ticks by a little more than the retention.
	return t.config.Oracle.StartAbove(t.ctx, stored+2*uint64(t.config.Retention.Microseconds()))
}

// readForgottenTick returns a tick that no recorded commit lies above. That takes a scan, so it gives zero unless the meta nodes know nothing of the data's past.
func (t *term) readForgottenTick() (tick uint64, err error) {
	record := t.config.Topology.Current().Record(t.config.Shard)
	if record.Served != 0 || record.Origin.Stage != "" || record.Restore.Renewal.Timeline != 0 {
		return 0, nil
	}
	// A pack shows only its ids' age, and no id outlasts two retentions.
	err = t.db.QueryRow(t.ctx, `SELECT greatest(0, (SELECT max(tick) FROM sluice.outcomes), (SELECT max(issued) * 1000000::bigint + $1 FROM sluice.outcome_packs))`,
		2*t.config.Retention.Microseconds()).Scan(&tick)
	return tick, err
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
