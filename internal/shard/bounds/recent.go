package bounds

import "math/bits"

// A page of multixacts gets its seal from the scrub, after a checkpoint. Until then the WAL tells what its new entries are.

// recent sums up those entries of a page that records have set. Records come in any order, so it is a plain sum. It is not saved.
type recent struct {
	entries [PageSize / 4 / 64]uint64
	sum     uint64
}

// weigh gives each entry another odd factor, so that a change to any one changes the sum.
func weigh(entry int, value uint64) uint64 {
	return value * (uint64(2*entry+1) * 0x9e3779b97f4a7c15)
}

func (s *Set) noteValue(k kind, entry uint32, value uint64) {
	file, _ := k.locate(entry / k.entries())
	t, page, bit := s.table(file), int(entry/k.entries()%logPages), int(entry%k.entries())
	if t.recent == nil {
		t.recent = map[int]*recent{}
	}
	if t.recent[page] == nil {
		t.recent[page] = new(recent)
	}
	if r := t.recent[page]; r.entries[bit/64]>>(bit%64)&1 == 0 {
		r.entries[bit/64] |= 1 << (bit % 64)
		r.sum += weigh(bit, value)
	}
}

// valueAt gives an offset, or a member's transaction below its status, as a record has them.
func (k kind) valueAt(content []byte, entry int) uint64 {
	if k == multiOffsets {
		return uint64(order.Uint32(content[4*entry:]))
	}
	group := content[entry/4*20:]
	return uint64(group[entry%4])<<32 | uint64(order.Uint32(group[4+entry%4*4:]))
}

func (t *table) fitsRecent(k kind, page int, content []byte) bool {
	if t == nil || t.recent[page] == nil {
		return true
	}
	var sum uint64
	for word, set := range t.recent[page].entries {
		for ; set != 0; set &= set - 1 {
			entry := word*64 + bits.TrailingZeros64(set)
			sum += weigh(entry, k.valueAt(content, entry))
		}
	}
	return sum == t.recent[page].sum
}
