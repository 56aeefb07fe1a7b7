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
	CREATE FUNCTION utc_day(t timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN date(timezone('UTC', t)); END$$;
	CREATE FUNCTION public.fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN upper(w); END';
	CREATE FUNCTION app.fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(w); END';
	CREATE FUNCTION folded(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fold(w); END';
	CREATE FUNCTION named(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN app.fold(w); END';
	CREATE FUNCTION outer_fold(w text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.folded(w); END';
	CREATE INDEX by_zone ON events (day_of(at)); CREATE INDEX by_path ON events (outer_fold(word));
	CREATE INDEX by_neither ON events (utc_day(at), named(word))`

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
		// Only libraries that are known to have changed cost an index.
		invalid := map[string]string{first: "{}", last: "{by_path,by_zone}"}[release]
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
	dumped := strings.Contains(run(t, "", "pg_dump", "--schema-only", c.DSNs()[0]), "lost_first")
	valid := s.Run("SELECT indisvalid FROM pg_index WHERE indexrelid = 'lost_elsewhere'::regclass") == "t"
	testcluster.KnownBug(t, "unrebuilt-index-shows-shard-zeros-state", !dumped && valid)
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
