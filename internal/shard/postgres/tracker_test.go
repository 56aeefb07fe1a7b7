package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/test/ports"
)

// unguarded options leave damage to the other checks, and let PostgreSQL read while its node is stalled.
func unguarded(t *testing.T) Options {
	o := options(t)
	o.Guarded = false
	return o
}

// tracked returns a primary whose buffers hold little and whose reads are not guarded, and its standby.
func tracked(t *testing.T) (a, b *member) {
	o := unguarded(t)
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

const boundsFile = dataDir + "/" + damage.JournalFile

// savedBounds returns all that the tracker knows.
func (m *member) savedBounds() *bounds.Set {
	check(m.search.tracker.Save())
	set, _, _, err := bounds.Load(bounds.Server{}, bytes.NewReader(must(m.root.ReadFile(boundsFile))))
	return must(set, err)
}

// stallTracker makes it stand still, as in a node that is stalled.
func (m *member) stallTracker() (resume func()) {
	stalled, resumed, tracker := make(chan struct{}), make(chan struct{}), m.search.tracker
	check(tracker.CatchUp())
	go func() {
		_ = tracker.JudgeLength("base/1/1", func() (int64, error) {
			close(stalled)
			<-resumed
			return 0, nil
		})
	}()
	<-stalled
	return func() { close(resumed) }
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
				var resume func()
				if crash {
					check(a.search.tracker.Save())
					resume = a.stallTracker()
				}
				c.spoil(a, file, older)
				for _, sql := range c.writes {
					a.sql(sql)
				}
				if crash {
					a.sql("SELECT pg_logical_emit_message(true, '', '')")
					a.halt(0)
					a.log.Load().stream.Close()
					resume()
					a = a.restartNode()
					check(a.root.RemoveAll(hollowMark)) // which it may have written as it woke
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
// The stall stands for a record that is not flushed yet.
func TestCountOfAFileThatLostItsNewPageReachesNoStandby(t *testing.T) {
	a, b := tracked(t)
	a.sql("CREATE TABLE t (v int); CREATE TABLE counts (n int)")
	file := a.fileOf("t")
	check(b.follow(a, 2))
	resume := a.stallTracker()
	a.sql("INSERT INTO t VALUES (1)")
	a.cut(file, 0)
	a.sql("INSERT INTO counts SELECT count(*) FROM t")
	resume()
	ctx, cancel := context.WithTimeout(a.ctx, time.Second)
	defer cancel()
	if a.Log().Sync(ctx) == nil {
		t.Error("the count was acknowledged")
	}
	check(poll(a.ctx, func() (bool, error) { return errors.Is(a.Damage(), ErrDamaged), nil }))
	b.promote(3)
	b.expect("SELECT count(*) FROM counts", "0")
}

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
			a, b := pair(t, options(t), unguarded(t))
			check(b.follow(a, 2))
			check(poll(b.ctx, func() (bool, error) { return b.sql("SELECT count(*) FROM pg_replication_slots") == "1", nil }))
			check(b.search.tracker.Save())
			b.search.extents.Close()
			resume := b.stallTracker()
			restartpoint := func() {
				a.sql("CHECKPOINT")
				check(b.follow(a, 2))
				b.sql("CHECKPOINT")
			}
			a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 30000) v")
			restartpoint()
			file := a.fileOf("t")
			older := must(b.root.ReadFile(file))[:64*pageSize]
			a.sql("DELETE FROM t WHERE v IN (5, 500)")
			for range 6 {
				a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
				restartpoint()
			}
			a.sql("INSERT INTO t SELECT generate_series(1, 1000)")
			check(b.follow(a, 2))
			b.Stop(0)
			resume()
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

var seeds = flag.Uint64("seeds", 0, "is added to the seeds of the random writes")

const everyKindOfRelation = `CREATE TABLE t (k serial PRIMARY KEY, v int, pad text); CREATE TABLE bare (v int); CREATE TABLE hot (v int) WITH (fillfactor = 50);
	CREATE INDEX ON t USING gin ((ARRAY[v])); CREATE INDEX ON t USING gist (point(v, v)); CREATE INDEX ON t USING spgist (point(v, v));
	CREATE INDEX ON t USING hash (v); CREATE INDEX ON t USING brin (v) WITH (pages_per_range = 1); CREATE UNLOGGED TABLE u (v int);
	CREATE EXTENSION pg_prewarm; CREATE EXTENSION bloom; CREATE INDEX ON t USING bloom (v); INSERT INTO hot SELECT generate_series(1, 300)`

var everyKindOfWrite = []string{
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
			a.sql(everyKindOfRelation)
			random, term := rand.New(rand.NewPCG(uint64(seed)+*seeds, 1)), uint64(2)
			for step := range 240 {
				a.sql(everyKindOfWrite[random.IntN(len(everyKindOfWrite))])
				if step%8 != 7 {
					continue
				}
				check(b.follow(a, term))
				if random.IntN(2) == 0 {
					b.sql("CHECKPOINT")
				}
				for _, m := range []*member{a, b} {
					m.readAll()
				}
				for _, m := range []*member{a, b} {
					// Autovacuum may have one open. One that stays has had its commit overlooked.
					check(poll(m.ctx, func() (bool, error) {
						open := m.savedBounds().Unfinished.Now.Without(nil)
						committed, err := m.committedAmong(open, 1<<31)
						return len(committed) == 0, err
					}))
				}
				if step%48 == 47 {
					a.HandOver(0, time.Minute)
					a.fence()
					term++
					b.promote(term)
					check(errors.Join(b.Reserve(b.ctx, a.index, term), b.AwaitImages(b.ctx)))
					a, b = b, a
				}
			}
			if !a.knows("hot") {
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

// The measurements excuse a file that has shrunk if the WAL that could say why is gone. The bounds have taken that WAL.
func TestCutIsFoundAfterItsWALIsGone(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v")
	a.checkpoint()
	since := must(a.redo())
	a.cut(a.fileOf("t"), 2)
	check(poll(a.ctx, func() (bool, error) {
		a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal(); CHECKPOINT")
		return !a.exists(segmentFile(2, since)), nil
	}))
	if err := a.CheckUp(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the checkup gave %v", err)
	}
}

// BenchmarkJudgeRead is a primary's part in the check of one page, with its look for more WAL.
func BenchmarkJudgeRead(b *testing.B) {
	o := Options{
		Install: must(Find("")), Dir: b.TempDir(), Listen: ports.Addr(ports.For(b, 1)), Database: "postgres",
		Replicated: true, Secret: key, MaxConnections: 20,
	}
	check(os.Chmod(filepath.Dir(o.Dir), 0o711))
	a := &member{Server: must(Open(b.Context(), o)), ctx: b.Context()}
	defer a.Close()
	check(a.Init(a.ctx))
	a.promote(2)
	file := must(query(a.ctx, must(a.connect(a.ctx, "")), "CREATE TABLE t AS SELECT 1; CHECKPOINT; SELECT pg_relation_filepath('t')"))[0]
	page := must(a.root.ReadFile(dataDir + "/" + file))[:pageSize]
	for b.Loop() {
		check(a.search.tracker.JudgeRead(file, 0, pageSize, page))
	}
}
