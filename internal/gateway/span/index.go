package span

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// Entry is a row's spans in an exclusion constraint, none of them empty, and whatever the caller keeps with them.
type Entry[T any] struct {
	Spans []Span
	Value T
}

// Index has entries in the order of one of their spans.
type Index[T any] struct {
	by      int
	entries []Entry[T]
	// reach is how far any has come, up to each.
	reach []string
}

// NewIndex takes over at least one entry. It goes by the span that tells most of them apart.
func NewIndex[T any](entries []Entry[T]) *Index[T] {
	width := len(entries[0].Spans)
	index, most := &Index[T]{entries: slices.DeleteFunc(entries, func(e Entry[T]) bool { return len(e.Spans) != width })}, 0
	for by := range width {
		distinct := map[Span]bool{}
		for _, e := range index.entries {
			distinct[e.Spans[by]] = true
		}
		if len(distinct) > most {
			index.by, most = by, len(distinct)
		}
	}
	slices.SortFunc(index.entries, func(a, b Entry[T]) int { return strings.Compare(a.Spans[index.by].low, b.Spans[index.by].low) })
	var reach string
	for _, e := range index.entries {
		reach = max(reach, e.Spans[index.by].high)
		index.reach = append(index.reach, reach)
	}
	return index
}

// Overlapping yields the values of the entries that overlap in every span. A nil Index has none.
func (x *Index[T]) Overlapping(spans []Span) iter.Seq[T] {
	return func(yield func(T) bool) {
		if x == nil || x.by >= len(spans) {
			return
		}
		wanted := spans[x.by]
		beyond := sort.Search(len(x.entries), func(i int) bool { return x.entries[i].Spans[x.by].low > wanted.high })
		for i := beyond - 1; i >= 0 && x.reach[i] >= wanted.low; i-- {
			if e := x.entries[i]; slices.EqualFunc(spans, e.Spans, Span.Overlaps) && !yield(e.Value) {
				return
			}
		}
	}
}
