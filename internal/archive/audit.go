package archive

import (
	"fmt"
	"io/fs"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// WAL that was found once is looked for again a stretch at a time, since points wait meanwhile.
// That is done at most this often, and for at most a hundredth of the time.
const (
	listStretch  = 8000 * wal.SegmentSize
	listInterval = 10 * time.Second
	listShare    = 100
)

// Receipt is what a shard says that it has stored for a point.
type Receipt struct {
	Place
	TermID string
	// Written has the last few files that it has added to, oldest first.
	Written []Written
}

// Written describes a file that holds the log from Start to End as of Mark.
type Written struct {
	Name       string
	Start, End wal.LSN
	Mark       Mark
}

// Auditor checks one shard's receipts against the archive that a restore would read.
type Auditor struct {
	checked Receipt
	// listFrom begins the stretch that is looked for at listDue.
	listFrom wal.LSN
	listDue  time.Time
}

// Check returns an error unless the receipt's base backup, history and WAL are there. It goes by names and sizes.
func (a *Auditor) Check(s Shard, r Receipt) error {
	before := a.checked
	a.checked = Receipt{}
	if err := s.FindBase(r.Base); err != nil {
		return err
	}
	began, known := time.Now(), before.TermID == r.TermID && before.Base.Name == r.Base.Name
	if hasGap := len(r.Written) == 0 || r.Written[0].Start > before.LSN; known && hasGap {
		if err := s.findLog(r, before.LSN, r.LSN); err != nil {
			return err
		}
	}
	if !known || began.After(a.listDue) {
		from, to := r.Base.Start, r.LSN
		if known {
			from = max(from, a.listFrom)
			to = min(to, from+listStretch)
		}
		if err := s.findLog(r, from, to); err != nil {
			return err
		}
		a.listFrom, a.listDue, before = to, began.Add(max(listInterval, listShare*time.Since(began))), Receipt{}
		if to == r.LSN {
			a.listFrom = 0
		}
	}
	for _, file := range r.Written {
		if file.End < max(before.LSN, r.Base.Start+1) {
			continue
		}
		if err := s.store.findGrown(s.path(walDir, file.Name), file.Mark); err != nil {
			return err
		}
	}
	a.checked = r
	return nil
}

func (s Shard) findLog(r Receipt, from, to wal.LSN) error {
	term, err := s.Term(r.Timeline)
	if err != nil {
		return err
	}
	if term.ID != r.TermID {
		return fmt.Errorf("%s is of another copy of the cluster", s.termPath(r.Timeline))
	}
	log, err := s.Log(term.History, from, to)
	if err != nil {
		return err
	}
	if name := log.Missing(term.History, from, to); name != "" {
		return fmt.Errorf("WAL segment %s: %w", s.path(walDir, name), fs.ErrNotExist)
	}
	return nil
}

func cutShort(path string) error {
	return fmt.Errorf("part of what was written to %s: %w", path, fs.ErrNotExist)
}
