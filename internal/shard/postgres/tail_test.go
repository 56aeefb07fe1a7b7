package postgres

import (
	"bytes"
	"errors"
	"testing"
)

func TestStandbyDiscardsWhatLiesBehindADamagedRecord(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("CREATE TABLE t (v text); INSERT INTO t VALUES (repeat('needle', 2))")
	a.sql("INSERT INTO t VALUES (repeat('behind', 2))")
	check(b.follow(a, 2))
	segment := segmentFile(2, b.fence().LSN)
	b.Stop(0)
	content := must(b.root.ReadFile(segment))
	content[bytes.Index(content, []byte("needle"))]++
	check(b.write(segment, string(content), false))

	short := b.fence()
	if err := b.follow(a, 2); !errors.Is(err, errGoesOn) || bytes.Contains(must(b.root.ReadFile(segment)), []byte("behind")) {
		t.Fatalf("following gave %v", err)
	}
	if at := b.fence(); at != short {
		t.Fatalf("it stood at %v, and stands at %v", short, at)
	}
	check(b.follow(a, 2))
	b.expect("SELECT count(*) FROM t", "2")
}

func TestStandbyKeepsItsWALBeforeItStreams(t *testing.T) {
	a, b := pair(t, options(t), unguarded(t))
	p := b.running.Load()
	must(p.log.await(b.ctx, func(state progress) bool { return state.readable }))
	// The tracker stands still, as in a node that is stalled.
	defer b.stallTracker()()
	b.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	check(b.follow(a, 2))
	b.expect("SELECT count(restart_lsn) FROM pg_replication_slots", "1")
}

func TestPrimaryKeepsItsWALBeforeItWrites(t *testing.T) {
	a := open(t, 0, unguarded(t))
	check(a.Init(a.ctx))
	at := a.fence()
	check(poll(a.ctx, func() (bool, error) {
		return a.sql("SELECT count(*) FROM pg_replication_slots WHERE NOT active") == "1", nil
	}))
	a.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	must(a.Promote(a.ctx, at, 2))
	a.expect("SELECT count(restart_lsn) FROM pg_replication_slots", "1")
}
