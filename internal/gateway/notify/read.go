package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/txid/pack"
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

// commitsSQL finds the timestamps of the given transactions whose home is the shard. Other shards may have a lookup's fence for them.
const commitsSQL = `SELECT coalesce(json_agg(json_build_object('Session', o.session, 'Seq', o.seq, 'Tick', tick, 'Counter', counter)), '[]')
	FROM json_to_recordset($1::json) AS wanted ("Session" int8, "Seq" int8) JOIN sluice.outcomes o ON (o.session, o.seq) = ("Session", "Seq")
	WHERE o.attempt IS NOT NULL`

// packsSQL finds the packs that may hold them. Only a listener that has fallen minutes behind needs those.
var packsSQL = `SELECT coalesce(json_agg(json_build_object('Session', session, 'Seq', first, 'Commits', encode(commits, 'base64'))), '[]')
	FROM (SELECT DISTINCT p.session, first, commits FROM (SELECT * FROM json_to_recordset($1::json) AS ("Session" int8, "Seq" int8)) AS id (session, seq)
		JOIN sluice.outcome_packs p ON ` + pack.MayHoldSQL + `) AS packs`

// never is a term and an xid that no row has reached.
const never = "4611686018427387903"

// position says what a round saw of one shard.
type position struct{ Term, Snapshot string }

type row struct {
	Notification
	Seq  uint64
	Sent int64
}

func (r row) sender() sender { return sender{int64(r.Session), int64(r.Seq)} }

// sender is a transaction as sluice.outcomes names it.
type sender struct{ Session, Seq int64 }

var errSplit = errors.New("a shard has been split")

type reader struct {
	txns   *txn.Manager
	shards int
	// seen is nil before the first round, which only finds out where to start.
	seen []position
}

// read makes one round, and also returns the channels that had too many to read. If it fails, other than with errMissed, the next finds the same notifications.
func (r *reader) read(ctx context.Context, channels []string) (found []Notification, flooded []string, err error) {
	t := r.txns.NewTxn(nil, nil)
	defer t.Close()
	defer context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })()
	t.Begin(txn.Options{ID: txid.ID{Key: txid.Key{Session: rand.Uint64()}}, ReadOnly: true})
	names, _ := json.Marshal(append([]string{}, channels...)) // cannot fail
	answers, err := askAll[struct {
		position
		Shards  int
		Missed  bool
		Flooded []string
		Rows    []row
	}](t, r.shards, readSQL, func(shard int) []byte {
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
		rows, seen, flooded = append(rows, a.Rows...), append(seen, a.position), append(flooded, a.Flooded...)
		if missed = missed || a.Missed; a.Shards > r.shards {
			r.shards = a.Shards
			return nil, nil, errSplit
		}
	}
	if err == nil {
		err = r.sort(t, rows)
	}
	if err != nil {
		return nil, nil, err
	}
	if r.seen = seen; missed {
		return nil, nil, errMissed
	}
	return distinct(rows), flooded, nil
}

// sort puts rows in the order of their commits, and of their sending within each.
func (r *reader) sort(t *txn.Txn, rows []row) error {
	commits := map[sender]timestamp.Timestamp{}
	for _, row := range rows {
		commits[row.sender()] = timestamp.Timestamp{}
	}
	if len(commits) > 1 {
		if err := r.date(t, commits); err != nil {
			return err
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int {
		x, y := commits[a.sender()], commits[b.sender()]
		return cmp.Or(cmp.Compare(x.Tick, y.Tick), cmp.Compare(x.Counter, y.Counter), cmp.Compare(a.Session, b.Session), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Sent, b.Sent))
	})
	return nil
}

// date fills in the timestamps of commits.
func (r *reader) date(t *txn.Txn, commits map[sender]timestamp.Timestamp) error {
	// An outcome is a commit's own row, or a pack that starts at the sender.
	type outcome struct {
		sender
		timestamp.Timestamp
		Commits []byte
	}
	for _, sql := range []string{commitsSQL, packsSQL} {
		undated := slices.DeleteFunc(slices.Collect(maps.Keys(commits)), func(s sender) bool { return !commits[s].IsZero() })
		if len(undated) == 0 {
			break
		}
		senders, _ := json.Marshal(undated) // cannot fail
		answers, err := askAll[[]outcome](t, r.shards, sql, func(int) []byte { return pgwire.TextBind(string(senders)) })
		if err != nil {
			return err
		}
		for _, o := range slices.Concat(answers...) {
			if o.Commits == nil {
				commits[o.sender] = o.Timestamp
			}
			records, err := pack.Unpack(txid.Key{Session: uint64(o.Session), Seq: uint64(o.Seq)}, o.Commits)
			if err != nil {
				return err
			}
			for _, c := range records {
				commits[sender{int64(c.Session), int64(c.Seq)}] = c.At
			}
		}
	}
	return nil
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

// askAll runs a query of one JSON value on every shard.
func askAll[T any](t *txn.Txn, shards int, sql string, bind func(shard int) []byte) ([]T, error) {
	batch := txn.Batch{Times: shardwire.Times{Transaction: 1}} // which has the node tell its term
	for shard := range shards {
		batch.Statements = append(batch.Statements, txn.Statement{
			Shard: shard, Joined: shard > 0, Statement: shardwire.Statement{SQL: sql, Bind: bind(shard), Access: shardwire.Access{Care: shardwire.Traceless, Code: shardwire.NoCode}},
		})
	}
	run, err := t.Send(batch)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	answers := make([]T, shards)
	for shard := range answers {
		for {
			messages, err := run.Next(shard)
			if m, _ := pgwire.Cut(messages); err == nil && m != nil && m.Type() == 'D' {
				err = json.Unmarshal(pgwire.FirstValue(m), &answers[shard])
			}
			if err != nil {
				return nil, err
			}
			if messages == nil {
				break
			}
		}
	}
	return answers, run.Close()
}
