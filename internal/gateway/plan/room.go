package plan

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement's trees take 300 to 600 times its text while it is planned. So statements take turns, each among those of its size.
const (
	// TinyText and ShortText are the longest of the first two sizes.
	TinyText, ShortText = 1 << 10, 16 << 10
	// leastShare is for what a plan takes whatever its text.
	leastShare = 128
	// scanShare says for how much of its size a text counts while its lists are cut out.
	scanShare = 8
	// roomPatience is the longest wait for a turn.
	roomPatience = time.Minute
	// shardPatience is how long a statement keeps its turn while it waits for a shard, where it may be behind a lock.
	// Its trees stay meanwhile, so it does not give way at once.
	shardPatience = 250 * time.Millisecond
)

// room has the statements of one size that are being planned. A text that is longer than its bytes is planned alone.
type room struct {
	*semaphore.Weighted
	bytes int64
}

func newRoom(bytes int64) *room { return &room{semaphore.NewWeighted(bytes), bytes} }

var tinyRoom, shortRoom, longRoom = newRoom(128 << 10), newRoom(128 << 10), newRoom(1 << 20)

func roomFor(size int) *room {
	switch {
	case size <= TinyText:
		return tinyRoom
	case size <= ShortText:
		return shortRoom
	}
	return longRoom
}

// ErrNoRoom is the end of a statement's wait for its turn.
var ErrNoRoom = sqlerr.New("53200", "the gateway has no memory left for planning statements")

// seat is one statement's share of a room. A nil seat is for a part of a statement that has one.
type seat struct {
	ctx   context.Context
	room  *room
	bytes int64
	err   error
	// limit, unless zero, is the most tokens that the statement may have.
	limit int
}

func (s *seat) context() context.Context {
	if s == nil {
		return context.Background()
	}
	return s.ctx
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
	if s.leave(); s.err != nil {
		return s.err
	}
	s.room = roomFor(size)
	bytes := min(max(int64(size), leastShare), s.room.bytes)
	if !s.room.TryAcquire(bytes) {
		ctx, cancel := context.WithTimeoutCause(s.ctx, roomPatience, ErrNoRoom)
		defer cancel()
		if s.room.Acquire(ctx, bytes) != nil {
			s.err = context.Cause(ctx)
			return s.err
		}
	}
	s.bytes = bytes
	return nil
}

func (s *seat) leave() {
	if s.bytes > 0 {
		s.room.Release(s.bytes)
		s.bytes = 0
	}
}

// seated is a statement's turn, and a Describer and Estimator that gives it up during a long wait, and queues again after it.
type seated struct {
	seat
	describer Describer
	estimator Estimator
	sql       string
}

// takeSeat waits for the turn of a statement that has been planned once. The caller must leave it.
func (s source) takeSeat(ctx context.Context, d Describer, sizes Estimator) (*seated, error) {
	turn := &seated{seat{ctx: ctx}, d, sizes, cmp.Or(s.abridged.sql, s.sql)}
	return turn, turn.take(turn.sql)
}

func (s source) programInTurn(ctx context.Context, d Describer, caller Caller) (*physical.Program, error) {
	turn, err := s.takeSeat(ctx, d, caller.Sizes)
	if err != nil {
		return nil, err
	}
	defer turn.leave()
	if caller.Sizes != nil {
		caller.Sizes = turn
	}
	return s.program(ctx, turn, caller)
}

func (s *seated) Describe(ctx context.Context, sql string, paramTypes []uint32) (description Description, err error) {
	again := s.beside(func() { description, err = s.describer.Describe(ctx, sql, paramTypes) })
	return description, cmp.Or(err, again)
}

func (s *seated) Estimate(query *physical.Step, needs physical.Right) (estimate Estimate, err error) {
	again := s.beside(func() { estimate, err = s.estimator.Estimate(query, needs) })
	return estimate, cmp.Or(err, again)
}

// beside asks a shard. It fails if the turn was given up meanwhile, and has not come again.
func (s *seated) beside(ask func()) error {
	room, bytes := s.room, s.bytes
	s.bytes = 0 // the timer has the share, unless it is stopped in time
	timer := time.AfterFunc(shardPatience, func() { room.Release(bytes) })
	if ask(); timer.Stop() {
		s.bytes = bytes
		return nil
	}
	return s.take(s.sql)
}
