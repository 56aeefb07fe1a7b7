package plan

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// What a long statement takes in memory goes by its tokens, at up to 600 bytes each. Other things count as so many tokens as take the same.
const (
	// codeWeight is for each token in the body of a function or block, which is parsed several times over.
	codeWeight = 3
	// itemsPerToken is for the constants that are cut out of a list or VALUES. Each row counts as two more.
	itemsPerToken = 4
	// heldStatements is how many of the longest statements may run at once.
	heldStatements = 2
	// reservePatience is how long a session that may hold locks waits while no share of the reserve comes back.
	reservePatience = 5 * time.Second
)

func errTooLong(limit int) error {
	e := sqlerr.New(sqlerr.CodeLimit, "statement has more than %d tokens to plan", limit)
	e.Hint = "Send it in parts, pass its values as arrays or by COPY, or raise the gateway's --max-statement-tokens."
	return e
}

// tokensIn counts a statement's tokens, but stops once they are more than the limit.
func tokensIn(sql string, limit int) (n int) {
	s := source{sql: sql}
	first := s.first()
	hasCode := s.is(first, "do") || sqltext.CreatesRoutine(sql, first)
	for t := first; t.Kind != sqltext.End && n <= limit; t = s.next(t) {
		n++
		if quoted := sql[t.Start:t.End]; hasCode && t.Kind != sqltext.Symbol && t.Kind != sqltext.Word {
			n += codeWeight * tokensInCode(quoted, limit)
		}
	}
	return n
}

// tokensInCode takes a body in its quotes. Strings inside it count by their words too, since some are code again.
func tokensInCode(body string, limit int) (n int) {
	const separators = " \t\r\n"
	inWord := false
	for i := 0; i < len(body) && n <= limit; i++ {
		c := body[i]
		letter := c >= 0x80 || c == '_' || c >= '0' && c <= '9' || c|0x20 >= 'a' && c|0x20 <= 'z'
		if letter && !inWord || !letter && strings.IndexByte(separators, c) < 0 {
			n++
		}
		inWord = letter
	}
	return n
}

func tokensOfRows(rows, columns int) int { return rows * (columns + 2) / itemsPerToken }

// keptBy estimates what a statement keeps while it runs, in tokens: the rows and lists of a query, and the trees of anything else.
func keptBy(sql string, limit int) int {
	if s := (source{sql: sql}); s.isQuery() {
		items := 0
		for t := s.first(); t.Kind != sqltext.End && items/itemsPerToken < limit; t = s.next(t) {
			if s.is(t, ",") {
				items++
			} else if s.is(t, "(") {
				items += 2
			}
		}
		return items / itemsPerToken
	}
	if n := tokensIn(sql, limit); n <= limit {
		return n
	}
	return 0 // it is refused at once
}

// Holds bound what long statements keep while they run.
type Holds struct {
	limit int
	free  *semaphore.Weighted
	// reserve is for sessions that may hold locks. The statements that have the other shares may be waiting for those,
	// and no search for deadlocks knows of a wait for a share.
	reserve *semaphore.Weighted
	// returned counts the shares that have come back to the reserve.
	returned atomic.Uint64
}

// Share is a session's part of the Holds. The zero value is none.
type Share struct {
	tokens int64
	of     *semaphore.Weighted
}

// NewHolds takes the most tokens that one statement may have.
func NewHolds(limit int) *Holds {
	return &Holds{limit: limit, free: semaphore.NewWeighted(heldStatements * int64(limit)), reserve: semaphore.NewWeighted(int64(limit))}
}

// Fit makes a session's share enough for a statement that it is about to plan and run.
func (h *Holds) Fit(ctx context.Context, share *Share, sql string, holdsLocks bool) error {
	wanted := Share{int64(keptBy(sql, h.limit)), h.free}
	if wanted.tokens <= share.tokens {
		return nil
	}
	h.Release(share)
	ctx, cancel := context.WithTimeoutCause(ctx, roomPatience, ErrNoRoom)
	defer cancel()
	if !h.free.TryAcquire(wanted.tokens) {
		if holdsLocks {
			wanted.of, ctx = h.reserve, h.whileReserveMoves(ctx)
		}
		if wanted.of.Acquire(ctx, wanted.tokens) != nil {
			return context.Cause(ctx)
		}
	}
	*share = wanted
	return nil
}

// whileReserveMoves also ends ctx once the reserve's own statements seem to be stuck. The caller must end ctx in any case.
func (h *Holds) whileReserveMoves(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(ErrNoRoom)
		for {
			before := h.returned.Load()
			select {
			case <-ctx.Done():
				return
			case <-time.After(reservePatience):
			}
			if h.returned.Load() == before {
				return
			}
		}
	}()
	return ctx
}

// Release gives a share back.
func (h *Holds) Release(share *Share) {
	if share.of == nil {
		return
	}
	if share.of == h.reserve {
		h.returned.Add(1)
	}
	share.of.Release(share.tokens)
	*share = Share{}
}
