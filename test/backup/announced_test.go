package backup

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var long = flag.Bool("long", false, "restore 50 points that were announced under damage and outages, which takes a quarter of an hour")

func TestAnnouncedPointsRestoreUnderDamageAndOutages(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	const points = 50
	c := start(t, 2, 3, "--archive-keep=2m")
	conn, b := c.Session(t, 0), openBank(t, c.Cluster)
	conn.RunEach("CREATE TABLE notes (n int, pad text)", "SELECT create_distributed_table('notes', 'n')",
		"INSERT INTO notes SELECT n, repeat('x', 100) FROM generate_series(1, 20000) n")
	random := rand.New(rand.NewPCG(*seed, 0))
	mended := func() bool { return true }
	faults := []func(shard int){
		func(shard int) { mended = c.cutFile(t, shard, c.standby(t, shard)) },
		func(int) { c.hide(t, c.archive) },
		func(shard int) { mended = c.cutFile(t, shard, c.Primary(t, shard).Name) },
		func(shard int) { c.hide(t, filepath.Join(c.archive, fmt.Sprint("shard-", shard))) },
		func(shard int) { testcluster.Check(t, c.Kill(c.Primary(t, shard).Name)) },
	}
	// Each point is restored at once, before retention or a later fault can take its files.
	for i := range points {
		faults[i%len(faults)](random.IntN(2))
		at := c.awaitPoint(t)
		if i%len(faults) == 0 {
			at = c.awaitBase(t)
		}
		known := b.sofar()
		t.Run(archive.Stamp(at), func(t *testing.T) {
			conn, found := c.restore(t, stamp(at), 1)
			if !found.Equal(at) {
				t.Errorf("it restored %v", found)
			}
			conn.Want("20000", countNotes)
			known.audit(t, conn, at, at)
		})
		testcluster.Eventually(t, "the damaged member to have a new copy", mended)
		c.Heal(t)
		b.awaitCommits(t)
	}
}

func (c archived) standby(t *testing.T, shard int) string {
	nodes := c.Status(t.Context()).Nodes
	return nodes[slices.IndexFunc(nodes, func(n health.Node) bool { return n.Member != nil && n.Shard == shard && !n.Primary })].Name
}

// cutFile takes most of a member's notes away.
func (c archived) cutFile(t *testing.T, shard int, member string) (mended func() bool) {
	primary := testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard)))
	file := filepath.Join(c.NodeDir(member), "postgres/data", primary.Run("CHECKPOINT; SELECT pg_relation_filepath('public.notes')"))
	const left = 10 * 8192
	testcluster.Check(t, os.Truncate(file, left))
	return func() bool {
		info, err := os.Stat(file)
		return err == nil && info.Size() > left
	}
}

// hide takes a folder away for a few seconds. Whatever is written in its place meanwhile is lost.
func (c archived) hide(t *testing.T, folder string) {
	away := filepath.Join(t.TempDir(), "away")
	testcluster.Check(t, os.Rename(folder, away))
	time.Sleep(3 * time.Second)
	testcluster.Eventually(t, "the folder to be back", func() bool { return os.RemoveAll(folder) == nil && os.Rename(away, folder) == nil })
}
