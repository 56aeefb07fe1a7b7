package postgres

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/guard"
	"github.com/sluicedb/sluice/internal/wal"
)

// These tests show that the bounds stop PostgreSQL's own reads. The scrub may find the same damage, but stops no statement here.

func smallOptions(t *testing.T, settings ...string) Options {
	o := options(t)
	o.SharedBuffers, o.MaxWALMB, o.Settings = "1MB", 512, append(settings, "autovacuum=off")
	return o
}

// compression is the one that the manual suggests, if PostgreSQL was built with it.
func compression(t *testing.T) string {
	if bytes.Contains(must(os.ReadFile(filepath.Join(options(t).Install.Bin, "postgres"))), []byte("LZ4_compress")) {
		return "wal_compression=lz4"
	}
	return "wal_compression=pglz"
}

func primaryWith(t *testing.T, o Options) *member {
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	a.needGuard()
	return a
}

func (m *member) needGuard() {
	if state, reason := m.Guard(); state != GuardOn {
		m.t.Skip("needs the page guard: ", reason)
	}
}

// expectStopped takes the outcome of something that has to read a damaged file.
func (m *member) expectStopped(file string, answer []string, err error) {
	m.t.Helper()
	if err == nil {
		m.t.Fatalf("PostgreSQL has used %s, and answered %q", file, answer)
	}
	failure := m.latest.Load().guardFailure.Load()
	if failure == nil || !errors.As(*failure, new(guard.Damage)) || !strings.Contains((*failure).Error(), strings.TrimPrefix(file, dataDir+"/")) {
		m.t.Fatalf("the guard has not blamed %s: %v", file, err)
	}
}

// putBackOnePage undoes the changes to the first page of a file that has any.
func (m *member) putBackOnePage(file string, older []byte) {
	now := must(m.root.ReadFile(file))
	for page := range len(older) / pageSize {
		if was := older[page*pageSize:][:pageSize]; !bytes.Equal(was, now[page*pageSize:][:pageSize]) {
			m.overwrite(file, int64(page), was)
			return
		}
	}
	m.t.Fatalf("%s has not changed, so this test no longer tests anything", file)
}

// No checkpoint follows the change, and nobody asks for its WAL. So only the read itself can make the tracker take it.
func TestOneLostWriteStopsTheNextRead(t *testing.T) {
	const grow = "INSERT INTO t SELECT generate_series(1, 600)"
	for name, c := range map[string]struct{ index, fork, prepare, change string }{
		"a table":                  {change: "DELETE FROM t WHERE v = 5"},
		"a table's flag":           {change: "VACUUM t", prepare: "SELECT count(*) FROM t"},
		"a visibility map":         {fork: "vm", prepare: "VACUUM t", change: "DELETE FROM t WHERE v = 5"},
		"a map's bit for frozen":   {fork: "vm", prepare: "VACUUM FREEZE t", change: "SELECT FROM t WHERE v = 5 FOR UPDATE"},
		"a B-tree":                 {index: "btree (v)", change: grow},
		"a hash index":             {index: "hash (v)", change: grow},
		"a GIN index":              {index: "gin ((ARRAY[v])) WITH (fastupdate = off)", change: grow},
		"a GiST index":             {index: "gist (point(v, v))", change: grow},
		"an SP-GiST index":         {index: "spgist (point(v, v))", change: grow},
		"a BRIN index":             {index: "brin (v)", change: "INSERT INTO t VALUES (-1)"},
		"an index of an extension": {index: "bloom (v)", change: grow},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := primaryWith(t, smallOptions(t, compression(t)))
			a.sql("CREATE EXTENSION bloom; CREATE EXTENSION pg_prewarm; CREATE TABLE t (v int); INSERT INTO t SELECT generate_series(1, 3000)")
			relation, fork, suffix := "t", "main", ""
			if c.index != "" {
				relation = "i"
				a.sql("CREATE INDEX i ON t USING " + c.index)
			} else if c.prepare != "" {
				a.afterOthers(c.prepare)
			}
			if c.fork != "" {
				fork, suffix = c.fork, "_"+c.fork
			}
			a.checkpoint()
			file := a.fileOf(relation) + suffix
			older := must(a.root.ReadFile(file))
			a.afterOthers(c.change)
			a.evict()
			read := fmt.Sprintf("SELECT pg_prewarm('%s', 'buffer', '%s')", relation, fork)
			if strings.HasPrefix(c.index, "spgist") { // whose first page has only hints
				copy(older[:pageSize], must(a.root.ReadFile(file)))
			}
			a.putBackOnePage(file, older)
			row, err := query(a.ctx, a.session(), read)
			a.expectStopped(file, row, err)
		})
	}
}

