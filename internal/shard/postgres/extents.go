package postgres

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL takes a file that was cut short or zeroed for a smaller table, and a missing two-phase file for
// a transaction that was never prepared. So the node measures the files, again and again, and notes each one
// that has shrunk. PostgreSQL shrinks files too, and shrunk.go tells its doing from damage.
//
// Replay restores all that came after the last checkpoint. So one measurement is saved after each checkpoint,
// and that is enough to find what was lost while the node was down.

const (
	extentsFile = dataDir + "/sluice_extents"
	commitDir   = "pg_xact"
	preparedDir = "pg_twophase"
	pageSize    = 8 << 10
)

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
}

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

func isRelationFile(name string) bool {
	return path.Dir(name) != commitDir && path.Dir(name) != preparedDir
}

func isFirstSegment(name string) bool { return isRelationFile(name) && path.Ext(name) == "" }

func (s *Server) readExtents(wanted func(name string) bool) (map[string]extent, error) {
	databases, err := s.list(dataDir + "/base")
	if err != nil {
		return nil, err
	}
	dirs := []string{"global", commitDir, preparedDir}
	for _, database := range databases {
		if measuredDir.MatchString(database.Name()) {
			dirs = append(dirs, "base/"+database.Name())
		}
	}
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
		now.Pages = 1 // it has a checksum
		return now, nil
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

// measureBeforeReplay compares a stopped server's files with the saved measurement.
func (s *Server) measureBeforeReplay(ctx context.Context) error {
	e := &s.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	e.measurement = measurement{Files: map[string]extent{}, Shrunk: map[string]uint64{}}
	e.changed = map[string]unix.StatxTimestamp{}
	e.saved = measurement{}
	if s.exists(labelFile) {
		return s.root.RemoveAll(extentsFile) // a copy or a rewind has brought another member's
	}
	text, err := s.root.ReadFile(extentsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return s.measure(anyFile)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &e.saved); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, extentsFile, err)
	}
	e.Redo, e.Since = e.saved.Redo, e.saved.Since
	maps.Copy(e.Files, e.saved.Files)
	maps.Copy(e.Shrunk, e.saved.Shrunk)
	if err := s.measure(anyFile); err != nil || len(e.Shrunk) == 0 {
		return err
	}
	// Only relations need the catalog to be judged.
	lost := maps.Clone(e.Shrunk)
	maps.DeleteFunc(lost, func(name string, _ uint64) bool { return isRelationFile(name) })
	if err := s.removeLogged(ctx, lost, e.Since); err != nil {
		return err
	}
	if len(lost) > 0 {
		return fmt.Errorf("%w: %s", ErrDamaged, hollowSign+firstName(lost))
	}
	maps.DeleteFunc(e.Shrunk, func(name string, _ uint64) bool { return !isRelationFile(name) })
	return s.saveShrunk() // replay may make the files longer again
}

// saveShrunk saves which files are still to be judged, and forgets the saved extents of those that have shrunk.
func (s *Server) saveShrunk() error {
	e := &s.extents
	for name, saved := range e.saved.Files {
		if now := e.Files[name]; now.Pages < saved.Pages || saved.Written && !now.Written {
			delete(e.saved.Files, name)
		}
	}
	return s.writeExtents(e.saved.Redo, e.saved.Files)
}

func (s *Server) writeExtents(redo wal.LSN, files map[string]extent) error {
	e := &s.extents
	saved := measurement{Redo: redo, Files: files, Shrunk: maps.Clone(e.Shrunk), Since: e.Since}
	text, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := s.write(extentsFile, string(text), true); err != nil {
		return err
	}
	e.saved = saved
	return nil
}

// saveAtCheckpoints runs until the process exits.
func (s *Server) saveAtCheckpoints(p *process) {
	ctx := p.lifetime()
	for seen := -1; ; {
		state, err := p.log.await(ctx, func(state progress) bool { return state.consistent && state.checkpoints > seen })
		if err != nil {
			return
		}
		seen = state.checkpoints
		if err := s.saveExtents(p); err != nil && ctx.Err() == nil {
			slog.Warn("cannot save the sizes of PostgreSQL's files", "error", err)
		}
	}
}

// saveExtents saves a measurement if there has been a checkpoint since the last. Once p is gone, the files may be others.
func (s *Server) saveExtents(p *process) error {
	e := &s.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	if redo, err := s.redo(); err != nil || redo == e.saved.Redo || s.running.Load() != p {
		return err
	}
	if err := s.measure(anyFile); err != nil {
		return err
	}
	redo, files := e.Redo, maps.Clone(e.Files)
	// A loss of power must not take back what is saved. The checkpoint has left little to write.
	unsynced := map[string]bool{}
	for name, now := range files {
		if now != e.saved.Files[name] {
			unsynced[name] = true
			unsynced[path.Dir(name)] = true
		}
	}
	e.mu.Unlock()
	err := s.syncFiles(unsynced)
	e.mu.Lock()
	if err != nil || s.running.Load() != p || redo < e.saved.Redo {
		return err
	}
	return s.writeExtents(redo, files)
}

func (s *Server) syncFiles(names map[string]bool) error {
	for name := range names {
		if err := s.sync(path.Join(dataDir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
