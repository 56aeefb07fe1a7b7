package monitoring_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// scene has a table with a row on each shard, and sessions on both gateways.
type scene struct {
	table                   string
	keys                    [2]int
	watcher, holder, waiter testcluster.Session
}

func newScene(t *testing.T, table string) scene {
	s := scene{table: table, watcher: cluster.Session(t, 0), holder: cluster.Session(t, 0), waiter: cluster.Session(t, 1)}
	s.watcher.Run(`DROP TABLE IF EXISTS %s; CREATE TABLE %[1]s (id int PRIMARY KEY, n int); SELECT create_distributed_table('%[1]s', 'id');
		INSERT INTO %[1]s SELECT g, 0 FROM generate_series(1, 20) g`, table)
	for shard := range s.keys {
		s.keys[shard] = s.watcher.Int("SELECT min(id) FROM %s WHERE sluice.shard_of(id) = %d", table, shard)
	}
	return s
}

func pid(s testcluster.Session) uint32 { return s.PgConn().PID() }

// pairs finds who waits for whom as lock monitors do, by comparing the tags of two readings.
const pairs = `SELECT coalesce(string_agg(DISTINCT w.pid || ' ' || h.pid, ', '), '') FROM pg_locks w
	JOIN pg_catalog.pg_stat_activity wa ON wa.pid = w.pid
	JOIN pg_locks h ON h.pid <> w.pid AND h.granted AND (h.locktype, h.database, h.relation, h.page, h.tuple, h.virtualxid, h.transactionid, h.classid, h.objid, h.objsubid)
		IS NOT DISTINCT FROM (w.locktype, w.database, w.relation, w.page, w.tuple, w.virtualxid, w.transactionid, w.classid, w.objid, w.objsubid)
	JOIN pg_stat_activity ha ON ha.pid = h.pid WHERE NOT w.granted`

func TestViewsShowEachKindOfWait(t *testing.T) {
	s := newScene(t, "awaited")
	s.watcher.Run(`CREATE OR REPLACE VIEW lock_pairs (pairs) AS ` + pairs + `;
		CREATE OR REPLACE FUNCTION blockers_of(who int) RETURNS int[] LANGUAGE plpgsql AS $$
			BEGIN RETURN (SELECT pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = who); END $$;
		CREATE OR REPLACE FUNCTION ask(query text, OUT answer text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE query INTO answer; END $$`)
	for shard, key := range s.keys {
		update := fmt.Sprintf("UPDATE awaited SET n = n + 1 WHERE id = %d", key)
		for _, c := range []struct{ name, hold, wait, lock string }{
			{"turn", update, update, "locktype = 'transactionid'"},
			{"row", update, fmt.Sprintf("SELECT FROM awaited WHERE id + 0 = %d FOR UPDATE", key), "locktype = 'transactionid'"},
			{"reader", "LOCK awaited", fmt.Sprintf("SELECT n FROM awaited WHERE id = %d", key), "relation = 'awaited'::regclass AND mode = 'AccessShareLock'"},
			{"migration", update, "ALTER TABLE awaited ALTER n SET DEFAULT 0", "relation = 'awaited'::regclass AND mode = 'AccessExclusiveLock'"},
			{"advisory", "SELECT pg_advisory_xact_lock(-5)", "SELECT pg_advisory_xact_lock(-5)", "objid = 4294967291"},
			{"one of two advisory", "SELECT pg_advisory_xact_lock(-1, 100); SELECT pg_advisory_xact_lock(2000)", "SELECT pg_advisory_xact_lock(-1, 100)", "objid = 100"},
			{"session's advisory", "SELECT pg_advisory_lock(1, -5)", "SELECT pg_advisory_lock_shared(1, -5)", "(classid, objid, objsubid, mode) = (1, 4294967291, 2, 'ShareLock')"},
		} {
			t.Log(c.name, "on shard", shard)
			s.holder.RunEach("BEGIN", c.hold)
			waited := s.waiter.Start(c.wait)
			pair := fmt.Sprint(pid(s.waiter), " ", pid(s.holder))
			s.watcher.Await(pair, pairs)
			s.watcher.Await(pair, "TABLE lock_pairs")
			s.watcher.Await(pair, "SELECT ask($q$%s$q$)", pairs)
			s.watcher.Await(fmt.Sprintf("{%d} {}", pid(s.holder)), "SELECT concat_ws(' ', blockers_of(%d), pg_blocking_pids(%d))", pid(s.waiter), pid(s.holder))
			s.watcher.Await("t", "SELECT count(*) = 1 AND bool_and(%s AND waitstart <= now() + '1 min') FROM pg_locks WHERE NOT granted", c.lock)
			s.watcher.Await("active "+c.wait, "SELECT max(state || ' ' || query) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()")
			s.watcher.Want("idle in transaction", "SELECT state FROM pg_stat_activity WHERE pid = %d AND xact_start <= query_start", pid(s.holder))
			s.holder.RunEach("ROLLBACK", "SELECT pg_advisory_unlock_all()")
			_, err := waited()
			testcluster.Check(t, err)
			s.waiter.Run("SELECT pg_advisory_unlock_all()")
			s.watcher.Await("0", "SELECT count(*) FROM pg_locks WHERE pid IN (%d, %d)", pid(s.holder), pid(s.waiter))
		}
	}
	s.watcher.Run("DROP VIEW lock_pairs")
}

