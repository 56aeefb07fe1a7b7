package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// These tests show that the bounds call no sound member damaged.

// readAll has PostgreSQL read the test's relations and the busiest catalogs, and then has the scrub read everything. It needs pg_prewarm.
func (m *member) readAll() {
	m.t.Helper()
	conn := m.session()
	defer conn.Close(m.ctx)
	_, err := query(m.ctx, conn, `SELECT sum(pg_prewarm(oid, 'buffer', fork)) FROM (SELECT oid, fork FROM pg_class, unnest('{main,vm}'::text[]) fork
		WHERE relpersistence = 'p' AND (oid >= 16384 OR relname ~ '^pg_(class|attribute)') AND pg_relation_size(oid, fork) > 0 OFFSET 0) stored`)
	if err != nil {
		m.t.Fatalf("reading all pages gave %v, with the damage %v", err, m.Damage())
	}
	if err := errors.Join(m.Vouch(m.ctx), m.Damage()); err != nil {
		m.t.Fatal(err)
	}
}

func (m *member) knows(relation string) bool {
	return m.search.tracker.JudgeRead(strings.TrimPrefix(m.fileOf(relation), dataDir+"/"), 0, pageSize, zeroPage[:]) != nil
}

// synced makes a checkpoint, and returns the files with bounds as that has left them.
func (m *member) synced() map[string][]byte {
	m.checkpoint()
	files := map[string][]byte{}
	check(fs.WalkDir(m.root.FS(), dataDir, func(name string, _ fs.DirEntry, _ error) error {
		if bounds.Covers(strings.TrimPrefix(name, dataDir+"/")) {
			files[name], _ = m.root.ReadFile(name) // it may just have been dropped
		}
		return nil
	}))
	return files
}

// losePower restarts a node. Each later write of a page, and change of a length, is kept, lost or torn. The latest bounds are kept.
func (m *member) losePower(synced map[string][]byte, random *rand.Rand) *member {
	check(m.search.tracker.Save())
	m = m.restartNode()
	check(fs.WalkDir(m.root.FS(), dataDir, func(name string, _ fs.DirEntry, err error) error {
		if !bounds.Covers(strings.TrimPrefix(name, dataDir+"/")) {
			return err
		}
		versions := [2][]byte{synced[name], must(m.root.ReadFile(name))}
		left := make([]byte, len(versions[random.IntN(2)]))
		for at := 0; at < len(left); at += pageSize / 2 {
			if version := versions[random.IntN(2)]; at < len(version) {
				copy(left[at:at+pageSize/2], version[at:])
			}
		}
		return m.root.WriteFile(name, left, 0)
	}))
	return m
}

func TestLossOfPowerOnAllMembersRaisesNoAlarm(t *testing.T) {
	for seed, setting := range []string{"wal_compression=off", compression(t)} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t, smallOptions(t, setting), smallOptions(t, setting))
			a.needGuard()
			a.sql(everyKindOfRelation)
			random := rand.New(rand.NewPCG(uint64(seed)+*seeds, 2))
			work := func() {
				for range 20 {
					if step := everyKindOfWrite[random.IntN(len(everyKindOfWrite))]; step != "CHECKPOINT" {
						a.sql(step)
					}
				}
			}
			for term := uint64(2); term < 6; term++ {
				check(b.follow(a, term))
				work()
				onA := a.synced()
				check(b.follow(a, term))
				onB := b.synced()
				work()
				a.sql(flushLog)
				check(b.follow(a, term))
				a, b = a.losePower(onA, random), b.losePower(onB, random)
				for _, m := range []*member{a, b} {
					if _, err := m.Fence(m.ctx); err != nil {
						t.Fatal(err)
					}
					if m.readAll(); !m.knows("hot") {
						t.Fatal("the bounds are forgotten")
					}
				}
				a.promote(term + 1)
				check(a.AwaitImages(a.ctx))
			}
		})
	}
}

