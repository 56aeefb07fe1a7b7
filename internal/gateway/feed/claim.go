package feed

import (
	"encoding/binary"
	"hash/maphash"
	"iter"

	"github.com/sluicedb/sluice/internal/wal"
)

// claim is a row's value in a unique key or an exclusion constraint, as 5_feed_claims.sql writes it. That is a word and
// the binary form for each of its ranges, and then a word with the hash of the parts that must be equal.
type claim struct {
	group
	spans []span
	// id stands for all of that.
	id uint64
}

// group has the claims that can be in each other's way. Only one statement's changes are ordered by them, and that began in the batch begun.
type group struct{ begun, hash wal.LSN }

// span has a range's bounds in a form that sorts, and includes both.
type span struct{ low, high string }

const wordSize = 8

// The words that are no hashes. After a statement has made a call, its claims start with begunWord and its first batch.
const (
	begunWord = iota
	integersWord
	numericsWord
)

var claimSeed = maphash.MakeSeed()

// claimReader may end in the middle of a claim, since lists of them are cut off.
type claimReader struct {
	rest  []byte
	short bool
}

func (r *claimReader) take(n int) (taken []byte) {
	if r.short = r.short || n > len(r.rest); r.short {
		return make([]byte, wordSize)
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

// claims leaves out those with an empty range.
func claims(batch wal.LSN, written []byte) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		for r := (claimReader{rest: written}); len(r.rest) > 0 && !r.short; {
			var c claim
			whole, empty := r.rest, false
			for c.hash = number(r.take(wordSize)); c.hash == integersWord || c.hash == numericsWord; c.hash = number(r.take(wordSize)) {
				s := r.span(c.hash == numericsWord)
				c.spans, empty = append(c.spans, s), empty || s == span{}
			}
			if c.hash == begunWord {
				batch = number(r.take(wordSize))
				continue
			}
			c.begun, c.id = batch, maphash.Bytes(claimSeed, whole[:len(whole)-len(r.rest)])+uint64(batch)
			if !empty && !yield(c) {
				return
			}
		}
	}
}

func (r *claimReader) span(numeric bool) span {
	const isEmpty, hasLow, hasHigh, noLow, noHigh = 1, 2, 4, 8, 16
	const below, at, above = "0", "1", "2"
	flags := r.take(1)[0]
	bound := func(absent, included byte, outward, inward string) string {
		if flags&absent != 0 {
			return outward
		}
		if flags&included != 0 {
			inward = at
		}
		return at + sortable(r.take(int(binary.BigEndian.Uint32(r.take(4)))), numeric) + inward
	}
	if flags&isEmpty != 0 {
		return span{}
	}
	return span{bound(noLow, hasLow, below, above), bound(noHigh, hasHigh, above, below)}
}

// sortable takes a numeric or an integer in binary. Dates and times are integers.
func sortable(value []byte, numeric bool) string {
	const header, negative, minusInfinity = 8, 0x40, 0xF0
	switch {
	case len(value) == 0:
		return ""
	case !numeric:
		return string(append([]byte{value[0] ^ 0x80}, value[1:]...))
	}
	sign, digits := value[4], value[header:]
	switch {
	case sign == minusInfinity:
		return "0"
	case sign > negative: // infinity sorts before NaN
		return "4" + string([]byte{^sign})
	case len(digits) == 0:
		return "2"
	}
	magnitude := []byte{value[2] ^ 0x80, value[3]}
	for ; len(digits) > 0; digits = digits[2:] {
		magnitude = append(magnitude, digits[0]+1, digits[1])
	}
	if magnitude = append(magnitude, 0); sign != negative {
		return "3" + string(magnitude)
	}
	for i := range magnitude {
		magnitude[i] = ^magnitude[i]
	}
	return "1" + string(magnitude)
}
