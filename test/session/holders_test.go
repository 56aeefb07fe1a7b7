package session

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestIdleHoldersCostOthersNothing(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{
		Shards: 1, Gateways: 1, ShardFlags: []string{"--max-backends=4"}, GatewayFlags: []string{"--buffer-size=1MiB", "--spill-size=16MiB"},
	})
	other := c.Session(t, 0)
	other.Run("create table work (n int)")
	works := func() { other.RunEach("begin", "insert into work values (1)", "commit") }

	t.Run("advisory locks", func(t *testing.T) {
		for key := range 12 {
			c.Session(t, 0).Run("select pg_advisory_lock(%d)", key)
		}
		c.Session(t, 0).Fails("53300", "select pg_advisory_lock(12)")
		works()
	})
	const rows = "select n, repeat('x', 1000) from generate_series(1, %d) n"
	t.Run("a held cursor", func(t *testing.T) {
		s := c.Session(t, 0)
		s.Fails("53400", fmt.Sprintf("declare c cursor with hold for "+rows, 14000))
		s.Run("declare c cursor with hold for "+rows, 4000)
		works()
		s.Want("MOVE 4000", "move all in c")
		s.Run("close c")
	})
	t.Run("a cursor that can scroll", func(t *testing.T) {
		s := c.Session(t, 0)
		s.Run("begin; declare c scroll cursor for "+rows, 14000)
		s.Want("MOVE 13900", "move 13900 in c")
		works()
		s.Fails("53400", "savepoint s; fetch prior from c")
		s.Fails("55000", "rollback to s; fetch c")
		s.Run("rollback")
	})
	t.Run("a hung shard", func(t *testing.T) {
		holder, taker := c.Session(t, 0), c.Session(t, 0)
		other.Await("0", "select count(*) from pg_locks where locktype = 'advisory'")
		for _, s := range []testcluster.Session{holder, taker} {
			s.RunEach("set statement_timeout = '100ms'", "set sluice.retry_timeout = '1h'")
		}
		testcluster.Eventually(t, "a lock is taken in time", func() bool {
			_, err := holder.Try("select pg_advisory_lock(1)")
			return err == nil
		})
		testcluster.Check(t, c.Signal(c.Primary(t, 0).Name, syscall.SIGSTOP))
		defer func() { testcluster.Check(t, c.Signal("shard-0-a", syscall.SIGCONT)) }()
		holder.Fails("57014", "select pg_advisory_unlock(1)", "select 1", "select pg_advisory_unlock_all()", "discard all")
		taker.Fails("57014", "select pg_advisory_lock(1)")
	})
}

func TestWaitersForALockAreNotItsHolders(t *testing.T) {
	const waiters = 100
	holder := connect(t, 0)
	holder.Run("select pg_advisory_lock(7801)")
	var all sync.WaitGroup
	for range waiters {
		s := connect(t, 0)
		all.Go(func() {
			if _, err := s.Try("select pg_advisory_lock(7801); select pg_advisory_unlock(7801)"); err != nil {
				t.Error(err)
			}
		})
	}
	holder.Await(fmt.Sprint(waiters), "select count(*) from pg_locks where objid = 7801 and not granted")
	holder.Run("select pg_advisory_unlock(7801)")
	all.Wait()
}

func TestWaitersWithinAQueryKeepNoBackend(t *testing.T) {
	const waiters = 40
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{"--max-backends=4"}})
	holder, other := c.Session(t, 0), c.Session(t, 0)
	holder.RunEach("create table jobs (id int); select create_distributed_table('jobs', 'id'); create table log (n int)", "insert into jobs values (7)")
	const claim = "select pg_advisory_lock(id) from jobs"
	holder.Run(claim)
	for timeout, code := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
		other.Fails(code, fmt.Sprintf("set local %s = '50ms'; %s", timeout, claim))
	}
	other.RunEach("begin; insert into log values (0); savepoint s; set local lock_timeout = '50ms'")
	other.Fails("55P03", claim)
	other.RunEach("rollback to s; commit", "truncate log")
	other.Fails("55P03", "begin; savepoint s; set local lock_timeout = '50ms'; "+claim)
	other.RunEach("rollback to s", "select from log", "commit")

	var all sync.WaitGroup
	for i := range waiters {
		s := c.Session(t, 0)
		s.Run("set sluice.retry_timeout = '1ms'")
		all.Go(func() {
			for _, sql := range []string{[]string{claim, "select pg_advisory_lock(7), now()"}[i%2], "insert into log select count(*) from log", "select pg_advisory_unlock_all()"} {
				if _, err := s.Try("%s", sql); err != nil {
					t.Error(sql, err)
				}
			}
		})
		holder.Await(fmt.Sprint(i+1), "select count(*) from pg_locks where objid = 7 and not granted")
	}
	other.RunEach("begin", "insert into log values (0)", "commit")
	holder.RunEach("insert into log values (1)", "select pg_advisory_unlock(7)")
	all.Wait()
	holder.Want(fmt.Sprint(waiters+2), "select count(distinct n) from log")

	// A waiter whose job has gone meanwhile keeps no lock.
	holder.Run(claim)
	all.Go(func() {
		if _, err := other.Try(claim); err != nil {
			t.Error(err)
		}
	})
	holder.Await("1", "select count(*) from pg_locks where objid = 7 and not granted")
	holder.RunEach("update jobs set id = 8", "select pg_advisory_unlock(7)")
	all.Wait()
	holder.Want("t|f", "select pg_try_advisory_lock(7), pg_try_advisory_lock(8)")
	other.Want("t|f", "select pg_advisory_unlock(8), pg_advisory_unlock(8)")
}

