package sweep

import (
	"fmt"
	"slices"
	"sync"
)

// file is where a table's rows were when it was measured.
type file struct {
	Table, Number uint32
	Path          string
	Pages         int64
	Keyed         bool
}

func areSame(before, now []file) bool {
	return slices.EqualFunc(before, now, func(a, b file) bool { return a.Table == b.Table && a.Number == b.Number })
}

// segmentNames has a name for each file, also an empty one.
func segmentNames(files []file) (names []string) {
	const segmentPages = 128 << 10
	for _, f := range files {
		names = append(names, f.Path)
		for segment := int64(1); segment*segmentPages < f.Pages; segment++ {
			names = append(names, fmt.Sprint(f.Path, ".", segment))
		}
	}
	return names
}

// span is some pages of a file.
type span struct {
	file          file
	first, beyond int64
}

func wholeOf(files []file) (spans []span) {
	for _, f := range files {
		if f.Pages > 0 {
			spans = append(spans, span{f, 0, f.Pages})
		}
	}
	return spans
}

// queue cuts spans into pieces. It is safe for concurrent use.
type queue struct {
	mu    sync.Mutex
	spans []span
}

func (q *queue) take(pages int64) (piece span, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.spans) == 0 {
		return span{}, false
	}
	piece = q.spans[0]
	if piece.beyond <= piece.first+pages {
		q.spans = q.spans[1:]
		return piece, true
	}
	piece.beyond = piece.first + pages
	q.spans[0].first = piece.beyond
	return piece, true
}
