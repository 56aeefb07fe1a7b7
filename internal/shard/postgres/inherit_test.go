package postgres

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// unpacked returns a base backup of the primary of term 2 with its WAL, and where that ends.
func (m *member) unpacked() (*member, wal.LSN) {
	var base bytes.Buffer
	check(m.WriteBase(m.ctx, &base))
	end := must(wal.ParseLSN(m.sql("SELECT pg_logical_emit_message(true, '', '')")))
	o := options(m.t)
	o.Replicated = false
	restored := open(m.t, 0, o)
	check(restored.BeginWAL(must(m.search.History())))
	check(restored.Unpack(tar.NewReader(&base), func(int64) error { return nil }))
	for at := must(restored.redo()) / wal.SegmentSize * wal.SegmentSize; at < end; at += wal.SegmentSize {
		check(restored.AddWAL(wal.SegmentName(2, at), must(m.root.ReadFile(segmentFile(2, at)))[:min(end-at, wal.SegmentSize)]))
	}
	return restored, end
}

// revive replays an unpacked base backup, and promotes it.
func (m *member) revive(end wal.LSN) error {
	at, err := m.ReplayAll(m.ctx)
	if err != nil {
		return err
	}
	if at.LSN != end {
		m.t.Fatalf("replay ended at %s, and not at %s", at, end)
	}
	ctx, cancel := m.Watch(m.ctx)
	defer cancel(nil)
	_, err = m.Promote(ctx, at, at.Timeline+1)
	return err
}

func TestRestoredMemberKnowsWhichPagesItsSourceHad(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 5000) v")
	b, end := a.unpacked()
	b.overwrite(a.fileOf("t"), 3, zeroPage[:])
	err := b.revive(end)
	if err = cmp.Or(err, b.Vouch(b.ctx)); err == nil || !errors.Is(b.Damage(), ErrDamaged) {
		t.Errorf("it found %v", err)
	}
}

func TestBoundsFromAfterARestoresPointAreNoDamage(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	a.sql(everyKindOfRelation)
	a.sql(everyKindOfWrite[0])
	b, end := a.unpacked()
	for _, sql := range everyKindOfWrite {
		a.sql(sql)
	}
	a.readAll()
	check(a.search.tracker.Save())
	check(b.write(dataDir+"/"+damage.SourceFile, string(must(a.root.ReadFile(boundsFile))), false))
	check(b.revive(end))
	b.readAll()
	b.Stop(cleanStop)
	b = b.restartNode()
	b.promote(4)
	b.expect("SELECT count(*) FROM bare", "2000")
	for _, sql := range everyKindOfWrite {
		b.sql(sql)
	}
	b.readAll()
}

func TestStandbyWithAGapInItsWALTakesItsPrimarysBounds(t *testing.T) {
	for name, isZeroed := range map[string]bool{"sound": false, "zeroed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, smallOptions(t), options(t))
			a.sql(everyKindOfRelation + "; CREATE TABLE cold AS SELECT generate_series(1, 5000) v")
			check(cmp.Or(b.follow(a, 2), b.search.tracker.Save()))
			older, needed := must(b.root.ReadFile(boundsFile)), segmentFile(2, b.search.tracker.Position())
			for _, sql := range everyKindOfWrite {
				a.sql(sql)
			}
			check(poll(b.ctx, func() (bool, error) {
				a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal(); CHECKPOINT")
				check(b.follow(a, 2))
				b.sql("CHECKPOINT")
				return !b.exists(needed), nil
			}))
			b = b.restartNode()
			if check(b.write(boundsFile, string(older), false)); isZeroed {
				b.overwrite(a.fileOf("cold"), 3, zeroPage[:])
			}
			b.fence()
			check(b.search.tracker.Save())
			b = b.restartNode()
			b.fence()
			if check(b.follow(a, 2)); !b.LacksBounds() {
				t.Fatal("it has learned its bounds from its own disk")
			}
			a.readAll()
			check(b.InheritBounds(b.ctx, Upstream{a.Listen, Slot{Member: b.index, Term: 2, Incarnation: 1}}))
			if err := b.Vouch(b.ctx); errors.Is(err, ErrDamaged) != isZeroed || b.LacksBounds() {
				t.Errorf("it found %v", err)
			}
		})
	}
}
