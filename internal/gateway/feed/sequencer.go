package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

const purgeEvery = time.Second

// errHole ends a round that has made all slots lost. The next one is sound.
var errHole = errors.New("the change feed has a hole")

// sequencer makes a gateway's rounds.
type sequencer struct {
	store  store
	shards int
	// seen has what the last round saw of each shard, all of which is in the log.
	seen []position
	// logged has the xids on each shard that are in the log, and not yet purged.
	logged   map[int][]string
	purgedAt time.Time
}

// position is a shard's own snapshot. A later term may give out again the xids that it took for finished.
type position struct{ Term, Snapshot string }

// part is what a transaction has changed on one shard. It has a Timestamp if that is its home.
type part struct {
	survey.Key
	timestamp.Timestamp
	Shard          int
	Xid            string
	Changes, Bytes int64
}

type transaction struct {
	at    timestamp.Timestamp
	parts []part
}

func (t *transaction) size() wal.LSN {
	var changes, bytes int64
	for _, p := range t.parts {
		changes, bytes = changes+p.Changes, bytes+p.Bytes
	}
	return entry.Size(changes, bytes)
}

// lastStep runs in a round's transaction, when the log ends exactly at its snapshot. If it succeeds, the survey is its to close.
type lastStep func(*writer, *survey.Survey) error

// round brings the log up to a new snapshot. After a failure the next one finds the same changes.
func (s *sequencer) round(ctx context.Context, last lastStep) (made survey.Round, _ error) {
	w := s.store.begin(ctx, 0)
	defer w.close()
	if last != nil { // or another gateway could get ahead of the snapshot
		if _, err := lockHead(w); err != nil {
			return made, err
		}
	}
	view, kept := survey.Begin(ctx, s.store.Txns, s.shards), false
	defer func() {
		if !kept {
			view.Close()
		}
	}()
	found, seen, err := s.list(view)
	if err == nil && len(found) > 0 {
		err = s.extend(w, view, found)
	}
	hole := len(found) > 0 && found[0].at.IsZero()
	if err == nil && last != nil && !hole {
		err = last(w, view)
		kept = err == nil
	}
	if err == nil && w.Started() {
		err = moveHead(w, view.Snapshot())
	}
	if err != nil {
		return made, err
	}
	s.seen = seen
	for _, t := range found {
		for _, p := range t.parts {
			s.logged[p.Shard] = append(s.logged[p.Shard], p.Xid)
		}
	}
	if hole { // which would otherwise take the next slot too
		return made, cmp.Or(s.purge(ctx), errHole)
	}
	if time.Since(s.purgedAt) > purgeEvery {
		_ = s.purge(ctx) // the next round finds the rows again
	}
	return survey.Round{Snapshot: view.Snapshot(), Commits: len(found)}, nil
}

func lockHead(w *writer) (h head, err error) {
	value, err := w.call("SELECT to_json(h) FROM sluice.feed_head h FOR UPDATE")
	if err == nil {
		err = json.Unmarshal(value, &h)
	}
	return h, err
}

func moveHead(w *writer, to timestamp.Timestamp) error {
	w.last = true
	if _, err := w.call("UPDATE sluice.feed_head SET tick = $1, counter = $2 WHERE (tick, counter) < ($1, $2)", to.Tick, to.Counter); err != nil {
		return err
	}
	return w.Commit()
}

// list returns the transactions that the last round did not see, in the order of their commits. Those that cannot be dated come first.
func (s *sequencer) list(view *survey.Survey) (found []*transaction, seen []position, err error) {
	// Each shard gives a row with its position, and one for each part.
	rows, err := survey.Ask[struct {
		part
		position
		Shards int
	}](view, "SELECT pg_sluice.list_changes($1, $2)", func(shard int) []byte {
		if shard >= len(s.seen) {
			return pgwire.TextBind("", "1:1:")
		}
		return pgwire.TextBind(s.seen[shard].Term, s.seen[shard].Snapshot)
	})
	if err != nil {
		return nil, nil, err
	}
	commits, byKey := map[survey.Key]timestamp.Timestamp{}, map[survey.Key]*transaction{}
	for _, r := range rows {
		switch {
		case r.Shards > s.shards:
			s.shards = r.Shards
			return nil, nil, survey.ErrSplit
		case r.Shards > 0:
			seen = append(seen, r.position)
		default:
			t := cmp.Or(byKey[r.Key], new(transaction))
			t.parts = append(t.parts, r.part)
			commits[r.Key], byKey[r.Key] = timestamp.Max(commits[r.Key], r.Timestamp), t
		}
	}
	if err := view.Date(commits); err != nil {
		return nil, nil, err
	}
	for key, t := range byKey {
		if t.at = commits[key]; view.Snapshot().Less(t.at) {
			return nil, nil, sqlerr.New(sqlerr.CodeInternal, "the snapshot at %v shows a commit at %v", view.Snapshot(), t.at)
		}
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b *transaction) int {
		return cmp.Or(cmp.Compare(a.at.Tick, b.at.Tick), cmp.Compare(a.at.Counter, b.at.Counter))
	}), seen, nil
}

// lacks returns those of the transactions that are not in the log, and where it will end with them.
func (h head) lacks(found []*transaction) (fresh []*transaction, end wal.LSN) {
	fresh, end = slices.DeleteFunc(slices.Clone(found), func(t *transaction) bool { return !h.Less(t.at) }), h.LSN
	for _, t := range fresh {
		end += t.size()
	}
	return fresh, end
}

// extend adds those of the transactions that no other gateway has. Without a slot to read them, they only take up positions.
func (s *sequencer) extend(w *writer, view *survey.Survey, found []*transaction) error {
	h, err := lockHead(w)
	if err != nil || !h.Less(view.Snapshot()) {
		return err
	}
	fresh, end := h.lacks(found)
	oldest := int64(end) - s.store.Limit
	if found[0].at.IsZero() {
		oldest = math.MaxInt64
	}
	wanted, err := w.call("SELECT pg_sluice.extend_feed($1, $2)", int64(end), oldest)
	if err != nil || string(wanted) == "f" || len(fresh) == 0 {
		return err
	}
	return copyChanges(view, fresh, &appender{w: w, at: h.LSN}, end-h.LSN)
}

// purge deletes the changes that are in the log.
func (s *sequencer) purge(ctx context.Context) error {
	var all errgroup.Group
	for shard, xids := range s.logged {
		all.Go(func() error {
			_, err := s.store.call(ctx, shard, "SELECT pg_sluice.purge_changes($1)", array(xids))
			return err
		})
	}
	err := all.Wait()
	if err != nil {
		s.seen = nil
	}
	clear(s.logged)
	s.purgedAt = time.Now()
	return err
}

func array(numbers []string) string { return "{" + strings.Join(numbers, ",") + "}" }