func TestRewindTakesItsSourcesBounds(t *testing.T) {
	a, b := pair(t, smallOptions(t), smallOptions(t))
	a.sql("CREATE EXTENSION pg_prewarm; CREATE TABLE cold AS SELECT 1; CREATE TABLE t AS SELECT generate_series(1, 3000) v")
	a.checkpoint()
	check(b.follow(a, 2))
	fork := b.fence()
	a.sql("UPDATE t SET v = 0")
	a.checkpoint()
	check(a.search.tracker.Save())
	b.promote(3)
	// The new timeline passes all positions of the lost one.
	b.sql("CREATE TABLE later AS SELECT generate_series(1, 100000)")
	a.fence()
	upstream, _ := a.admittedBy(b, 3)
	check(a.Rewind(a.ctx, upstream, fork.LSN))
	for range 2 {
		if _, err := a.Fence(a.ctx); err != nil {
			t.Fatal(err)
		}
		check(a.follow(b, 3))
		a.readAll()
		b.checkpoint()
		check(a.follow(b, 3))
		a.checkpoint()
		a = a.restartNode()
	}
}

// The page is zeroed before this member could have seen it, and its WAL is long gone.
func TestRewoundMemberKnowsItsColdPages(t *testing.T) {
	a, b := pair(t, smallOptions(t), smallOptions(t))
	a.sql("CREATE TABLE cold AS SELECT generate_series(1, 3000)")
	file := a.fileOf("cold")
	a.checkpoint()
	check(b.follow(a, 2))
	fork := b.fence()
	a.sql("CREATE TABLE lost ()")
	b.promote(3)
	a = a.restartNode()
	a.overwrite(file, 3, zeroPage[:])
	check(a.root.Remove(boundsFile))
	a.fence()
	upstream, _ := a.admittedBy(b, 3)
	check(a.Rewind(a.ctx, upstream, fork.LSN))
	a = a.restartNode()
	if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) && !errors.Is(a.Vouch(a.ctx), ErrDamaged) {
		t.Errorf("the fence gave %v, and a whole pass found nothing", err)
	}
}

func TestTornBoundsMeanUnknown(t *testing.T) {
	for name, spoil := range map[string]func(saved []byte) []byte{
		"empty":   func([]byte) []byte { return nil },
		"cut":     func(saved []byte) []byte { return saved[:len(saved)-1] },
		"zeroed":  func(saved []byte) []byte { return make([]byte, len(saved)) },
		"flipped": func(saved []byte) []byte { saved[len(saved)/2] ^= 0x40; return saved },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := primaryWith(t, smallOptions(t))
			a.sql("CREATE EXTENSION pg_prewarm; CREATE TABLE t AS SELECT generate_series(1, 3000) v")
			a.checkpoint()
			check(a.search.tracker.Save())
			a = a.restartNode()
			check(a.write(boundsFile, string(spoil(must(a.root.ReadFile(boundsFile)))), false))
			a.promote(3)
			if a.readAll(); !a.knows("t") {
				t.Error("the bounds have not been learned again")
			}
		})
	}
}

// A standby's control file names the record that it is replaying, which may then read its page as the one before has left it.
func TestRecordThatIsBeingReplayedGivesNoBound(t *testing.T) {
	a, b := pair(t, smallOptions(t), smallOptions(t))
	a.sql("CREATE TABLE t AS SELECT 1 v")
	a.checkpoint()
	file := a.fileOf("t")
	before, session := must(a.root.ReadFile(file)), a.session()
	check(b.follow(a, 2))
	b.fence()
	// The standby gets the insert as its last record, and writes that page.
	must(query(a.ctx, session, "BEGIN; INSERT INTO t VALUES (2)"))
	a.sql("CHECKPOINT")
	end := bounds.Page(must(a.root.ReadFile(file))).Position()
	b.Stop(cleanStop)
	for _, at := range []wal.LSN{end - wal.PageSize*2, end} {
		check(b.write(segmentFile(2, at), string(must(a.root.ReadFile(segmentFile(2, at)))), false))
	}
	b.cutWAL(2, end)
	check(b.recover(b.ctx))
	b.Stop(cleanStop)
	if recovered := must(must(b.readControl(b.ctx)).recovered()); recovered.LSN != end {
		t.Fatalf("the control file has %v and not %v, so this test no longer tests anything", recovered, end)
	}
	b.search.tracker.Consistent()
	if err := b.search.tracker.JudgeRead(strings.TrimPrefix(file, dataDir+"/"), 0, pageSize, before); err != nil {
		t.Error(err)
	}
}

