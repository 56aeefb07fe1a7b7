package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/ports"
)

// tracked returns a primary whose buffers hold little, and its standby.
func tracked(t *testing.T) (a, b *member) {
	o := options(t)
	o.SharedBuffers, o.MaxWALMB = "1MB", 512
	a, b = pair(t, o, options(t))
	check(b.follow(a, 2))
	return a, b
}

// evict pushes all other pages out of the buffers. A scan would keep to a few of them.
func (m *member) evict() {
	m.sql("CREATE TEMP TABLE one (); CREATE UNLOGGED TABLE IF NOT EXISTS filler (v text)")
	m.sql("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 8000)")
}

func (m *member) awaitTracked() {
	redo := must(m.redo())
	check(poll(m.ctx, func() (bool, error) {
		var saved savedWrites
		text, _ := m.root.ReadFile(writesFile)
		return unseal(text, &saved) && saved.Writes.Redo == redo, nil
	}))
}

func TestWriteOnALostPageReachesNoStandby(t *testing.T) {
	const pages, rows = 10, 2260
	zeroFrom := func(page int64) func(*member, string, []byte) {
		return func(m *member, file string, _ []byte) { m.overwrite(file, page, make([]byte, (pages-page)*pageSize)) }
	}
	for name, c := range map[string]struct {
		spoil  func(m *member, file string, older []byte)
		writes []string
	}{
		"an insert into a zeroed page":  {zeroFrom(pages - 1), []string{"INSERT INTO t VALUES (0)"}},
		"an insert into a cut file":     {func(m *member, file string, _ []byte) { m.cut(file, 2) }, []string{"INSERT INTO t VALUES (0)"}},
		"vacuum cuts off zeroed pages":  {zeroFrom(2), []string{"VACUUM t"}},
		"an update of an outdated page": {func(m *member, file string, older []byte) { m.overwrite(file, 0, older) }, []string{"DELETE FROM t WHERE v = 5"}},
	} {
		for _, crash := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", crash ", crash), func(t *testing.T) {
				t.Parallel()
				a, b := tracked(t)
				a.sql(fmt.Sprintf("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, %d) v", rows))
				a.checkpoint()
				file := a.fileOf("t")
				older := must(a.root.ReadFile(file))[:pageSize]
				a.sql("DELETE FROM t WHERE v = 1")
				a.evict()
				check(b.follow(a, 2))
				tracker := a.running.Load().tracker
				if crash {
					a.awaitTracked()
					tracker.mu.Lock() // as in a node that is stalled
				}
				c.spoil(a, file, older)
				for _, sql := range c.writes {
					a.sql(sql)
				}
				if crash {
					a.sql("SELECT pg_logical_emit_message(true, '', '')")
					a.halt(0)
					tracker.scanner = nil
					a.log.Load().stream.Close()
					tracker.mu.Unlock()
					a = a.restartNode()
					_, _ = a.Fence(a.ctx)
				} else {
					ctx, cancel := context.WithTimeout(a.ctx, time.Second)
					defer cancel()
					if a.Log().Sync(ctx) == nil {
						t.Error("the write was acknowledged")
					}
				}
				if err := a.Damage(); !errors.Is(err, ErrDamaged) {
					t.Errorf("the primary's damage is %v", err)
				}
				b.promote(3)
				b.expect("SELECT count(*), min(v) FROM t", fmt.Sprint(rows-1, ",2"))
			})
		}
	}
}

// The node is stalled from before the table is made, and through more WAL than PostgreSQL would keep.
func TestLossesThatNoReadingPreceded(t *testing.T) {
	for name, spoil := range map[string]func(m *member, file string, older []byte){
		"none":                       func(*member, string, []byte) {},
		"a cut":                      func(m *member, file string, _ []byte) { m.cut(file, 1) },
		"a cut that replay fills up": func(m *member, file string, _ []byte) { m.cut(file, 70) },
		"zeros":                      func(m *member, file string, _ []byte) { m.overwrite(file, 3, make([]byte, pageSize)) },
		"one lost write":             func(m *member, file string, older []byte) { m.overwrite(file, 0, older[:pageSize]) },
		"an older copy":              func(m *member, file string, older []byte) { m.overwrite(file, 0, older) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, options(t), options(t))
			check(b.follow(a, 2))
			check(poll(b.ctx, func() (bool, error) { return b.sql("SELECT count(*) FROM pg_replication_slots") == "1", nil }))
			tracker := b.running.Load().tracker
			b.extents.mu.Lock()
			tracker.mu.Lock()
			restartpoint := func() {
				a.sql("CHECKPOINT")
				check(b.follow(a, 2))
				b.sql("CHECKPOINT")
			}
			a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 30000) v")
			restartpoint()
			file := a.fileOf("t")
			older := must(b.root.ReadFile(file))[:chunkPages*pageSize]
			a.sql("DELETE FROM t WHERE v IN (5, 500)")
			for range 6 {
				a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
				restartpoint()
			}
			a.sql("INSERT INTO t SELECT generate_series(1, 1000)")
			check(b.follow(a, 2))
			b.Stop(0)
			tracker.mu.Unlock()
			b.extents.mu.Unlock()
			b = b.restartNode()
			spoil(b, file, older)
			_, err := b.Fence(b.ctx)
			if err == nil && !strings.HasPrefix(name, "a cut") {
				err = b.Vouch(b.ctx)
			}
			if errors.Is(err, ErrDamaged) == (name == "none") {
				t.Errorf("it found %v", err)
			}
		})
	}
}

