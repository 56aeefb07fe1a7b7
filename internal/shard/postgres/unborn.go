package postgres

import (
	"cmp"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL makes and fills a file before the WAL that tells of it, or reserves its number, is on the disk. After a
// crash it avoids that number because it sees the file. Another member does not, and replay of that one's new
// table would take over the old pages. But replay also makes anew any file that came after the last checkpoint.
// So a former primary clears those before it replays, and only the ones that its WAL knows come back.

// relationFile splits a name into the relation's number, and what tells its other forks and segments from the first.
var relationFile = regexp.MustCompile(`^(\d+)((?:_[a-z]+)?(?:\.\d+)?)$`)

// clearUnborn takes a stopped server's control file. It needs the lock of the extents, with the saved ones read.
func (s *Server) clearUnborn(c control) error {
	if !s.Replicated || !c.ledLast() || s.exists(labelFile) || len(s.extents.saved.Files) == 0 {
		return nil
	}
	births, err := s.readBirths(c)
	if err != nil {
		return err
	}
	cleared := map[string]bool{}
	err = s.eachRelationFile(func(relation, part string) error {
		fate := births.fate(relation, part)
		if fate == spared {
			return nil
		}
		cleared[path.Dir(relation)] = true
		return s.clearFile(path.Join(dataDir, relation+part), fate == emptied)
	})
	return cmp.Or(err, s.syncFiles(cleared))
}

// births tells the files that came after a checkpoint from the others. A number alone cannot, since numbers wrap around.
type births struct {
	saved measurement
	// redo and nextOID are the checkpoint's.
	redo    wal.LSN
	nextOID uint32
}

type fate int

const (
	spared fate = iota
	emptied
	removed
)

// fate takes the name of a relation's first file, and what tells another of its files from that.
func (b births) fate(relation, part string) fate {
	if _, measured := b.saved.Files[relation]; measured || b.saved.Shortened[relation] {
		return spared
	}
	wasEmpty, isOtherFork := b.saved.Empty[relation], strings.HasPrefix(part, "_")
	if b.saved.Redo != b.redo {
		// The crash came before the checkpoint's measurement. A file that the one before does not list has
		// been made since. So its number is near the checkpoint's, and their difference gives their order.
		number, _ := strconv.ParseUint(path.Base(relation), 10, 32)
		if b.saved.listsAll() && !wasEmpty && int32(uint32(number)-b.nextOID) >= 0 {
			return removed
		}
		return spared
	}
	switch {
	case wasEmpty && isOtherFork:
		return spared
	case (wasEmpty || !b.saved.listsAll()) && part == "":
		return emptied // replay fills it again, but may not make it
	}
	return removed
}

func (s *Server) readBirths(c control) (births, error) {
	next, err := strconv.ParseUint(c["Latest checkpoint's NextOID"], 10, 32)
	redo, redoErr := s.redo()
	b := births{s.extents.saved, redo, uint32(next)}
	if err = cmp.Or(err, redoErr); err != nil || b.saved.listsAll() {
		return b, err
	}
	b.saved.Shortened = map[string]bool{}
	for name := range b.saved.Shrunk {
		b.saved.Shortened[name] = true
	}
	err = s.scanReplay(c, func(r *wal.Record) {
		relation, _, ok := r.Truncation()
		if !ok {
			relation, ok = r.Creation()
		}
		if ok {
			file, _ := bounds.FileOf(relation, 0)
			b.saved.Shortened[file.String()] = true
		}
	})
	if wal.IsFault(err) {
		err = nil
	}
	return b, err
}

// eachRelationFile splits names as fate takes them, and stops at the first error.
func (s *Server) eachRelationFile(visit func(relation, part string) error) error {
	dirs, err := s.relationDirs()
	for _, dir := range dirs {
		names, listErr := s.names(path.Join(dataDir, dir))
		err = cmp.Or(err, listErr)
		for _, name := range names {
			if match := relationFile.FindStringSubmatch(name); match != nil && err == nil {
				err = visit(dir+"/"+match[1], match[2])
			}
		}
	}
	return err
}

// removeMadeSince removes the relations that a stopped server's log made after a fork, which may be zero. The new primary may give
// their numbers to others, and pg_rewind would replace only the pages that this log names: not those of an index's unfinished build.
func (s *Server) removeMadeSince(end wal.Position, fork wal.LSN) error {
	if fork == 0 {
		return nil
	}
	made := map[string]bool{}
	err := s.scanWAL(end, fork, func(r *wal.Record) {
		if relation, ok := r.Creation(); ok {
			file, _ := bounds.FileOf(relation, 0)
			made[file.String()] = true
		}
	})
	return cmp.Or(err, s.eachRelationFile(func(relation, part string) error {
		if !made[relation] {
			return nil
		}
		return s.root.Remove(path.Join(dataDir, relation+part))
	}))
}

// clearFile leaves a file empty, or else removes it.
func (s *Server) clearFile(name string, keep bool) error {
	if info, err := s.root.Stat(name); err != nil || info.Size() == 0 {
		return err
	}
	if !keep {
		return s.root.Remove(name)
	}
	file, err := s.root.OpenFile(name, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
