package damage

import (
	"context"
	"io"
	"maps"
	"sync"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// draws shows the bounds each sequence's page that a primary writes, while the kernel still has it as written. No record tells of most draws.
type draws struct {
	heard chan struct{}

	mu sync.Mutex
	// known has the sequences that this term has logged, and due those to read, with whether they are watched yet.
	known, due map[bounds.File]bool
}

func newDraws() *draws {
	return &draws{heard: make(chan struct{}, 1), known: map[bounds.File]bool{}, due: map[bounds.File]bool{}}
}

// logged takes a sequence's record. Every term's first draw makes one.
func (d *draws) logged(r *wal.Record) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range r.Blocks {
		if file, _ := bounds.FileOf(b.Relation, 0); !d.known[file] {
			d.known[file] = true
			d.ask(file, false)
		}
	}
}

// changed takes a notice of any file, or of anyName.
func (d *draws) changed(name string, gone bool) {
	file, _ := bounds.ParseFile(name)
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case name == anyName:
		for file := range d.known {
			d.ask(file, false)
		}
	case gone:
		delete(d.known, file)
	case d.known[file]:
		d.ask(file, true)
	}
}

func (d *draws) ask(file bounds.File, watched bool) {
	d.due[file] = watched
	select {
	case d.heard <- struct{}{}:
	default:
	}
}

// run returns when ctx ends.
func (d *draws) run(ctx context.Context, t *Tracker, watch func(name string) error) {
	page := make(bounds.Page, bounds.PageSize)
	for {
		select {
		case <-d.heard:
		case <-ctx.Done():
			return
		}
		d.mu.Lock()
		due := maps.Clone(d.due)
		clear(d.due)
		d.mu.Unlock()
		for file, watched := range due {
			if !watched && watch(file.String()) != nil {
				d.changed(file.String(), true) // its next record tries again
			} else if t.readFirst(file, page) == nil {
				t.withSet(func() { t.set.LearnDraws(file, page) })
			}
		}
	}
}

func (t *Tracker) readFirst(file bounds.File, page []byte) error {
	opened, err := t.data.Open(file.String())
	if err != nil {
		return err
	}
	defer opened.Close()
	_, err = io.ReadFull(opened, page)
	return err
}
