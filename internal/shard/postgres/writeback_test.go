package postgres

import (
	"fmt"
	"testing"
)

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
