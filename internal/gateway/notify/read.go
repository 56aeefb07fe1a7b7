package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// readSQL returns the query of a round. One that follows an outage takes more from each channel than a listener may otherwise lag.
func readSQL(late bool) string {
	each := maxBacklog
	if late {
		each = maxRead
	}
	return fmt.Sprintf("SELECT pg_sluice.read_notifications($1, $2, $3, %d, %d, %d)", overhead, each, maxRead)
}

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
func (r *reader) read(ctx context.Context, channels []string, late bool) (n news, err error) {
	t := survey.Begin(ctx, r.txns, r.shards)
	defer t.Close()
	names, _ := json.Marshal(append([]string{}, channels...)) // cannot fail
	answers, err := survey.Ask[struct {
		position
		Shards  int
		Missed  bool
		Flooded []string
		Rows    []row
	}](t, readSQL(late), func(shard int) []byte {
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
