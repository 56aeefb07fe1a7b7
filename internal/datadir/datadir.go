// Package datadir guards a node's data directory: only one process uses it, in
// the role that it was made for, with a release that can read its format.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Format is the version of everything that nodes store.
const Format = 1

const labelFile = "sluice.json"

type label struct {
	Format int    `json:"format"`
	Role   string `json:"role"`
}

// Claim creates dir if it is missing, and locks it until release. Role is a
// phrase such as "shard 3". It refuses a directory that holds anything else.
// One whose label is lost is still known by a name in it that matches the pattern own.
func Claim(dir, role, own string) (release func(), err error) {
	// PostgreSQL may run as another user, and must pass through.
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("another node is using %s: %w", dir, err)
	} else {
		err = check(dir, label{Format, role}, own)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return func() { _ = lock.Close() }, nil
}

func check(dir string, want label, own string) error {
	var found label
	path := filepath.Join(dir, labelFile)
	switch err := ReadJSON(path, &found); {
	case err != nil, found.Format < 1:
		return create(dir, want, own)
	case found.Format != want.Format:
		return fmt.Errorf("%s has data format %d, and this release reads format %d", dir, found.Format, want.Format)
	case found.Role != want.Role:
		return fmt.Errorf("%s belongs to %s, not to %s", dir, found.Role, want.Role)
	}
	_ = WriteJSON(path, want, 0o644) // which gives an earlier release's a checksum; a node with a full disk must still start
	return nil
}

func create(dir string, l label, own string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	known, err := fs.Glob(os.DirFS(dir), own)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); known == nil && name != "lost+found" && name != labelFile+temporary {
			return fmt.Errorf("%s is neither empty nor a Sluice data directory: it holds %s", dir, name)
		}
	}
	return errors.Join(WriteJSON(filepath.Join(dir, labelFile), l, 0o644), Sync(filepath.Dir(dir)))
}

const temporary = ".new"

// WriteFile replaces a file atomically and durably.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := os.WriteFile(path+temporary, content, mode); err != nil {
		return err
	}
	if err := Sync(path + temporary); err != nil {
		return err
	}
	if err := os.Rename(path+temporary, path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// Sync makes a file, or the names in a directory, durable.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
