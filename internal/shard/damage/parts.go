package damage

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// maxSpans keeps the text of some Parts under 600 kB, beside their files' names. Beyond it, neighbours are joined.
const maxSpans = 40_000

// span is some pages of a file.
type span struct{ first, beyond int }

var wholeFile = span{0, math.MaxInt32}

// Parts has pages by the names of their files.
type Parts map[string][]span

// NoteBlocks adds the pages of relations that a record names.
func (p Parts) NoteBlocks(r *wal.Record) {
	for i := range r.Blocks {
		if b := &r.Blocks[i]; b.Fork == 0 {
			file, page := bounds.FileOf(b.Relation, b.Number)
			name := file.String()
			if len(p[name]) == cap(p[name]) { // so that a busy page is not held a million times
				p[name] = slices.Grow(joined(p[name], 0), len(p[name])/2)
			}
			p[name] = append(p[name], span{page, page + 1})
		}
	}
}

// joined sorts spans, and makes one of those with no more than gap pages between them.
func joined(spans []span, gap int) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	kept := spans[:0]
	for _, s := range spans {
		if last := len(kept) - 1; last >= 0 && s.first-gap <= kept[last].beyond {
			kept[last].beyond = max(kept[last].beyond, s.beyond)
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

// Words returns what Scrub.Hurry takes. Each file's name stands by itself too, so a release that knows no spans reads all of it.
func (p Parts) Words() (words []string) {
	for gap, count := 0, math.MaxInt; count > max(maxSpans, len(p)); gap = 2*gap + 1 {
		count = 0
		for name, spans := range p {
			p[name] = joined(spans, gap)
			count += len(p[name])
		}
	}
	for name, spans := range p {
		if words = append(words, name); len(spans) > 0 && spans[0] != wholeFile {
			word := []byte(name)
			for _, s := range spans {
				word = fmt.Appendf(word, ":%d-%d", s.first, s.beyond)
			}
			words = append(words, string(word))
		}
	}
	return words
}

// parseParts takes a file whole unless it can read spans of it.
func parseParts(words []string) Parts {
	p := Parts{}
	for _, word := range words {
		name, spans, hasSpans := strings.Cut(word, ":")
		if _, known := p[name]; !known {
			p[name] = nil
		}
		for text := range strings.SplitSeq(spans, ":") {
			var s span
			if _, err := fmt.Sscanf(text, "%d-%d", &s.first, &s.beyond); err != nil || s.first < 0 || s.beyond < s.first {
				s = wholeFile
			}
			if hasSpans {
				p[name] = append(p[name], s)
			}
		}
	}
	for name, spans := range p {
		if spans == nil {
			p[name] = []span{wholeFile}
		}
	}
	return p
}
