package postgres

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// pg_basebackup itself takes each of these for sound.
func TestNoCopyOfDamagedFilesCounts(t *testing.T) {
	for name, spoil := range map[string]func(m *member, file string){
		"a sector of garbage": func(m *member, file string) { m.overwrite(file, 3, bytes.Repeat([]byte{0x5a}, 512)) },
		"a zeroed page":       func(m *member, file string) { m.overwrite(file, 3, make([]byte, pageSize)) },
		"a cut":               func(m *member, file string) { m.cut(file, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, options(t), options(t))
			a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 2000) v")
			a.checkpoint()
			check(a.WriteBase(a.ctx, io.Discard))
			spoil(a, a.fileOf("t"))
			upstream, _ := b.admittedBy(a, 2)
			if err := b.Copy(b.ctx, upstream); err == nil || !strings.Contains(err.Error(), "is damaged") {
				t.Errorf("a copy gave %v", err)
			}
			if err := a.WriteBase(a.ctx, io.Discard); err == nil {
				t.Error("a base backup was taken")
			}
			b.fence() // on the data that it had
		})
	}
}

func TestNoRewindFromDamagedFilesCounts(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 2000) v")
	a.checkpoint()
	check(b.follow(a, 2))
	b.fence()
	a.sql("DELETE FROM t")
	history := b.promote(3)
	b.checkpoint()
	check(b.Vouch(b.ctx))
	a.Stop(0)
	fork := history.ForkFrom(a.fence())
	upstream, _ := a.admittedBy(b, 3)
	b.overwrite(b.fileOf("t"), 3, bytes.Repeat([]byte{0x5a}, 512))
	if err := a.Rewind(a.ctx, upstream, fork); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("a rewind gave %v", err)
	}
}

// Damage to a page that is not copied stops no rewind, which shows that the source has not read the whole file.
func TestRewindHasItsSourceReadJustThePagesThatItCopies(t *testing.T) {
	for name, c := range map[string]struct {
		page     int64
		isCopied bool
	}{"changed after the fork": {0, true}, "unchanged": {20, false}, "only on the source": {60, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, options(t), options(t))
			a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10000) v")
			a.checkpoint()
			check(b.follow(a, 2))
			b.fence()
			a.sql("DELETE FROM t WHERE ctid = '(0,1)'")
			history := b.promote(3)
			b.sql("INSERT INTO t SELECT generate_series(1, 10000)")
			b.checkpoint()
			a.Stop(0)
			fork := history.ForkFrom(a.fence())
			upstream, _ := a.admittedBy(b, 3)
			b.overwrite(b.fileOf("t"), c.page, bytes.Repeat([]byte{0x5a}, 512))
			if err := a.Rewind(a.ctx, upstream, fork); (err != nil) != c.isCopied || err != nil && !strings.Contains(err.Error(), "is damaged") {
				t.Errorf("a rewind gave %v", err)
			}
		})
	}
}

// Through a fault of PostgreSQL's, an index can name a page beyond its end on every member alike.
func TestErrorThatTheFilesDoNotBearOutStopsNoCopy(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.running.Load().log.noteDamage(`ERROR:  could not read block 17 in file "base/5/16384": read only 0 of 8192 bytes`)
	upstream, _ := b.admittedBy(a, 2)
	if err := b.Copy(b.ctx, upstream); err != nil || a.Damage() == nil {
		t.Errorf("a copy gave %v, of a member with %v", err, a.Damage())
	}
}

// A loss of power leaves such a page on the disk until the next checkpoint.
func TestTornPageThatReplayHasMendedIsNoDamage(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 2000) v")
	a.checkpoint()
	file := a.fileOf("t")
	a.sql("DELETE FROM t WHERE v % 2 = 0")
	a.Stop(0)
	a.overwrite(file, 3, bytes.Repeat([]byte{0x5a}, 512))
	a.fence()
	if page := must(a.root.ReadFile(file))[3*pageSize:][:pageSize]; bounds.Page(page).IsReadable(3, true) {
		t.Fatal("the page has been written, so this test no longer tests anything")
	}
	check(a.Vouch(a.ctx))
	a.expect("SELECT count(*) FROM t", "1000")
}

func FuzzPage(f *testing.F) {
	f.Add([]byte{14: 1, 16: 8}, uint32(0))
	f.Fuzz(func(t *testing.T, start []byte, block uint32) {
		page := make([]byte, pageSize)
		copy(page, start)
		if bounds.Page(page).IsReadable(int(block), true) && !bounds.Page(page).IsReadable(int(block), false) {
			t.Error("a checksum made up for a wrong header")
		}
	})
}
