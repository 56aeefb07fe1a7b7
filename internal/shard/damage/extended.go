package damage

import (
	"sync"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// A new page has no bound until its record is flushed, so a scan may have missed it in a file that was cut meanwhile.
// The file is therefore measured before that record leaves, and with it any commit that could rest on the scan.

// extended has the files in which a primary's records have begun pages.
type extended struct {
	// files needs the Tracker's lock.
	files map[bounds.File]bool
	// isDue lasts until all have passed, and judging admits one sender.
	isDue   atomic.Bool
	judging sync.Mutex
}

func (e *extended) note(r *wal.Record) {
	for i := range r.Blocks {
		if b := &r.Blocks[i]; b.Anew && b.Fork == 0 {
			if e.files == nil {
				e.files = map[bounds.File]bool{}
			}
			file, _ := bounds.FileOf(b.Relation, b.Number)
			e.files[file] = true
			e.isDue.Store(true)
		}
	}
}

// judgeExtended leaves a file that is missing or cannot be measured to the other checks.
func (t *Tracker) judgeExtended() error {
	e := &t.extended
	if !e.isDue.Load() {
		return nil
	}
	e.judging.Lock()
	defer e.judging.Unlock()
	var suspects []test
	t.withSet(func() {
		for file := range e.files {
			test := t.testLength(file, func() (int64, error) { return t.size(file) })
			if loss, _ := test(); loss != nil {
				suspects = append(suspects, test)
			}
		}
		clear(e.files)
	})
	var loss *bounds.Loss
	for i := 0; i < len(suspects) && loss == nil; i++ {
		loss, _ = t.confirm(suspects[i])
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if loss != nil && t.refusal == nil {
		t.refusal = t.server.Condemn(signOf(loss))
	}
	e.isDue.Store(len(e.files) > 0 || t.refusal != nil)
	return t.refusal
}