// Those that cannot be replayed keep their backends, so their number is bounded.
func TestWaitersWithinAQueryAfterAResult(t *testing.T) {
	const parked, wait = 32, "select pg_advisory_lock(7851), pg_advisory_unlock(7851)"
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	holder := c.Session(t, 0)
	holder.Run("select pg_advisory_lock(7851)")
	var all sync.WaitGroup
	for range parked {
		s := c.Session(t, 0)
		s.Run("begin isolation level read committed; select 1")
		all.Go(func() {
			if _, err := s.Try(wait); err != nil {
				t.Error(err)
			}
		})
	}
	holder.Await(fmt.Sprint(parked), "select count(*) from pg_locks where objid = 7851 and not granted")
	late := c.Session(t, 0)
	late.Run("set lock_timeout = '10s'; begin isolation level read committed; select 1")
	_, err := late.Try(wait)
	testcluster.KnownBug(t, "late-lock-waiters-keep-backends", testcluster.SQLState(err) == "40001")
	holder.Run("select pg_advisory_unlock(7851)")
	all.Wait()
}

func TestWaitersOfManyGatewaysLeaveBackendsToWriters(t *testing.T) {
	const backends, gateways, wait = 32, 2, "select pg_advisory_lock(7), pg_advisory_unlock(7)"
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: gateways, ShardFlags: []string{fmt.Sprint("--max-backends=", backends)}})
	holder := c.Session(t, 0)
	holder.RunEach("create table log (n int)", "select pg_advisory_lock(7)")
	var waiters []func() (string, error)
	begin := func(i int) testcluster.Session {
		s := c.Session(t, i%gateways)
		s.Run("begin isolation level read committed; select 1")
		return s
	}
	for i := range backends / 4 { // far from half, since the holder's looks take backends too
		waiters = append(waiters, begin(i).Start(wait))
		holder.Await(fmt.Sprint(i+1), "select count(*) from pg_locks where objid = 7 and not granted")
	}
	for i := range backends/4 + 1 {
		begin(i).Run("insert into log values (0)")
	}
	for i := range backends / 4 {
		s := begin(i)
		s.Run("set lock_timeout = '10s'")
		s.Fails("40001", wait)
		s.Run("rollback")
	}
	holder.RunEach("begin", "insert into log values (1)", "commit", "select pg_advisory_unlock(7)")
	for _, waiter := range waiters {
		_, err := waiter()
		testcluster.Check(t, err)
	}
}

func TestATryBesideALockOfTheSameStatement(t *testing.T) {
	s := connect(t, 0)
	s.Want("t|t", "select pg_try_advisory_lock(7901), pg_try_advisory_xact_lock(7902)")
	s.Run("select pg_advisory_unlock_all()")
	if got, err := s.Try("select pg_try_advisory_lock(7901), pg_try_advisory_xact_lock(7901)"); testcluster.SQLState(err) != "0A000" {
		t.Errorf("got %q, %v", got, err)
	}
}

// Only the transaction's own backend knows that role.
func TestALockUnderANewRoleKeepsTheOthers(t *testing.T) {
	s := connect(t, 0)
	s.RunEach("select pg_advisory_lock(7951)", "begin; create role fresh; grant fresh to sluice; set local role fresh", "select pg_advisory_lock(7952)", "rollback")
	connect(t, 1).Want("f|f", "select pg_try_advisory_xact_lock(7951), pg_try_advisory_xact_lock(7952)")
}

