package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sluicedb/sluice/internal/datadir"
)

// unfinishedFile keeps a cluster that was only partly filled from starting.
const unfinishedFile = "unfinished"

// CreateFilled makes a cluster in an empty or missing directory, and has fill give its nodes their data.
// If that fails, it empties the directory again.
func CreateFilled(dir string, spec Spec, fill func(*Cluster) error) (*Cluster, error) {
	mark := filepath.Join(dir, unfinishedFile)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// Only one of two runs at once may go on, and later empty the directory.
	file, err := os.OpenFile(mark, os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Close(), datadir.Sync(dir)); err != nil {
		return nil, err
	}
	c, err := Create(dir, spec)
	if err == nil {
		err = fill(c)
	}
	if err != nil {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries { // by name, so the mark goes last
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
		return nil, err
	}
	return c, errors.Join(os.Remove(mark), datadir.Sync(dir))
}

func (c *Cluster) checkFinished() error {
	if _, err := os.Stat(c.path(unfinishedFile)); err == nil {
		return fmt.Errorf("the restore into %s has not finished: run `sluice down` there, delete the directory and restore again", c.dir)
	}
	return nil
}
