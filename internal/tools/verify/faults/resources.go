package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// noFiles keeps a node from opening any file or connection. It keeps those that it has.
func noFiles(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(sort)
		pid := j.Cluster.PID(n.Name)
		j.fault.Gateways = nil // its clients must keep their connections
		if pid == 0 {
			return nil // which would mean this process
		}
		var limit unix.Rlimit
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit); err != nil {
			return err
		}
		const standardFiles = 3
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: standardFiles, Max: limit.Max}, nil); err != nil {
			return err
		}
		j.hold(ctx, 1000, 6000)
		// A node that has stopped is reported when the cluster recovers.
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil); !errors.Is(err, unix.ESRCH) {
			return err
		}
		return nil
	}
}

// spiller is the gateway whose disk can be filled. Its buffer is small, so that it needs that disk.
const spiller, spillerBuffer = "gateway-0", "--buffer-size=2MiB"

func (j *Injector) hasKind(name string) bool {
	return slices.ContainsFunc(j.Kinds, func(k Kind) bool { return k.Name == name })
}

func fullSpill(ctx context.Context, j *Injector) error {
	j.fault.Nodes = []string{spiller}
	return j.holdFull(ctx, j.Cluster.NodeDir(spiller))
}

// holdFull leaves a file system in memory no free space for a while.
func (j *Injector) holdFull(ctx context.Context, dir string) error {
	err := j.Sandbox.fillDisk(dir)
	j.hold(ctx, 2000, 6000)
	return errors.Join(err, resizeDisk(dir, smallDisk))
}

// leaveRoom takes all of a small disk's free space but so many bytes.
func (j *Injector) leaveRoom(dir string, room uint64) (undo func() error, err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return nil, err
	}
	spare := max(disk.Bavail*uint64(disk.Bsize), room+1) - room
	if !j.usesImages() {
		return func() error { return resizeDisk(dir, smallDisk) }, resizeDisk(dir, fmt.Sprint("size=", disk.Blocks*uint64(disk.Bsize)-spare))
	}
	ballast, err := os.Create(filepath.Join(dir, "ballast"))
	if err != nil {
		return nil, err
	}
	defer ballast.Close()
	return func() error { return os.Remove(ballast.Name()) }, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(spare))
}

// memoryOf is where this process finds what a member has as its /dev/shm.
func (j *Injector) memoryOf(name string) string { return j.Cluster.NodeDir(name) + ".shm" }

// fullMemory fills a member's /dev/shm. Half the time that has just lost its files, so that none can be used again.
func fullMemory(ctx context.Context, j *Injector) error {
	dir := j.memoryOf(j.pick(isPrimary).Name)
	if j.Rand.IntN(2) == 0 {
		if err := removeFiles(filepath.Join(dir, "sluice-*", "*")); err != nil {
			return err
		}
	}
	return j.holdFull(ctx, dir)
}

// emptyMemory removes the files of the node and of PostgreSQL, as systemd does when their user logs out.
func emptyMemory(ctx context.Context, j *Injector) error {
	dir := j.memoryOf(j.pick(isPrimary).Name)
	defer j.hold(ctx, 1000, 3000)
	return errors.Join(removeFiles(filepath.Join(dir, "sluice-*", "*")), removeFiles(filepath.Join(dir, "PostgreSQL.*")))
}

func removeFiles(pattern string) error {
	files, err := filepath.Glob(pattern)
	for _, file := range files {
		if removeErr := os.Remove(file); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
