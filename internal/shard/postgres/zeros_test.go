package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// buildWith pauses a build before its last row, has all its pages written and harmed, and returns its outcome.
func (m *member) buildWith(index string, harm func(file string)) (file string, _ error) {
	m.sql(`CREATE TABLE t AS SELECT generate_series(1, 20000) v; CREATE FUNCTION waits(v int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
		AS 'BEGIN IF v = 20000 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN true; END'`)
	holder, builder, built := m.session(), m.session(), make(chan error)
	must(query(m.ctx, holder, "SELECT pg_advisory_lock(1)"))
	must(query(m.ctx, builder, "SET maintenance_work_mem = '1MB'"))
	go func() {
		_, err := query(m.ctx, builder, "CREATE INDEX ON t USING "+index+" WHERE waits(v)")
		built <- err
	}()
	check(poll(m.ctx, func() (bool, error) { return m.sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1", nil }))
	file = dataDir + "/" + m.sql("SELECT format('base/%s/%s', database, relation) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation'")
	m.evict()
	m.checkpoint()
	check(m.CheckUp(m.ctx)) // which forgets the relations that have no pages
	harm(file)
	must(query(m.ctx, holder, "SELECT pg_advisory_unlock(1)"))
	return file, <-built
}

func TestBuildLogsNoIndexThatHasLostPages(t *testing.T) {
	const gin, gist, spgist = "gin ((ARRAY[v]))", "gist (box(point(v, v)))", "spgist (point(v, v))"
	zeroes := func(page func(pages int64) int64) func(*member, string) {
		return func(m *member, file string) {
			m.overwrite(file, page(must(m.root.Stat(file)).Size()/pageSize), zeroPage[:])
		}
	}
	first, middle, last := zeroes(func(int64) int64 { return 0 }), zeroes(func(n int64) int64 { return n / 2 }), zeroes(func(n int64) int64 { return n - 1 })
	cut := func(m *member, file string) { m.cut(file, must(m.root.Stat(file)).Size()/pageSize-1) }
	for name, c := range map[string]struct {
		index string
		harm  func(*member, string)
	}{
		"GIN's first page": {gin, first}, "GIN's last page": {gin, last}, "a page of GiST": {gist, middle}, "the end of SP-GiST": {spgist, cut},
		"sound GIN": {gin, nil}, "sound GiST": {gist, nil}, "sound SP-GiST": {spgist, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := primaryWith(t, smallOptions(t, compression(t)))
			file, err := a.buildWith(c.index, func(file string) {
				if c.harm != nil {
					c.harm(a, file)
				}
			})
			if c.harm != nil {
				a.expectStopped(file, nil, err)
			} else {
				check(errors.Join(err, a.Vouch(a.ctx)))
			}
		})
	}
}

// Its build may read zeros rightly, so only the links between its logged pages can tell.
func TestSPGiSTBuildThatHasLostPagesReachesNoStandby(t *testing.T) {
	programs := must(os.ReadFile(filepath.Join(options(t).Install.Bin, "postgres")))
	for method, sign := range map[string]string{"off": "", "pglz": "", "lz4": "LZ4_compress", "zstd": "ZSTD_compress"} {
		for _, harms := range []bool{false, true} {
			if !bytes.Contains(programs, []byte(sign)) {
				continue
			}
			t.Run(fmt.Sprint(method, " ", harms), func(t *testing.T) {
				t.Parallel()
				a := primaryWith(t, smallOptions(t, "wal_compression="+method))
				file, _ := a.buildWith("spgist (point(v, v))", func(file string) {
					if pages := must(a.root.Stat(file)).Size() / pageSize; harms {
						a.overwrite(file, pages/2, make([]byte, 5*pageSize))
					}
				})
				if !harms {
					a.sql("CREATE INDEX CONCURRENTLY ON t USING spgist ((nullif(v % 9000, 7) || repeat('x', v % 50)))")
				}
				err := a.search.tracker.Inspect(math.MaxInt64, math.MaxInt64)
				if isBlamed := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), strings.TrimPrefix(file, dataDir+"/")); harms && !isBlamed || !harms && err != nil {
					t.Errorf("the log's inspection gave %v", err)
				}
			})
		}
	}
}

