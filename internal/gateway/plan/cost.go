package plan

import (
	"context"
	"strings"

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
	if (source{sql: sql}).isQuery() {
		return min(limit, (strings.Count(sql, ",")+2*strings.Count(sql, "("))/itemsPerToken)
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
}

// NewHolds takes the most tokens that one statement may have.
func NewHolds(limit int) *Holds {
	return &Holds{limit, semaphore.NewWeighted(heldStatements * int64(limit))}
}

// Fit makes a session's share, which was held, enough for a statement that it is about to plan and run. It returns the share, also with an error.
func (h *Holds) Fit(ctx context.Context, held int, sql string) (int, error) {
	wanted := keptBy(sql, h.limit)
	if wanted <= held {
		return held, nil
	}
	h.Release(held)
	ctx, cancel := context.WithTimeoutCause(ctx, roomPatience, ErrNoRoom)
	defer cancel()
	if h.free.Acquire(ctx, int64(wanted)) != nil {
		return 0, context.Cause(ctx)
	}
	return wanted, nil
}

// Release gives a share back.
func (h *Holds) Release(held int) {
	if held > 0 {
		h.free.Release(int64(held))
	}
}