// The tracker is asked again and again, so that its own pulse cannot have come first each time.
func TestPrimaryKnowsAWriteAsSoonAsItIsFlushed(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	session := a.session()
	for i := range 10 {
		file := must(query(a.ctx, session, fmt.Sprintf("CREATE TABLE t%d AS SELECT 1; SELECT pg_relation_filepath('t%[1]d')", i)))[0]
		if a.search.tracker.JudgeRead(file, 0, pageSize, zeroPage[:]) == nil {
			t.Fatal("zeros passed for a page with a row")
		}
	}
}

// The insert reads no page and asks for no length, so the guard learns nothing from it.
func TestQuickCheckKnowsAWriteAsSoonAsItIsFlushed(t *testing.T) {
	a := primaryWith(t, options(t))
	file, session := a.sql("CREATE TABLE t AS SELECT 1; SELECT pg_relation_filepath('t')"), a.session()
	quick := a.search.tracker.Quick()
	for range 10 {
		must(query(a.ctx, session, "CHECKPOINT"))
		page := must(a.root.ReadFile(dataDir + "/" + file))
		check(poll(a.ctx, func() (bool, error) { return quick.JudgeRead(file, 0, pageSize, page) == nil, nil }))
		must(query(a.ctx, session, "INSERT INTO t VALUES (2);"+flushLog))
		if quick.JudgeRead(file, 0, pageSize, page) == nil {
			t.Fatal("an outdated page passed")
		}
	}
}

// Its pages were logged before they were written, and nobody has measured it since the commit.
func TestNewIndexMustKeepItsLength(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	file := a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v; CREATE INDEX i ON t (v); SELECT pg_relation_filepath('i')")
	size := must(a.root.Stat(dataDir + "/" + file)).Size()
	if a.search.tracker.JudgeLength(file, func() (int64, error) { return size - pageSize, nil }) == nil {
		t.Error("it may lose its last page")
	}
}

// Replay would give the outdated page a new position, after which nothing could tell.
func TestStandbyReplaysNothingOntoAnOutdatedPage(t *testing.T) {
	a, b := pair(t, smallOptions(t), smallOptions(t))
	b.needGuard()
	const flood = "INSERT INTO flood SELECT repeat('x', 1000) FROM generate_series(1, 8000)"
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 100) v; CREATE TABLE flood (v text);" + flood)
	check(b.follow(a, 2))
	file := a.fileOf("t")
	older := must(b.root.ReadFile(file))
	a.sql("DELETE FROM t WHERE v = 1;" + flood)
	check(b.follow(a, 2))
	b.putBackOnePage(file, older)
	a.sql("DELETE FROM t WHERE v = 2")
	b.expectStopped(file, nil, b.follow(a, 2))
}

func TestClusterWithoutChecksumsIsGuarded(t *testing.T) {
	for name, spoil := range map[string]func(m *member, file string, older []byte){
		"zeros":            func(m *member, file string, _ []byte) { m.overwrite(file, 3, zeroPage[:]) },
		"an outdated page": (*member).putBackOnePage,
		"a zeroed sector": func(m *member, file string, older []byte) {
			m.overwrite(file, 3, append(older[3*pageSize:][:pageSize/2], zeroPage[pageSize/2:]...))
		},
		"a cut": func(m *member, file string, _ []byte) { m.cut(file, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, smallOptions(t))
			check(a.Init(a.ctx))
			must(a.run(a.ctx, "pg_checksums", "--disable", inherited+dataDir))
			a.promote(2)
			a.needGuard()
			a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
			a.checkpoint()
			file := a.fileOf("t")
			older := must(a.root.ReadFile(file))
			a.sql("DELETE FROM t WHERE v = 5")
			a.evict()
			spoil(a, file, older)
			row, err := query(a.ctx, a.session(), "SELECT count(*) FROM t")
			a.expectStopped(file, row, err)
		})
	}
}

