package postgres

import (
	"testing"
	"time"
)

func TestAPrimaryThatHandsOverNeedsNoRewind(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
	a.sql("CREATE TABLE t AS SELECT 'nobody waited for this' v")
	// Its log ends amid the records of writers, which no commit has flushed.
	for range 3 {
		writer := a.session()
		must(query(a.ctx, writer, "BEGIN; INSERT INTO t SELECT repeat(n::text, 50) FROM generate_series(1, 5000) n"))
		writer.Exec(a.ctx, "INSERT INTO t SELECT generate_series(1, 10000000)::text")
	}
	a.HandOver(0, time.Minute)
	history := b.promote(3)
	b.expect("SELECT string_agg(v, '') FROM t", "nobody waited for this")
	if at := a.fence(); !history.Contains(at) {
		t.Errorf("the old primary is at %v, off %+v", at, history)
	}
	check(a.follow(b, 3))
	a.expect("SELECT string_agg(v, '') FROM t", "nobody waited for this")
}

// A term's end stops PostgreSQL at any step of its beginning.
func TestStepsOfATermFailOnceItsServerHasStopped(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	at := a.fence()
	a.Stop(0)
	if _, err := a.Promote(a.ctx, at, 2); err == nil {
		t.Error("a stopped server was promoted")
	}
	ctx, cancel := a.Watch(a.ctx)
	defer cancel(nil)
	if a.AwaitImages(ctx) == nil {
		t.Error("a stopped server began a checkpoint")
	}
	a.Snapshots()
	a.promote(3)
}