// Every record of every kind of relation is inspected and every page compared, through crashes and failovers.
func TestNothingThatPostgresWritesContradictsTheWAL(t *testing.T) {
	for seed, setting := range []string{"wal_compression=off", "wal_compression=pglz", "wal_consistency_checking=all"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			small := func() Options {
				o := options(t)
				o.SharedBuffers, o.MaxWALMB, o.Settings = "2MB", 256, []string{setting, "autovacuum_naptime=1s"}
				return o
			}
			a, b := pair(t, small(), small())
			a.sql(`CREATE TABLE t (k serial PRIMARY KEY, v int, pad text); CREATE TABLE bare (v int); CREATE TABLE hot (v int) WITH (fillfactor = 50);
				CREATE INDEX ON t USING gin ((ARRAY[v])); CREATE INDEX ON t USING gist (point(v, v)); CREATE INDEX ON t USING spgist (point(v, v));
				CREATE INDEX ON t USING hash (v); CREATE INDEX ON t USING brin (v) WITH (pages_per_range = 1); CREATE UNLOGGED TABLE u (v int);
				INSERT INTO hot SELECT generate_series(1, 300)`)
			steps := []string{
				"INSERT INTO t (v) SELECT generate_series(1, 1000); INSERT INTO bare SELECT generate_series(1, 2000); INSERT INTO u TABLE bare",
				"INSERT INTO t (v, pad) SELECT i, (SELECT string_agg(md5(j::text), '') FROM generate_series(i, i + 200) j) FROM generate_series(1, 10) i",
				"INSERT INTO bare VALUES (1); INSERT INTO t (k, v) VALUES (-1, 0) ON CONFLICT (k) DO UPDATE SET v = t.v + 1",
				"DELETE FROM t; DELETE FROM bare", "DELETE FROM t WHERE v > 300; DELETE FROM bare WHERE v < 1500", "UPDATE t SET v = v + 1 WHERE v < 500",
				"UPDATE hot SET v = v + 1", "BEGIN; UPDATE hot SET v = 0; INSERT INTO bare SELECT generate_series(1, 1000); ROLLBACK",
				"BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; SELECT FROM t FOR UPDATE; COMMIT",
				"VACUUM t, bare, hot", "VACUUM (TRUNCATE off) t, bare", "VACUUM (FREEZE, ANALYZE) t, bare, hot", "VACUUM FULL bare, pg_class", "TRUNCATE bare",
				"BEGIN; TRUNCATE bare; COPY bare FROM PROGRAM 'seq 3000' FREEZE; TRUNCATE bare; COPY bare FROM PROGRAM 'seq 900' FREEZE; COMMIT",
				"REINDEX TABLE t", "REINDEX TABLE CONCURRENTLY t", "ALTER TABLE u SET LOGGED", "ALTER TABLE u SET UNLOGGED",
				"DROP TABLE IF EXISTS made; CREATE TABLE made AS TABLE bare", "CHECKPOINT", "CHECKPOINT",
			}
			random, term := rand.New(rand.NewPCG(uint64(seed), 1)), uint64(2)
			for step := range 240 {
				a.sql(steps[random.IntN(len(steps))])
				if step%8 != 7 {
					continue
				}
				check(b.follow(a, term))
				if random.IntN(2) == 0 {
					b.sql("CHECKPOINT")
				}
				for _, m := range []*member{a, b} {
					check(errors.Join(m.Vouch(m.ctx), m.Damage()))
				}
				for _, m := range []*member{a, b} {
					// Autovacuum may have one open. One that stays has had its commit overlooked.
					check(poll(m.ctx, func() (bool, error) {
						tracker := m.running.Load().tracker
						tracker.catchUp(m.ctx)
						tracker.mu.Lock()
						open := tracker.Unfinished.Now.without(nil)
						tracker.mu.Unlock()
						committed, err := m.committedAmong(open, 1<<31)
						return len(committed) == 0, err
					}))
				}
				if step%48 == 47 {
					a.HandOver(0, time.Minute)
					a.fence()
					term++
					b.promote(term)
					check(b.AwaitImages(b.ctx))
					a, b = b, a
				}
			}
			tracker := a.running.Load().tracker
			if logged, _ := tracker.settled(placeOf(strings.TrimPrefix(a.fileOf("hot"), dataDir+"/"), 0)); logged.Newest < wal.SegmentSize {
				t.Error("nothing is known of the table, so this test no longer tests anything")
			}
		})
	}
}

