package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/sluicedb/sluice/internal/wal"
)

const historyName = "%08X.history"

// ErrDamaged is wrapped by the error for a term whose file does not pass its checksum.
var ErrDamaged = errors.New("is damaged")

// Term is a term of a shard that has written to the archive.
type Term struct {
	wal.History
	// ID is random, since two copies of a cluster number their terms alike. The first releases wrote none.
	ID string `json:",omitempty"`
}

func (t Term) file() []byte {
	text, _ := json.Marshal(t)
	return encodePiece(text)
}

func (s Shard) termPath(timeline uint64) string {
	return s.path(walDir, fmt.Sprintf(historyName, timeline))
}

// PutTerm stores a term before any of its WAL. It fails with fs.ErrExist if another has its number.
func (s Shard) PutTerm(term Term) error {
	path, file := s.termPath(term.Timeline), term.file()
	err := s.store.create(path, file)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch found, readErr := s.Term(term.Timeline); {
	case errors.Is(readErr, ErrDamaged):
		return s.store.replace(path, file)
	case readErr != nil || found.ID == term.ID:
		return readErr
	}
	return err
}

// Term reads the term of a timeline.
func (s Shard) Term(timeline uint64) (term Term, err error) {
	path := s.termPath(timeline)
	file, err := s.store.read(path)
	if err == nil && (json.Unmarshal(decodePieces(file), &term) != nil || term.Timeline != timeline) {
		err = fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return term, err
}

// LastTerm returns the highest term that can be read, or the zero one.
func (s Shard) LastTerm() (Term, error) {
	var timelines []uint64
	err := s.store.walk(s.path(walDir), "", func(name string) string {
		if timeline, _, ok := splitSegment(name); ok {
			return pastTimeline(timeline)
		}
		var timeline uint64
		if _, err := fmt.Sscanf(name, historyName, &timeline); err == nil && name == fmt.Sprintf(historyName, timeline) {
			timelines = append(timelines, timeline)
		}
		return name
	})
	if err != nil {
		return Term{}, err
	}
	for _, timeline := range slices.Backward(timelines) {
		if term, err := s.Term(timeline); !errors.Is(err, ErrDamaged) {
			return term, err
		}
	}
	return Term{}, nil
}

// Follows reports whether a term may go on with an archive in which last is the highest.
// known has the ids of the shard's latest terms that began to archive, its own among them if it has.
func (t Term) Follows(last Term, known []string) bool {
	switch {
	case last.Timeline == 0:
		return true
	case last.System != t.System || last.Timeline > t.Timeline:
		return false
	case last.Timeline == t.Timeline:
		return last.ID == t.ID
	}
	return last.ID == "" || slices.Contains(known, last.ID)
}
