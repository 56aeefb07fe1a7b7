package meta_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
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

// spoilAfter changes what follows each copy of a text in a node's database, in place.
func (c trio) spoilAfter(name, text string, spoil func(file []byte, at int)) {
	paths, _ := filepath.Glob(filepath.Join(c.NodeDir(name), "etcd-*/member/snap/db"))
	if len(paths) != 1 {
		c.t.Fatalf("%s has the databases %v", name, paths)
	}
	sound, err := os.ReadFile(paths[0])
	c.check(err)
	spoilt := slices.Clone(sound)
	for _, match := range regexp.MustCompile(text).FindAllIndex(sound, -1) {
		spoil(spoilt, match[1])
	}
	if bytes.Equal(spoilt, sound) {
		c.t.Fatalf("the database of %s has no %s", name, text)
	}
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	c.check(err)
	for at := range sound {
		if spoilt[at] != sound[at] {
			_, err = file.WriteAt(spoilt[at:at+1], int64(at))
			c.check(err)
		}
	}
	c.check(file.Close())
}

// awaitSnapshots waits until a newcomer would get a node's database, and not its whole log.
func (c trio) awaitSnapshots() {
	testcluster.Eventually(c.t, "each node has a snapshot", func() bool {
		return !slices.ContainsFunc(all, func(name string) bool {
			snapshots, _ := filepath.Glob(filepath.Join(c.NodeDir(name), "etcd-*/member/snap/*.snap"))
			return len(snapshots) == 0
		})
	})
}

func (c trio) callsItselfDamaged(name string) bool {
	log, _ := os.ReadFile(c.LogFile(name))
	return bytes.Contains(log, []byte("is damaged:")) // a node that waits for others can say "is damaged or empty"
}

var ceilingHarms = map[string]func(file []byte, at int){
	"no number":      func(file []byte, at int) { file[at] ^= 0x40 },
	"another number": func(file []byte, at int) { file[at+1] ^= 1 },
	"a sector":       func(file []byte, at int) { clear(file[at/512*512:][:512]) },
}

func TestDamagedDatabaseFoundsNothing(t *testing.T) {
	for name, harm := range ceilingHarms {
		t.Run(name, func(t *testing.T) {
			c := startTrio(t)
			c.awaitSnapshots()
			// The last to stop has the newest log, or one as new and the first address.
			c.check(c.Kill("meta-c"))
			c.awaitProgress()
			c.check(c.Kill("meta-b"))
			time.Sleep(300 * time.Millisecond) // etcd writes its database every 100 ms
			c.check(c.Kill("meta-a"))
			c.spoilAfter("meta-a", `"ceiling":`, harm)
			c.heal()
			for _, name := range all {
				if got := c.callsItselfDamaged(name); got != (name == "meta-a") {
					t.Errorf("%s calls itself damaged: %v", name, got)
				}
			}
		})
	}
}

func TestRunningNodeFindsItsDatabaseDamaged(t *testing.T) {
	for _, name := range all { // one of them leads, and would give a newcomer its copy
		t.Run(name, func(t *testing.T) {
			c := startTrio(t)
			c.awaitSnapshots()
			other := all[(slices.Index(all, name)+1)%len(all)]
			c.check(c.Kill(other))
			c.awaitProgress()
			c.check(c.Signal(name, syscall.SIGSTOP))
			c.spoilAfter(name, `"replicas":`, func(file []byte, at int) { file[at] ^= 2 }) // no node writes the layout anew
			c.check(c.Signal(name, syscall.SIGCONT))
			c.start(other)
			testcluster.Eventually(t, "the damage is found", func() bool { return c.callsItselfDamaged(name) })
			c.heal()
			if c.callsItselfDamaged(other) {
				t.Errorf("the damage has reached %s", other)
			}
		})
	}
}
