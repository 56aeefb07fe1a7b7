package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// These tests cover what the search for damage once passed because it could not tell, or condemned because it could not see.

func TestLostBoundsAreDamageWhereOthersHaveThem(t *testing.T) {
	for name, spoil := range map[string]func(m *member, older []byte){
		"nothing":  func(*member, []byte) {},
		"zeroed":   func(m *member, _ []byte) { m.overwrite(boundsFile, 0, zeroPage[:]) },
		"removed":  func(m *member, _ []byte) { check(m.root.Remove(boundsFile)) },
		"outdated": func(m *member, older []byte) { check(m.write(boundsFile, string(older), false)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := smallOptions(t)
			o.NeedsBounds = true
			a := primaryWith(t, o)
			check(a.search.tracker.Save())
			older := must(a.root.ReadFile(boundsFile))
			changed := must(wal.ParseLSN(a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v; SELECT pg_current_wal_insert_lsn()")))
			check(poll(a.ctx, func() (bool, error) {
				a.sql("INSERT INTO t VALUES (0); CHECKPOINT")
				return a.search.extents.Bounded() >= changed, a.search.tracker.Save()
			}))
			a = a.restartNode()
			spoil(a, older)
			if _, err := a.Fence(a.ctx); (name == "nothing") != (err == nil) || err != nil && !errors.Is(err, ErrDamaged) {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}

func TestPagesThatVacuumHasRemovedStayAway(t *testing.T) {
	for _, kept := range []int{0, 1000} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(kept, " rows, restart ", restarts), func(t *testing.T) {
				t.Parallel()
				a := primaryWith(t, smallOptions(t))
				a.sql("CREATE TABLE t AS SELECT generate_series(1, 5000) v")
				a.checkpoint()
				file := a.fileOf("t")
				older := must(a.root.ReadFile(file))
				a.sql(fmt.Sprint("DELETE FROM t WHERE v > ", kept))
				a.afterOthers("VACUUM t")
				a.checkpoint()
				left := must(a.root.Stat(file)).Size()
				if check(a.search.tracker.Save()); restarts {
					a = a.restartNode()
					a.promote(3)
					check(errors.Join(a.CheckUp(a.ctx), a.Vouch(a.ctx)))
				}
				session := a.session()
				a.overwrite(file, left/pageSize, older[left:])
				if row, err := query(a.ctx, session, "SELECT count(*) FROM t"); err == nil || !a.Condemned() {
					t.Errorf("it answered %q, %v", row, err)
				}
			})
		}
	}
}

func TestLostWriteOfASequenceRepeatsNoValue(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restarts), func(t *testing.T) {
			t.Parallel()
			a := primaryWith(t, smallOptions(t))
			a.sql("CREATE SEQUENCE s; CREATE TABLE filler (pad text) WITH (fillfactor = 10)")
			file := a.fileOf("s")
			draw := func(values int) []byte {
				a.sql(fmt.Sprintf("SELECT nextval('s') FROM generate_series(1, %d); INSERT INTO filler SELECT repeat('x', 500) FROM generate_series(1, 3000)", values))
				return must(a.root.ReadFile(file))
			}
			a.checkpoint()
			older := draw(1)
			if newer := draw(20); bytes.Equal(older, newer) || !bytes.Equal(older[:8], newer[:8]) {
				t.Fatal("the page has not changed within one position, so this test no longer tests anything")
			}
			check(poll(a.ctx, func() (bool, error) {
				return a.search.tracker.JudgeRead(strings.TrimPrefix(file, dataDir+"/"), 0, pageSize, older) != nil, nil
			}))
			if restarts {
				a.checkpoint()
				check(a.search.tracker.Save())
				a = a.restartNode()
				a.promote(3)
				check(a.Vouch(a.ctx))
			}
			session := a.session()
			a.overwrite(file, 0, older)
			if row, err := query(a.ctx, session, "SELECT nextval('s')"); err == nil || !a.Condemned() {
				t.Errorf("it answered %q, %v", row, err)
			}
		})
	}
}

func TestDoubtfulPageWaitsForAnAnswer(t *testing.T) {
	a, file := primaryWith(t, smallOptions(t)), commitDir+"/0000"
	a.checkpoint()
	older := must(a.root.ReadFile(dataDir + "/" + file))[:pageSize]
	a.sql("CREATE TABLE t ()")
	a.search.asking <- struct{}{} // as while a login hangs
	if err := a.search.tracker.JudgeRead(file, 0, pageSize, older); err == nil {
		t.Error("a page without the last commit has passed")
	}
	<-a.search.asking
	if err := a.search.tracker.JudgeRead(file, 0, pageSize, older); err == nil || !strings.Contains(err.Error(), "lacks an entry") {
		t.Errorf("with an answer it gave %v", err)
	}
}

func TestSearchOfTheWALFindsARecordOfManySegments(t *testing.T) {
	a := lonePrimary(t)
	since := must(wal.ParseLSN(a.sql("SELECT pg_create_physical_replication_slot('keep', true); SELECT pg_current_wal_insert_lsn()")))
	a.sql(fmt.Sprintf("SELECT pg_logical_emit_message(true, 'long', repeat('x', %d)); CHECKPOINT", 3*wal.SegmentSize))
	found := false
	must(a.searchWAL(a.ctx, since, []string{"--rmgr=LogicalMessage"}, func(records string) bool {
		found = strings.Contains(records, `prefix "long"`)
		return found
	}))
	if !found {
		t.Error("the record was not shown")
	}
}
