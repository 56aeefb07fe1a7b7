package backup

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/test/testcluster"
)

func zeroPage(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(make([]byte, 8192), 50*8192)
	return err
}

func TestARestoreOutlastsDamageToItsFirstMember(t *testing.T) {
	c := start(t, 1, 1)
	file := fileOfNotes(c.Session(t, 0))
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	cut := func(path string) error { return os.Truncate(path, 100*8192) }
	for name, test := range map[string]struct {
		damage   func(path string) error
		replicas int
		after    string
	}{
		"cut":            {cut, 3, "restore-settled"},
		"alone":          {zeroPage, 1, "restore-settled"},
		"before release": {cut, 3, "restore-shared"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, testcluster.Options{Shards: 1, Replicas: test.replicas, CrashPoints: true})
			s.wantKilledAt(t, test.after, c.archive, "latest")
			// After a clean stop neither a buffer nor replay puts the page back.
			testcluster.Check(t, s.Down())
			testcluster.Check(t, test.damage(filepath.Join(s.NodeDir("shard-0-a"), file)))
			s.startNodes(t)
			conn, _ := s.wantRestored(t, c.archive, "latest")
			conn.Want("20000", countNotes)
		})
	}
}

func TestARefusedRestoreDoesNotKeepItsPoint(t *testing.T) {
	c := start(t, 1, 1)
	c.Session(t, 0).RunEach(createNotes, addNotes)
	c.awaitPoint(t)
	s := startSite(t, testcluster.Options{Shards: 1})
	testcluster.Check(t, c.Down())
	shard := filepath.Join(c.archive, "shard-0")
	testcluster.Check(t, os.Rename(shard, shard+".away"))
	s.wantRefusal(t, c.archive, "latest", "shard-0")
	testcluster.Check(t, os.Rename(shard+".away", shard))

	c.Heal(t)
	c.Session(t, 0).Run(addNotes)
	c.awaitPoint(t)
	conn, _ := s.wantRestored(t, c.archive, "latest")
	conn.Want("200", countNotes)
}

// Up to 0.5.0 a point after the clock had gone back was dated a microsecond after the one before.
func TestAnOldArchiveOfAClockThatWasFast(t *testing.T) {
	dir, noon := t.TempDir(), time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	var file, line []byte
	var last archive.Point
	// The points are a second apart, and the clock is an hour ahead at the second and third.
	for i, dated := range []time.Duration{0, time.Hour + time.Second, time.Hour + 2*time.Second, time.Hour + 2*time.Second + time.Microsecond} {
		last = archive.Point{Time: noon.Add(dated), Previous: last.Time, Tick: uint64(i) * 1e6}
		text, err := json.Marshal(last)
		testcluster.Check(t, err)
		line = fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(text), text)
		file = append(file, line...)
	}
	testcluster.Check(t, os.Mkdir(filepath.Join(dir, "points"), 0o700))
	testcluster.Check(t, os.WriteFile(filepath.Join(dir, "points", "20270101T120000.000000000Z.WRITER"), file, 0o600))
	testcluster.Check(t, os.WriteFile(filepath.Join(dir, "latest"), line, 0o600))
	found, err := archive.Dir(dir).Find(noon.Add(time.Minute))
	if err == nil || !strings.Contains(err.Error(), archive.Stamp(noon)) || !strings.Contains(err.Error(), archive.Stamp(last.Time)) {
		t.Errorf("got %v, %v", found, err)
	}
	// Both times that it names lead somewhere, and so does one that the ticks put before the jump.
	for moment, tick := range map[time.Time]uint64{noon: 0, last.Time: last.Tick, noon.Add(500 * time.Millisecond): 0} {
		if found, err := archive.Dir(dir).Find(moment); err != nil || found.Tick != tick {
			t.Errorf("%v gave %v, %v", moment, found, err)
		}
	}
}
