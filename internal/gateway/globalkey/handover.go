package globalkey

import (
	"hash/maphash"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/handover"
	"github.com/sluicedb/sluice/internal/gateway/span"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// handovers finds the rows that have swapped values, which the entries alone would let pass.
type handovers struct {
	handover.Values[catalog.TableKey]
	// size counts the bytes for equal values, and spanned those for ranges that overlap. Each is limited to MaxHeld.
	size, spanned int
	parser        span.Parser
}

// The bytes that are kept for a value that is given up, for each of its ranges, and for one that changes hands.
const freedSize, spanSize, takenSize = 16, 96, 56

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
		if n.event == released && !h.isFull() { // past the limit it matters only if a claim follows
			h.Free(n.hash(), turn(n))
			h.size += freedSize
			if hash, spans := h.spansOf(n); spans != nil {
				h.Free(hash, turn(n), spans...)
				h.spanned += spanSize * len(spans)
			}
		}
	}
	for _, n := range notes {
		switch {
		case n.event == released || h.size == 0:
		case h.isFull():
			e := sqlerr.New(sqlerr.CodeLimit, "the statement has replaced too many values of global keys")
			e.Hint = "Change fewer rows at a time."
			return e
		default:
			equal := h.take(n, n.hash(), turn(n))
			h.size += equal
			if hash, spans := h.spansOf(n); spans != nil && equal == 0 { // an equal range has overlapped no other
				h.spanned += h.take(n, hash, turn(n), spans...)
			}
		}
	}
	return nil
}

func (h *handovers) isFull() bool { return max(h.size, h.spanned) > MaxHeld }

// take returns how many bytes it keeps.
func (h *handovers) take(n note, hash uint64, by handover.Turn, spans ...span.Span) int {
	givers := h.Take(hash, by, handover.Label[catalog.TableKey]{Key: n.Key, Text: string(n.shown)}, spans...)
	if givers == 0 {
		return 0
	}
	h.Published = h.Published || n.Key.Table.Published
	return givers*takenSize + len(n.shown)
}

// spansOf returns a note's ranges, and the hash of its other parts.
func (h *handovers) spansOf(n note) (hash uint64, spans []span.Span) {
	for _, p := range n.Key.Parts {
		if p.Range == "" || len(spans) == len(n.subject) {
			continue
		}
		s, ok := h.parser.Parse(p.Range, *n.subject[len(spans)])
		if !ok {
			return 0, nil
		}
		spans = append(spans, s)
	}
	if spans == nil {
		return 0, nil
	}
	return maphash.String(valueSeed, n.Key.ID+string(n.Digest)), spans
}
