package postgres

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

const walDir = dataDir + "/pg_wal"

func historyFile(timeline uint64) string { return fmt.Sprintf("%s/%08X.history", walDir, timeline) }

var walFileName = regexp.MustCompile(`^([0-9A-F]{8})(\.history|[0-9A-F]{16})$`)

// walFiles are the files of each timeline in pg_wal.
type walFiles struct {
	names map[uint64][]string
	// newest is the highest timeline with any file, and written the highest with a segment.
	newest, written uint64
}

func (s *storage) listWAL() (walFiles, error) {
	entries, err := s.list(walDir)
	files := walFiles{names: map[uint64][]string{}}
	for _, entry := range entries {
		if match := walFileName.FindStringSubmatch(entry.Name()); match != nil {
			timeline, _ := strconv.ParseUint(match[1], 16, 32)
			files.names[timeline] = append(files.names[timeline], entry.Name())
			files.newest = max(files.newest, timeline)
			if match[2] != ".history" {
				files.written = max(files.written, timeline)
			}
		}
	}
	return files, err
}

// NewestTimeline returns the highest that the WAL's files name, or zero if they cannot be listed.
func (s *Server) NewestTimeline() uint64 {
	files, _ := s.listWAL()
	return files.newest
}

// forget removes the timelines above the given one from a stopped server.
// Recovery heads for the newest history file that it finds: a placeholder hangs
// it, and one that it cannot reach would corrupt the next promotion's history.
func (s *storage) forget(files walFiles, above uint64) error {
	if files.newest <= above {
		return nil
	}
	for timeline := files.newest; timeline > above; timeline-- {
		for _, name := range files.names[timeline] {
			if err := s.root.Remove(walDir + "/" + name); err != nil {
				return err
			}
		}
	}
	return s.sync(walDir)
}

func (s *storage) readHistory(system, timeline uint64) (wal.History, error) {
	history := wal.History{System: system, Timeline: timeline}
	if timeline == 1 {
		return history, nil
	}
	file, err := s.root.ReadFile(historyFile(timeline))
	if err == nil {
		history.Forks, err = wal.ParseForks(string(file))
	}
	return history, err
}

// checkHistory looks at the file of a timeline that the data has reached. No member can follow or copy one that lacks it.
func (s *storage) checkHistory(timeline uint64) error {
	history, err := s.readHistory(0, timeline)
	if damage.IsHardship(err) || err == nil && (timeline == 1 || len(history.Forks) > 0) {
		return err
	}
	return fmt.Errorf("%w: it has lost the history of timeline %d", ErrDamaged, timeline)
}

// fillHistory gives every timeline below end a history file. PostgreSQL takes
// the first free number for a new timeline, and its followers fetch every file up to that.
func (s *storage) fillHistory(at wal.Position, end uint64) error {
	history, err := s.readHistory(at.System, at.Timeline)
	for timeline := uint64(2); timeline < end && err == nil; timeline++ {
		if !s.exists(historyFile(timeline)) {
			err = s.write(historyFile(timeline), history.File(timeline), true)
		}
	}
	return err
}