func TestMemberWithoutBoundsAsksAboutItsZeros(t *testing.T) {
	// A second answer of zeros stands for a third member.
	for name, c := range map[string]struct {
		others  []wal.LSN
		damaged bool
	}{"one has the page": {nil, true}, "another has zeros too": {[]wal.LSN{0}, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Pointer[member]
			o := smallOptions(t)
			o.AskOthers = func(q damage.PageQuestion) ([]wal.LSN, bool) {
				if other := asked.Load(); other != nil {
					if at, err := other.AnswerPage(t.Context(), q); err == nil {
						return append([]wal.LSN{at}, c.others...), true
					}
				}
				return nil, true
			}
			a, b := pair(t, smallOptions(t), o)
			a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
			a.checkpoint()
			check(b.follow(a, 2))
			b.fence()
			b.checkpoint()
			file := b.fileOf("t")
			b = b.restartNode()
			check(errors.Join(b.root.Remove(boundsFile), b.root.Remove(extentsFile)))
			unused := must(b.root.Stat(file)).Size() / pageSize
			b.overwrite(file, 3, zeroPage[:])
			b.overwrite(file, unused, zeroPage[:])
			b.fence()
			if check(b.Vouch(b.ctx)); !b.exists(dataDir + "/sluice_unsure") {
				t.Fatal("the member is sure without any answer")
			}

			// It remembers that it has to ask, although it has bounds by now.
			check(b.search.tracker.Save())
			b = b.restartNode()
			b.fence()
			asked.Store(a)
			read := func(page int64) error {
				return b.search.tracker.JudgeRead(strings.TrimPrefix(file, dataDir+"/"), page*pageSize, pageSize, zeroPage[:])
			}
			check(read(unused))
			if err := read(3); (err != nil) != c.damaged {
				t.Fatalf("the read gave %v", err)
			}
			if err := b.Vouch(b.ctx); errors.Is(err, ErrDamaged) != c.damaged {
				t.Fatalf("the scrub gave %v", err)
			}
			check(poll(b.ctx, func() (bool, error) { return c.damaged || !b.exists(dataDir+"/sluice_unsure"), nil }))
		})
	}
}

func TestMemberWithoutBoundsComparesItsPages(t *testing.T) {
	for name, isOutdated := range map[string]bool{"outdated": true, "only at an earlier position": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Pointer[member]
			o := smallOptions(t)
			o.AskOthers = func(q damage.PageQuestion) ([]wal.LSN, bool) {
				if other := asked.Load(); other != nil {
					if at, err := other.AnswerPage(t.Context(), q); err == nil {
						return []wal.LSN{at}, true
					}
				}
				return nil, true
			}
			a, b := pair(t, smallOptions(t), o)
			a.sql(everyKindOfRelation + "; CREATE TABLE cold WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 3000) v")
			a.checkpoint()
			file := a.fileOf("cold")
			page := func(m *member) bounds.Page { return must(m.root.ReadFile(file))[3*pageSize:][:pageSize] }
			spoilt := page(a)
			for _, sql := range append([]string{"DELETE FROM cold WHERE ctid = '(3,1)'"}, everyKindOfWrite...) {
				a.sql(sql)
			}
			a.checkpoint()
			check(b.follow(a, 2))
			b.fence()
			b.checkpoint()
			b = b.restartNode()
			check(errors.Join(b.root.Remove(boundsFile), b.root.Remove(extentsFile)))
			if !isOutdated {
				copy(spoilt[8:], page(b)[8:])
				spoilt.SetChecksum(3)
			}
			b.overwrite(file, 3, spoilt)
			b.fence()
			check(b.Vouch(b.ctx)) // which learns that page's bound from the disk
			asked.Store(a)
			if err := b.Vouch(b.ctx); errors.Is(err, ErrDamaged) != isOutdated {
				t.Fatalf("the scrub gave %v", err)
			}
			check(poll(b.ctx, func() (bool, error) { return isOutdated || !b.exists(dataDir+"/sluice_unsure"), nil }))
		})
	}
}

func TestPrimaryWithoutBoundsWaitsForAnAnswerAboutZeros(t *testing.T) {
	var answer atomic.Pointer[[]wal.LSN]
	answer.Store(new([]wal.LSN))
	o := smallOptions(t)
	o.AskOthers = func(damage.PageQuestion) ([]wal.LSN, bool) { return *answer.Load(), true }
	a := primaryWith(t, o)
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 3000) v")
	a.checkpoint()
	file := a.fileOf("t")
	a.checkpoint()
	a = a.restartNode()
	check(errors.Join(a.root.RemoveAll(boundsFile), a.root.RemoveAll(extentsFile)))
	a.overwrite(file, 3, zeroPage[:])
	a.promote(3)
	read := func() error {
		return a.search.tracker.JudgeRead(strings.TrimPrefix(file, dataDir+"/"), 3*pageSize, pageSize, zeroPage[:])
	}
	if err := read(); !damage.IsHardship(err) {
		t.Fatalf("with no answer the read gave %v", err)
	}
	answer.Store(&[]wal.LSN{0})
	check(read())
}
