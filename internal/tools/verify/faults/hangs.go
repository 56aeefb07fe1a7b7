package faults

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// A file system in memory cannot be frozen. So in a run with these faults, the small disks are ext4 on an image in memory.

// CanHangDisks reports whether this machine has what NeedsImages stands for.
func CanHangDisks() bool {
	_, mkfs := exec.LookPath("mkfs.ext4")
	_, freeze := exec.LookPath("fsfreeze")
	return errors.Join(mkfs, freeze, unix.Access("/dev/loop-control", unix.W_OK)) == nil
}

func (j *Injector) usesImages() bool {
	return slices.ContainsFunc(j.Kinds, func(k Kind) bool { return k.Needs&NeedsImages != 0 })
}

func (j *Injector) mountImage(dir string) error {
	if err := errors.Join(j.mount(dir+".disk"), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	const script = `mkfs.ext4 -q -m 0 "$0" 3g && mount -o loop,discard "$0" "$1" && rmdir "$1/lost+found"`
	if output, err := exec.Command("sh", "-c", script, filepath.Join(dir+".disk", "image"), dir).CombinedOutput(); err != nil {
		return fmt.Errorf("make a disk: %w %s", err, output)
	}
	j.mounts = append(j.mounts, dir)
	return nil
}

// holdImageFull is holdFull for an image.
func (j *Injector) holdImageFull(ctx context.Context, dir string) error {
	ballast, err := os.Create(filepath.Join(dir, "ballast"))
	if err != nil {
		return err
	}
	// ext4 keeps what it could allocate.
	if err = unix.Fallocate(int(ballast.Fd()), 0, 0, 4<<30); errors.Is(err, unix.ENOSPC) {
		err = nil
	}
	j.hold(ctx, 2000, 6000)
	return errors.Join(err, ballast.Close(), os.Remove(ballast.Name()))
}

// hang makes all writes to a node's disk wait for some seconds.
func (j *Injector) hang(ctx context.Context, name string) error {
	// A process of its own thaws the disk, even if this one is killed, or waits for a node that cannot die.
	const script = `fsfreeze --freeze "$0" && echo && { sleep "$1"; fsfreeze --unfreeze "$0"; }`
	cmd := exec.Command("sh", "-c", script, j.Cluster.NodeDir(name), fmt.Sprint(3+j.Rand.IntN(6)))
	cmd.SysProcAttr, cmd.Stderr = &syscall.SysProcAttr{Setsid: true}, j.Log
	frozen, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	if _, err := bufio.NewReader(frozen).ReadByte(); err == nil {
		j.hold(ctx, 500, 3000)
	}
	return cmd.Wait()
}

func hangDisk(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(func(n health.Node) bool { return sort(n) && slices.Contains(j.smallDisks, n.Name) })
		return j.hang(ctx, n.Name)
	}
}

// hangSuccessor freezes a standby's disk at some moment of a switch to it.
func hangSuccessor(ctx context.Context, j *Injector) error {
	n := j.pick(func(n health.Node) bool { return isStandby(n) && slices.Contains(j.smallDisks, n.Name) })
	dialer := link.NewDialer(j.Cluster.Secret)
	defer dialer.Close()
	go shard.Switch(ctx, dialer, n.Addr) //nolint:errcheck // it may well fail
	time.Sleep(time.Duration(j.Rand.IntN(300)) * time.Millisecond)
	return j.hang(ctx, n.Name)
}
