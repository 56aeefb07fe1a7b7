package bounds

import "math/bits"

// A page of multixacts gets its seal from the scrub, after a checkpoint. Until then the WAL tells what its new entries are.

// After the words of all its pages, such a log's table has recentWords for each page: a sum of the entries that
// records have set, and a bit for each of those. Records come in any order, so it is a plain sum.
const recentWords = 1 + PageSize/4/64

// recentAt returns the index of a page's sum.
func (k kind) recentAt(page int) int { return logPages*k.stride() + page*recentWords }

// weigh gives each entry another odd factor, so that a change to any one changes the sum.
func weigh(entry int, value uint64) uint64 {
	return value * (uint64(2*entry+1) * 0x9e3779b97f4a7c15)
}

// countValue takes an entry into its page's sum, or out of it, unless that is so already.
func (s *Set) countValue(k kind, entry uint32, value uint64, counts bool) {
	file, _ := k.locate(entry / k.entries())
	t, sumAt, bit := s.table(file), k.recentAt(int(entry/k.entries()%logPages)), int(entry%k.entries())
	maskAt, mask := sumAt+1+bit/64, uint64(1)<<(bit%64)
	if isCounted := t.word(maskAt)&mask != 0; isCounted == counts {
		return
	}
	weight := weigh(bit, value)
	if !counts {
		weight = -weight
	}
	s.put(t, maskAt, t.word(maskAt)^mask)
	s.put(t, sumAt, t.word(sumAt)+weight)
}

func (s *Set) forgetRecent(t *table, page int) {
	for i := range recentWords {
		s.put(t, t.file.kind.recentAt(page)+i, 0)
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
	var sum uint64
	sumAt := k.recentAt(page)
	for word := range recentWords - 1 {
		for set := t.word(sumAt + 1 + word); set != 0; set &= set - 1 {
			if entry := word*64 + bits.TrailingZeros64(set); entry < int(k.entries()) {
				sum += weigh(entry, k.valueAt(content, entry))
			}
		}
	}
	return sum == t.word(sumAt)
}