func TestASessionFindsItsOwnLocks(t *testing.T) {
	s := newScene(t, "own")
	me := s.waiter
	me.Run(`CREATE OR REPLACE FUNCTION holds(key int) RETURNS boolean LANGUAGE sql
		RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = key AND granted AND pid = pg_backend_pid())`)
	me.RunEach("SELECT pg_advisory_lock(77)", "BEGIN", "SELECT pg_advisory_xact_lock(78)", "UPDATE own SET n = 1")
	me.Want("t t f", "SELECT concat_ws(' ', holds(77), holds(78), holds(79))")
	me.Run("DO $$ BEGIN ASSERT NOT holds(80); PERFORM pg_advisory_xact_lock(80); ASSERT holds(80); END $$")
	s.holder.Want("f", "SELECT holds(77)")
	me.Want("own RowExclusiveLock", `SELECT string_agg(relname || ' ' || mode, ', ') FROM pg_locks JOIN pg_class c ON c.oid = relation
		WHERE pid = pg_backend_pid() AND relkind = 'r' AND c.oid >= 16384 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`)
	me.Want("t", "SELECT backend_xid = pg_current_xact_id()::xid AND usename = user AND ssl IS NOT NULL FROM pg_stat_activity JOIN pg_stat_ssl USING (pid) WHERE pid = pg_backend_pid()")
	me.Want("t", "SELECT bool_and(age(transactionid) BETWEEN -1000 AND 1000) AND count(DISTINCT virtualtransaction) = 1 FROM pg_locks WHERE pid = pg_backend_pid()")
	me.RunEach("COMMIT", "SELECT pg_advisory_unlock(77)")
	me.Want("f f", "SELECT concat_ws(' ', holds(77), holds(78))")
}

func TestPoliciesChecksAndConditionsGetTheSessionsPID(t *testing.T) {
	for name, spread := range map[string][]string{"whole": nil, "spread": {"guarded", "checked", "marked"}} {
		t.Run(name, func(t *testing.T) {
			s := cluster.Session(t, 0)
			s.Run(`DROP TABLE IF EXISTS guarded, checked, marked;
				CREATE TABLE guarded (id int, pid int); CREATE TABLE checked (id int, pid int); CREATE TABLE marked (id int, pid int)`)
			for _, table := range spread {
				s.Run("SELECT create_distributed_table('%s', 'id')", table)
			}
			const fill = "INSERT INTO %s SELECT g, %d FROM generate_series(1, 20) g"
			s.Run(fill, "guarded", pid(s))
			s.Run(`CREATE POLICY mine ON guarded USING (pid = pg_backend_pid()); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
				ALTER TABLE checked ADD CHECK (pid = pg_backend_pid());
				CREATE OR REPLACE FUNCTION drop_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
				CREATE TRIGGER strangers BEFORE INSERT ON marked FOR EACH ROW WHEN (NEW.pid <> pg_backend_pid()) EXECUTE FUNCTION drop_row()`)
			s.Want("20", "SELECT count(*) FROM guarded")
			cluster.Session(t, 1).Want("0", "SELECT count(*) FROM guarded")
			s.Run(fill, "marked", pid(s))
			s.Want("20", "SELECT count(*) FROM marked")
			s.Run(fill, "checked", pid(s))
		})
	}
}

func TestRolesSeeAndSignalOnlyWhatIsTheirs(t *testing.T) {
	admin := cluster.Session(t, 0)
	admin.Run(`DROP ROLE IF EXISTS lead, clerk, guest; CREATE ROLE clerk LOGIN PASSWORD 'p'; CREATE ROLE guest LOGIN PASSWORD 'p';
		CREATE ROLE lead LOGIN PASSWORD 'p' IN ROLE clerk`)
	login := func(role string, gateway int) testcluster.Session {
		dsn, err := url.Parse(cluster.DSNs()[gateway])
		testcluster.Check(t, err)
		dsn.User = url.UserPassword(role, "p")
		return testcluster.Dial(t, dsn.String())
	}
	clerk, lead, guest := login("clerk", 1), login("lead", 0), login("guest", 0)
	slept := clerk.Start("SELECT pg_sleep(600)")
	const shown = "SELECT concat_ws(', ', usename, state, wait_event, query) FROM pg_stat_activity WHERE pid = %d"
	lead.Await("clerk, active, PgSleep, SELECT pg_sleep(600)", shown, pid(clerk))
	guest.Want("clerk, <insufficient privilege>", shown, pid(clerk))
	guest.Fails("42501", fmt.Sprintf("SELECT pg_cancel_backend(%d)", pid(clerk)), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'clerk'",
		"SELECT backend_pg_cancel_backend(1)")
	guest.Want("0", "SELECT count(*) FROM pg_database, sluice.cluster_sessions() s WHERE s ? 'state' AND s ->> 'usename' <> 'guest'")
	guest.Fails("42501", "SELECT FROM pg_database, pg_sluice.cluster_sessions('sluice')")
	guest.Want("f f", "SELECT concat_ws(' ', pg_cancel_backend(1), pg_terminate_backend(-1))")

	lead.Want("t", "SELECT pg_cancel_backend(%d)", pid(clerk))
	_, err := slept()
	testcluster.WantError(t, err, "57014")
	admin.Want("t", "SELECT pg_terminate_backend(pid, 600000) FROM pg_stat_activity WHERE usename = 'clerk'")
	admin.Want("0", "SELECT count(*) FROM pg_stat_activity WHERE usename = 'clerk'")
	admin.Run("DO $$ BEGIN PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename IN ('lead', 'guest'); END $$")
	admin.Await("0", "SELECT count(*) FROM pg_stat_activity WHERE usename IN ('lead', 'guest')")
}