// Each file keeps its length and its first page, which are all that its measurement looks at.
func TestLostEntriesOfALogStopTheNextRead(t *testing.T) {
	// Each row is locked, and then updated in a subtransaction, which takes two multixacts of two members.
	const update = `DO $$DECLARE place tid; BEGIN FOR place IN SELECT ctid FROM t WHERE v BETWEEN %d AND %d FOR KEY SHARE LOOP
		BEGIN UPDATE t SET v = -v WHERE ctid = place; EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$`
	for _, log := range []string{commitDir + "/0000", offsetsDir + "/0001", membersDir + "/0002"} {
		for name, spoil := range map[string]func(m *member, file string, older []byte){
			"nothing":          nil,
			"a zeroed sector":  func(m *member, file string, _ []byte) { m.overwrite(file, 1, zeroPage[:512]) },
			"an outdated page": (*member).putBackOnePage,
		} {
			t.Run(name+" in "+log, func(t *testing.T) {
				t.Parallel()
				o := smallOptions(t)
				o.SharedBuffers = "16MB"
				a, file := primaryWith(t, o), dataDir+"/"+log
				a.sql("CREATE TABLE t AS SELECT generate_series(1, 36000) v")
				a.sql(fmt.Sprintf(update, 1, 35990))
				a.checkpoint()
				older := must(a.root.ReadFile(file))
				a.sql(fmt.Sprintf(update, 35991, 36000))
				a.checkpoint()
				if a = a.restartNode(); spoil != nil {
					spoil(a, file, older)
				}
				var row []string
				at, err := a.Fence(a.ctx)
				if err == nil {
					_, err = a.Promote(a.ctx, at, 3)
				}
				if err == nil {
					row, err = query(a.ctx, a.session(), "SELECT count(*), max(v) FROM t")
				}
				if spoil == nil && (err != nil || strings.Join(row, ",") != "36000,-1") || spoil != nil && (err == nil || !a.Condemned()) {
					t.Errorf("it answered %q, %v", row, err)
				}
			})
		}
	}
}

