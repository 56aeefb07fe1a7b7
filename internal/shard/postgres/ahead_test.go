package postgres

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// cutWAL zeroes a stopped member's log from a position on.
func (m *member) cutWAL(timeline uint64, from wal.LSN) {
	for at := from; m.exists(segmentFile(timeline, at)); at += wal.SegmentSize - at%wal.SegmentSize {
		file := must(m.root.OpenFile(segmentFile(timeline, at), os.O_WRONLY, 0))
		check(errors.Join(file.Truncate(int64(at%wal.SegmentSize)), file.Truncate(wal.SegmentSize), file.Close()))
	}
}

// restartNode forgets all that is not on the disk.
func (m *member) restartNode() *member {
	m.Stop(0)
	m.Close()
	return open(m.t, m.index, m.Options)
}

func TestFormerPrimaryWhosePagesAreAheadOfItsLogIsDamaged(t *testing.T) {
	for name, c := range map[string]struct{ cut, restarts bool }{
		"a sound log": {}, "a cut": {cut: true}, "a cut, and a crash during recovery": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := options(t)
			o.SharedBuffers, o.MaxWALMB = "1MB", 256
			a := open(t, 0, o)
			check(a.Init(a.ctx))
			a.promote(2)
			a.sql("CREATE TABLE t WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT generate_series(1, 10000) v")
			a.checkpoint()
			before := must(wal.ParseLSN(a.sql("SELECT pg_current_wal_flush_lsn()")))
			must(query(a.ctx, a.session(), "BEGIN; DELETE FROM t"))
			if a = a.restartNode(); c.cut {
				a.cutWAL(2, before)
			}
			if c.restarts {
				check(a.recover(a.ctx))
				a = a.restartNode()
			}
			if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) != c.cut {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}

// putAhead gives a stopped member's page a position beyond its log.
func (m *member) putAhead(file string, block int) {
	page := must(m.root.ReadFile(file))[block*pageSize:][:pageSize]
	page[1] = 1
	for sum := uint16(1); !bounds.Page(page).IsReadable(block, true); sum++ {
		binary.NativeEndian.PutUint16(page[8:], sum)
	}
	m.overwrite(file, int64(block), page)
}

func TestOnlyAHashIndexsUnusedPageMayBeAheadOfTheLog(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t (v int); CREATE INDEX i ON t USING hash (v)")
	file := a.fileOf("i")
	// It grows by several buckets at once, and writes the last one's page.
	for before, v := 0, 0; ; v += 50 {
		a.sql(fmt.Sprintf("INSERT INTO t SELECT generate_series(%d, %d)", v, v+49))
		pages := int(must(a.root.Stat(file)).Size() / pageSize)
		if before > 0 && pages > before+4 {
			break
		}
		before = pages
	}
	a.checkpoint()
	a.Stop(0)
	a.putAhead(file, int(must(a.root.Stat(file)).Size()/pageSize)-1)
	a.fence()
	a.Stop(0)
	a.putAhead(file, 1)
	if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the fence gave %v", err)
	}
}

// After a checkpoint within a transaction of over 64 subtransactions, a standby takes no logins.
func TestPagesAheadOfTheLogWaitForTheCatalog(t *testing.T) {
	for name, isTable := range map[string]bool{"of a table": true, "of an unfinished transaction": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, options(t))
			check(a.Init(a.ctx))
			a.promote(2)
			a.sql("CREATE TABLE t AS SELECT 1 v")
			file := a.fileOf("t")
			unfinished := must(query(a.ctx, a.session(), "BEGIN; CREATE TABLE u AS SELECT 1 v;"+
				strings.Repeat("SAVEPOINT s; INSERT INTO u VALUES (1);", 70)+"SELECT pg_relation_filepath('u')"))[0]
			if !isTable {
				file = dataDir + "/" + unfinished
			}
			a.checkpoint()
			a.Stop(0)
			a.putAhead(file, 0)
			at := a.fence()
			if state, _ := a.running.Load().log.current(); state.readable {
				t.Fatal("it takes logins, so this test no longer tests anything")
			}
			if err := a.Follow(a.ctx, Upstream{}, wal.History{}, nil); !errors.Is(err, ErrUnsure) {
				t.Errorf("following gave %v", err)
			}
			if _, err := a.Promote(a.ctx, at, 3); errors.Is(err, ErrDamaged) != isTable {
				t.Errorf("the promotion gave %v", err)
			}
		})
	}
}

