package txn

import (
	"errors"
	"io"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// Next takes a backlog in pieces, and a stalled reader pins one outside the budget. Each piece from the
// disk takes a system call, so those of a long backlog are larger: one part in pieceShare of it.
const leastPiece, mostPiece, pieceShare = 4 << 10, 64 << 10, 256

// result is one statement's share of an answer.
type result struct {
	// answer is nil until the statement is readable. That of a call's first statement is its own.
	answer *answer
	own    answer
	// lent holds the bytes that Next last returned, and backlog the later messages.
	lent     *buffer
	backlog  boundary.Queue
	tag      []byte
	tagSpace [24]byte
	// ended says that all has arrived, shown that Next has returned rows, and read that it has returned nil.
	ended, shown, read bool
	discard            bool
}

func (res *result) keep(messages []byte) error {
	if res.discard {
		return nil
	}
	return res.backlog.Append(messages)
}

func (res *result) fromBacklog() ([]byte, error) {
	res.lent = newBuffer(int(max(leastPiece, min(res.backlog.Len()/pieceShare, mostPiece))))
	messages, err := pgwire.ReadInto(res.lent.bytes, &res.backlog, 0)
	if len(messages) == 0 && (err == nil || errors.Is(err, io.EOF)) {
		return nil, errBadRows
	}
	res.backlog.Discard(int64(len(messages)))
	return messages, err
}

func (res *result) takeBack() {
	res.lent.free()
	res.lent = nil
}
