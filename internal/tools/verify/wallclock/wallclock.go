// Package wallclock gives processes wall clocks that can be stepped, and leaves the machine's alone.
// Linux has no namespace for that clock, so they preload a small library.
package wallclock

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:embed library/wallclock.c
var source string

const compiler, library = "cc", "library.so"

// Available reports whether the library can be built.
func Available() bool {
	_, err := exec.LookPath(compiler)
	return err == nil
}

// Clocks is a directory of clocks, each known by a name. It belongs to one goroutine.
type Clocks struct {
	dir string
	// settled is how far each is ahead of the machine's between steps, and furthest how far it has ever been.
	settled, furthest map[string]time.Duration
}

// New builds the library in a new directory, which the processes must be able to reach.
func New(ctx context.Context, dir string) (*Clocks, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	build := exec.CommandContext(ctx, compiler, "-O2", "-shared", "-fPIC", "-o", filepath.Join(dir, library), "-x", "c", "-", "-ldl")
	build.Stdin = strings.NewReader(source)
	if out, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the library of clocks: %w: %s", err, out)
	}
	return &Clocks{dir, map[string]time.Duration{}, map[string]time.Duration{}}, nil
}

func (c *Clocks) path(name string) string { return filepath.Join(c.dir, name+".so") }

// Env returns the "NAME=value" that puts a new process on a clock. A new clock is right.
func (c *Clocks) Env(name string) (string, error) {
	err := os.Symlink(library, c.path(name))
	if err == nil {
		err = os.WriteFile(c.path(name)+".offset", make([]byte, 8), 0o644)
	} else if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return "LD_PRELOAD=" + c.path(name), err
}

// Step puts a clock so far ahead of where it has last settled.
func (c *Clocks) Step(name string, by time.Duration) error { return c.set(name, c.settled[name]+by) }

// Settle puts a clock as far ahead as it has ever been, so that it never showed a later time.
func (c *Clocks) Settle(name string) error {
	c.settled[name] = c.furthest[name]
	return c.set(name, c.settled[name])
}

func (c *Clocks) set(name string, ahead time.Duration) error {
	c.furthest[name] = max(c.furthest[name], ahead)
	file, err := os.OpenFile(c.path(name)+".offset", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	offset, err := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	atomic.StoreInt64((*int64)(unsafe.Pointer(&offset[0])), int64(ahead)) // a reader must not see half of a write
	return unix.Munmap(offset)
}
