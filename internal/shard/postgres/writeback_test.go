package postgres

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEvictedPagesAreWrittenWithoutACheckpoint(t *testing.T) {
	o := options(t)
	o.SharedBuffers, o.MaxWALMB = "1MB", 1024
	m := open(t, 0, o)
	check(m.Init(m.ctx))
	m.promote(2)
	m.sql("CREATE TABLE wide WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT n, repeat('x', 500) FROM generate_series(1, 1000) n")
	file := must(m.root.Open(dataDir + "/" + m.sql("SELECT pg_relation_filepath('wide')")))
	defer file.Close()
	check(m.Checkpoint(m.ctx))
	var pages unix.Cachestat_t
	look := func() error { return unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0) }
	if err := look(); err != nil {
		t.Skip("the kernel does not count a file's dirty pages:", err)
	}
	m.sql("UPDATE wide SET n = -n") // in place, so that the file does not grow
	check(poll(m.ctx, func() (bool, error) {
		m.sql("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1 << 20))") // after which the file is listed
		err := look()
		return pages.Dirty == 0, err
	}))
}

func TestALargeCheckpointIsHurriedOnlyOnceTheMemberIsCalm(t *testing.T) {
	o := options(t)
	o.MaxWALMB = 1024 // so that PostgreSQL starts none by itself
	m := open(t, 0, o)
	check(m.Init(m.ctx))
	m.promote(2)
	for _, c := range []struct {
		name string
		// The member is busy for busyLooks, and a checkpoint ends by itself during look endsAt, unless that is zero.
		megabytes, busyLooks, endsAt, wantLooks int
	}{
		{"a small one", 1, 9, 0, 0},
		{"a peak that passes", 1 + lightCheckpoint>>20, 2, 0, 3},
		{"a peak that lasts", 1 + lightCheckpoint>>20, 9, 2, 2},
	} {
		check(m.Checkpoint(m.ctx))
		redo := must(m.data().Redo())
		m.sql(fmt.Sprintf("CREATE TEMP TABLE t AS SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1 << 20)) FROM generate_series(1, %d)", c.megabytes))
		check(poll(m.ctx, func() (bool, error) { return int(m.latest.Load().tracker.Position())-int(redo) >= c.megabytes<<20, nil }))
		looks := 0
		check(m.checkpointAfter(m.ctx, func() bool {
			if must(m.data().Redo()) != redo {
				t.Errorf("%s: it was hurried while the member was busy", c.name)
			}
			if looks++; looks == c.endsAt {
				check(m.Checkpoint(m.ctx))
				redo = must(m.data().Redo())
			}
			return looks <= c.busyLooks
		}))
		if hurried := must(m.data().Redo()) != redo; looks != c.wantLooks || hurried != (c.endsAt == 0) {
			t.Errorf("%s: %d looks, and hurried is %v", c.name, looks, hurried)
		}
	}
}
