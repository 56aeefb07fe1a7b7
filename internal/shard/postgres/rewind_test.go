package postgres

import (
	"os"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

func TestRewindCopiesOnlyTheLogFromTheForkOn(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("CREATE TABLE t (v text); CHECKPOINT")
	shared := walDir + "/" + a.sql("SELECT pg_walfile_name(pg_current_wal_flush_lsn())")
	for range 3 {
		a.sql("INSERT INTO t VALUES ('kept'); SELECT pg_switch_wal()")
	}
	a.sql("INSERT INTO t VALUES ('kept')")
	check(a.Log().Sync(a.ctx))
	b.fence()
	a.sql("INSERT INTO t VALUES ('lost')")
	history := b.promote(3)
	a.Stop(0)
	fork := history.ForkFrom(a.fence())
	// The source has a spare segment, and lacks one that the rewind begins with.
	spare := segmentFile(3, fork+100*wal.SegmentSize)
	check(b.write(spare, "spare", false))
	check(b.root.Remove(shared))
	before := must(a.root.Stat(shared))

	upstream, _ := a.admittedBy(b, 3)
	check(a.Rewind(a.ctx, upstream, fork))
	if a.exists(spare) {
		t.Error("a spare segment was copied")
	}
	if !os.SameFile(before, must(a.root.Stat(shared))) {
		t.Error("a shared segment was copied")
	}
	a.promote(4)
	a.expect("SELECT string_agg(v, ' ') FROM t", "kept kept kept kept")
}

// Such a build logs its pages at its end. From 16 on, a table grows by pages that stay zeros, as this one does.
func TestRewindKeepsNoPageOfAnUnfinishedIndex(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql(`CREATE TABLE t AS SELECT generate_series(1, 5000) v;
		CREATE FUNCTION slow(v int) RETURNS point IMMUTABLE LANGUAGE sql AS 'SELECT point(v, v) FROM pg_sleep(v / 5000 * 100)'`)
	// A new primary has reserved no numbers yet.
	a.Stop(0)
	a.promote(3)
	check(b.follow(a, 3))
	b.fence()
	a.session().Exec(a.ctx, "CREATE INDEX ON t USING gist (slow(v)) WITH (buffering = on)")
	check(poll(a.ctx, func() (bool, error) {
		return a.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1", nil
	}))
	a.checkpoint()
	a.Stop(0)
	history := b.promote(4)
	b.sql("CREATE TABLE later (v int); INSERT INTO later VALUES (1)")
	file := b.fileOf("later")
	b.cut(file, 4)
	fork := history.ForkFrom(a.fence())
	if pages := must(a.root.ReadFile(file)); len(pages) < 4*pageSize || slices.Max(pages[pageSize:]) == 0 {
		t.Fatal("the index has no pages there, so this test no longer tests anything")
	}
	upstream, _ := a.admittedBy(b, 4)
	check(a.Rewind(a.ctx, upstream, fork))
	if slices.Max(must(a.root.ReadFile(file))[pageSize:]) != 0 {
		t.Error("the table has pages of the index")
	}
}

func TestPrimaryThatFailsBeforeItsFirstCheckpointIsRewound(t *testing.T) {
	o := options(t)
	o.MaxWALMB = 512
	a, b := pair(t, o, options(t))
	// Each dirty page makes the checkpoint that follows a promotion take longer.
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 100000) v")
	a.Stop(0)
	a.promote(3)
	check(b.follow(a, 3))
	b.fence()
	a.sql("DELETE FROM t WHERE v = 1")
	a.Stop(0)
	if timeline := must(a.readControl(a.ctx))["Latest checkpoint's TimeLineID"]; timeline != "2" {
		t.Fatalf("it has a checkpoint on timeline %s, so this test no longer tests anything", timeline)
	}
	history := b.promote(4)
	fork := history.ForkFrom(a.fence())
	upstream, _ := a.admittedBy(b, 4)
	check(a.Rewind(a.ctx, upstream, fork))
	a.promote(5)
	a.expect("SELECT count(*) FROM t", "100000")
}
