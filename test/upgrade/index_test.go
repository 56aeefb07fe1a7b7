package upgrade

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnUpgradeDropsTheIndexOfAnUnfinishedBuild(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		c.Session(t, 0).RunEach("CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX kept ON t (v)", "SELECT create_distributed_table('t', 'k')")
		// As a build left it, if its gateway died before it came to shard 0.
		behind(t, c, 1).Run("CREATE UNIQUE INDEX once ON public.t (k, v)")
		testcluster.Check(t, c.Down())
		c.Heal(t)
		c.Session(t, 0).Run("CREATE INDEX once ON t (v)")
		behind(t, c, 1).Await("kept; once; t_pkey", "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'public.t'::regclass ORDER BY 1")
	})
}

// These functions are IMMUTABLE only as long as all sessions have the same settings, which no node can know.
const bySettings = `
	CREATE SCHEMA app; CREATE TABLE events (id int, at timestamptz, word text); SELECT create_distributed_table('events', 'id');
	CREATE FUNCTION day_of(t timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN date(t); END';
	CREATE FUNCTION public.fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN upper(w); END';
	CREATE FUNCTION app.fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(w); END';
	CREATE FUNCTION folded(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(w); END';
	CREATE FUNCTION at_night(t timestamptz) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN extract(hour FROM t) < 4; END';
	CREATE FUNCTION outer_fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.folded(w); END';
	CREATE INDEX by_zone ON events (day_of(at)); CREATE INDEX by_path ON events (outer_fold(word));
	CREATE INDEX by_hour ON events (at_night(at)); CREATE INDEX by_neither ON events (upper(word))`

func TestNoIndexIsRebuiltUnderGuessedSettings(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		const settings = "SET timezone = 'Asia/Tokyo'; SET search_path = app, public; SET enable_seqscan = off"
		c.Session(t, 0).RunEach(bySettings, settings, "INSERT INTO events SELECT g, '2020-01-02 03:00+09', 'Word' FROM generate_series(1, 100) g")
		const file = "SELECT pg_relation_filenode('public.by_neither')"
		before := behind(t, c, 1).Run(file)
		moveToOtherLibraries(t, c, release)
		testcluster.Check(t, c.Down())
		c.Heal(t)

		s := c.Session(t, 0)
		s.Run(settings)
		s.Want("100", "SELECT count(*) FROM events WHERE day_of(at) = '2020-01-02'")
		s.Want("100", "SELECT count(*) FROM events WHERE outer_fold(word) = 'word'")
		s.Want("100", "SELECT count(*) FROM events WHERE at_night(at)")
		// Only libraries that are known to have changed cost an index.
		invalid := "{by_hour,by_path,by_zone}"
		if release == first {
			invalid = "{}"
		}
		s.Want(invalid, "SELECT ARRAY(SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid ORDER BY 1)")
		if behind(t, c, 1).Run(file) == before {
			t.Error("an index that depends on no setting was not rebuilt")
		}
	})
}

func TestAnUpgradeDropsAHalfDroppedIndex(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		c.Session(t, 0).RunEach("CREATE TABLE t (k int PRIMARY KEY, v int); CREATE UNIQUE INDEX once ON t (k, v)", "SELECT create_distributed_table('t', 'k')")
		// As a concurrent drop left it, if it timed out on shard 0.
		behind(t, c, 0).Run("UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'public.once'::regclass")
		behind(t, c, 1).Run("DROP INDEX public.once")
		testcluster.Check(t, c.Down())
		c.Heal(t)
		c.Session(t, 0).Await("t_pkey", "SELECT indexname FROM pg_indexes WHERE tablename = 't'")
	})
}

func TestADumpHoldsAnIndexThatCouldNotBeRebuilt(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int); CREATE UNIQUE INDEX lost_first ON t (k); CREATE INDEX lost_elsewhere ON t (k)", "SELECT create_distributed_table('t', 'k')")
	s.Run("CREATE TABLE later (n int)")
	// A node calls this when a rebuild has failed.
	behind(t, c, 0).Run("SELECT sluice.give_up_index('public.lost_first')")
	behind(t, c, 1).Run("SELECT sluice.give_up_index('public.lost_elsewhere')")
	s.Run("INSERT INTO later VALUES (1)") // snapshots show a change behind Sluice's back only from the next commit on
	const invalid = "SELECT ARRAY(SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid ORDER BY 1)"
	// A gateway looks at all shards when it starts, and then once a minute.
	look := func() {
		testcluster.Check(t, c.Stop("gateway-0"))
		c.Heal(t)
		s = c.Session(t, 0)
	}
	look()
	s.Await("{lost_elsewhere,lost_first}", invalid)
	dump := run(t, "", "pg_dump", "--schema-only", c.DSNs()[0])
	if !strings.Contains(dump, "CREATE UNIQUE INDEX lost_first") || !strings.Contains(dump, "CREATE INDEX lost_elsewhere") || strings.Contains(dump, "mirrored") {
		t.Errorf("the dump is\n%s", dump)
	}

	// As if the mark had crossed with a REINDEX.
	behind(t, c, 1).Run("REINDEX INDEX public.lost_elsewhere")
	look()
	s.Await("{lost_first}", invalid)

	behind(t, c, 1).Run("SELECT sluice.give_up_index('public.lost_elsewhere')")
	look()
	s.Await("{lost_elsewhere,lost_first}", invalid)
	s.RunEach("REINDEX TABLE t", "INSERT INTO t SELECT generate_series(1, 20)")
	s.Want("{}", invalid)
}

// An interrupted DROP INDEX CONCURRENTLY leaves a scaffold in this state, if its builder has lost its lock.
func TestAScaffoldThatIsHalfDroppedIsNotPublished(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')")
	first, other := behind(t, c, 0), behind(t, c, 1)
	other.Run("BEGIN; LOCK public.t IN SHARE UPDATE EXCLUSIVE MODE")
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY u ON t (k)")
	first.Await("1", "SELECT count(*) FROM pg_seclabel WHERE provider = 'sluice built'")
	first.Run("UPDATE pg_index SET indisready = false, indislive = false WHERE indrelid = 'public.t'::regclass")
	other.Run("ROLLBACK")
	if _, err := built(); err != nil && testcluster.SQLState(err) != "40001" {
		t.Error(err)
	}
	if dead := first.Int("SELECT count(*) FROM pg_index WHERE indisvalid AND NOT indislive"); dead > 0 {
		t.Error("an index that nothing keeps up is valid")
	}
}
