package sweep

import (
	"sync"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/wal"
)

// groupPages are noted together, so a table of 500 GB takes 8 MB.
const groupPages = 8

// Arrivals notes which pages of the watched files get new rows. Its methods are safe for concurrent use.
type Arrivals struct {
	isWatching atomic.Bool

	mu     sync.Mutex
	files  map[uint32]*arrivalsIn
	hasGap bool
}

type arrivalsIn struct {
	file   file
	groups []bool
}

// watch forgets all earlier files.
func (a *Arrivals) watch(files ...file) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.files, a.hasGap = map[uint32]*arrivalsIn{}, false
	for _, f := range files {
		a.files[f.Number] = &arrivalsIn{file: f}
	}
	a.isWatching.Store(len(files) > 0)
}

// Note takes each record of the WAL.
func (a *Arrivals) Note(r *wal.Record) {
	if a.isWatching.Load() && !r.EachRow(a.noteRow) {
		a.Miss()
	}
}

// noteRow leaves out an update that stays in its page's chain: a piece sees one of its versions.
func (a *Arrivals) noteRow(e wal.RowEvent) {
	if e.Action != wal.Insert && e.Action != wal.Update {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if in, group := a.files[e.New.File], int(e.New.Page/groupPages); in != nil {
		in.groups = append(in.groups, make([]bool, max(0, group+1-len(in.groups)))...)
		in.groups[group] = true
	}
}

// Miss says that some records have been skipped.
func (a *Arrivals) Miss() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasGap = true
}

// take returns the pages since the last call.
func (a *Arrivals) take() (spans []span, hasGap bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.files {
		for group, arrived := range in.groups {
			first := int64(group) * groupPages
			if arrived && group > 0 && in.groups[group-1] {
				spans[len(spans)-1].beyond += groupPages
			} else if arrived {
				spans = append(spans, span{in.file, first, first + groupPages})
			}
		}
		clear(in.groups)
	}
	hasGap, a.hasGap = a.hasGap, false
	return spans, hasGap
}
