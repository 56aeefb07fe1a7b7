package primary

import (
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// Gateways read notifications only while every shard answers, so the latest are kept through a long outage.
const (
	// notificationPeriod is the least time for which one is kept, unless the retention is very short.
	notificationPeriod = 5 * time.Minute
	// keptNotifications is how many bytes of them stay beyond that, for at least half of the retention.
	keptNotifications = 32 << 20
)

// purgeNotifications takes a snapshot from one period earlier, and one from long before. In place of the rows that it
// deletes it leaves one without a channel, by which a gateway can tell whether it had seen them all.
const purgeNotifications = `WITH sized AS (
		SELECT ctid, xid, sum(octet_length(payload) + 128) OVER (ORDER BY term DESC, xid DESC) AS later FROM sluice.notifications
		WHERE pg_visible_in_snapshot(xid, $1::text::pg_snapshot)
	), purged AS (
		DELETE FROM sluice.notifications
		WHERE ctid = ANY (ARRAY(SELECT ctid FROM sized WHERE later > $3 OR pg_visible_in_snapshot(xid, $2::text::pg_snapshot))) RETURNING term, xid
	), noted AS (
		INSERT INTO sluice.notifications SELECT max(term), max(xid), 0, 0, 'epoch', '', $1 FROM purged HAVING count(*) > 0
	)
	SELECT pg_current_snapshot()::text`

func (t *term) expireNotifications() {
	period := min(notificationPeriod, max(t.config.Retention/24, time.Second))
	age := max(notificationPeriod, t.config.Retention/2)
	// aging becomes aged once it is old enough.
	var before, aging, aged *string
	var since time.Time
	for alarm.Sleep(t.ctx, period) {
		if aging != nil && time.Since(since) >= age {
			aged, aging = aging, nil
		}
		var now string
		if err := t.db.QueryRow(t.ctx, purgeNotifications, before, aged, keptNotifications).Scan(&now); err != nil {
			if t.ctx.Err() == nil {
				slog.Warn("notifications were not purged", "error", err)
			}
			continue
		}
		if before, aged = &now, nil; aging == nil {
			aging, since = before, time.Now()
		}
	}
}