// A reader drives the logs' pages out of their few buffers, while transactions of every kind begin and end on them.
func TestTransactionsInFlightRaiseNoAlarm(t *testing.T) {
	o := smallOptions(t)
	o.SharedBuffers = "2MB"
	a := primaryWith(t, o)
	const children = "DO $$BEGIN FOR i IN 1..%d LOOP BEGIN INSERT INTO %s VALUES (i); EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$;"
	const pause = "SELECT pg_sleep(random() / 5);"
	a.sql("CREATE TABLE t (v int); CREATE TABLE many (v int); CREATE TABLE cut (v int); CREATE TABLE shared AS SELECT 1 v")
	must(query(a.ctx, a.session(), "BEGIN;"+fmt.Sprintf(children, 200000, "many")))
	few := "BEGIN; INSERT INTO t VALUES (0); SELECT FROM shared FOR SHARE;" + fmt.Sprintf(children, 3, "t") + pause
	reading, done := context.WithCancel(a.ctx)
	var writers sync.WaitGroup
	for _, steps := range [][]string{
		{"BEGIN;" + fmt.Sprintf(children, 3000, "t") + "ROLLBACK"}, // the latest page never leaves
		{few + "COMMIT"}, {few + "ROLLBACK"}, {few + "SET LOCAL synchronous_commit = off; COMMIT"},
		{few + "PREPARE TRANSACTION 'p'", pause, "COMMIT PREPARED 'p'"},
		{few + "SAVEPOINT s; INSERT INTO t VALUES (0);" + pause + "ROLLBACK TO s;" + pause + "COMMIT"},
		{"INSERT INTO cut SELECT generate_series(1, 1000); DELETE FROM cut", "VACUUM ANALYZE cut", pause},
	} {
		session := a.session()
		writers.Go(func() {
			for i := 0; reading.Err() == nil; i++ {
				if _, err := query(a.ctx, session, steps[i%len(steps)]); err != nil {
					t.Error(err)
					done()
				}
			}
		})
	}
	for i, reader := 0, a.session(); i < 40 && reading.Err() == nil; i++ {
		_, _ = query(a.ctx, reader, "SELECT count(*) FROM many") // an alarm ends the writers too
	}
	done()
	if writers.Wait(); a.Damage() != nil {
		t.Error(a.Damage())
	}
}

// PostgreSQL empties the files of a transaction that it rolls back, and does not wait for that record to be flushed.
func TestRollbackThatACrashTakesBackRaisesNoAlarm(t *testing.T) {
	for name, replicated := range map[string]bool{"in a shard of three": true, "in a shard of one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := smallOptions(t)
			o.Replicated = replicated
			a := primaryWith(t, o)
			writer, session := a.walWriter(), a.session()
			file := dataDir + "/" + must(query(a.ctx, session, "BEGIN; CREATE TABLE t AS SELECT generate_series(1, 3000) v; SELECT pg_relation_filepath('t')"))[0]
			a.checkpoint()
			check(a.search.tracker.Save())
			must(query(a.ctx, session, "DELETE FROM t WHERE v = 1"))
			a.sql(flushLog)
			check(syscall.Kill(writer, syscall.SIGSTOP))
			must(query(a.ctx, session, "ROLLBACK"))
			if must(a.root.Stat(file)).Size() != 0 {
				t.Fatal("the file is not empty, so this test no longer tests anything")
			}
			a = a.restartNode()
			if _, err := a.Fence(a.ctx); err != nil {
				t.Fatal(err)
			}
			a.promote(3)
			check(errors.Join(a.Vouch(a.ctx), a.Damage()))
		})
	}
}

// walWriter returns that process's id. It starts after a promotion, while clients are already served.
func (m *member) walWriter() (pid int) {
	check(poll(m.ctx, func() (bool, error) {
		pid = must(strconv.Atoi(m.sql("SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE backend_type = 'walwriter'")))
		return pid != 0, nil
	}))
	return pid
}
