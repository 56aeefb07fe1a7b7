package feed

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/span"
	"github.com/sluicedb/sluice/internal/wal"
)

// claim is a row's value in a unique key or an exclusion constraint, as 5_feed_claims.sql writes it. That is a word and
// the binary form for each of its ranges, and then a word with the hash of the parts that must be equal.
type claim struct {
	group
	spans []span.Span
	// id stands for all of that.
	id uint64
}

// group has the claims that can be in each other's way. Only one statement's changes are ordered by them, and that began in the batch begun.
type group struct{ begun, hash wal.LSN }

const wordSize = 8

// The words that are no hashes. After a statement has made a call, its claims start with begunWord and its first batch.
const (
	begunWord = iota
	integersWord
	numericsWord
)

var claimSeed = maphash.MakeSeed()

// claims leaves out those with an empty range. A list of them may be cut off in the middle of one.
func claims(batch wal.LSN, written []byte) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		var spans []span.Span
		for start, rest := written, written; len(rest) >= wordSize; {
			word := number(rest)
			rest = rest[wordSize:]
			switch word {
			case integersWord, numericsWord:
				s, after, ok := span.Cut(rest, word == numericsWord)
				if !ok {
					return
				}
				spans, rest = append(spans, s), after
				continue
			case begunWord:
				if len(rest) < wordSize {
					return
				}
				batch, rest = number(rest), rest[wordSize:]
			default:
				id := maphash.Bytes(claimSeed, start[:len(start)-len(rest)]) + uint64(batch)
				if !slices.Contains(spans, span.Span{}) && !yield(claim{group{batch, word}, spans, id}) {
					return
				}
			}
			start, spans = rest, nil
		}
	}
}
