package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/datadir"
)

// unfinishedFile keeps a cluster that was only partly filled from starting. The run that fills it holds its lock.
const unfinishedFile = "unfinished"

// Unfinished reports whether dir has a cluster that CreateFilled would go on with.
func Unfinished(dir string) bool {
	_, noMark := os.Stat(filepath.Join(dir, unfinishedFile))
	_, noSpec := os.Stat(filepath.Join(dir, specFile))
	return noMark == nil && noSpec == nil
}

// CreateFilled makes a cluster in an empty or missing directory, or goes on with an Unfinished one.
// It starts nodes that wait for fill to give them their data, and returns once they serve.
// If fill fails it stops them. It then empties a directory that it had found empty, unless it was only interrupted.
func CreateFilled(ctx context.Context, dir string, spec Spec, fill func(*Cluster) error) (*Cluster, error) {
	mark, err := claimUnfinished(dir)
	if err != nil {
		return nil, err
	}
	defer mark.Close()
	resumes := Unfinished(dir)
	c, err := Create(dir, spec)
	if err == nil {
		if _, err = c.startMissing("--await-restore=true"); err == nil {
			err = fill(c)
		}
		if err != nil {
			err = errors.Join(err, c.Down())
		}
	}
	if err == nil {
		if _, err = c.up(ctx); err != nil {
			return nil, errors.Join(err, c.Down())
		}
		return c, errors.Join(os.Remove(mark.Name()), datadir.Sync(dir))
	}
	if !resumes && ctx.Err() == nil {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries { // by name, so the mark goes last
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return nil, err
}

func claimUnfinished(dir string) (*os.File, error) {
	entries, err := os.ReadDir(dir)
	isOther := func(e fs.DirEntry) bool { return e.Name() != unfinishedFile }
	if slices.ContainsFunc(entries, isOther) && !Unfinished(dir) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an empty directory: a restore makes a new cluster, so choose another --dir", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	mark, err := os.OpenFile(filepath.Join(dir, unfinishedFile), os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(mark.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("another restore into %s is running: %w", dir, err)
	}
	if err = errors.Join(err, datadir.Sync(dir)); err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	return mark, nil
}

// CheckRunning returns an error if a node has exited.
func (c *Cluster) CheckRunning() error {
	for _, n := range c.Nodes() {
		if !c.process(n.Name).alive {
			return &stopped{n, c.LogFile(n.Name)}
		}
	}
	return nil
}

func (c *Cluster) checkFinished() error {
	if Unfinished(c.root) {
		return fmt.Errorf("the restore into %s has not finished: run that command again", c.dir)
	}
	return nil
}
