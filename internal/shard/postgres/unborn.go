package postgres

import (
	"cmp"
	"errors"
	"os"
	"path"
	"regexp"
	"strconv"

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
	saved := s.extents.saved
	if !s.Replicated || !c.ledLast() || s.exists(labelFile) || len(saved.Files) == 0 {
		return nil
	}
	next, err := strconv.ParseUint(c["Latest checkpoint's NextOID"], 10, 32)
	redo, redoErr := wal.ParseLSN(c["Latest checkpoint's REDO location"])
	dirs, dirsErr := s.relationDirs()
	if err := errors.Join(err, redoErr, dirsErr); err != nil {
		return err
	}
	for _, dir := range dirs {
		names, err := s.names(path.Join(dataDir, dir))
		if err != nil {
			return err
		}
		cleared := false
		for _, name := range names {
			match := relationFile.FindStringSubmatch(name)
			if match == nil {
				continue
			}
			// Once the numbers have wrapped around, an old file can have a later one. The measurement has all that held anything.
			number, _ := strconv.ParseUint(match[1], 10, 32)
			if _, measured := saved.Files[dir+"/"+match[1]]; measured || int32(uint32(number-next)) < 0 {
				continue
			}
			// An old file that was empty must stay. But if the measurement is older than the checkpoint, it may
			// have had rows by then. It is then removed, so that the inventory finds the loss.
			if err := s.clearFile(path.Join(dataDir, dir, name), match[2] == "" && saved.Redo == redo); err != nil {
				return err
			}
			cleared = true
		}
		if cleared {
			if err := s.sync(path.Join(dataDir, dir)); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeMadeSince removes the relations that a stopped server's log made after a fork, which may be zero. The new primary may give
// their numbers to others, and pg_rewind would replace only the pages that this log names: not those of an index's unfinished build.
func (s *Server) removeMadeSince(end wal.Position, fork wal.LSN) error {
	if fork == 0 {
		return nil
	}
	made := map[string]bool{}
	err := s.scanWAL(end, fork, func(r *wal.Record) {
		if relation, _, ok := truncation(r); ok && r.Info == createsFile {
			name, _ := place{Relation: relation}.file()
			made[name] = true
		}
	})
	dirs, dirsErr := s.relationDirs()
	err = cmp.Or(err, dirsErr)
	for _, dir := range dirs {
		names, listErr := s.names(path.Join(dataDir, dir))
		err = cmp.Or(err, listErr)
		for _, name := range names {
			if match := relationFile.FindStringSubmatch(name); match != nil && made[dir+"/"+match[1]] {
				err = cmp.Or(err, s.root.Remove(path.Join(dataDir, dir, name)))
			}
		}
	}
	return err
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
