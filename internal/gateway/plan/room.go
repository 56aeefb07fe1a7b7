package plan

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement's trees take about 300 times its text while it is planned. So long ones take turns.
const (
	// roomBytes is how much text a gateway plans at once. A longer one is planned alone.
	roomBytes = 1 << 20
	// ShortText is the longest that needs no turn.
	ShortText = 16 << 10
	// scanShare says for how much of its size a text counts while its lists are cut out.
	scanShare = 8
	// roomPatience is the longest wait for a turn.
	roomPatience = time.Minute
	// shardPatience is how long a statement keeps its turn while it waits for a shard, where it may be behind a lock.
	// Its trees stay meanwhile, so it does not give way at once.
	shardPatience = 250 * time.Millisecond
)

var room = semaphore.NewWeighted(roomBytes)

// ErrNoRoom is the end of a long statement's wait for its turn.
var ErrNoRoom = sqlerr.New("53200", "the gateway has no memory left for planning long statements")

// seat is one statement's share of the room. A nil seat is for a part of a statement that has one.
type seat struct {
	ctx   context.Context
	bytes int64
	err   error
	// limit, unless zero, is the most tokens that the statement may have.
	limit int
}

// maxTokens returns the most that the statement may have.
func (s *seat) maxTokens() int {
	if s == nil || s.limit == 0 {
		return math.MaxInt32
	}
	return s.limit
}

// take makes the share fit a text that is about to be parsed, whose trees replace the last one's.
func (s *seat) take(sql string) error { return s.takeBeside(sql, 0) }

// takeBeside is take for a text out of which items have been cut that count for so many tokens.
func (s *seat) takeBeside(sql string, cutTokens int) error {
	if s == nil {
		return nil
	}
	if cutTokens > s.maxTokens() || len(sql) > ShortText && cutTokens+tokensIn(sql, s.maxTokens()) > s.maxTokens() {
		return errTooLong(s.limit)
	}
	return s.takeBytes(len(sql) + cutTokens)
}

func (s *seat) takeBytes(size int) error {
	if s == nil {
		return nil
	}
	if s.leave(); s.err != nil || size <= ShortText {
		return s.err
	}
	ctx, cancel := context.WithTimeoutCause(s.ctx, roomPatience, ErrNoRoom)
	defer cancel()
	if bytes := min(int64(size), roomBytes); room.Acquire(ctx, bytes) == nil {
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

// InRoom has the statement's turn while it calls work, which may call Spread or Settle with the Describer that it is given.
func InRoom[T any](ctx context.Context, q *Query, d Describer, work func(Describer) (*T, error)) (*T, error) {
	s := &seated{seat{ctx: ctx}, d, cmp.Or(q.spread.source.abridged.sql, q.spread.source.sql)}
	defer s.leave()
	if err := s.take(s.sql); err != nil {
		return nil, err
	}
	return work(s)
}

// seated is a Describer that gives up its statement's turn during a long wait, and queues again after it.
type seated struct {
	seat
	describer Describer
	sql       string
}

func (s *seated) Describe(ctx context.Context, sql string, paramTypes []uint32) (Description, error) {
	bytes := s.bytes
	if bytes == 0 {
		return s.describer.Describe(ctx, sql, paramTypes)
	}
	s.bytes = 0 // the timer has the share, unless it is stopped in time
	timer := time.AfterFunc(shardPatience, func() { room.Release(bytes) })
	description, err := s.describer.Describe(ctx, sql, paramTypes)
	if timer.Stop() {
		s.bytes = bytes
		return description, err
	}
	return description, cmp.Or(err, s.take(s.sql))
}
