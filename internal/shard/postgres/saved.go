package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/shard/damage"
)

// Replay restores all that came after the last checkpoint. So one measurement of the files
// is saved after each checkpoint, and that is enough to find what was lost while the node was down.

// measureBeforeReplay compares a stopped server's files with the saved measurement.
func (s *Server) measureBeforeReplay(ctx context.Context, c control) error {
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
	if err := s.clearUnborn(c); err != nil {
		return err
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
		return fmt.Errorf("%w: %s", ErrDamaged, damage.LostSign+firstName(lost))
	}
	maps.DeleteFunc(e.Shrunk, func(name string, _ uint64) bool { return !isRelationFile(name) })
	return s.saveShrunk() // replay may make the files longer again
}

// saveShrunk saves which files are still to be judged, and forgets the saved extents of those that have shrunk.
func (s *Server) saveShrunk() error {
	e := &s.extents
	shortened := map[string]bool{}
	maps.Copy(shortened, e.saved.Shortened)
	for name, saved := range e.saved.Files {
		if now := e.Files[name]; now.Pages < saved.Pages || saved.Written && !now.Written {
			delete(e.saved.Files, name)
			shortened[name] = true
		}
	}
	e.saved.Shortened = shortened
	return s.writeExtents(e.saved)
}

// writeExtents adds the files that are still to be judged.
func (s *Server) writeExtents(saved measurement) error {
	e := &s.extents
	saved.Shrunk, saved.Since = maps.Clone(e.Shrunk), e.Since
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
	err := cmp.Or(s.syncFiles(unsynced), s.eachRelationFile(func(relation, _ string) error {
		if _, measured := files[relation]; !measured {
			empty[relation] = true
		}
		return nil
	}))
	// No file may be saved that the WAL could still lose; see unborn.go.
	if log := s.log.Load(); err == nil && added && log != nil && s.Replicated {
		_, err = log.Flush(p.lifetime())
	}
	e.mu.Lock()
	if err != nil || s.running.Load() != p || redo < e.saved.Redo {
		return err
	}
	return s.writeExtents(measurement{Redo: redo, Files: files, Changed: changed, Empty: empty})
}

func (s *Server) syncFiles(names map[string]bool) error {
	for name := range names {
		if err := s.sync(path.Join(dataDir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
