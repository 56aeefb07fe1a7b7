package upgrade

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/test/testcluster"
)

// witnesses logs the role under which each place's code runs. The calls with constants also run when a statement is merely planned.
const witnesses = `
	CREATE FUNCTION saw(place text, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE LOG 'the % ran as %.', place, current_user; RETURN v; END$$;
	CREATE DOMAIN age AS int CHECK (public.saw('domain', VALUE) >= public.saw('domain', 0));
	CREATE FUNCTION gap(a int, b int) RETURNS float8 LANGUAGE sql IMMUTABLE AS $$SELECT public.saw('range', a - b)$$;
	CREATE TYPE span AS RANGE (SUBTYPE = int, SUBTYPE_DIFF = gap);
	CREATE TYPE size AS ENUM ('small', 'large');
	CREATE FUNCTION label(size) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT public.saw('cast', 1)::text$$;
	CREATE CAST (size AS text) WITH FUNCTION label;
	CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM public.saw('trigger', 0); RETURN coalesce(NEW, OLD); END$$`

// witnessed makes a table that has code in every place, and is plain so far.
const witnessed = `
	CREATE TABLE %[1]s (k int, name text, age age DEFAULT saw('default', 30), during span, size size,
		twice int GENERATED ALWAYS AS (saw('generated', 2 * k)) STORED, CHECK (saw('check', k) > saw('check', 0))) %[2]s;
	CREATE INDEX ON %[1]s (name, saw('index', k + saw('index', 0))); CREATE INDEX ON %[1]s (name) WHERE saw('predicate', k) > saw('predicate', 0);
	CREATE INDEX ON %[1]s (name, (size::text)); CREATE INDEX ON %[1]s USING gist (during);
	CREATE STATISTICS on_%[1]s ON (saw('statistics', k + saw('statistics', 0))) FROM %[1]s;
	CREATE TRIGGER fired BEFORE INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH ROW WHEN (saw('condition', 1) = 1) EXECUTE FUNCTION fired();
	ALTER TABLE %[1]s ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON %[1]s USING (saw('policy', k) > saw('policy', 0));
	INSERT INTO %[1]s (k, name, during, size) SELECT g, 'Zoë' || g, span(g, 2 * g), 'small' FROM generate_series(1, 20) g`

var places = []string{"domain", "range", "cast", "trigger", "condition", "default", "generated", "check", "index", "predicate", "statistics", "policy", "key", "view"}

// witnessLog reads what the witnesses have logged.
type witnessLog struct {
	t *testing.T
	// read has how much of each file has been checked, and seen the places that have run.
	read map[string]int
	seen map[string]bool
}

var witnessLine = regexp.MustCompile(`the (\w+) ran as (\w+)\.`)

// check fails if code has run as another role than its owner since the last check. It returns whether any has run.
func (w *witnessLog) check(operation, pattern string) (ran bool) {
	w.t.Helper()
	files, err := filepath.Glob(pattern)
	if testcluster.Check(w.t, err); files == nil {
		w.t.Fatalf("%s has left no logs", operation)
	}
	wrong := map[string]bool{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		testcluster.Check(w.t, err)
		for _, line := range witnessLine.FindAllStringSubmatch(string(text[w.read[file]:]), -1) {
			if ran, w.seen[line[1]] = true, true; line[2] != "tenant" && !wrong[line[0]] {
				wrong[line[0]] = true
				w.t.Errorf("during %s, %s", operation, line[0])
			}
		}
		if bytes.Contains(text[w.read[file]:], []byte("too many lines to log")) {
			w.t.Errorf("during %s, %s has left out lines", operation, file)
		}
		w.read[file] = len(text)
	}
	return ran
}

