package damage

import (
	"cmp"
	"maps"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// PostgreSQL makes and fills a file before the WAL that tells of it, or reserves its number, is on the disk. After a
// crash it avoids that number because it sees the file. Another member does not, and replay of that one's new
// table would take over the old pages. But replay also makes anew any file that came after the last checkpoint.
// So a former primary clears those before it replays, and only the ones that its WAL knows come back.

// clearUnborn needs the lock, with the saved measurement read.
func (e *Extents) clearUnborn() error {
	if !e.start.Deposed || len(e.saved.Files) == 0 {
		return nil
	}
	births, err := e.readBirths()
	if err != nil {
		return err
	}
	cleared := map[string]bool{}
	err = e.dir.EachRelationFile(func(relation, part string) error {
		fate := births.fate(relation, part)
		if fate == spared {
			return nil
		}
		cleared[path.Dir(relation)] = true
		return e.clearFile(e.dir.path(relation+part), fate == emptied)
	})
	return cmp.Or(err, e.dir.sync(maps.Keys(cleared)))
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

func (e *Extents) readBirths() (births, error) {
	redo, err := e.dir.Redo()
	b := births{e.saved, redo, e.start.NextOID}
	if err != nil || b.saved.listsAll() {
		return b, err
	}
	b.saved.Shortened = map[string]bool{}
	for name := range b.saved.Shrunk {
		b.saved.Shortened[name] = true
	}
	err = e.start.ScanReplay(func(r *wal.Record) {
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

// clearFile leaves a file empty, or else removes it.
func (e *Extents) clearFile(name string, keep bool) error {
	if info, err := e.dir.Root.Stat(name); err != nil || info.Size() == 0 {
		return err
	}
	if !keep {
		return e.dir.Root.Remove(name)
	}
	file, err := e.dir.Root.OpenFile(name, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
