package txn

import (
	"cmp"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// backlogPiece is how much Next takes from a backlog at once, and so what a stalled reader pins outside the budget.
const backlogPiece = 4 << 10

// result is one statement's share of an answer.
type result struct {
	// answer is nil until the statement is readable. That of a call's first statement is its own.
	answer *answer
	own    answer
	// lent holds the bytes that Next last returned, and backlog later ones, each piece behind its length.
	lent     *buffer
	backlog  boundary.Queue
	tag      []byte
	tagSpace [24]byte
	// ended says that all has arrived, shown that Next has returned rows, and read that it has returned nil.
	ended, shown, read bool
	discard            bool
}

func (res *result) keep(messages []byte) error {
	for len(messages) > 0 && !res.discard {
		n := 0
		for m, rest := pgwire.Cut(messages); m != nil && (n == 0 || n+len(m) <= backlogPiece); m, rest = pgwire.Cut(rest) {
			n += len(m)
		}
		if n == 0 {
			return errBadRows
		}
		var size [4]byte
		binary.BigEndian.PutUint32(size[:], uint32(n))
		if err := cmp.Or(res.backlog.Append(size[:]), res.backlog.Append(messages[:n])); err != nil {
			return err
		}
		messages = messages[n:]
	}
	return nil
}

func (res *result) fromBacklog() ([]byte, error) {
	var size [4]byte
	if _, err := res.backlog.ReadAt(size[:], 0); err != nil {
		return nil, err
	}
	res.lent = newBuffer(int(binary.BigEndian.Uint32(size[:])))
	n, err := res.backlog.ReadAt(res.lent.bytes, int64(len(size)))
	res.backlog.Discard(int64(len(size) + n))
	return res.lent.bytes, err
}

func (res *result) takeBack() {
	res.lent.free()
	res.lent = nil
}
