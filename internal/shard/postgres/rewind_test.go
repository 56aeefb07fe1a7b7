package postgres

import (
	"os"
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
