package damage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// Replay restores all that came after the last checkpoint. So one measurement of the files
// is saved after each checkpoint, and that is enough to find what was lost while the node was down.

// Start describes a stopped server that is about to start.
type Start struct {
	// Copied says that a copy or a rewind has made the files.
	Copied bool
	// Deposed says that they are those of a primary that crashed, and may have a successor. Only then are the other fields used.
	Deposed bool
	// NextOID is the latest checkpoint's.
	NextOID uint32
	// ScanReplay visits the records that it will replay. Their end is a Fault.
	ScanReplay func(visit func(*wal.Record)) error
}

// OpenExtents compares a stopped server's files with the saved measurement.
func OpenExtents(ctx context.Context, server Server, dir Dir, start Start) (*Extents, error) {
	e := &Extents{server: server, dir: dir, start: start, changed: map[string]unix.StatxTimestamp{}}
	e.measurement = measurement{Files: map[string]extent{}, Shrunk: map[string]uint64{}}
	return e, e.compareWithSaved(ctx)
}

// Close takes a server that is no longer Running, and returns once the Extents write no more.
func (e *Extents) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
}

func (e *Extents) compareWithSaved(ctx context.Context) error {
	if e.start.Copied {
		return e.dir.Root.RemoveAll(e.dir.path(extentsFile)) // which is another member's
	}
	text, err := e.dir.read(extentsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return e.measure(ctx, anyFile)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &e.saved); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, extentsFile, err)
	}
	if err := e.clearUnborn(); err != nil {
		return err
	}
	e.Redo, e.Since = e.saved.Redo, e.saved.Since
	maps.Copy(e.Files, e.saved.Files)
	maps.Copy(e.Shrunk, e.saved.Shrunk)
	if err := e.measure(ctx, anyFile); err != nil || len(e.Shrunk) == 0 {
		return err
	}
	// Only relations need the catalog to be judged.
	lost := maps.Clone(e.Shrunk)
	maps.DeleteFunc(lost, func(name string, _ uint64) bool { return isRelationFile(name) })
	if err := e.removeLogged(ctx, lost, e.Since); err != nil {
		return err
	}
	if len(lost) > 0 {
		return fmt.Errorf("%w: %s", ErrDamaged, LostSign+firstName(lost))
	}
	maps.DeleteFunc(e.Shrunk, func(name string, _ uint64) bool { return !isRelationFile(name) })
	return e.saveShrunk() // replay may make the files longer again
}

// saveShrunk saves which files are still to be judged, and forgets the saved extents of those that have shrunk.
func (e *Extents) saveShrunk() error {
	shortened := map[string]bool{}
	maps.Copy(shortened, e.saved.Shortened)
	for name, saved := range e.saved.Files {
		if now := e.Files[name]; now.Pages < saved.Pages || saved.Written && !now.Written {
			delete(e.saved.Files, name)
			shortened[name] = true
		}
	}
	e.saved.Shortened = shortened
	return e.writeExtents(e.saved)
}

// writeExtents adds the files that are still to be judged.
func (e *Extents) writeExtents(saved measurement) error {
	saved.Shrunk, saved.Since = maps.Clone(e.Shrunk), e.Since
	text, err := json.Marshal(saved)
	if err != nil || e.closed {
		return err
	}
	if err := e.dir.Write(e.dir.path(extentsFile), string(text)); err != nil {
		return err
	}
	e.saved = saved
	return nil
}

// Save saves a measurement if there has been a checkpoint since the last.
func (e *Extents) Save(ctx context.Context) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if redo, err := e.dir.Redo(); err != nil || redo == e.saved.Redo || !e.server.Running() {
		return err
	}
	if err := e.measure(ctx, anyFile); err != nil {
		return err
	}
	redo, files, changed := e.Redo, maps.Clone(e.Files), maps.Clone(e.changed)
	// A loss of power must not take back what is saved. The checkpoint has left little to write.
	unsynced := map[string]bool{}
	added := false
	for name, now := range files {
		if before, known := e.saved.Files[name]; now != before {
			added = added || !known
			unsynced[name] = true
			unsynced[path.Dir(name)] = true
		}
	}
	e.mu.Unlock()
	empty := map[string]bool{}
	err := cmp.Or(e.dir.sync(maps.Keys(unsynced)), e.dir.EachRelationFile(func(relation, _ string) error {
		if _, measured := files[relation]; !measured {
			empty[relation] = true
		}
		return nil
	}))
	// No file may be saved that the WAL could still lose; see unborn.go.
	if err == nil && added {
		err = e.server.SecureWAL(ctx)
	}
	e.mu.Lock()
	if err != nil || !e.server.Running() || redo < e.saved.Redo {
		return err
	}
	return e.writeExtents(measurement{Redo: redo, Files: files, Changed: changed, Empty: empty, Bounded: max(e.bounded, e.saved.Bounded)})
}

// NoteBounded takes a Tracker's Saved, so that the loss of its file will show.
func (e *Extents) NoteBounded(at wal.LSN) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.bounded = at
}

// Bounded returns the last such position that was saved.
func (e *Extents) Bounded() wal.LSN {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.saved.Bounded
}
