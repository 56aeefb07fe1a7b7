package failover

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// smallDisks is a shard whose members each have a disk of their own.
type smallDisks struct {
	*testcluster.Cluster
	testcluster.Session
	members []string
}

func startOnSmallDisks(t *testing.T, sizeMB int, flags ...string) smallDisks {
	if !*mount {
		t.Skip("needs -mount")
	}
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, ShardFlags: flags})
	members := []string{"shard-0-a", "shard-0-b", "shard-0-c"}
	testcluster.Check(t, c.Kill(members...))
	for _, name := range members {
		const move = `mv "$0" "$0.old" && mkdir "$0" && mount -t tmpfs -o size="$1"m tmpfs "$0" && cp -a "$0.old/." "$0"`
		t.Cleanup(func() { _, _ = c.Kill(name), syscall.Unmount(c.NodeDir(name), syscall.MNT_DETACH) })
		testcluster.Check(t, exec.CommandContext(t.Context(), "sh", "-c", move, c.NodeDir(name), fmt.Sprint(sizeMB)).Run())
	}
	c.Heal(t)
	d := smallDisks{c, c.Session(t, 0), members}
	d.RunEach("SET sluice.retry_timeout = '60s'", "CREATE TABLE orders (id int)")
	return d
}

// leave changes a disk's size, so that it has so much free.
func (d smallDisks) leave(member string, freeMB uint64) {
	var disk syscall.Statfs_t
	testcluster.Check(d.T, syscall.Statfs(d.NodeDir(member), &disk))
	size := (disk.Blocks-disk.Bfree)*uint64(disk.Bsize) + freeMB<<20
	testcluster.Check(d.T, syscall.Mount("", d.NodeDir(member), "", syscall.MS_REMOUNT, fmt.Sprint("size=", size)))
}

func (d smallDisks) awaitCommit() {
	testcluster.Eventually(d.T, "a commit", func() bool {
		_, err := d.Try("INSERT INTO orders VALUES (1)")
		return err == nil
	})
}

const wideRows = "SELECT repeat(md5(g::text), 58) FROM generate_series(1, %d) g"

func TestOversizedStatementCostsOnlyItself(t *testing.T) {
	for _, walMB := range []string{"32", "1024"} {
		t.Run(walMB, func(t *testing.T) {
			d := startOnSmallDisks(t, 400, "--max-wal-mb="+walMB)
			d.Fails("53100", "CREATE TABLE report AS "+fmt.Sprintf(wideRows, 400000))
			d.awaitCommit()
			d.Heal(t)
		})
	}
}

func TestAMoveWithoutRoomCostsOnlyItself(t *testing.T) {
	d := startOnSmallDisks(t, 1000, "--max-wal-mb=32")
	d.Run("CREATE TABLE report AS SELECT g, repeat(md5(g::text), 58) FROM generate_series(1, 80000) g")
	d.Heal(t)
	d.leave(d.Primary(t, 0).Name, 200)
	d.Fails("53100", "SELECT create_distributed_table_concurrently('report', 'g')")
	d.awaitCommit()
	d.Await("0", "SELECT count(*) FROM pg_class WHERE relname ~ '^twin_[0-9a-f]{16}'")
	d.Want("80000", "SELECT count(*) FROM report")
}