// The owner makes and fills the tables. All else is done by Sluice or by another role, in ways in which PostgreSQL runs code as the owner or not at all.
func TestCodeInEveryPlaceRunsOnlyAsItsOwner(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		dir := archive.Dir(t.TempDir())
		c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1, CrashPoints: true, ShardFlags: []string{"--archive=" + string(dir)}})
		startRelease(t, c, release)
		old := c.Session(t, 0)
		old.RunEach("CREATE ROLE tenant; GRANT tenant TO sluice; GRANT CREATE ON SCHEMA public TO tenant; SET ROLE tenant", witnesses)
		for _, table := range []string{"spread", "copied", "single", "later", "copied_later"} {
			old.Run(witnessed, table, "")
		}
		old.Run(witnessed, "parted", "PARTITION BY RANGE (name, saw('key', k + saw('key', 0))); CREATE TABLE part PARTITION OF parted DEFAULT; CREATE TABLE low PARTITION OF parted FOR VALUES FROM ('Zoë1', 0) TO ('Zoë5', 0)")
		old.RunEach("SELECT create_distributed_table('spread', 'k'), create_distributed_table('parted', 'k'), create_reference_table('copied')",
			"CREATE MATERIALIZED VIEW near AS SELECT saw('view', k) AS k, name FROM single; CREATE INDEX ON near (name) WHERE k > saw('predicate', 0)")
		for _, table := range []string{"spread", "copied", "single", "later", "copied_later", "parted"} {
			old.Run("ALTER TABLE %s FORCE ROW LEVEL SECURITY", table)
		}
		moveToOtherLibraries(t, c, release)
		testcluster.Check(t, c.Down())

		// The earlier releases did run code as the superuser.
		files, w := c.LogFile("*"), &witnessLog{t, map[string]int{}, map[string]bool{}}
		for _, n := range c.Nodes() {
			testcluster.Check(t, os.Truncate(c.LogFile(n.Name), 0))
		}
		c.Heal(t)
		testcluster.Eventually(t, "the upgrade has rebuilt an index", func() bool { return w.check("the upgrade", files) })

		owner, s := c.Session(t, 0), c.Session(t, 0)
		owner.RunEach("SET ROLE tenant", "INSERT INTO spread (k, size) VALUES (21, 'large')",
			"CREATE MATERIALIZED VIEW far AS SELECT saw('view', k) AS k FROM spread; CREATE UNIQUE INDEX ON far (k); CREATE INDEX ON far (k) WHERE k > saw('predicate', 0)")
		w.check("the owner's statements", files)
		for _, sql := range []string{
			"SELECT create_distributed_table('later', 'k')", "BEGIN; SELECT 1 FROM pg_am; SELECT create_reference_table('copied_later'); COMMIT",
			"ALTER TABLE spread ADD id serial", "ALTER TABLE parted ADD id serial, ADD at timestamptz DEFAULT CURRENT_TIMESTAMP", "ALTER TABLE copied ADD u uuid DEFAULT gen_random_uuid()",
			"DO $$BEGIN ALTER TABLE later ADD id serial; END$$", "REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW CONCURRENTLY far",
			"VACUUM ANALYZE spread, copied, single, parted, near", "VACUUM FULL spread", "REINDEX TABLE CONCURRENTLY spread", "CREATE INDEX CONCURRENTLY built ON spread (name)", "DROP INDEX CONCURRENTLY built",
			"SELECT pg_total_relation_size('parted')",
		} {
			s.Run(sql)
			w.check(sql, files)
		}

		moveToOtherLibraries(t, c, third)
		testcluster.Check(t, c.Down())
		c.Heal(t)
		testcluster.Eventually(t, "the start has rebuilt an index", func() bool { return w.check("a start with other libraries", files) })

		var point archive.Point
		began := time.Now()
		testcluster.Eventually(t, "a new point", func() bool {
			point, _ = dir.Latest()
			return point.Time.After(began)
		})
		restore(t, c, dir, point.Time).Want("21", "SET ROLE tenant; SELECT count(*) FROM far")
		w.check("a restore", filepath.Join(filepath.Dir(t.TempDir()), "*", "logs", "*.log"))

		_, err := c.Split(t.Context(), 0, false, io.Discard)
		testcluster.Check(t, err)
		c.Session(t, 0).Want("21|20", "SET ROLE tenant; SELECT (SELECT count(*) FROM spread), (SELECT count(*) FROM parted)")
		testcluster.Check(t, c.Down())
		w.check("a split", files)
		for _, place := range places {
			if !w.seen[place] {
				t.Errorf("the %s never ran", place)
			}
		}
	})
}
