package upgrade

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/test/testcluster"
	"github.com/sluicedb/sluice/test/witness"
)

// The owner makes and fills the tables. All else is done by Sluice or by another role, in ways in which PostgreSQL runs code as the owner or not at all.
func TestCodeInEveryPlaceRunsOnlyAsItsOwner(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		dir := archive.Dir(t.TempDir())
		c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1, CrashPoints: true, ShardFlags: []string{"--archive=" + string(dir)}})
		startRelease(t, c, release)
		old := c.Session(t, 0)
		old.RunEach("CREATE ROLE tenant; GRANT tenant TO sluice; GRANT CREATE ON SCHEMA public TO tenant; SET ROLE tenant", witness.Code)
		for _, table := range []string{"spread", "copied", "single", "later", "copied_later"} {
			old.Run(witness.Table, table, "")
		}
		old.Run(witness.Table, "parted", "PARTITION BY RANGE (name, saw('key', k + saw('key', 0))); CREATE TABLE part PARTITION OF parted DEFAULT; CREATE TABLE low PARTITION OF parted FOR VALUES FROM ('Zoë1', 0) TO ('Zoë5', 0)")
		old.RunEach("SELECT create_distributed_table('spread', 'k'), create_distributed_table('parted', 'k'), create_reference_table('copied')",
			"CREATE MATERIALIZED VIEW near AS SELECT saw('view', k) AS k, name FROM single; CREATE INDEX ON near (name) WHERE k > saw('predicate', 0)")
		for _, table := range []string{"spread", "copied", "single", "later", "copied_later", "parted"} {
			old.Run("ALTER TABLE %s FORCE ROW LEVEL SECURITY", table)
		}
		moveToOtherLibraries(t, c, release)
		testcluster.Check(t, c.Down())

		// The earlier releases did run code as the superuser.
		files, w := c.LogFile("*"), witness.NewLog(t)
		for _, n := range c.Nodes() {
			testcluster.Check(t, os.Truncate(c.LogFile(n.Name), 0))
		}
		c.Heal(t)
		testcluster.Eventually(t, "the upgrade has rebuilt an index", func() bool { return w.Check("the upgrade", files) })

		owner, s := c.Session(t, 0), c.Session(t, 0)
		owner.RunEach("SET ROLE tenant", "INSERT INTO spread (k, size) VALUES (21, 'large')",
			"CREATE MATERIALIZED VIEW far AS SELECT saw('view', k) AS k FROM spread; CREATE UNIQUE INDEX ON far (k); CREATE INDEX ON far (k) WHERE k > saw('predicate', 0)")
		w.Check("the owner's statements", files)
		for _, sql := range []string{
			"SELECT create_distributed_table('later', 'k')", "BEGIN; SELECT 1 FROM pg_am; SELECT create_reference_table('copied_later'); COMMIT",
			"ALTER TABLE spread ADD id serial", "ALTER TABLE parted ADD id serial, ADD at timestamptz DEFAULT CURRENT_TIMESTAMP", "ALTER TABLE copied ADD u uuid DEFAULT gen_random_uuid()",
			"DO $$BEGIN ALTER TABLE later ADD id serial; END$$", "REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW CONCURRENTLY far",
			"VACUUM ANALYZE spread, copied, single, parted, near", "VACUUM FULL spread", "REINDEX TABLE CONCURRENTLY spread", "CREATE INDEX CONCURRENTLY built ON spread (name)", "DROP INDEX CONCURRENTLY built",
			"SELECT pg_total_relation_size('parted')",
		} {
			s.Run(sql)
			w.Check(sql, files)
		}

		moveToOtherLibraries(t, c, third)
		testcluster.Check(t, c.Down())
		c.Heal(t)
		testcluster.Eventually(t, "the start has rebuilt an index", func() bool { return w.Check("a start with other libraries", files) })

		var point archive.Point
		began := time.Now()
		testcluster.Eventually(t, "a new point", func() bool {
			point, _ = dir.Latest()
			return point.Time.After(began)
		})
		restore(t, c, dir, point.Time).Want("21", "SET ROLE tenant; SELECT count(*) FROM far")
		w.Check("a restore", filepath.Join(filepath.Dir(t.TempDir()), "*", "logs", "*.log"))

		_, err := c.Split(t.Context(), 0, false, io.Discard)
		testcluster.Check(t, err)
		c.Session(t, 0).Want("21|20", "SET ROLE tenant; SELECT (SELECT count(*) FROM spread), (SELECT count(*) FROM parted)")
		testcluster.Check(t, c.Down())
		w.Check("a split", files)
		for _, place := range witness.Places {
			if !w.Seen[place] {
				t.Errorf("the %s never ran", place)
			}
		}
	})
}
