package postgres

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL takes a file that was cut short or zeroed for a smaller table, and a missing two-phase file for
// a transaction that was never prepared. So the node measures the files, again and again, and notes each one
// that has shrunk. PostgreSQL shrinks files too, and shrunk.go tells its doing from damage.

const (
	extentsFile = dataDir + "/sluice_extents"
	commitDir   = "pg_xact"
	preparedDir = "pg_twophase"
	offsetsDir  = "pg_multixact/offsets"
	membersDir  = "pg_multixact/members"
	pageSize    = 8 << 10
)

// managers log what happens in the directories that hold no relations.
var managers = map[string]string{commitDir: "CLOG", preparedDir: "Transaction", offsetsDir: "MultiXact", membersDir: "MultiXact"}

// extent is how much a file that is not empty holds.
type extent struct {
	// Pages is 1 for a two-phase file.
	Pages uint64
	// Written says that it does not begin with zeros.
	Written bool
}

// measurement names files from the data directory.
type measurement struct {
	// Redo is where replay would have begun. PostgreSQL logs any later shrinking after that.
	Redo  wal.LSN
	Files map[string]extent
	// Shrunk has the pages that were left in files which are still to be judged. They shrank after Since.
	Shrunk map[string]uint64
	Since  wal.LSN
	// Changed has the files' change times, in a saved one.
	Changed map[string]unix.StatxTimestamp `json:",omitempty"`
	// Empty and Shortened, in a saved one, have the relations that Files lacks: those that held nothing, and those that have shrunk since.
	Empty, Shortened map[string]bool `json:",omitempty"`
}

// listsAll reports whether a saved measurement names every relation. Those of 0.3.0 and before have only Files. Some catalog is always empty.
func (m measurement) listsAll() bool { return len(m.Empty) > 0 }

// extents is the latest measurement of a Server's files.
type extents struct {
	mu sync.Mutex
	measurement
	// changed has each file's change time, which spares reading it again.
	changed map[string]unix.StatxTimestamp
	saved   measurement
	// vanished says that a file with contents has gone since the last checkup, as PostgreSQL's seldom do.
	vanished bool
}

// The templates' directories are left out, as are a relation's maps, which PostgreSQL can do without.
var (
	measuredDir  = regexp.MustCompile(`^([235-9]|\d\d+)$`)
	measuredFile = regexp.MustCompile(`^[0-9A-F]+(\.\d+)?$`)
)

func anyFile(string) bool { return true }

// isClientsFile reports whether a file is of a relation that initdb did not make.
func isClientsFile(name string) bool {
	const firstNormalOID = 16384
	relation, _, _ := strings.Cut(path.Base(name), ".")
	number, _ := strconv.Atoi(relation)
	return strings.HasPrefix(name, "base/") && number >= firstNormalOID
}

// FilesShrank looks at the sizes of the clients' files, and reports whether a CheckUp has one to judge.
func (s *Server) FilesShrank() bool {
	s.extents.mu.Lock()
	defer s.extents.mu.Unlock()
	return s.measure(isClientsFile) == nil && (len(s.extents.Shrunk) > 0 || s.extents.vanished)
}

// measure renews the extents of the wanted files. The caller holds the lock.
func (s *Server) measure(wanted func(name string) bool) error {
	redo, err := s.redo()
	if err != nil {
		return err
	}
	now, err := s.readExtents(wanted)
	if err != nil {
		return err
	}
	e := &s.extents
	if len(e.Shrunk) == 0 {
		e.Since = e.Redo
	}
	for name, before := range e.Files {
		if !wanted(name) {
			continue
		}
		after, exists := now[name]
		if before.Written && !after.Written {
			after.Pages = 0
		}
		if !exists && isFirstSegment(name) && !s.exists(path.Join(dataDir, name)) {
			e.vanished = true // that gives errors, and the inventory finds it
		} else if after.Pages < before.Pages {
			e.Shrunk[name] = after.Pages
		}
		if !exists {
			delete(e.Files, name)
			delete(e.changed, name)
		}
	}
	maps.Copy(e.Files, now)
	if e.Redo == 0 || wanted(commitDir) {
		e.Redo = redo // which must hold for all files
	}
	return nil
}

func isRelationFile(name string) bool { return managers[path.Dir(name)] == "" }

func isFirstSegment(name string) bool { return isRelationFile(name) && path.Ext(name) == "" }

func (s *Server) relationDirs() ([]string, error) {
	databases, err := s.list(dataDir + "/base")
	dirs := []string{"global"}
	for _, database := range databases {
		if measuredDir.MatchString(database.Name()) {
			dirs = append(dirs, "base/"+database.Name())
		}
	}
	return dirs, err
}

func (s *Server) readExtents(wanted func(name string) bool) (map[string]extent, error) {
	dirs, err := s.relationDirs()
	if err != nil {
		return nil, err
	}
	dirs = slices.AppendSeq(dirs, maps.Keys(managers))
	found := map[string]extent{}
	for _, dir := range dirs {
		names, err := s.names(path.Join(dataDir, dir))
		if err != nil {
			return nil, err
		}
		for _, base := range names {
			name := dir + "/" + base
			if !wanted(name) || !measuredFile.MatchString(base) {
				continue
			}
			file, err := s.readExtent(name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			if file.Pages > 0 {
				found[name] = file
			}
		}
	}
	return found, nil
}

func (s *Server) readExtent(name string) (extent, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(s.dir.Fd()), path.Join(dataDir, name), 0, unix.STATX_SIZE|unix.STATX_CTIME, &stat); err != nil {
		return extent{}, err
	}
	now := extent{Pages: stat.Size / pageSize}
	if path.Dir(name) == preparedDir {
		return s.readStateExtent(name), nil
	}
	if known := s.extents.Files[name]; now.Pages == 0 || known.Written && s.extents.changed[name] == stat.Ctime {
		now.Written = now.Pages > 0
		return now, nil
	}
	file, err := s.root.Open(path.Join(dataDir, name))
	if errors.Is(err, fs.ErrPermission) {
		return s.extents.Files[name], nil // PostgreSQL will say so itself
	} else if err != nil {
		return extent{}, err
	}
	defer file.Close()
	var header [24]byte
	if _, err := file.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return extent{}, err
	}
	now.Written = header != [len(header)]byte{}
	s.extents.changed[name] = stat.Ctime
	return now, nil
}

// readStateExtent counts a two-phase file once it has been whole. A failed checkpoint leaves a part
// of one, which outlasts its transaction, and which PostgreSQL then removes without a record.
func (s *Server) readStateExtent(name string) extent {
	if _, known := s.extents.Files[name]; !known {
		if state, err := s.root.ReadFile(path.Join(dataDir, name)); err == nil && !isWholeState(state) {
			return extent{}
		}
	}
	return extent{Pages: 1} // PostgreSQL finds any later harm, by the checksum
}

// redo reads the control file itself, since it is asked every second.
func (s *Server) redo() (wal.LSN, error) {
	const offset = 40 // of checkPointCopy.redo, the same in 15 to 18
	file, err := s.root.ReadFile(controlFile)
	if err != nil {
		return 0, err
	}
	if len(file) < offset+8 {
		return 0, fmt.Errorf("%w: its control file is too short", ErrDamaged)
	}
	return wal.LSN(binary.NativeEndian.Uint64(file[offset:])), nil
}
