package postgres

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// The rewind brings the transaction's state file, and then replays from a checkpoint before the transaction began.
func TestPreparedTransactionSurvivesARewind(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("CREATE TABLE t (v text); CHECKPOINT")
	a.sql("INSERT INTO t VALUES ('before')")
	a.sql("BEGIN; INSERT INTO t VALUES ('in doubt'); PREPARE TRANSACTION 'p'")
	check(a.Log().Sync(a.ctx))
	b.fence()
	a.sql("INSERT INTO t VALUES ('lost')")
	history := b.promote(3)
	check(syscall.Kill(a.PID(), syscall.SIGKILL))
	fork := history.ForkFrom(a.fence())

	upstream, _ := a.admittedBy(b, 3)
	check(a.Rewind(a.ctx, upstream, fork))
	a.promote(4)
	a.expect("SELECT gid FROM pg_prepared_xacts", "p")
	a.sql("COMMIT PREPARED 'p'")
	a.expect("SELECT string_agg(v, ', ' ORDER BY v) FROM t", "before, in doubt")
}

// The old control file stands for a crash within a checkpoint, after that has written its state files.
func TestPreparedTransactionSurvivesAnUnfinishedCheckpoint(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t (v text); CHECKPOINT")
	a.sql("INSERT INTO t VALUES ('before')")
	a.sql("BEGIN; INSERT INTO t VALUES ('in doubt'); PREPARE TRANSACTION 'p'")
	control := must(a.root.ReadFile(controlFile))
	a.sql("SELECT pg_create_physical_replication_slot('keep', true); CHECKPOINT")
	a.Stop(0)
	check(a.write(controlFile, string(control), false))
	a.promote(3)
	a.expect("SELECT gid FROM pg_prepared_xacts", "p")
	a.expect("SELECT current_setting('data_checksums'), current_setting('ignore_invalid_pages')", "on,off")
}

// The transaction began before the last checkpoint, so PostgreSQL does not discard its file as a future one.
func TestHalfWrittenStateOfAPreparedTransaction(t *testing.T) {
	for name, c := range map[string]struct {
		size     int
		finished bool
	}{"empty": {0, false}, "cut": {40, false}, "cut after its checkpoint has ended": {40, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := lonePrimary(t)
			a.sql("CREATE TABLE t (v text)")
			session := a.session()
			must(query(a.ctx, session, "BEGIN; INSERT INTO t VALUES ('in doubt')"))
			a.checkpoint()
			control, extents := must(a.root.ReadFile(controlFile)), must(a.root.ReadFile(extentsFile))
			must(query(a.ctx, session, "PREPARE TRANSACTION 'p'"))
			a.sql("SELECT pg_create_physical_replication_slot('keep', true); CHECKPOINT")
			a = a.restartNode()
			if !c.finished {
				check(errors.Join(a.write(controlFile, string(control), false), a.write(extentsFile, string(extents), false), a.root.RemoveAll(boundsFile)))
			}
			state := dataDir + "/" + preparedDir + "/" + must(a.names(dataDir + "/" + preparedDir))[0]
			check(a.write(state, string(must(a.root.ReadFile(state))[:c.size]), false))
			if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) != c.finished {
				t.Fatalf("the fence gave %v", err)
			}
			if !c.finished {
				a.promote(3)
				a.sql("COMMIT PREPARED 'p'")
				a.expect("TABLE t", "in doubt")
				check(errors.Join(a.Vouch(a.ctx), a.Damage()))
			}
		})
	}
}

func lonePrimary(t *testing.T) *member {
	o := options(t)
	o.Replicated = false
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	return a
}

func TestOnlyFaultsInTheFilesCountAsDamage(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t AS SELECT 1 v; CREATE ROLE nobody")
	path := dataDir + "/" + a.sql("SELECT pg_relation_filepath('t')")
	for _, sql := range []string{
		`DO $$ BEGIN RAISE data_corrupted USING MESSAGE = E'invalid page\nLOCATION:  ReadBuffer_common, bufmgr.c:1'; END $$`,
		"SET ROLE nobody; TABLE t",
		"SELECT pg_read_file('none')",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'A'",
		"CREATE TEXT SEARCH DICTIONARY d (TEMPLATE = simple, STOPWORDS = none)",
	} {
		if _, err := query(a.ctx, a.session(), sql); err == nil {
			t.Fatalf("%s succeeded", sql)
		}
	}
	a.Stop(cleanStop)
	check(a.Damage())
	page := must(a.root.ReadFile(path))

	for sign, spoil := range map[string]func() error{
		"page":              func() error { return a.write(path, string(page[:len(page)-1])+"x", false) },
		"it lacks":          func() error { return a.root.Remove(path) },
		"Permission denied": func() error { return a.root.Chmod(path, 0) },
	} {
		check(a.write(path, string(page), false))
		check(spoil())
		a.damage.Store(nil)
		a.fence()
		if _, err := query(a.ctx, a.session(), "TABLE t"); err == nil {
			t.Fatalf("%s: the table was read", sign)
		}
		check(a.running.Load().log.mark(a.ctx))
		if err := a.Damage(); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), sign) {
			t.Errorf("got %v, want %q", err, sign)
		}
		a.Stop(cleanStop)
	}
}

