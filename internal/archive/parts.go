package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// An object cannot grow. So a growing file is a folder of parts, and its last part is written again with each
// addition until it has partSize bytes. A part is named by its offset and a version, and the highest version counts:
// under one name, a request that had timed out could still replace a later one.
const (
	partSize   = 64 << 10
	partName   = "%012x-%08x"
	partsAtOne = 16 // read at once
)

// objects is what a growing file needs of a bucket.
type objects interface {
	replace(path string, data []byte) error
	read(path string) ([]byte, error)
	names(dir string) ([]string, error)
	removeObject(path string) error
}

func (b *bucket) grow(path string) growing              { return &growingParts{objects: b, dir: path} }
func (b *bucket) readGrown(path string) ([]byte, error) { return readParts(b, path) }

func (b *bucket) findGrown(path string, m Mark) error { return findParts(b, path, m) }

// findParts goes by names, since an object appears whole or not at all. The last part may have a later version by now.
func findParts(o objects, dir string, m Mark) error {
	names, err := o.names(dir)
	if err != nil {
		return err
	}
	last, _ := partOffset(m.Last)
	found := map[int]bool{}
	for _, name := range names {
		if offset, ok := partOffset(name); ok && (offset < last || offset == last && name >= m.Last) {
			found[offset] = true
		}
	}
	if len(found) < m.Parts {
		return cutShort(dir)
	}
	return nil
}

func partOffset(name string) (offset int, ok bool) {
	offset, _, ok = parsePart(name)
	return offset, ok
}

func parsePart(name string) (offset, version int, ok bool) {
	_, err := fmt.Sscanf(strings.Replace(name, "-", " ", 1), "%x %x", &offset, &version)
	return offset, version, err == nil
}

type growingParts struct {
	objects objects
	dir     string
	// last is the content of the part at offset, which is stored at lastPath unless it is empty.
	last     []byte
	lastPath string
	offset   int
	version  int
	added    Mark
}

func (g *growingParts) mark() Mark { return g.added }

func (g *growingParts) add(data []byte) error {
	g.version++
	name := fmt.Sprintf(partName, g.offset, g.version)
	path, content := g.dir+"/"+name, slices.Concat(g.last, data)
	if err := g.objects.replace(path, content); err != nil {
		return err
	}
	if len(g.last) > 0 {
		_ = g.objects.removeObject(g.lastPath) // or else it goes with its folder
	} else {
		g.added.Parts++
	}
	g.last, g.lastPath, g.added.Last = content, path, name
	if len(content) >= partSize {
		g.last = nil
		g.offset += len(content)
	}
	return nil
}

// readParts returns a growing file up to its first missing part. One that is being replaced is not missing.
func readParts(o objects, dir string) ([]byte, error) {
	var data []byte
	for try := 1; ; try++ {
		names, err := o.names(dir)
		if err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return nil, &fs.PathError{Op: "read", Path: dir, Err: fs.ErrNotExist}
		}
		data, err = appendParts(data, o, dir, names)
		if !errors.Is(err, fs.ErrNotExist) || try == tries {
			return data, err
		}
	}
}

// appendParts adds those that continue data. It may return some together with an error.
func appendParts(data []byte, o objects, dir string, names []string) ([]byte, error) {
	var offsets []int
	newest := map[int]string{}
	for _, name := range names {
		if offset, ok := partOffset(name); ok && offset >= len(data) {
			offsets = append(offsets, offset)
			newest[offset] = name
		}
	}
	offsets = slices.Compact(offsets)
	contents := make([][]byte, len(offsets))
	var reads errgroup.Group
	reads.SetLimit(partsAtOne)
	for i, offset := range offsets {
		reads.Go(func() (err error) {
			contents[i], err = readPart(o, dir, newest[offset])
			return err
		})
	}
	err := reads.Wait()
	for i, offset := range offsets {
		if offset == len(data) {
			data = append(data, contents[i]...)
		}
	}
	return data, err
}

// readPart reads a listed part, or else the latest of its next versions. From a slow store, each new listing would be as outdated.
func readPart(o objects, dir, name string) ([]byte, error) {
	data, err := o.read(dir + "/" + name)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	offset, version, _ := parsePart(name)
	var later [partsAtOne][]byte
	var reads sync.WaitGroup
	for i := range later {
		reads.Go(func() {
			if content, err := o.read(dir + "/" + fmt.Sprintf(partName, offset, version+1+i)); err == nil {
				later[i] = content
			}
		})
	}
	reads.Wait()
	for _, content := range slices.Backward(later[:]) {
		if content != nil {
			return content, nil
		}
	}
	return nil, err
}
