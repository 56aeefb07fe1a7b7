package globalkey

import (
	"hash/maphash"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/handover"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// handovers finds the rows that have swapped values, which the entries alone would let pass.
type handovers struct {
	handover.Values[taken]
	size int
}

// taken is what an error needs of a note.
type taken struct {
	key   catalog.TableKey
	shown []byte
}

// The bytes that are kept for a value that is given up, and for one that changes hands.
const freedSize, takenSize = 16, 56

var valueSeed = maphash.MakeSeed()

func (n note) hash() uint64 {
	text := n.Key.ID + string(n.Digest)
	for _, part := range n.subject {
		text += *part
	}
	return maphash.String(valueSeed, text)
}

// add takes notes of global keys, which include all those of earlier events.
func (h *handovers) add(notes []note) error {
	notes = slices.DeleteFunc(slices.Clone(notes), func(n note) bool { return n.Key.Deferrable || n.Key.Filling })
	turn := func(n note) handover.Turn { return handover.Turn{Shard: uint32(n.shard), At: uint32(n.turn)} }
	for _, n := range notes {
		if n.event == released && h.size <= MaxHeld { // past the limit it matters only if a claim follows
			h.Free(n.hash(), turn(n))
			h.size += freedSize
		}
	}
	for _, n := range notes {
		switch {
		case n.event == released:
		case h.size > MaxHeld:
			e := sqlerr.New(sqlerr.CodeLimit, "the statement has replaced too many values of global keys")
			e.Hint = "Change fewer rows at a time."
			return e
		case h.Take(n.hash(), turn(n), taken{n.Key, n.shown}):
			h.size += takenSize + len(n.shown)
			h.Published = h.Published || n.Key.Table.Published
		}
	}
	return nil
}