func TestLostFilesAreDamage(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t AS SELECT 1 v")
	table := a.sql("SELECT pg_relation_filepath('t')")
	a.Stop(cleanStop)
	for _, name := range append(parts, table, "global/pg_filenode.map", "base/5/pg_filenode.map", "base/5/PG_VERSION", "base/5", "global/1262", "pg_xact/0000") {
		check(a.root.Rename(dataDir+"/"+name, "lost"))
		_, err := a.Fence(a.ctx)
		if err == nil {
			_ = a.CheckUp(a.ctx)
			check(a.running.Load().log.mark(a.ctx))
			err = a.Damage()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
		a.Stop(0)
		a.damage.Store(nil)
		if err := a.root.Rename("lost", dataDir+"/"+name); err != nil && !errors.Is(err, os.ErrExist) {
			t.Fatal(err)
		}
	}
	a.fence()
	check(a.CheckUp(a.ctx))
	check(a.Damage())
}

func TestFileThatReplayMadeAnewIsDamage(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		a, b := pair(t, options(t), unguarded(t))
		a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v; CREATE TABLE renewed (v int)")
		a.sql("CHECKPOINT")
		check(b.follow(a, 2))
		b.Stop(cleanStop)
		b.fence()
		a.sql("TRUNCATE renewed; CREATE TABLE later (v int)")
		check(b.follow(a, 2))
		check(b.CheckUp(b.ctx))
		check(b.Damage())

		if b.fence(); stopped {
			b.Stop(0)
		}
		check(b.root.Remove(dataDir + "/" + a.sql("SELECT pg_relation_filepath('t')")))
		a.sql("INSERT INTO t VALUES (0)")
		b.fence()
		check(b.follow(a, 2))
		if b.sql("SELECT count(*) FROM t") == "1001" {
			t.Fatal("no rows were lost, so this test no longer tests anything")
		}
		if err := b.CheckUp(b.ctx); !errors.Is(err, ErrDamaged) {
			t.Errorf("stopped %v: the checkup gave %v", stopped, err)
		}
		b.Stop(0)
		b.damage.Store(nil)
		if _, err := b.Fence(b.ctx); !errors.Is(err, ErrDamaged) {
			t.Errorf("stopped %v: a restart gave %v", stopped, err)
		}
	}
}

func TestCopyOfADamagedPrimaryIsRefused(t *testing.T) {
	a, b := pair(t, unguarded(t), options(t)) // a guarded one would send no more WAL
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v")
	// This session keeps the file open, and so goes on writing.
	writer := a.session()
	must(query(a.ctx, writer, "INSERT INTO t VALUES (0); CHECKPOINT"))
	check(a.root.Remove(dataDir + "/" + a.sql("SELECT pg_relation_filepath('t')")))
	upstream, _ := b.admittedBy(a, 2)
	if err := b.Copy(b.ctx, upstream); err == nil {
		t.Error("the primary vouched for the copy")
	}
	// The member finds it by itself too.
	check(b.copy(b.ctx, upstream, b.ctx.Err))
	if b.fence(); !errors.Is(b.Damage(), ErrDamaged) {
		t.Error("the copy lacks a file, and passed for whole")
	}
	must(query(a.ctx, writer, "INSERT INTO t VALUES (0)"))
	check(b.follow(a, 2))
	if err := b.CheckUp(b.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("after replay had made the file anew, the checkup gave %v", err)
	}
}

func TestStandbyThatWasShutDownSyncsItsMaps(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v")
	a.afterOthers("VACUUM t")
	name := a.fileOf("t") + "_vm"
	a.Stop(cleanStop)
	a.fence()
	a.Stop(cleanStop)
	file := must(a.root.OpenFile(name, os.O_WRONLY, 0))
	defer file.Close()
	must(file.Write(must(a.root.ReadFile(name))))
	var cached unix.Cachestat_t
	look := func() error { return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &cached, 0) }
	if err := look(); err != nil || cached.Dirty == 0 {
		t.Skipf("this system does not show unsynced pages (%v)", err)
	}
	a.fence()
	if check(look()); cached.Dirty > 0 {
		t.Error("the visibility map is still not synced")
	}
}