// Each sort is within its own limit, and holds its file while the disk's room goes.
func TestSortsTogetherLeaveTheReserve(t *testing.T) {
	d := startOnSmallDisks(t, 2000, "--max-wal-mb=32")
	d.RunEach("CREATE TABLE lines AS SELECT i AS id, repeat(md5(i::text), 30) AS label FROM generate_series(1, 200) i", "BEGIN", "INSERT INTO orders VALUES (1)")
	var sorts []func() (string, error)
	for range 3 {
		sorts = append(sorts, d.Cluster.Session(t, 0).Start(`SELECT sum(length(CASE WHEN n = 1 THEN pg_sleep(60)::text END || l || r))
			FROM (SELECT a.label l, b.label r, row_number() OVER (ORDER BY a.id * b.id) n FROM lines a, lines b) sorted`))
	}
	primary := d.Primary(t, 0)
	testcluster.Dial(t, d.SocketDSN(primary)).Await("3", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	d.leave(primary.Name, 60)
	for _, wait := range sorts {
		_, err := wait()
		testcluster.WantError(t, err, "53100")
	}
	d.Run("COMMIT")
}

func TestSpentDisksTakeOnlyWhatFreesThem(t *testing.T) {
	d := startOnSmallDisks(t, 600, "--max-wal-mb=32")
	d.RunEach("CREATE TABLE users (id int PRIMARY KEY, mail text UNIQUE)", "SELECT create_distributed_table('users', 'id')", "INSERT INTO users VALUES (1, 'a'), (2, 'b')",
		"CREATE FUNCTION attach() RETURNS oid LANGUAGE plpgsql AS $$BEGIN RETURN lo_from_bytea(0, 'x'); END$$",
		"SELECT lo_create(7)", "CREATE FUNCTION buy() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (1); END'", "CREATE TABLE report AS "+fmt.Sprintf(wideRows, 60000))
	for _, member := range d.members {
		// The filler keeps the disk's size, and so its reserve.
		testcluster.Check(t, exec.CommandContext(t.Context(), "fallocate", "-l", "250M", filepath.Join(d.NodeDir(member), "filler")).Run())
	}
	for _, member := range d.members {
		d.leave(member, 40)
	}
	d.awaitRefusal("INSERT INTO orders VALUES (1)")
	for _, sql := range []string{
		"SELECT buy()", "SELECT attach()", "SELECT lo_from_bytea(0, 'x')", "EXPLAIN ANALYZE INSERT INTO orders VALUES (1)",
		"WITH d AS (DELETE FROM orders WHERE id = 0) UPDATE orders SET id = 2", "DELETE FROM orders WHERE id = 0; INSERT INTO orders VALUES (1)",
	} {
		d.Fails("53100", sql)
	}
	d.RunEach("SELECT lo_unlink(7)", "EXPLAIN INSERT INTO orders VALUES (1)", "WITH l AS (SELECT id FROM orders FOR UPDATE) DELETE FROM orders USING l")
	d.Fails("53100", "CREATE INDEX ON report (repeat)")
	_, err := d.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY orders FROM STDIN")
	testcluster.WantError(t, err, "53100")
	d.RunEach("BEGIN", "DELETE FROM users WHERE id = 1", "SAVEPOINT s")
	d.Fails("53100", "UPDATE users SET mail = 'c'")
	d.RunEach("ROLLBACK TO s", "COMMIT", "VACUUM users")
	d.Want("1", "SELECT count(*) FROM users")
	d.RunEach("TRUNCATE users", "DROP TABLE report")
	d.awaitCommit()
}

// fill leaves each member so much room, on a disk that keeps its reserve.
func (d smallDisks) fill(freeMB uint64) {
	for _, member := range d.members {
		var disk syscall.Statfs_t
		testcluster.Check(d.T, syscall.Statfs(d.NodeDir(member), &disk))
		size := disk.Bavail*uint64(disk.Bsize) - freeMB<<20
		testcluster.Check(d.T, exec.CommandContext(d.T.Context(), "fallocate", "-l", fmt.Sprint(size), filepath.Join(d.NodeDir(member), "filler")).Run())
	}
}

func (d smallDisks) awaitRefusal(sql string) {
	testcluster.Eventually(d.T, "a refusal", func() bool {
		_, err := d.Try(sql)
		return testcluster.SQLState(err) == "53100"
	})
}

// audit has a trigger store 2 kB for each deleted event. It takes its time, as a node on a busy machine does.
func (d smallDisks) audit(trigger string) {
	d.RunEach("CREATE TABLE events AS SELECT generate_series(1, 200000) AS id", "CREATE TABLE archive (id int, body text)",
		`CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO archive VALUES (old.id, repeat(md5(''), 58)); PERFORM pg_sleep(0.01) WHERE old.id % 100 = 0; RETURN NULL; END $$`,
		"CREATE "+trigger+" FOR EACH ROW EXECUTE FUNCTION keep()")
}

func TestDeletionThatStoresMuchIsStopped(t *testing.T) {
	for name, trigger := range map[string]string{
		"at once":  "TRIGGER keep AFTER DELETE ON events",
		"deferred": "CONSTRAINT TRIGGER keep AFTER DELETE ON events INITIALLY DEFERRED",
	} {
		t.Run(name, func(t *testing.T) {
			d := startOnSmallDisks(t, 700, "--max-wal-mb=32")
			d.audit(trigger)
			d.fill(110)
			term := d.Primary(t, 0).Term
			d.Fails("53100", "DELETE FROM events")
			d.Want("200000", "SELECT count(*) FROM events")
			d.Run("TRUNCATE archive")
			if d.awaitCommit(); d.Primary(t, 0).Term != term {
				t.Error("the shard has failed over")
			}
		})
	}
}

func TestSmallAuditedDeletionsLeaveTheLastRoom(t *testing.T) {
	d := startOnSmallDisks(t, 700, "--max-wal-mb=32")
	d.audit("TRIGGER keep AFTER DELETE ON events")
	d.fill(200)
	for _, member := range d.members {
		d.leave(member, 44)
	}
	d.awaitRefusal("INSERT INTO orders VALUES (1)")
	d.Fails("53100", "SELECT 1 INTO copy")
	d.Run("DELETE FROM events WHERE id = 1")
	for _, member := range d.members {
		d.leave(member, 22)
	}
	d.awaitRefusal("DELETE FROM events WHERE id = 2")
	d.RunEach("DELETE FROM orders", "TRUNCATE events")
}

// It follows the hint of 53100.
func TestPublishedTableIsDeletedFromSpentDisks(t *testing.T) {
	d := startOnSmallDisks(t, 700, "--max-wal-mb=32")
	d.RunEach("CREATE TABLE events (body text, id int PRIMARY KEY)", "ALTER TABLE events ALTER body SET STORAGE EXTERNAL",
		"INSERT INTO events SELECT repeat(md5(g::text), 3000), g FROM generate_series(1, 1200) g",
		"CREATE PUBLICATION p FOR TABLE events", "SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
	d.fill(44)
	d.awaitRefusal("INSERT INTO orders VALUES (1)")
	d.RunEach("BEGIN", "DELETE FROM events WHERE id <= 10")
	first := d.Primary(t, 0)
	direct := testcluster.Dial(t, d.SocketDSN(first))
	direct.Want("t", "SELECT pg_table_size('sluice.feed_rows') < 20000")
	d.Run("COMMIT")
	for last := 20; last < 1200; last += 10 {
		d.Run("DELETE FROM events WHERE id <= %d", last)
	}
	// The deletions' WAL may have made the primary hand over to a member with more room, but must not have stopped it.
	log, err := os.ReadFile(d.LogFile(first.Name))
	testcluster.Check(t, err)
	if has := func(s string) bool { return strings.Contains(string(log), s) }; has("PANIC") || has("No space left") ||
		d.Primary(t, 0).Term != first.Term && !has("nearly_full=true") {
		t.Errorf("%s has run out of room, or left while it had some", first.Name)
	}
	direct = testcluster.Dial(t, d.SocketDSN(d.Primary(t, 0)))
	// It would copy the rows that some snapshot can still see.
	direct.Await("0", "SELECT count(*) FROM pg_stat_activity WHERE age(backend_xmin) > age('%s'::xid8::xid)", direct.Run("SELECT pg_snapshot_xmax(pg_current_snapshot())"))
	d.Run("VACUUM FULL events")
	d.awaitCommit()
}

// The disk fills between two looks, as it does on a starved node.
func TestSortsThatOutrunTheNodeCostNoHandover(t *testing.T) {
	d := startOnSmallDisks(t, 30000, "--max-wal-mb=32")
	d.Run("CREATE TABLE lines AS SELECT i AS id, repeat(md5(i::text), 30) AS label FROM generate_series(1, 200) i")
	primary := d.Primary(t, 0)
	direct := testcluster.Dial(t, d.SocketDSN(primary))
	wait := d.Start(`SELECT sum(length(CASE WHEN n = 1 THEN pg_sleep(60)::text END || l || r))
		FROM (SELECT a.label l, b.label r, row_number() OVER (ORDER BY a.id * b.id) n FROM lines a, lines b) sorted`)
	direct.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	d.leave(primary.Name, 20)
	_, err := wait()
	testcluster.WantError(t, err, "53100")
	if d.awaitCommit(); d.Primary(t, 0).Term != primary.Term {
		t.Error("the primary has handed over")
	}
}

// A large deletion's WAL takes the primary's last room first.
func TestNoHandoverAmongSpentDisks(t *testing.T) {
	d := startOnSmallDisks(t, 600, "--max-wal-mb=32")
	for _, member := range d.members {
		testcluster.Check(t, exec.CommandContext(t.Context(), "fallocate", "-l", "350M", filepath.Join(d.NodeDir(member), "filler")).Run())
		d.leave(member, 36)
	}
	d.awaitRefusal("INSERT INTO orders VALUES (1)")
	primary := d.Primary(t, 0)
	d.leave(primary.Name, 20)
	testcluster.Eventually(t, "the primary to be nearly full", func() bool {
		log, err := os.ReadFile(d.LogFile(primary.Name))
		return err == nil && strings.Contains(string(log), "nearly_full=true")
	})
	if d.Run("DELETE FROM orders"); d.Primary(t, 0).Term != primary.Term {
		t.Error("the primary has handed over")
	}
}

func TestKeptWALFollowsTheFreeSpace(t *testing.T) {
	d := startOnSmallDisks(t, 8000, "--max-wal-mb=32")
	const isLarge = "SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')) > 2 ^ 30"
	d.Want("t", isLarge)
	for _, member := range d.members {
		d.leave(member, 500)
	}
	d.Await("f", isLarge)
}

// Without the guard, PostgreSQL goes on while its node is frozen.
func TestSmallDiskKeepsTheWALThatItsNodeHasYetToRead(t *testing.T) {
	d := startOnSmallDisks(t, 600, "--max-wal-mb=32", "--no-page-guard=true")
	primary := d.Primary(t, 0)
	postgres := testcluster.Dial(t, d.SocketDSN(primary))
	write := func() {
		postgres.RunEach(slices.Repeat([]string{"SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()"}, 6)...)
		postgres.Run("CHECKPOINT")
	}
	postgres.Run("SELECT pg_create_physical_replication_slot('idle', true)")
	write()
	postgres.Await("t", "SELECT pg_current_wal_lsn() - restart_lsn < 64 * 2 ^ 20 FROM pg_replication_slots WHERE slot_name = 'idle'")

	testcluster.Check(t, d.Signal(primary.Name, syscall.SIGSTOP))
	write()
	postgres.Want("t", "SELECT restart_lsn IS NOT NULL FROM pg_replication_slots WHERE slot_name = 'tracker'")
	d.Heal(t)
}

func TestFullStandbyReturnsOnceTheDataFitsAgain(t *testing.T) {
	d := startOnSmallDisks(t, 1000, "--max-wal-mb=32")
	small := d.members[0]
	if small == d.Primary(t, 0).Name {
		small = d.members[1]
	}
	d.leave(small, 120)
	d.Run("CREATE TABLE report AS "+wideRows, 80000)
	testcluster.Eventually(t, "the standby to fail", func() bool {
		log, err := os.ReadFile(d.LogFile(small))
		return err == nil && strings.Contains(string(log), "fencing failed")
	})
	d.Run("DROP TABLE report")
	d.Heal(t)
}

func TestMemberWithABadSmallFileCopiesAnew(t *testing.T) {
	newest := func(pattern string) string {
		files, _ := filepath.Glob(pattern) // the patterns are valid
		return files[len(files)-1]
	}
	for name, c := range map[string]struct {
		pattern string
		spoil   func(string) error
	}{
		"lost history":   {"pg_wal/*.history", os.Remove},
		"empty history":  {"pg_wal/*.history", func(path string) error { return os.Truncate(path, 0) }},
		"shared map":     {"global/pg_filenode.map", flipByte},
		"database's map": {"base/1????/pg_filenode.map", flipByte},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			since := s.log(s.primary)
			s.must(c.spoil(newest(filepath.Join(dataOf(s.primary), c.pattern))))
			s.restart(s.primary)
			testcluster.Eventually(t, "the member to find its damage", func() bool { return strings.Contains(since(), "is damaged") })
			cluster.Heal(t)
			s.must(s.switchTo(s.primary))
			s.check()
		})
	}
}

func flipByte(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[len(content)/2] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func TestSwitchLeavesNoFilesOfAnOpenTransaction(t *testing.T) {
	s := newScene(t)
	idle := cluster.Session(t, 0)
	idle.RunEach("BEGIN", "CREATE TABLE unfinished AS SELECT generate_series(1, 10000)")
	file := directly(t, s.primary).Run(`SELECT 'base/' || database || '/' || max(relation) FROM pg_locks
		WHERE mode = 'AccessExclusiveLock' AND relation NOT IN (SELECT oid FROM pg_class) GROUP BY database`)
	exists := func(n health.Node) bool {
		info, err := os.Stat(filepath.Join(dataOf(n), file))
		return err == nil && info.Size() > 0
	}
	testcluster.Eventually(t, "the table's file", func() bool { return exists(s.first) })
	sleeping := idle.Start("SELECT pg_sleep(60) FROM unfinished LIMIT 1")
	direct := directly(t, s.primary)
	direct.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	s.must(s.switchTo(s.first))
	_, err := sleeping()
	testcluster.WantError(t, err, "40001")
	cluster.Heal(t)
	testcluster.Eventually(t, "the file to go", func() bool { return !exists(s.primary) && !exists(s.first) && !exists(s.second) })
	s.check()
}
