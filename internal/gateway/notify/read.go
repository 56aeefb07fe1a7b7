package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// readSQL takes the term and snapshot of the last round, and the channels.
// A later term may give out again the xids that a snapshot took for finished.
// A transaction's equal notifications count as one. Where there are too many, the largest channels are left out.
// A row without a channel stands for purged ones: it has their highest term and xid, and a snapshot that showed them all.
var readSQL = `WITH new AS (
		SELECT * FROM sluice.notifications WHERE term > $1::int8
		UNION ALL SELECT * FROM sluice.notifications WHERE term <= $1::int8
			AND xid >= pg_snapshot_xmin($2::pg_snapshot) AND (channel = '' OR NOT pg_visible_in_snapshot(xid, $2::pg_snapshot))
	), missed AS (
		SELECT FROM new WHERE CASE WHEN channel = '' THEN term > $1::int8 OR NOT pg_visible_in_snapshot(xid, $2::pg_snapshot)
			OR EXISTS (SELECT FROM pg_snapshot_xip($2::pg_snapshot) running WHERE running < xid AND pg_visible_in_snapshot(running, payload::pg_snapshot)) END
	), heard AS (
		SELECT session, seq, min(sent) AS sent, channel, payload FROM new WHERE channel IN (SELECT json_array_elements_text($3::json))
		GROUP BY session, seq, channel, payload
	), flooded AS (
		SELECT channel FROM (SELECT channel, size, sum(size) OVER (ORDER BY size) FROM
			(SELECT channel, sum(octet_length(payload) + ` + strconv.Itoa(overhead) + `) FROM heard GROUP BY channel) AS sizes (channel, size)) AS sizes (channel, size, total)
		WHERE size > ` + strconv.Itoa(maxBacklog) + ` OR total > ` + strconv.Itoa(maxRead) + `
	)
	SELECT json_build_object('Shards', sluice.shard_count(), 'Term', sluice.told(3), 'Snapshot', pg_current_snapshot(),
		'Missed', EXISTS (TABLE missed), 'Flooded', ARRAY(TABLE flooded), 'Rows',
		(SELECT json_agg(json_build_object('Session', session, 'Seq', seq, 'Sent', (extract(epoch FROM sent) * 1e6)::int8, 'Channel', channel, 'Payload', payload))
			FROM heard WHERE channel NOT IN (TABLE flooded)))`

// never is a term and an xid that no row has reached.
const never = "4611686018427387903"

// position says what a round saw of one shard.
type position struct{ Term, Snapshot string }

type row struct {
	Notification
	Seq  uint64
	Sent int64
}

func (r row) sender() survey.Key { return survey.Key{Session: int64(r.Session), Seq: int64(r.Seq)} }

type reader struct {
	txns   *txn.Manager
	shards int
	// seen is nil before the first round, which only finds out where to start.
	seen []position
}

// news is what a round has found.
type news struct {
	survey.Round
	found []Notification
	// flooded are the channels that had too many to read.
	flooded []string
}

// read makes one round. If it fails, other than with errMissed, the next finds the same notifications.
func (r *reader) read(ctx context.Context, channels []string) (n news, err error) {
	t := survey.Begin(ctx, r.txns, r.shards)
	defer t.Close()
	names, _ := json.Marshal(append([]string{}, channels...)) // cannot fail
	answers, err := survey.Ask[struct {
		position
		Shards  int
		Missed  bool
		Flooded []string
		Rows    []row
	}](t, readSQL, func(shard int) []byte {
		if r.seen == nil {
			return pgwire.TextBind(never, never+":"+never+":", "[]")
		}
		if shard >= len(r.seen) { // a new shard starts without notifications
			return pgwire.TextBind("0", "1:1:", string(names))
		}
		return pgwire.TextBind(r.seen[shard].Term, r.seen[shard].Snapshot, string(names))
	})
	var rows []row
	var seen []position
	missed := false
	for _, a := range answers {
		rows, seen, n.flooded = append(rows, a.Rows...), append(seen, a.position), append(n.flooded, a.Flooded...)
		if missed = missed || a.Missed; a.Shards > r.shards {
			r.shards = a.Shards
			return news{}, survey.ErrSplit
		}
	}
	if err == nil {
		n.Commits, err = sort(t, rows)
	}
	if err != nil {
		return news{}, err
	}
	if r.seen = seen; missed {
		return news{}, errMissed
	}
	n.found, n.Snapshot = distinct(rows), t.Snapshot()
	return n, nil
}

// sort puts rows in the order of their commits, and of their sending within each. It returns the number of commits.
func sort(t *survey.Survey, rows []row) (int, error) {
	commits := map[survey.Key]timestamp.Timestamp{}
	for _, row := range rows {
		commits[row.sender()] = timestamp.Timestamp{}
	}
	if len(commits) > 1 {
		if err := t.Date(commits); err != nil {
			return 0, err
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int {
		x, y := commits[a.sender()], commits[b.sender()]
		return cmp.Or(cmp.Compare(x.Tick, y.Tick), cmp.Compare(x.Counter, y.Counter), cmp.Compare(a.Session, b.Session), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Sent, b.Sent))
	})
	return len(commits), nil
}

// distinct keeps the first of a transaction's equal notifications, as PostgreSQL does.
func distinct(rows []row) (all []Notification) {
	had := map[row]bool{}
	for _, r := range rows {
		if r.Sent = 0; !had[r] {
			had[r], all = true, append(all, r.Notification)
		}
	}
	return all
}
