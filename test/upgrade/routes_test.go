package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/test/testcluster"
)

var onRelease = flag.String("on-release", "", "run TestEveryFeatureWorksAfterSplitsARestoreAndADump with the program of this commit")

func TestEveryFeatureWorksAfterSplitsARestoreAndADump(t *testing.T) {
	dir := archive.Dir(t.TempDir())
	c := testcluster.New(t, testcluster.Options{Shards: 1, Gateways: 1, Splits: 2, ShardFlags: []string{"--archive=" + string(dir)}})
	if *onRelease == "" {
		c.Heal(t)
	} else {
		startRelease(t, c, *onRelease, c.Spec.ShardFlags[len(c.Spec.ShardFlags)-1])
		c.Program = buildRelease(t, *onRelease)
	}
	f := newFixture(t, c.Session(t, 0), features)
	for _, split := range []string{"the first split", "a later split"} {
		run(t, c.Dir, c.Program, "split", "0", "--dir", c.Dir)
		f.work(c.Session(t, 0), split)
	}

	worked := time.Now()
	var point archive.Point
	testcluster.Eventually(t, "a new point", func() bool {
		point, _ = dir.Latest()
		return point.Time.After(worked)
	})
	testcluster.Check(t, c.Down())
	restored := restore(t, c, dir, point.Time)
	f.work(restored, "a restore")

	dump := filepath.Join(t.TempDir(), "dump.sql")
	testcluster.Check(t, os.WriteFile(dump, []byte(run(t, ".", "pg_dump", restored.Config().ConnString())), 0o600))
	target := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	run(t, ".", "psql", "-v", "ON_ERROR_STOP=1", "-f", dump, target.DSNs()[0])
	f.work(target.Session(t, 0), "a dump")
}

func TestEveryFeatureWorksAfterAnUpgrade(t *testing.T) {
	age := func(release string) int {
		return slices.Index([]string{sixth, fifth, fourth, third, second, first}, release)
	}
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		held := slices.DeleteFunc(slices.Clone(features), func(f feature) bool { return age(f.since) < age(release) })
		f := newFixture(t, c.Session(t, 0), held)
		testcluster.Check(t, c.Down())
		c.Heal(t)
		f.work(c.Session(t, 0), "the upgrade")
	})
}
