package split_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnArchiveRestoresOnEitherSideOfASplit(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1, ShardFlags: []string{"--archive=" + dir}})
	b := openBank(t, c, false)
	// point returns the time of a new one, and how many transfers it must hold.
	point := func() (at time.Time, moves int) {
		b.work()
		moves, began := b.Int("SELECT count(*) FROM moves"), time.Now()
		testcluster.Eventually(t, "a new point", func() bool {
			if progress := c.Status(t.Context()).Archive; progress != nil {
				at = progress.Latest
			}
			return at.After(began)
		})
		return at, moves
	}
	before, movesBefore := point()

	// A point is taken while the parent still has the child's rows.
	obstacle := behind(t, c, 1)
	b.Run("CREATE TABLE idle (id int, code int UNIQUE); SELECT create_distributed_table('idle', 'id')")
	b.Run("INSERT INTO idle SELECT g, g FROM generate_series(1, 999) g")
	obstacle.Run("BEGIN; SELECT FROM public.idle FOR SHARE")
	finished := make(chan error, 1)
	go func() {
		_, err := trySplit(c, 1)
		finished <- err
	}()
	obstacle.Await("t", "SELECT strays FROM sluice.layout")
	var during time.Time
	testcluster.Eventually(t, "a point has the child", func() bool {
		latest, err := archive.Dir(dir).Latest()
		during = latest.Time
		return err == nil && len(latest.Shards) == 3
	})
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
	after, movesAfter := point()
	b.close(3)
	testcluster.Check(t, c.Down())

	for _, want := range []struct {
		at            time.Time
		shards, moves int
	}{{before, 2, movesBefore}, {during.Add(-time.Microsecond), 2, movesBefore}, {during, 3, movesBefore}, {after, 3, movesAfter}} {
		s, stop := restore(t, c, dir, want.at)
		audit(s, want.shards)
		s.Want("t", "SELECT count(*) >= %d FROM moves", want.moves)
		if want.shards == 3 {
			s.Want("999", "SELECT count(*) FROM idle")
			for code := 1; code <= 20; code++ {
				s.Fails("23505", fmt.Sprintf("INSERT INTO idle VALUES (-%d, %[1]d)", code))
				s.Run("DELETE FROM idle WHERE id = %d; INSERT INTO idle VALUES (-%[1]d, %[1]d)", code)
			}
		}
		stop()
	}
}

func restore(t *testing.T, c *testcluster.Cluster, from string, to time.Time) (s testcluster.Session, stop func()) {
	port, release, err := ports.Reserve(local.Spec{Shards: 3, Replicas: 1, Gateways: 1}.Ports())
	testcluster.Check(t, err)
	t.Cleanup(release)
	dir := t.TempDir()
	stop = func() { _, _ = sluice(c, "down", "--dir", dir) }
	t.Cleanup(stop)
	out, err := sluice(c, "restore", "--archive", from, "--to", archive.Stamp(to), "--dir", dir, fmt.Sprint("--port=", port), "--gateways=1", "--shared-buffers=32MB")
	testcluster.Check(t, err)
	return testcluster.Dial(t, regexp.MustCompile(`postgres://\S+`).FindString(out)), stop
}
