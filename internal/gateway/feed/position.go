package feed

import (
	"context"
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// Position returns the one that follows the commits up to a snapshot, and no others. The caller must keep that snapshot.
// With none, it follows all transactions that were committed before the call.
func (f *Feed) Position(ctx context.Context, snapshot timestamp.Timestamp) (wal.LSN, error) {
	s, err := f.store.state(ctx)
	if err != nil || !s.Used {
		return s.Head.LSN, err
	}
	if _, err := f.round(ctx, nil); err != nil {
		return 0, err
	}
	s, err = f.store.state(ctx)
	if err != nil || snapshot.IsZero() || !snapshot.Less(s.Head.Timestamp) {
		return s.Head.LSN, err
	}
	for past := (&sequencer{store: f.store, shards: 1}); ; {
		if at, err := past.endAt(ctx, snapshot); !errors.Is(err, survey.ErrSplit) {
			return min(at, s.Head.LSN), err // changes that were shed since take up no room
		}
	}
}

// endAt returns where a round on a snapshot would have ended the log. Later rounds have put the same transactions in the same places.
func (s *sequencer) endAt(ctx context.Context, snapshot timestamp.Timestamp) (wal.LSN, error) {
	view := survey.Begin(ctx, s.store.Txns, s.shards)
	defer view.Close()
	view.SetSnapshot(snapshot)
	found, _, err := s.list(view)
	if err != nil {
		return 0, err
	}
	heads, err := survey.Ask[head](view, "SELECT to_json(h) FROM sluice.feed_head h", func(int) []byte { return bind(false, nil) })
	if err != nil {
		return 0, err
	}
	_, end := heads[0].lacks(found)
	return end, nil
}