func TestSessionsLocksLeaveTheLockTableToOthers(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	// A real table would take a minute to fill.
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Run("create or replace function sluice.lock_table_size() returns bigint stable return 1000")
	other := c.Session(t, 0)
	other.Run("create table work (n int)")
	const take = "select count(pg_advisory_lock(%d, n)) from generate_series(1, 200) n"
	holders := []testcluster.Session{c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)}
	holders[0].Run(take, 1)
	holders[1].Run(take, 2)
	holders[2].Fails("53200", fmt.Sprintf(take, 3))
	other.Want("t", "select count(*) between 500 and 532 from pg_locks where locktype = 'advisory'")
	other.RunEach("select count(pg_advisory_lock(0, n)) from generate_series(1, 32) n", "insert into work values (1)")
	other.Fails("53200", "select pg_advisory_lock(0, 33)")
	other.Want("t|f", "select pg_advisory_unlock(0, 32), pg_try_advisory_lock(1, 1)")
	holders[0].Run("select pg_advisory_unlock_all()")
	other.Run("select pg_advisory_lock(0, 32), pg_advisory_lock(0, 33)")
}

// The shard has answered a moment earlier, and hangs in the very call.
func TestACallForALockThatHangsObeysACancel(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	holder, other, shard := c.Session(t, 0), c.Session(t, 0), testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	shard.Run(`create table sluice.obstacle (); grant select on sluice.obstacle to public;
		do $$ declare f regproc; begin foreach f in array '{sluice.tell_lock, sluice.tell_unlock}'::regproc[] loop
			execute replace(pg_get_functiondef(f), 'BEGIN', 'BEGIN BEGIN PERFORM FROM sluice.obstacle; RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END;');
		end loop; end $$`)
	const held = "select coalesce(string_agg(objid::text, ',' order by objid), 'none') from pg_locks where locktype = 'advisory'"
	holder.RunEach("select pg_advisory_lock(1)", "select pg_advisory_lock(2)")
	for _, step := range [][2]string{{"pg_advisory_lock(3)", "1,2"}, {"pg_advisory_unlock(2)", "1"}, {"pg_advisory_unlock(1)", "none"}} {
		shard.Run("begin; lock sluice.obstacle")
		call := holder.Start("select " + step[0])
		shard.Await("1", "select count(*) from pg_lock_status() where relation = 'sluice.obstacle'::regclass and not granted")
		testcluster.Check(t, holder.PgConn().CancelRequest(t.Context()))
		if _, err := call(); testcluster.SQLState(err) != "57014" {
			t.Errorf("%s gave %v", step[0], err)
		}
		shard.Run("rollback")
		holder.Run("select 1")
		other.Await(step[1], held)
	}
	holder.Want("t", "select pg_try_advisory_lock(1)")
}

func TestAnErrorThatIsLargerThanTheSpill(t *testing.T) {
	const size = 20 << 20
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, GatewayFlags: []string{"--buffer-size=1MiB", "--spill-size=16MiB"}})
	s := c.Session(t, 0)
	for _, sql := range []string{"select repeat('x', %d)::int", "select 1; select (repeat('x', %d) || n)::int from generate_series(1, 2) n"} {
		if _, err := s.Try(sql, size); testcluster.SQLState(err) != "22P02" || len(err.Error()) < size {
			t.Fatalf("got %.200v", err)
		}
		s.Want("1", "select 1")
	}
}

func TestLongRowsOfCopyCountAmongLongMessages(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, GatewayFlags: []string{"--max-message-size=4MiB"}})
	s := c.Session(t, 0)
	s.Run("create table notes (id int, body text); select create_distributed_table('notes', 'id')")
	load := func(rows, megabytes int) error {
		_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Repeat("1,"+strings.Repeat("x", megabytes<<20)+"\n", rows)), "copy notes from stdin csv")
		return err
	}
	for range 2 {
		testcluster.WantError(t, load(1, 9), "53200")
		testcluster.Check(t, load(3, 3))
	}
	s.Want("6", "select count(*) from notes")
}

// The lock's backend gets it twice, and gives it up once.
func TestALockThatWasAlsoTakenAtTheOtherLevelKeepsItsRule(t *testing.T) {
	holder, next := connect(t, 0), connect(t, 1)
	holder.Run("create table sold (seat int)")
	defer holder.Run("drop table sold")
	holder.RunEach("select pg_advisory_lock(7961)", "begin", "select pg_advisory_xact_lock(7961)", "commit")
	next.Want("0", "begin; select count(*) from sold")
	defer next.Run("rollback")
	holder.RunEach("insert into sold values (1)", "select pg_advisory_unlock(7961)")
	next.Fails("40001", "select pg_advisory_xact_lock(7961); select count(*) from sold")
}
