package meta_test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var mount = flag.Bool("mount", false, "run the test that mounts small file systems, which needs root")

// The load makes etcd take a snapshot every few seconds.
func TestNodesGetOverAFullDisk(t *testing.T) {
	if !*mount {
		t.Skip("needs -mount")
	}
	c := startTrio(t)
	const size = 400 << 20
	pids := map[string]int{}
	for _, name := range all {
		c.check(c.Kill(name))
		c.check(syscall.Mount("tmpfs", c.NodeDir(name), "tmpfs", 0, "size=400m"))
		t.Cleanup(func() { c.check(syscall.Unmount(c.NodeDir(name), syscall.MNT_DETACH)) })
		c.heal()
		pids[name] = c.PID(name)
	}
	for _, full := range [][]string{all[:1], all} {
		for _, name := range full {
			if os.WriteFile(filepath.Join(c.NodeDir(name), "filler"), make([]byte, size), 0o600) == nil {
				t.Fatal("the disk is not full")
			}
		}
		time.Sleep(15 * time.Second)
		for _, name := range full {
			c.check(os.Remove(filepath.Join(c.NodeDir(name), "filler")))
		}
		c.expectProcesses(pids)
		c.heal()
		c.expectProcesses(pids)
	}
	for _, name := range all {
		log, err := os.ReadFile(c.LogFile(name))
		c.check(err)
		t.Logf("%s started again %d times", name, strings.Count(string(log), "starting again"))
	}
}
