package archive

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"testing"
)

// listing is a folder of which only the names are kept.
type listing struct {
	objects
	has map[string]bool
}

func (l listing) replace(path string, _ []byte) error { l.has[path[len("f/"):]] = true; return nil }
func (l listing) removeObject(path string) error      { delete(l.has, path[len("f/"):]); return nil }
func (l listing) names(string) ([]string, error)      { return slices.Sorted(maps.Keys(l.has)), nil }

func TestAMarkNeedsEveryPartAtItsVersionOrALaterOne(t *testing.T) {
	store := listing{has: map[string]bool{}}
	file := &growingParts{objects: store, dir: "f"}
	var marks []Mark
	for range 8 {
		older := listing{has: maps.Clone(store.has)}
		check(t, file.add(make([]byte, partSize/3+1)))
		marks = append(marks, file.mark())
		for _, m := range marks {
			check(t, findParts(store, "f", m))
		}
		if err := findParts(older, "f", file.mark()); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("an older copy: %v", err)
		}
		for name := range store.has {
			lacking := listing{has: maps.Clone(store.has)}
			delete(lacking.has, name)
			if err := findParts(lacking, "f", file.mark()); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("without %s: %v", name, err)
			}
		}
	}
}
