package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"testing"
	"time"
)

func TestMapsThatALossOfPowerHasTornAreNoDamage(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v; CREATE INDEX ON t (v); CREATE TABLE sound AS TABLE t")
	a.afterOthers("VACUUM t, sound")
	a.sql("DELETE FROM t WHERE v = 3000")
	a.checkpoint()
	table, sound := a.fileOf("t"), a.fileOf("sound")+visibilityMap
	before := must(a.root.ReadFile(sound))
	a = a.restartNode()
	for name, page := range map[string]int64{table + visibilityMap: 0, table + "_fsm": 2} {
		torn := must(a.root.ReadFile(name))[page*pageSize:][:pageSize]
		torn[pageSize-100] ^= 1
		a.overwrite(name, page, torn)
	}
	a.promote(3)
	a.expect("SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(v) FROM t WHERE v > 0", "4999")
	a.sql("INSERT INTO t SELECT generate_series(1, 500)")
	check(errors.Join(a.WriteBase(a.ctx, io.Discard), a.running.Load().log.mark(a.ctx), a.Damage()))
	if !bytes.Equal(must(a.root.ReadFile(sound)), before) {
		t.Error("a sound map has changed")
	}
}

func TestTornBucketOfAHashIndex(t *testing.T) {
	for name, imageFollows := range map[string]bool{"is replaced by its image": true, "is damage without one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, options(t))
			check(a.Init(a.ctx))
			a.promote(2)
			// The rows are all in one bucket, and the first are on its first page.
			a.sql("CREATE TABLE t (k int, v int) WITH (autovacuum_enabled = off); CREATE INDEX i ON t USING hash (v)")
			a.sql("INSERT INTO t SELECT generate_series(1, 2000), 0")
			a.checkpoint()
			file := a.fileOf("i")
			a.sql("CREATE EXTENSION pageinspect")
			bucket := must(strconv.ParseInt(a.sql(`SELECT n FROM generate_series(1, pg_relation_size('i') / 8192 - 1) n
				WHERE hash_page_type(get_raw_page('i', n)) = 'bucket' AND (page_header(get_raw_page('i', n))).lower > 24`), 10, 64))
			a.sql("DELETE FROM t WHERE k BETWEEN 1501 AND 1700")
			a.afterOthers("VACUUM (INDEX_CLEANUP on) t")
			if imageFollows {
				a.sql("DELETE FROM t WHERE k <= 200")
				a.afterOthers("VACUUM (INDEX_CLEANUP on) t")
			}
			a.sql("SELECT pg_logical_emit_message(true, '', '')")
			a = a.restartNode()
			torn := must(a.root.ReadFile(file))[bucket*pageSize:][:pageSize]
			torn[pageSize-100] ^= 1
			a.overwrite(file, bucket, torn)
			if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) == imageFollows {
				t.Fatalf("the fence gave %v", err)
			}
			if imageFollows {
				a.promote(3)
				a.expect("SET enable_seqscan = off; SELECT count(*) FROM t WHERE v = 0", "1600")
				check(errors.Join(a.Vouch(a.ctx), a.Damage()))
			}
		})
	}
}

func TestTornPageOfAFileThatACrashHasLeftBehindStopsNoCopy(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	made := func(table, end string) string {
		session := a.session()
		row := must(query(a.ctx, session, "BEGIN; CREATE TABLE "+table+" AS SELECT generate_series(1, 5000); SELECT pg_relation_filepath('"+table+"')"))
		must(query(a.ctx, session, end))
		return dataDir + "/" + row[0]
	}
	orphan, prepared := made("orphan", ""), made("prepared", "PREPARE TRANSACTION 'p'")
	a.checkpoint()
	a = a.restartNode()
	page := func(name string) []byte { return must(a.root.ReadFile(name))[3*pageSize:][:pageSize] }
	sound := page(prepared)
	for _, name := range []string{orphan, prepared} {
		a.overwrite(name, 3, append(page(name)[:pageSize/2], zeroPage[pageSize/2:]...))
	}
	a.promote(3)
	time.Sleep(time.Second) // for a look that comes too early
	a.sql("COMMIT PREPARED 'p'")
	check(poll(a.ctx, func() (bool, error) { return bytes.Equal(page(orphan), zeroPage[:]), nil }))
	if bytes.Equal(page(prepared), zeroPage[:]) {
		t.Error("a table's damage has been hidden")
	}
	a.overwrite(prepared, 3, sound)
	check(a.WriteBase(a.ctx, io.Discard))
}

// The index stands for one whose concurrent build a loss of power has ended, before its pages were logged.
func TestTornPageOfAnUnfinishedIndexIsNoDamage(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t AS SELECT ARRAY[i] v FROM generate_series(1, 5000) i; CREATE INDEX i ON t USING gin (v)")
	const mark = "UPDATE pg_index SET indisvalid = %[1]t, indisready = %[1]t WHERE indexrelid = 'i'::regclass"
	a.sql(fmt.Sprintf(mark, false))
	a.checkpoint()
	file := a.fileOf("i")
	a.overwrite(file, 3, append(must(a.root.ReadFile(file))[3*pageSize:][:pageSize/2], zeroPage[pageSize/2:]...))
	check(errors.Join(a.Vouch(a.ctx), a.Damage()))
	a.sql(fmt.Sprintf(mark, true))
	if err := a.Vouch(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("in a finished index it found %v", err)
	}
}

func TestCopyWaitsUntilTornFilesOfNoRelationAreCleared(t *testing.T) {
	for name, take := range map[string]func(a *member) error{
		"a base backup": func(a *member) error { return a.WriteBase(a.ctx, io.Discard) },
		"a member's": func(a *member) error {
			b := open(a.t, 1, options(a.t))
			upstream, _ := b.admittedBy(a, 3)
			return b.Copy(b.ctx, upstream)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, options(t))
			check(a.Init(a.ctx))
			a.promote(2)
			a.sql("BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'in doubt'")
			row := must(query(a.ctx, a.session(), "BEGIN; CREATE TABLE t AS SELECT generate_series(1, 5000); SELECT pg_relation_filepath('t')"))
			orphan := dataDir + "/" + row[0]
			a.checkpoint()
			a = a.restartNode()
			a.overwrite(orphan, 3, append(must(a.root.ReadFile(orphan))[3*pageSize:][:pageSize/2], zeroPage[pageSize/2:]...))
			a.promote(3)
			if err := errors.Join(take(a), a.Damage()); err != nil {
				t.Error(err)
			}
		})
	}
}

// The page that is added stands for one of a build that was never logged.
func TestTornFileOfNoRelationStopsNoCopyWhileDDLIsInDoubt(t *testing.T) {
	a := lonePrimary(t)
	a.sql("BEGIN; CREATE TABLE doubtful AS SELECT generate_series(1, 5000); PREPARE TRANSACTION 'in doubt'")
	row := must(query(a.ctx, a.session(), "BEGIN; CREATE TABLE t AS SELECT generate_series(1, 5000); SELECT pg_relation_filepath('t')"))
	orphan := dataDir + "/" + row[0]
	a.checkpoint()
	a = a.restartNode()
	content := must(a.root.ReadFile(orphan))
	a.overwrite(orphan, int64(len(content)/pageSize+200), append(content[:pageSize/2], zeroPage[pageSize/2:]...))
	a.promote(3)
	check(errors.Join(a.WriteBase(a.ctx, io.Discard), a.Damage()))
}
