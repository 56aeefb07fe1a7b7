package archive

import (
	"fmt"
	"io/fs"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// A shard's whole WAL is listed at most this often, and for at most a hundredth of the time.
const (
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
	listDue time.Time
}

// Check returns an error unless the receipt's base backup, history and WAL are there. It goes by names and sizes.
func (a *Auditor) Check(s Shard, r Receipt) error {
	before := a.checked
	a.checked = Receipt{}
	if err := s.FindBase(r.Base); err != nil {
		return err
	}
	continues := before.TermID == r.TermID && before.Base.Name == r.Base.Name && len(r.Written) > 0 && r.Written[0].Start <= before.LSN
	if began := time.Now(); !continues || began.After(a.listDue) {
		if err := s.findLog(r); err != nil {
			return err
		}
		a.listDue, before = began.Add(max(listInterval, listShare*time.Since(began))), Receipt{}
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

func (s Shard) findLog(r Receipt) error {
	term, err := s.Term(r.Timeline)
	if err != nil {
		return err
	}
	if term.ID != r.TermID {
		return fmt.Errorf("%s is of another copy of the cluster", s.termPath(r.Timeline))
	}
	log, err := s.Log()
	if err != nil {
		return err
	}
	if name := log.Missing(term.History, r.Base.Start, r.LSN); name != "" {
		return fmt.Errorf("WAL segment %s: %w", s.path(walDir, name), fs.ErrNotExist)
	}
	return nil
}

func cutShort(path string) error {
	return fmt.Errorf("part of what was written to %s: %w", path, fs.ErrNotExist)
}
