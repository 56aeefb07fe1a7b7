package meta_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDamagedDiskIsReplacedAfterAllHaveStopped(t *testing.T) {
	c := startTrio(t)
	for _, damage := range []struct {
		files string
		size  int64
	}{{"snap/db", 4096}, {"snap/db", 3 * 4096}, {"wal/*.wal", 10}} {
		// The oracle's log is the likeliest to be the newest.
		name := c.oracle()
		c.check(c.Kill(all...))
		files, err := filepath.Glob(filepath.Join(c.NodeDir(name), "etcd-*", "member", damage.files))
		if err != nil || len(files) == 0 {
			t.Fatalf("no %s: %v", damage.files, err)
		}
		for _, file := range files {
			c.check(os.Truncate(file, damage.size))
		}
		c.heal()
	}
}