func TestCopyKnowsWhichPagesItsSourceHad(t *testing.T) {
	a, b := open(t, 0, options(t)), open(t, 1, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 5000) v")
	upstream, _ := b.admittedBy(a, 2)
	check(b.Copy(b.ctx, upstream))
	b.overwrite(a.fileOf("t"), 3, make([]byte, pageSize))
	_, err := b.Fence(b.ctx)
	if err = cmp.Or(err, b.Vouch(b.ctx)); !errors.Is(err, ErrDamaged) {
		t.Errorf("it found %v", err)
	}
}

// BenchmarkTracker takes the records of keyed updates, in one call for each commit as a sender does at worst.
func BenchmarkTracker(b *testing.B) {
	o := Options{
		Install: must(Find("")), Dir: b.TempDir(), Listen: ports.Addr(ports.For(b, 1)), Database: "postgres",
		Replicated: true, Secret: key, MaxConnections: 20,
	}
	check(os.Chmod(filepath.Dir(o.Dir), 0o711))
	a := &member{Server: must(Open(b.Context(), o)), ctx: b.Context()}
	defer a.Close()
	check(a.Init(a.ctx))
	a.promote(2)
	conn := must(a.connect(a.ctx, ""))
	must(query(a.ctx, conn, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 10000), 0"))
	var ends []wal.LSN
	for k := range 10000 {
		row := must(query(a.ctx, conn, fmt.Sprintf("BEGIN; UPDATE t SET v = 1 WHERE k = %d; COMMIT; SELECT pg_current_wal_flush_lsn()", k)))
		ends = append(ends, must(wal.ParseLSN(row[0])))
	}
	t := &tracker{server: a.Server, own: true, log: a.running.Load().tracker.log}
	t.files.History, t.log.ReadAt = t.log.History, t.files.ReadAt
	defer t.closeFiles()
	for i := 0; b.Loop(); i = (i + 1) % len(ends) {
		if i == 0 {
			t.begin(ends[0])
		}
		check(t.inspect(ends[i], ends[i]))
	}
}

func TestReadBehindAFilesEndIsDamageOnlyWhereAPageWasLogged(t *testing.T) {
	a, _ := tracked(t)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v; CREATE INDEX ON t (v)")
	file := a.fileOf("t")
	name := strings.TrimPrefix(file, dataDir+"/")
	if a.ShowsCut(a.ctx, "md.c", `could not read block 500 in file "`+name+`": read only 0 of 8192 bytes`) {
		t.Error("a page that never was is missed")
	}
	if a.ShowsCut(a.ctx, "md.c", `could not read block 5 in file "`+name+`": read only 0 of 8192 bytes`) {
		t.Error("a page that has come since is missed")
	}
	session := a.session()
	undone := must(query(a.ctx, session, "BEGIN; CREATE TABLE u AS SELECT generate_series(1, 5000); SELECT pg_relation_filepath('u')"))[0]
	must(query(a.ctx, session, "ROLLBACK"))
	if a.ShowsCut(a.ctx, "md.c", `could not read block 5 in file "`+undone+`": read only 0 of 8192 bytes`) {
		t.Error("a page of a table that is gone is missed")
	}
	a.evict()
	a.cut(file, 2)
	_, err := query(a.ctx, a.session(), "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT ctid FROM t WHERE v = 4000")
	if e, _ := errors.AsType[*pgconn.PgError](err); e == nil || !a.ShowsCut(a.ctx, e.File, e.Message) || a.Damage() == nil {
		t.Errorf("%v gave the damage %v", err, a.Damage())
	}
}
