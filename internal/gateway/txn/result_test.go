package txn

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
)

func newResult(t *testing.T) *result {
	budget, err := boundary.NewBudget(boundary.Config{Memory: 256 << 10, Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = budget.Close() })
	return &result{backlog: budget.NewQueue()}
}

func TestABacklogGivesWholeMessagesInPiecesThatSuitItsSize(t *testing.T) {
	for seed := range uint64(8) {
		random, res := rand.New(rand.NewPCG(seed, 0)), newResult(t)
		var want []byte
		for size := 1 << 10 << (2 * seed); len(want) < size; {
			before := len(want)
			for range 1 + random.IntN(50) {
				want = pgwire.Append(want, 'D', bytes.Repeat([]byte{byte(len(want))}, random.IntN(1<<random.IntN(18))))
			}
			if err := res.keep(want[before:]); err != nil {
				t.Fatal(err)
			}
		}
		for len(want) > 0 {
			limit := max(leastPiece, min(len(want)/pieceShare, mostPiece), pgwire.Size(want))
			piece, err := res.fromBacklog()
			if err != nil || !bytes.HasPrefix(want, piece) || len(piece) > limit {
				t.Fatalf("seed %d: with %d bytes left, a piece has %d: %v", seed, len(want), len(piece), err)
			}
			for want = want[len(piece):]; len(piece) > 0; piece = piece[pgwire.Size(piece):] {
				if pgwire.Size(piece) > len(piece) {
					t.Fatalf("seed %d: a piece ends within a message", seed)
				}
			}
		}
		if left := res.backlog.Len(); left != 0 {
			t.Errorf("seed %d: %d bytes are left", seed, left)
		}
	}
}

func TestABacklogGivesNoPartOfAMessage(t *testing.T) {
	row := pgwire.Append(nil, 'D', make([]byte, 2*leastPiece))
	for _, part := range [][]byte{row[:3], row[:leastPiece], row[:len(row)-1], {'D', 0, 0, 0, 0}} {
		res := newResult(t)
		if err := res.keep(part); err != nil {
			t.Fatal(err)
		}
		if _, err := res.fromBacklog(); !errors.Is(err, errBadRows) {
			t.Errorf("%d bytes of a message gave %v", len(part), err)
		}
	}
}
