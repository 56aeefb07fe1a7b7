package damage

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL takes a file that was cut short or zeroed for a smaller table, and a missing two-phase file for
// a transaction that was never prepared. So the node measures the files, again and again, and notes each one
// that has shrunk. PostgreSQL shrinks files too, and shrunk.go tells its doing from damage.

const (
	extentsFile = "sluice_extents"
	commitDir   = "pg_xact"
	preparedDir = "pg_twophase"
	offsetsDir  = "pg_multixact/offsets"
	membersDir  = "pg_multixact/members"
	pageSize    = bounds.PageSize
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
	// Bounded, in a saved one, is how far the saved bounds reached.
	Bounded wal.LSN `json:",omitzero"`
	// Changed has the files' change times, in a saved one.
	Changed map[string]unix.StatxTimestamp `json:",omitempty"`
	// Empty and Shortened, in a saved one, have the relations that Files lacks: those that held nothing, and those that have shrunk since.
	Empty, Shortened map[string]bool `json:",omitempty"`
}

// listsAll reports whether a saved measurement names every relation. Those of 0.3.0 and before have only Files. Some catalog is always empty.
func (m measurement) listsAll() bool { return len(m.Empty) > 0 }

// Extents is the latest measurement of a Server's files. Its methods are safe for concurrent use.
type Extents struct {
	server Server
	dir    Dir
	start  Start

	mu chore.Mutex
	measurement
	// changed has each file's change time, which spares reading it again.
	changed map[string]unix.StatxTimestamp
	saved   measurement
	// bounded is for the next saving.
	bounded wal.LSN
	// vanished says that a file with contents has gone since the last checkup, as PostgreSQL's seldom do.
	vanished bool
	closed   bool
}

// measuredFile leaves out a relation's maps, which PostgreSQL can do without.
var measuredFile = regexp.MustCompile(`^[0-9A-F]+(\.\d+)?$`)

func anyFile(string) bool { return true }

// isClientsFile reports whether a file is of a relation that initdb did not make.
func isClientsFile(name string) bool {
	const firstNormalOID = 16384
	relation, _, _ := strings.Cut(path.Base(name), ".")
	number, _ := strconv.Atoi(relation)
	return strings.HasPrefix(name, "base/") && number >= firstNormalOID
}

// Pages returns how many all files had at the latest measurement.
func (e *Extents) Pages() (pages int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, file := range e.Files {
		pages += int(file.Pages)
	}
	return pages
}

// Shrank looks at the sizes of the clients' files, and reports whether Check has one to judge.
func (e *Extents) Shrank(ctx context.Context) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.measure(ctx, isClientsFile) == nil && (len(e.Shrunk) > 0 || e.vanished)
}

// measure renews the extents of the wanted files. The caller holds the lock.
func (e *Extents) measure(ctx context.Context, wanted func(name string) bool) error {
	redo, err := e.dir.Redo()
	if err != nil {
		return err
	}
	now, err := e.readExtents(ctx, wanted)
	if err != nil {
		return err
	}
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
		if !exists && isFirstSegment(name) && !e.dir.exists(name) {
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

func (e *Extents) readExtents(ctx context.Context, wanted func(name string) bool) (map[string]extent, error) {
	dirs, err := e.dir.RelationDirs()
	if err != nil {
		return nil, err
	}
	dirs = slices.AppendSeq(dirs, maps.Keys(managers))
	found := map[string]extent{}
	for _, dir := range dirs {
		names, err := e.dir.names(dir)
		if err != nil {
			return nil, err
		}
		for _, base := range names {
			name := dir + "/" + base
			if !wanted(name) || !measuredFile.MatchString(base) {
				continue
			}
			e.mu.Rest(ctx)
			file, err := e.readExtent(name)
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

func (e *Extents) readExtent(name string) (extent, error) {
	stat, err := e.dir.stat(name)
	if err != nil {
		return extent{}, err
	}
	now := extent{Pages: stat.Size / pageSize}
	if path.Dir(name) == preparedDir {
		return e.readStateExtent(name), nil
	}
	if known := e.Files[name]; now.Pages == 0 || known.Written && e.changed[name] == stat.Ctime {
		now.Written = now.Pages > 0
		return now, nil
	}
	file, err := e.dir.open(name)
	if errors.Is(err, fs.ErrPermission) {
		return e.Files[name], nil // PostgreSQL will say so itself
	} else if err != nil {
		return extent{}, err
	}
	defer file.Close()
	var header [24]byte
	if _, err := file.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return extent{}, err
	}
	now.Written = header != [len(header)]byte{}
	e.changed[name] = stat.Ctime
	return now, nil
}

// readStateExtent counts a two-phase file once it has been whole. A failed checkpoint leaves a part
// of one, which outlasts its transaction, and which PostgreSQL then removes without a record.
func (e *Extents) readStateExtent(name string) extent {
	if _, known := e.Files[name]; !known {
		if state, err := e.dir.read(name); err == nil && !IsWholeState(state) {
			return extent{}
		}
	}
	return extent{Pages: 1} // PostgreSQL finds any later harm, by the checksum
}

// IsWholeState reports whether a state file ends with its checksum.
func IsWholeState(state []byte) bool {
	end := len(state) - crc32.Size
	return end > 0 && crc32.Checksum(state[:end], crc32.MakeTable(crc32.Castagnoli)) == binary.NativeEndian.Uint32(state[end:])
}
