package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

//test:old-release caab299922 55ffa9f35e ab35effb 90aa9339
func TestAnArchiveOfAnEarlierReleaseRestoresAndIsContinued(t *testing.T) {
	for _, release := range []string{second, third, fourth, fifth, sixth} { // the first kept none
		t.Run(release, func(t *testing.T) { restoresAndIsContinued(t, release) })
	}
}

func restoresAndIsContinued(t *testing.T, release string) {
	dir := archive.Dir(t.TempDir())
	flag := "--archive=" + string(dir)
	c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{flag}})
	// note returns what the cluster holds, and a later point that is wanted.
	note := func(wanted func(archive.Place) bool) (held []string, point archive.Point) {
		held, began := answers(c.Session(t, 0), contents), time.Now()
		testcluster.Eventually(t, "a new point", func() bool {
			point, _ = dir.Latest()
			return point.Time.After(began) && wanted(point.Shards[0]) && wanted(point.Shards[1])
		})
		return held, point
	}
	wantRestored := func(want []string, point archive.Point) {
		t.Helper()
		if got := answers(restore(t, c, dir, point.Time), contents); !slices.Equal(got, want) {
			t.Errorf("the contents were\n%q\nand are\n%q", want, got)
		}
	}
	startRelease(t, c, release, flag)
	c.Session(t, 0).Run(shop)
	before, old := note(func(archive.Place) bool { return true })
	testcluster.Check(t, c.Down())
	wantRestored(before, old)

	// The second release never checked its base backups, so new ones are taken.
	c.Heal(t)
	c.Session(t, 0).Run("INSERT INTO orders (customer) SELECT id FROM customer")
	after, renewed := note(func(p archive.Place) bool { return p.Base.Checked })
	testcluster.Check(t, c.Down())
	wantRestored(after, renewed)
	wantRestored(before, old)

	// Until those are done, points rest on the old ones and on the WAL of both releases.
	latest, err := dir.Latest()
	testcluster.Check(t, err)
	for i := range latest.Shards {
		latest.Shards[i].Base = old.Shards[i].Base
	}
	testcluster.Check(t, os.Remove(filepath.Join(string(dir), "latest")))
	latest.Time, err = (&archive.Publisher{Dir: dir, Span: time.Hour}).Publish(archive.Point{Time: time.Now(), Tick: latest.Tick, Shards: latest.Shards})
	testcluster.Check(t, err)
	wantRestored(after, latest)
}

func restore(t *testing.T, c *testcluster.Cluster, from archive.Dir, to time.Time) testcluster.Session {
	port, release, err := ports.Reserve(local.Spec{Shards: c.Spec.Shards, Replicas: 1, Gateways: 1}.Ports())
	testcluster.Check(t, err)
	t.Cleanup(release)
	dir := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(c.Program, "down", "--dir", dir).Run() })
	out := run(t, dir, c.Program, "restore", "--archive", string(from), "--to", archive.Stamp(to), "--dir", dir, fmt.Sprint("--port=", port), "--gateways=1", "--shared-buffers=32MB")
	return testcluster.Dial(t, regexp.MustCompile(`postgres://\S+`).FindString(out))
}
