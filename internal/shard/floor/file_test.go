package floor

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

var (
	earlier = Record{Incarnation: 7, Trusted: true, At: wal.Position{System: 1 << 60, Timeline: 3, LSN: 100}}
	later   = Record{Incarnation: 7, Trusted: true, At: wal.Position{System: 1 << 60, Timeline: 3, LSN: 200}}
)

type machine struct {
	*testing.T
	memory string
}

func newMachine(t *testing.T) machine {
	memory, err := os.MkdirTemp(Memory, "floor-test")
	m := machine{t, memory}
	m.check(err)
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	return m
}

func (m machine) check(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m machine) path(name string) string { return filepath.Join(m.memory, filePrefix+name) }

// run opens a file, saves records in it, and returns what it had found.
func (m machine) run(name, dir string, records ...Record) Record {
	file, found, err := OpenFile(m.memory, name, dir)
	m.check(err)
	defer file.Close()
	for _, r := range records {
		file.Save(r)
	}
	return found
}

func TestNoChangedBitBringsBackAnotherRecord(t *testing.T) {
	m := newMachine(t)
	if found := m.run("a", "/", earlier, later); found != (Record{}) {
		t.Fatalf("a new file has %+v", found)
	}
	if found := m.run("a", "/"); found != later {
		t.Fatalf("found %+v", found)
	}
	page, err := os.ReadFile(m.path("a"))
	m.check(err)
	for bit := range 8 * dirAt {
		page[bit/8] ^= 1 << (bit % 8)
		m.check(os.WriteFile(m.path("a"), page, 0o600))
		if found := m.run("a", "/"); found != later && found != (Record{}) {
			t.Fatalf("bit %d gives %+v", bit, found)
		}
		page[bit/8] ^= 1 << (bit % 8)
	}
	m.check(os.WriteFile(m.path("b"), page, 0o600))
	if found := m.run("b", "/"); found != (Record{}) {
		t.Errorf("another member's file gives %+v", found)
	}
}

func TestRecordOfARunningProcessIsNotInherited(t *testing.T) {
	m := newMachine(t)
	running, _, err := OpenFile(m.memory, "a", "/")
	m.check(err)
	running.Save(earlier)
	if found := m.run("a", "/"); found != (Record{}) {
		t.Errorf("found %+v", found)
	}
	running.Save(later)
	running.Close()
	if found := m.run("a", "/"); found != (Record{}) {
		t.Errorf("once it had ended, found %+v", found)
	}
}

func TestFileThatOthersCouldWriteIsRefused(t *testing.T) {
	m := newMachine(t)
	m.run("a", "/", later)
	m.check(os.Symlink(m.path("a"), m.path("link")))
	m.run("open", "/", later)
	m.check(os.Chmod(m.path("open"), 0o666))
	for _, name := range []string{"link", "open"} {
		if _, found, err := OpenFile(m.memory, name, "/"); err == nil {
			t.Errorf("%s gave %+v", name, found)
		}
	}
	if _, _, err := OpenFile("/proc", "a", "/"); err == nil {
		t.Error("another file system passed for memory")
	}
}

func TestSweepRemovesOnlyWhatNoMemberNeeds(t *testing.T) {
	m := newMachine(t)
	gone := filepath.Join(m.memory, "gone")
	m.run("stopped", m.memory, later)
	m.run("removed", gone, later)
	running, _, err := OpenFile(m.memory, "running", gone)
	m.check(err)
	defer running.Close()
	Sweep(m.memory)
	for name, want := range map[string]bool{"stopped": true, "running": true, "removed": false} {
		if _, err := os.Stat(m.path(name)); (err == nil) != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSweepSparesTheFloorOfAnotherContainer(t *testing.T) {
	m := newMachine(t)
	m.run("neighbour", filepath.Join(m.memory, "unseen"), later)
	page, err := os.ReadFile(m.path("neighbour"))
	m.check(err)
	m.check(os.WriteFile(m.path("neighbour"), bytes.Replace(page, []byte("mnt:[4"), []byte("mnt:[5"), 1), 0o600))
	Sweep(m.memory)
	_, err = os.Stat(m.path("neighbour"))
	m.check(err)
}
