package postgres

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
)

var zeroPage [pageSize]byte

func (m *member) overwrite(name string, page int64, content []byte) {
	file := must(m.root.OpenFile(name, os.O_WRONLY, 0))
	must(file.WriteAt(content, page*pageSize))
	check(file.Close())
}

func TestZeroedAndOutdatedPagesAreDamage(t *testing.T) {
	for name, spoil := range map[string]func(m *member, file string, older []byte){
		"zeros":         func(m *member, file string, _ []byte) { m.overwrite(file, 3, make([]byte, pageSize)) },
		"an older copy": func(m *member, file string, older []byte) { m.overwrite(file, 0, older) },
	} {
		for state, stopped := range map[string]bool{" under a running server": false, " while the node is down": true} {
			t.Run(name+state, func(t *testing.T) {
				t.Parallel()
				a := lonePrimary(t)
				a.sql("CREATE TABLE t WITH (fillfactor = 40, autovacuum_enabled = off) AS SELECT generate_series(1, 1000) v")
				a.checkpoint()
				file := a.fileOf("t")
				older := must(a.root.ReadFile(file))
				a.sql("UPDATE t SET v = 0")
				a.checkpoint()
				// Only the scrub can then know the pages.
				a.Stop(0)
				check(a.root.RemoveAll(boundsFile))
				a.promote(3)
				check(errors.Join(a.Vouch(a.ctx), a.search.tracker.Save()))
				if stopped {
					a.Close()
					a = open(t, 0, a.Options)
					spoil(a, file, older)
					_, _ = a.Fence(a.ctx) // on a busy machine, the finding may come just after
				} else {
					spoil(a, file, older)
				}
				check(poll(a.ctx, func() (bool, error) { return a.FilesShrank(a.ctx) || a.Damage() != nil, nil }))
				if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "page ") {
					t.Errorf("the fence gave %v", err)
				}
			})
		}
	}
}

func TestZeroedMultiXactFileIsDamage(t *testing.T) {
	for _, dir := range []string{offsetsDir, membersDir} {
		t.Run(dir, func(t *testing.T) {
			t.Parallel()
			a := lonePrimary(t)
			a.sql("CREATE TABLE t AS SELECT 1 v")
			a.sql("BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; UPDATE t SET v = 2; COMMIT")
			a.checkpoint()
			a.Stop(0)
			a.zero(dataDir + "/" + dir + "/0000")
			if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}

// Vacuum shortens files that then grow again by empty pages, and replay makes pages and multixact files anew.
func TestWhatPostgresClearsIsNoDamage(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE t (v int PRIMARY KEY) WITH (autovacuum_enabled = off); CREATE UNLOGGED TABLE u (v point); CREATE INDEX ON u USING gist (v)")
	const fill = `INSERT INTO t SELECT generate_series(101, 20000); INSERT INTO u SELECT point(i, i) FROM generate_series(1, 2000) i;
		BEGIN; SELECT FROM t FOR KEY SHARE; SAVEPOINT s; SELECT FROM t WHERE v < 200 FOR NO KEY UPDATE; COMMIT`
	term, zeroed := uint64(2), false
	for step := range 8 {
		a.sql("DELETE FROM t WHERE v > 100")
		a.afterOthers("VACUUM t")
		if step&1 != 0 {
			a.checkpoint()
		}
		a.sql(fill)
		if step&2 == 0 {
			a.checkpoint()
		}
		check(b.follow(a, term))
		zeroed = zeroed || step > 0 && bytes.Contains(must(a.root.ReadFile(a.fileOf("t")))[:80*pageSize], zeroPage[:])
		for _, m := range []*member{a, b} {
			check(errors.Join(m.Vouch(m.ctx), m.Damage()))
		}
		if step%3 != 2 {
			continue
		}
		term++
		a.Stop(0)
		b.Stop(0)
		a.promote(term)
		b.fence()
		for _, m := range []*member{a, b} {
			check(errors.Join(m.Vouch(m.ctx), m.Damage()))
		}
	}
	if !zeroed {
		t.Error("no page was empty again, so this test no longer tests anything")
	}
}

// Each index is first emptied and filled again, so that it reuses pages under the scrub's eyes.
func TestZeroedPageOfAnyKindOfIndexIsDamage(t *testing.T) {
	for kind, key := range map[string]string{"gin": "(ARRAY[v])", "gist": "point(v, v)", "spgist": "point(v, v)", "hash": "v", "brin": "v"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			a := lonePrimary(t)
			a.sql("CREATE TABLE t (v int) WITH (autovacuum_enabled = off); CREATE INDEX i ON t USING " + kind + " (" + key + ")")
			for range 3 {
				for _, sql := range []string{"DELETE FROM t", "VACUUM t", "INSERT INTO t SELECT generate_series(1, 10000)"} {
					a.sql(sql)
					a.checkpoint()
					check(a.Vouch(a.ctx))
				}
			}
			a.overwrite(a.fileOf("i"), 1, make([]byte, pageSize))
			if err := a.Vouch(a.ctx); !errors.Is(err, ErrDamaged) {
				t.Errorf("a whole pass gave %v", err)
			}
		})
	}
}

// The node's own statements run there, and without them it cannot lead.
func TestZeroedPageInTheDatabasePostgresIsDamage(t *testing.T) {
	o := options(t)
	o.Replicated, o.Database = false, "sluice"
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE DATABASE sluice")
	a.checkpoint()
	check(a.Vouch(a.ctx))
	a.overwrite(a.fileOf("pg_description"), 1, make([]byte, pageSize))
	if err := a.Vouch(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("a whole pass gave %v", err)
	}
}

func TestOutdatedVisibilityMapIsDamage(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v")
	a.afterOthers("VACUUM t")
	a.checkpoint()
	file := a.fileOf("t") + visibilityMap
	older := must(a.root.ReadFile(file))
	a.sql("DELETE FROM t WHERE v = 3000")
	a.checkpoint()
	check(errors.Join(a.Vouch(a.ctx), a.Damage()))
	a.overwrite(file, 0, older)
	if check(a.Vouch(a.ctx)); !errors.Is(a.Damage(), ErrDamaged) {
		t.Error("a whole pass found nothing")
	}
}
