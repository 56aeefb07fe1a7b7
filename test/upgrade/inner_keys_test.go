package upgrade

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/test/testcluster"
)

// The last release left notes_reader_fkey to the shards. It must now wait for the older cascade, and so is the gateway's.
//
//test:old-release
func TestAnUpgradeTakesOverAKeyThatFollowsACascade(t *testing.T) {
	dir := archive.Dir(t.TempDir())
	flag := "--archive=" + string(dir)
	c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1, ShardFlags: []string{flag}})
	startRelease(t, c, fifth, flag)
	c.Session(t, 0).RunEach("CREATE TABLE people (id int PRIMARY KEY)",
		"CREATE TABLE notes (id int, author int REFERENCES people ON DELETE CASCADE, reader int REFERENCES people ON DELETE RESTRICT ON UPDATE CASCADE)",
		"SELECT create_distributed_table('people', 'id'), create_distributed_table('notes', 'reader')",
		"INSERT INTO people SELECT generate_series(1, 40)", "INSERT INTO notes SELECT g, CASE WHEN g <= 20 THEN g END, g FROM generate_series(1, 40) g")
	latest := func() (point archive.Point) {
		began := time.Now()
		testcluster.Eventually(t, "a new point", func() bool {
			point, _ = dir.Latest()
			return point.Time.After(began)
		})
		return point
	}
	holds := func(s testcluster.Session, round int) {
		t.Helper()
		for n := 4*round + 1; n <= 4*round+4; n++ {
			s.Fails("23503", fmt.Sprintf("DELETE FROM people WHERE id = %d", 20+n), fmt.Sprintf("INSERT INTO notes VALUES (0, NULL, %d)", 100+n))
			s.Want("DELETE 1", "DELETE FROM people WHERE id = %d", n)
			s.Run("UPDATE people SET id = -id WHERE id = %d", 20+n)
			s.Want(fmt.Sprint(20+n), "SELECT id FROM notes WHERE reader IN (%d, %d)", n, -20-n)
		}
	}
	old := latest()
	testcluster.Check(t, c.Down())
	holds(restore(t, c, dir, old.Time), 0)

	c.Heal(t)
	holds(c.Session(t, 0), 0)
	c.Session(t, 0).Run("ALTER TABLE people ADD name text")
	holds(c.Session(t, 0), 1)
	holds(restore(t, c, dir, latest().Time), 2)
	_, err := c.Split(t.Context(), 0, false, io.Discard)
	testcluster.Check(t, err)
	holds(c.Session(t, 0), 2)
}
