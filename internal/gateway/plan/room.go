package plan

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement's trees take about 300 times its text while it is planned. So long ones take turns.
const (
	// roomBytes is how much text a gateway plans at once. A longer one is planned alone.
	roomBytes = 1 << 20
	// shortText is the longest that needs no turn.
	shortText = 16 << 10
	// roomPatience also ends a deadlock with a statement that keeps its turn while its description waits for a lock.
	roomPatience = time.Minute
)

var room = semaphore.NewWeighted(roomBytes)

// ErrNoRoom is the end of a long statement's wait for its turn.
var ErrNoRoom = sqlerr.New("53200", "the gateway has no memory left for planning long statements")

// seat is one statement's share of the room. A nil seat is for a part of a statement that has one.
type seat struct {
	ctx   context.Context
	bytes int64
	err   error
}

// take makes the share fit a text that is about to be parsed, whose trees replace the last one's.
func (s *seat) take(sql string) error {
	if s == nil {
		return nil
	}
	if s.leave(); s.err != nil || len(sql) <= shortText {
		return s.err
	}
	ctx, cancel := context.WithTimeoutCause(s.ctx, roomPatience, ErrNoRoom)
	defer cancel()
	if bytes := min(int64(len(sql)), roomBytes); room.Acquire(ctx, bytes) == nil {
		s.bytes = bytes
	} else {
		s.err = context.Cause(ctx)
	}
	return s.err
}

func (s *seat) leave() {
	if s.bytes > 0 {
		room.Release(s.bytes)
		s.bytes = 0
	}
}

// InRoom has the statement's turn while it calls work, which may call Spread or Settle.
func InRoom[T any](ctx context.Context, q *Query, work func() (*T, error)) (*T, error) {
	s := seat{ctx: ctx}
	defer s.leave()
	if err := s.take(cmp.Or(q.spread.source.abridged.sql, q.spread.source.sql)); err != nil {
		return nil, err
	}
	return work()
}
