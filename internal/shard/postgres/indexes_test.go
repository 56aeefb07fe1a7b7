package postgres

import (
	"context"
	"errors"
	"testing"
	"time"
)

// The split takes the page after the file's new end, and replay would put it over the standby's, which is in use.
func TestSplitInACutBTreeReachesNoStandby(t *testing.T) {
	const index, fill = "CREATE INDEX i ON t (v);", "INSERT INTO t SELECT generate_series(1, 20000);"
	for name, steps := range map[string]string{"built": fill + index, "grown": index + fill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := tracked(t)
			a.sql("CREATE TABLE t (v int) WITH (autovacuum_enabled = off);" + steps)
			a.checkpoint()
			a.evict()
			check(b.follow(a, 2))
			a.cut(a.fileOf("i"), 30)
			a.sql("INSERT INTO t SELECT -generate_series(1, 20000)")
			ctx, cancel := context.WithTimeout(a.ctx, time.Second)
			defer cancel()
			if a.Log().Sync(ctx) == nil {
				t.Error("the write was acknowledged")
			}
			if err := a.Damage(); !errors.Is(err, ErrDamaged) {
				t.Errorf("the primary's damage is %v", err)
			}
			b.promote(3)
			b.expect("SET enable_seqscan = off; SELECT count(*), min(v) FROM t WHERE v > 0", "20000,1")
		})
	}
}

func TestBTreeThatReusesItsPagesIsNoDamage(t *testing.T) {
	a, b := tracked(t)
	a.sql("CREATE TABLE t (v text) WITH (autovacuum_enabled = off); CREATE INDEX i ON t (v)")
	// Long keys give the tree four levels.
	const fill = "INSERT INTO t SELECT lpad(i::text, 5, '0') || (SELECT string_agg(md5(j::text), '') FROM generate_series(i, i + 30) j) FROM generate_series(1, 1500) i"
	const size = "SELECT pg_relation_size('i')"
	term, reuses := uint64(2), 0
	for round := range 8 {
		before := a.sql(size)
		if a.sql(fill + " LIMIT 700"); a.sql(size) == before {
			reuses++
		}
		a.sql(fill)
		for _, sql := range []string{"DELETE FROM t", "VACUUM t", "SELECT txid_current()", "SELECT txid_current()", "VACUUM t", "CHECKPOINT"}[:5+round%2] {
			a.sql(sql)
		}
		check(b.follow(a, term))
		check(errors.Join(a.Vouch(a.ctx), a.Damage()))
		if round%3 == 1 {
			check(a.search.tracker.Save())
			a.HandOver(0, time.Minute)
			a.fence()
			term++
			b.promote(term)
			check(b.AwaitImages(b.ctx))
			a, b = b, a
			check(b.follow(a, term))
		}
	}
	if reuses < 4 {
		t.Errorf("pages were reused only %d times, so this test no longer tests anything", reuses)
	}
}