// A snapshot that was taken beside many subtransactions asks for each one's parent. Without that it takes it for an ended transaction.
func TestLostParentsOfSubtransactionsStopTheNextRead(t *testing.T) {
	o := smallOptions(t)
	o.SharedBuffers = "16MB"
	a, file := primaryWith(t, o), dataDir+"/pg_subtrans/0000"
	a.sql("CREATE TABLE t (v int)")
	writer, reader := a.session(), a.session()
	must(query(a.ctx, writer, "BEGIN; DO $$BEGIN FOR i IN 1..100000 LOOP BEGIN INSERT INTO t VALUES (i); EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$"))
	a.sql("SELECT txid_current()")
	must(query(a.ctx, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"))
	must(query(a.ctx, writer, "COMMIT"))
	if count := must(query(a.ctx, reader, "SELECT count(*) FROM t"))[0]; count != "0" {
		t.Fatalf("the snapshot shows %s rows", count)
	}
	a.overwrite(file, 3, zeroPage[:])
	row, err := query(a.ctx, reader, "SELECT count(*) FROM t")
	a.expectStopped(file, row, err)
}

// The types are those that release 0.3.0 stored.
func TestNotesOfTheLastReleaseStillCount(t *testing.T) {
	type sight struct {
		Written uint64
		Newest  wal.LSN
		Witness int
	}
	type chunkWrites struct {
		Settled               sight
		Filled, Fresh, Linked uint64
		Changed               *[64]wal.LSN
		Exact                 uint64
	}
	type relationWrites struct{ Chunks []chunkWrites }
	var notes struct {
		Writes struct {
			Relations  map[wal.Relation]*relationWrites
			Redo       wal.LSN
			Unfinished struct{ Now, AtCheckpoint map[uint32]uint64 }
		}
		At wal.Position
	}
	for name, spoil := range map[string]func(m *member, file string, older []byte){
		"nothing":          func(*member, string, []byte) {},
		"zeros":            func(m *member, file string, _ []byte) { m.overwrite(file, 3, zeroPage[:]) },
		"an outdated page": (*member).putBackOnePage,
	} {
		a := primaryWith(t, smallOptions(t))
		a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
		a.checkpoint()
		file := a.fileOf("t")
		older, deleted := must(a.root.ReadFile(file)), must(wal.ParseLSN(a.sql("SELECT pg_current_wal_insert_lsn()")))
		a.sql("DELETE FROM t WHERE v = 1")
		a.checkpoint()
		parsed, _ := bounds.ParseFile(strings.TrimPrefix(file, dataDir+"/"))
		chunk := chunkWrites{Settled: sight{Written: 1<<14 - 1}, Changed: &[64]wal.LSN{deleted + 1}, Exact: 1}
		notes.Writes.Relations, notes.Writes.Redo = map[wal.Relation]*relationWrites{parsed.Relation(): {[]chunkWrites{chunk}}}, must(a.redo())
		notes.At = wal.Position{System: a.search.system, Timeline: 2, LSN: notes.Writes.Redo}
		check(a.search.tracker.Save())
		check(a.saveSealed(a.running.Load(), dataDir+"/sluice_writes", notes))
		a = a.restartNode()
		check(a.root.Remove(boundsFile))
		spoil(a, file, older)
		_, err := a.Fence(a.ctx)
		if err = cmp.Or(err, a.Vouch(a.ctx)); (name == "nothing") != (err == nil) || err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// The page has left the buffers, and no checkpoint follows its commits.
func TestLatestCommitsMustBeThereAtTheNextRead(t *testing.T) {
	for name, spoiled := range map[string]bool{"a commit reads its own page": false, "zeros": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, file := primaryWith(t, smallOptions(t)), dataDir+"/"+commitDir+"/0000"
			a.sql("CREATE TABLE t (v int); CREATE UNLOGGED TABLE u (v int)")
			// Each row takes an id. The log has 4 buffers, or 16 from PostgreSQL 17 on.
			const burn = `DO $$BEGIN FOR i IN 1..%d * 32768 LOOP BEGIN INSERT INTO u VALUES (1); EXCEPTION WHEN others THEN RAISE; END;
				IF i %% 50 = 0 THEN COMMIT; END IF; END LOOP; END$$`
			a.sql(fmt.Sprintf(burn, 1))
			open := a.session()
			must(query(a.ctx, open, "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)"))
			a.sql("INSERT INTO t VALUES (2)")
			a.sql(fmt.Sprintf(burn, map[bool]int{false: 5, true: 17}[a.Install.Version >= 17]))
			if spoiled {
				a.overwrite(file, 1, zeroPage[:])
			}
			row, err := query(a.ctx, open, "COMMIT; SELECT count(*) FROM t")
			if spoiled {
				a.expectStopped(file, row, err)
			} else if err != nil || row[0] != "2" {
				t.Errorf("it answered %q, %v", row, err)
			}
		})
	}
}

// A reader would take the subtransaction for crashed, and mark its rows as dead for good.
func TestLostParentOfAnOpenSubtransactionStopsTheNextRead(t *testing.T) {
	const insert = "DO $$BEGIN FOR i IN 1..%d LOOP BEGIN INSERT INTO %s VALUES (i); EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$"
	for name, c := range map[string]struct {
		children int
		spoiled  bool
	}{"a sound log": {3, false}, "so few that no record lists them": {3, true}, "many": {640, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := smallOptions(t)
			o.SharedBuffers = "16MB"
			a, file := primaryWith(t, o), dataDir+"/pg_subtrans/0000"
			a.sql("CREATE TABLE t (v int); CREATE TABLE other (v int)")
			writer, undone := a.session(), a.session()
			must(query(a.ctx, writer, "BEGIN; INSERT INTO t VALUES (0);"+fmt.Sprintf(insert, c.children, "t")))
			must(query(a.ctx, undone, "BEGIN; INSERT INTO t VALUES (0)"))
			a.sql("BEGIN; INSERT INTO t VALUES (0); PREPARE TRANSACTION 'p'")
			must(query(a.ctx, a.session(), "BEGIN;"+fmt.Sprintf(insert, 80000, "other")))
			if a.sql(flushLog); c.spoiled {
				a.overwrite(file, 0, zeroPage[:])
			}
			row, err := query(a.ctx, undone, "ROLLBACK; SELECT count(*) FROM t")
			if c.spoiled {
				a.expectStopped(file, row, err)
			} else if err != nil || must(query(a.ctx, writer, "COMMIT; SELECT count(*) FROM t"))[0] != "4" {
				t.Errorf("rows are lost, or the read gave %v", err)
			}
		})
	}
}

func TestStoredCodeCannotCatchABadChecksum(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
	a.evict()
	file := a.fileOf("t")
	page := must(a.root.ReadFile(file))[:pageSize]
	page[5000] ^= 1
	a.overwrite(file, 0, page)
	row, err := query(a.ctx, a.session(), "DO $$BEGIN PERFORM count(*) FROM t; EXCEPTION WHEN others THEN END$$")
	a.expectStopped(file, row, err)
}

// The table's page changes again after the checkpoint, so its own bound does not outlast the crash.
func TestClearedBitsOfAMapOutlastARestart(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
	a.afterOthers("VACUUM t")
	a.checkpoint()
	file := a.fileOf("t") + visibilityMap
	older := must(a.root.ReadFile(file))
	a.sql("DELETE FROM t WHERE v = 1")
	a.checkpoint()
	a.sql("DELETE FROM t WHERE v = 2")
	check(a.search.tracker.Save())
	a = a.restartNode()
	a.overwrite(file, 0, older)
	a.promote(3)
	row, err := query(a.ctx, a.session(), "VACUUM t")
	a.expectStopped(file, row, err)
}

func TestFlippedBitInALogStopsTheNextRead(t *testing.T) {
	for _, log := range []string{commitDir, offsetsDir, membersDir} {
		t.Run(log, func(t *testing.T) {
			t.Parallel()
			a, file := primaryWith(t, smallOptions(t)), dataDir+"/"+log+"/0000"
			a.sql("CREATE TABLE t AS SELECT 1 v")
			a.sql("BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; UPDATE t SET v = 2; COMMIT")
			crashed := must(strconv.Atoi(must(query(a.ctx, a.session(), "BEGIN; INSERT INTO t VALUES (3) RETURNING xmin"))[0]))
			a.sql(flushLog)
			a.promote(3)
			check(a.CheckUp(a.ctx))
			a.checkpoint()
			a.checkpoint() // since saving the first's measurement commits
			check(errors.Join(a.Vouch(a.ctx), a.search.tracker.Save()))
			a = a.restartNode()
			content := must(a.root.ReadFile(file))
			bit := map[string]int{commitDir: crashed * 2, offsetsDir: 4*8 + 1, membersDir: 2*8 + 2}[log]
			content[bit/8] ^= 1 << (bit % 8)
			a.overwrite(file, 0, content)
			at, err := a.Fence(a.ctx)
			if err == nil {
				_, err = a.Promote(a.ctx, at, 4) // which reads each log's last page
			}
			if err == nil || !a.Condemned() {
				t.Errorf("it has started, with %v", err)
			}
		})
	}
}

func TestFlippedBitInARecentMultiXactIsFound(t *testing.T) {
	a := primaryWith(t, smallOptions(t))
	a.sql("CREATE TABLE t AS SELECT 1 v")
	a.sql("BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; UPDATE t SET v = 2; COMMIT")
	a.sql("CHECKPOINT") // which writes the pages; the scrub waits for one more
	a.expectFlipsFound()
	// Replay makes another entry on the same pages.
	a.sql("BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; UPDATE t SET v = 3; COMMIT")
	check(a.search.tracker.Save())
	a = a.restartNode()
	_, err := a.start(a.ctx, nil)
	check(err)
	a.expectFlipsFound()
}

func (m *member) expectFlipsFound() {
	m.t.Helper()
	for log, bit := range map[string]int{offsetsDir: 4*8 + 1, membersDir: 2*8 + 2} {
		content := must(m.root.ReadFile(dataDir + "/" + log + "/0000"))[:pageSize]
		check(m.search.tracker.JudgeRead(log+"/0000", 0, pageSize, content))
		content[bit/8] ^= 1 << (bit % 8)
		if err := m.search.tracker.JudgeRead(log+"/0000", 0, pageSize, content); err == nil || !strings.Contains(err.Error(), "wrong entry") {
			m.t.Errorf("a read of %s gave %v", log, err)
		}
	}
}

// A backend remembers a map's length, and would fail for as long as it lasts.
func TestMapThatIsCutUnderABackendIsDamage(t *testing.T) {
	for _, fork := range []string{"_fsm", visibilityMap} {
		a := primaryWith(t, smallOptions(t))
		a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
		a.afterOthers("VACUUM t")
		const write = "INSERT INTO t SELECT generate_series(-300, -1); DELETE FROM t WHERE v = "
		session := a.session()
		must(query(a.ctx, session, write+"1"))
		a.evict()
		a.cut(a.fileOf("t")+fork, 0)
		_, err := query(a.ctx, session, write+"2000")
		if e, _ := errors.AsType[*pgconn.PgError](err); e == nil || !IsDamage(e.Code, e.File, e.Message) {
			t.Errorf("%s gave %v", fork, err)
		}
	}
}