// A loss of power may keep a later page of an unfinished write, and not the one before.
func TestFormerPrimaryWithATornLogIsNotDamaged(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	b.fence()
	torn := must(wal.ParseLSN(a.sql("SELECT pg_logical_emit_message(true, 'torn', repeat('x', 40000)) - 20000")))
	a.sql("SELECT pg_logical_emit_message(true, 'behind', repeat('x', 20000))")
	a = a.restartNode()
	check(a.root.RemoveAll(writtenMark)) // it may have noted the flush, which a write that is torn never has
	a.overwrite(segmentFile(2, torn), int64(torn%wal.SegmentSize/wal.PageSize), make([]byte, wal.PageSize))
	a.fence()
	b.promote(3)
	if err := a.follow(b, 3); !errors.Is(err, ErrUnsure) || a.Damage() != nil {
		t.Errorf("following gave %v, with the damage %v", err, a.Damage())
	}
}

func TestStandbyDiscardsSegmentsBehindLostOnes(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("SELECT pg_create_physical_replication_slot('test', true)") // or a checkpoint may remove the segments before they are read
	var segments []string
	for range 4 {
		segments = append(segments, walDir+"/"+a.sql("SELECT pg_walfile_name(pg_logical_emit_message(true, 'test', ''))"))
		a.sql("SELECT pg_switch_wal()")
	}
	b.Stop(0)
	for i, name := range segments {
		if i == 0 || i == 3 {
			check(b.write(name, string(must(a.root.ReadFile(name))), false))
		} else {
			check(b.root.RemoveAll(name))
		}
	}
	b.fence()
	if err := b.follow(a, 2); !errors.Is(err, errGoesOn) || b.exists(segments[3]) {
		t.Fatalf("following gave %v", err)
	}
}

func TestPagesAheadOfTheLogAreFoundWherever(t *testing.T) {
	const prepare = "BEGIN; CREATE TABLE t AS SELECT 1 v; SELECT pg_relation_filepath('t')"
	for name, setUp := range map[string]func(m *member) (file string){
		"in a visibility map": func(m *member) string {
			m.sql("CREATE TABLE t AS SELECT 1 v")
			m.afterOthers("VACUUM t")
			m.checkpoint()
			return m.fileOf("t") + visibilityMap
		},
		"after the clock was set back": func(m *member) string {
			m.sql("CREATE TABLE t AS SELECT 1 v")
			m.checkpoint()
			return m.fileOf("t")
		},
		"in a table whose making was prepared before a checkpoint": func(m *member) string {
			conn := m.session()
			file := must(query(m.ctx, conn, prepare))[0]
			must(query(m.ctx, conn, "PREPARE TRANSACTION 'p'"))
			m.checkpoint()
			return dataDir + "/" + file
		},
		"in a table whose making was prepared after a checkpoint": func(m *member) string {
			conn := m.session()
			file := must(query(m.ctx, conn, prepare))[0]
			m.checkpoint()
			must(query(m.ctx, conn, "PREPARE TRANSACTION 'p'"))
			return dataDir + "/" + file
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, options(t))
			check(a.Init(a.ctx))
			a.promote(2)
			file := setUp(a)
			a.Stop(0)
			a.putAhead(file, 0)
			if strings.Contains(name, "clock") {
				check(a.root.Chtimes(controlFile, time.Time{}, time.Now().Add(time.Hour)))
			}
			if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}

// The node dies during a checkpoint, which has written the commit log. No page has the position of the commit.
func TestFormerPrimaryWhoseLogHasLostOnlyACommitIsDamaged(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t AS SELECT 1 v")
	a.checkpoint()
	conn, control := a.session(), must(a.root.ReadFile(controlFile))
	before := must(wal.ParseLSN(must(query(a.ctx, conn, "BEGIN; DELETE FROM t; SELECT pg_current_wal_insert_lsn()"))[0]))
	must(query(a.ctx, conn, "COMMIT"))
	a.sql("CHECKPOINT")
	check(poll(a.ctx, func() (bool, error) {
		var marked wal.Position
		text, _ := a.root.ReadFile(writtenMark)
		return damage.Unseal(text, &marked) && marked.LSN > before, nil
	}))
	a = a.restartNode()
	check(a.write(controlFile, string(control), false))
	a.cutWAL(2, before)
	if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the fence gave %v", err)
	}
}
