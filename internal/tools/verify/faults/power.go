package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// losePower kills a member, or half the time its whole shard, and drops all that had not reached their disks.
func losePower(ctx context.Context, j *Injector) error {
	n := j.pick(func(n health.Node) bool { return isMember(n) && slices.Contains(j.smallDisks, n.Name) })
	if j.Rand.IntN(2) == 0 {
		j.fault.Nodes = j.membersOf(n.Shard)
	}
	err := j.kill(j.fault.Nodes...)
	for _, name := range j.fault.Nodes {
		err = errors.Join(err, unplug(j.Cluster.NodeDir(name)))
	}
	j.hold(ctx, 0, 1000)
	return err
}

// unplug stops an image's file system dead, and mounts what is left of it.
func unplug(dir string) error {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	mounted, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(mounted.Fd()), shutdown, withoutFlush), mounted.Close()); err != nil {
		return err
	}
	// Other members' namespaces keep the dead mount, and the same image would bring that back.
	const script = `umount -l "$1" && cp --sparse=always "$0" "$0.new" && truncate -s 0 "$0" && mv "$0.new" "$0" && mount -o loop,discard "$0" "$1"`
	if output, err := exec.Command("sh", "-c", script, filepath.Join(dir+".disk", "image"), dir).CombinedOutput(); err != nil {
		return fmt.Errorf("mount a disk again: %w %s", err, output)
	}
	return nil
}
