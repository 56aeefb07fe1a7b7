package postgres

import (
	"encoding/json"
	"errors"
	"os"
	"path"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// checkpoint returns once the node has saved what it measured after one.
func (m *member) checkpoint() {
	m.sql("CHECKPOINT")
	redo := must(m.redo())
	check(poll(m.ctx, func() (bool, error) {
		var saved struct{ Redo wal.LSN }
		text, _ := m.root.ReadFile(extentsFile)
		return json.Unmarshal(text, &saved) == nil && saved.Redo == redo, nil
	}))
}

const extentsFile, offsetsDir, membersDir = dataDir + "/sluice_extents", "pg_multixact/offsets", "pg_multixact/members"

func (m *member) fileOf(relation string) string {
	return dataDir + "/" + m.sql("SELECT pg_relation_filepath('"+relation+"')")
}

func (m *member) cut(name string, pages int64) {
	file := must(m.root.OpenFile(name, os.O_WRONLY, 0))
	check(errors.Join(file.Truncate(pages*pageSize), file.Close()))
}

func (m *member) zero(name string) {
	check(m.write(name, string(make([]byte, must(m.root.Stat(name)).Size())), false))
}

func TestSilentLossesWhileStoppedAreDamage(t *testing.T) {
	for name, c := range map[string]struct {
		relation string
		spoil    func(m *member, file string)
	}{
		"a table is cut":         {"t", func(m *member, file string) { m.cut(file, 2) }},
		"a table is emptied":     {"t", func(m *member, file string) { m.cut(file, 0) }},
		"a table is zeroed":      {"t", (*member).zero},
		"a later segment goes":   {"t", func(m *member, file string) { check(m.root.Remove(file + ".1")) }},
		"a catalog is cut":       {"pg_description", func(m *member, file string) { m.cut(file, 1) }},
		"commits are zeroed":     {"t", func(m *member, _ string) { m.zero(dataDir + "/pg_xact/0000") }},
		"replay regrows a table": {"growing", func(m *member, file string) { m.cut(file, 1) }},
		"a two-phase file goes": {"t", func(m *member, _ string) {
			check(m.root.Remove(dataDir + "/pg_twophase/" + must(m.names(dataDir + "/pg_twophase"))[0]))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := lonePrimary(t)
			a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v; CREATE TABLE growing AS TABLE t; CREATE TABLE other (v int)")
			a.sql("BEGIN; INSERT INTO other VALUES (1); PREPARE TRANSACTION 'p'")
			file := a.fileOf(c.relation)
			check(a.write(a.fileOf("t")+".1", string(make([]byte, pageSize)), false)) // stands for the second gigabyte
			a.checkpoint()
			a.sql("INSERT INTO growing SELECT generate_series(1, 1000)")
			a.Stop(0)
			c.spoil(a, file)
			for range 2 {
				if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
					t.Fatalf("the fence gave %v", err)
				}
				a.damage.Store(nil)
			}
		})
	}
}

func TestCutIsRememberedThroughACrashAfterReplay(t *testing.T) {
	a := lonePrimary(t)
	a.Guarded = false // or replay would not get so far
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v")
	file := a.fileOf("t")
	a.Stop(cleanStop)
	a.promote(3)
	a.sql("INSERT INTO t SELECT generate_series(1, 1000)")
	a.Stop(0)
	a.cut(file, 1)
	check(a.recover(a.ctx))
	a.Stop(cleanStop)
	if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the fence gave %v", err)
	}
}

func TestFileCutUnderARunningServerIsDamage(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v")
	check(b.follow(a, 2))
	for _, m := range []*member{b, a} {
		if m.FilesShrank(m.ctx) {
			t.Fatal("a file shrank by itself")
		}
		m.cut(a.fileOf("t"), 2)
	}
	if _, err := b.Fence(b.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the standby's fence gave %v", err)
	}
	if !a.FilesShrank(a.ctx) {
		t.Error("the primary's cut was not seen")
	}
	if err := a.CheckUp(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the primary's checkup gave %v", err)
	}
}

func TestWhatPostgresShrinksIsNoDamage(t *testing.T) {
	for name, stopped := range map[string]bool{"running": false, "crashed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, options(t), options(t))
			for _, table := range []string{"shortened", "emptied", "refilled", "truncated", "dropped", "rewritten", "other"} {
				a.sql("CREATE TABLE " + table + " AS SELECT generate_series(1, 5000) v")
			}
			a.sql("CREATE UNLOGGED TABLE unlogged AS TABLE other")
			a.sql("BEGIN; INSERT INTO other VALUES (1); PREPARE TRANSACTION 'kept'")
			a.sql("BEGIN; INSERT INTO other VALUES (2); PREPARE TRANSACTION 'undone'")
			a.checkpoint()
			check(b.follow(a, 2))
			b.checkpoint()
			shortened := a.fileOf("shortened")
			for _, sql := range []string{
				"COMMIT PREPARED 'kept'", "ROLLBACK PREPARED 'undone'",
				"DELETE FROM shortened WHERE v > 1000; DELETE FROM emptied; DELETE FROM refilled",
			} {
				a.sql(sql)
			}
			a.afterOthers("VACUUM shortened, emptied, refilled")
			for _, sql := range []string{
				"INSERT INTO refilled VALUES (1); TRUNCATE truncated; DROP TABLE dropped", "VACUUM FULL rewritten, pg_class",
				"SELECT pg_switch_wal()", "INSERT INTO other VALUES (3)",
			} {
				a.sql(sql)
			}
			if size := must(a.root.Stat(shortened)).Size(); size != 5*pageSize {
				t.Fatalf("vacuum left %d bytes, so this test no longer tests anything", size)
			}
			check(b.follow(a, 2))
			for _, m := range []*member{a, b} {
				if stopped {
					m.Stop(0)
					m.fence()
				}
				check(m.CheckUp(m.ctx))
				check(m.Damage())
				if m.FilesShrank(m.ctx) {
					t.Error("a file is still to be judged")
				}
			}
		})
	}
}

// A checkpoint that fails within a two-phase file leaves it behind, and PostgreSQL removes it at its next start.
func TestLeftoverOfATwoPhaseFileIsNoLoss(t *testing.T) {
	for name, size := range map[string]int{"empty": 0, "cut": 40} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := lonePrimary(t)
			a.sql("CREATE TABLE t (v text)")
			a.sql("BEGIN; INSERT INTO t VALUES ('kept'); PREPARE TRANSACTION 'p'")
			a.checkpoint()
			file := path.Join(dataDir, preparedDir, must(a.names(path.Join(dataDir, preparedDir)))[0])
			state := must(a.root.ReadFile(file))
			a.sql("COMMIT PREPARED 'p'")
			a.checkpoint()
			check(a.CheckUp(a.ctx))
			check(a.write(file, string(state[:size]), false))
			a.checkpoint()
			for term := range uint64(2) {
				a.Stop(cleanStop)
				a.promote(3 + term)
				check(a.CheckUp(a.ctx))
				a.expect("TABLE t", "kept")
			}
			if a.exists(file) {
				t.Error("PostgreSQL has kept the file")
			}
		})
	}
}
