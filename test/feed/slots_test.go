package feed_test

import (
	"net/url"
	"reflect"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	createSlot = "SELECT * FROM pg_create_logical_replication_slot('s', 'pgoutput')"
	startSlot  = "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')"
)

func published(t *testing.T) testcluster.Session {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v text)", "SELECT create_distributed_table('t', 'k')", "CREATE PUBLICATION p FOR ALL TABLES")
	return s
}

func insert(s testcluster.Session, from, to, width int) {
	s.Run("INSERT INTO t SELECT g, repeat('x', %d) FROM generate_series(%d, %d) g", width, from, to)
}

func TestAnyGatewayResumesAtTheConfirmedPosition(t *testing.T) {
	s := published(t)
	insert(s, -9, 0, 1)
	s.Run(createSlot)
	for i := range 3 { // each takes several chunks
		insert(s, 1000*i+1, 1000*i+1000, 2500)
	}
	end, first, second := position(s), dial(t, cluster.DSNs()[0]).start("s", 0, "p"), dial(t, cluster.DSNs()[1])
	all := first.readTo(end)
	if len(all) != 3 || len(all[1].changes) != 1000 {
		t.Fatalf("got %d transactions", len(all))
	}
	second.Fails("55006", startSlot, "DROP_REPLICATION_SLOT s", "SELECT pg_drop_replication_slot('s')")
	within := all[1].end - 1000
	first.stop(within)
	s.Want("f|"+within.String()+"|reserved", "SELECT active, confirmed_flush_lsn, wal_status FROM pg_replication_slots")
	shard := testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 0)))
	shard.Await("t", "SELECT min(beyond) >= %d FROM sluice.feed_log", all[0].end)
	if again := second.start("s", 0, "p").readTo(end); !reflect.DeepEqual(again, all[1:]) {
		t.Errorf("from within the second transaction came %d", len(again))
	}
	second.stop(0)
	if again := first.start("s", all[1].end, "p").readTo(end); !reflect.DeepEqual(again, all[2:]) {
		t.Errorf("after the second transaction came %d", len(again))
	}
	first.stop(0)
	s.Want("s|"+end.String(), "SELECT * FROM pg_replication_slot_advance('s', pg_current_wal_lsn())")
	shard.Await("0|0", "SELECT (SELECT count(*) FROM sluice.feed_log), (SELECT count(*) FROM sluice.feed_rows)")
}

func TestASlotThatFallsBehindIsLost(t *testing.T) {
	s := published(t)
	s.RunEach(createSlot, "SELECT pg_create_logical_replication_slot('keeping_up', 'pgoutput')")
	for i := range 3 {
		insert(s, 10*i, 10*i+6, 1<<20)
		s.Run("SELECT pg_replication_slot_advance('keeping_up', pg_current_wal_lsn())")
	}
	s.Want("keeping_up|reserved; s|lost", "SELECT slot_name, wal_status FROM pg_replication_slots ORDER BY 1")
	dial(t, cluster.DSNs()[1]).Fails("55000", startSlot)
}

func TestChangesThatAShardHasShedLoseEverySlot(t *testing.T) {
	s := published(t)
	s.Run(createSlot)
	testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 1))).Run(
		"INSERT INTO sluice.feed_rows VALUES (pg_current_xact_id(), 1, 1, 1, '0/0', 'a change'); SELECT pg_sluice.shed_changes(1)")
	s.Await("lost", "SELECT wal_status FROM pg_replication_slots, pg_current_wal_lsn()")
	s.RunEach("SELECT pg_drop_replication_slot('s')", createSlot)
	insert(s, 1, 9, 1)
	if all := dial(t, cluster.DSNs()[1]).start("s", 0, "p").readTo(position(s)); len(all) != 1 {
		t.Errorf("a new slot got %v", all)
	}
}

func TestASlotsSnapshotEndsWhereItBegins(t *testing.T) {
	s, c := published(t), dial(t, cluster.DSNs()[1])
	insert(s, 1, 10, 1)
	name := strings.Split(c.Run("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'export')"), "|")[2]
	insert(s, 11, 30, 1)
	s.Want("10", "BEGIN; SET TRANSACTION SNAPSHOT '%s'; LOCK t IN ACCESS SHARE MODE; SELECT count(*) FROM t", name)
	s.Fails("25006", "DELETE FROM t")
	s.Run("ROLLBACK")
	for code, sql := range map[string]string{
		"22023": "SET TRANSACTION SNAPSHOT 'FFFFFFFFFFFFFF-0-1'",
		"25001": "TABLE t; SET TRANSACTION SNAPSHOT '" + name + "'",
		"0A000": "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET TRANSACTION SNAPSHOT '" + name + "'",
	} {
		s.Fails(code, "BEGIN; "+sql)
		s.Run("ROLLBACK")
	}
	s.Want("30", "SELECT count(*) FROM t")
	if all := c.start("s", 0, "p").readTo(position(s)); len(all) != 1 || len(all[0].changes) != 20 {
		t.Errorf("got %v", all)
	}
}

func TestOnlyRolesWithReplicationUseSlots(t *testing.T) {
	s := published(t)
	s.RunEach("CREATE ROLE reader LOGIN CREATEROLE PASSWORD 'x'", "GRANT CREATE ON DATABASE sluice TO reader", createSlot)
	dsn, err := url.Parse(cluster.DSNs()[1])
	testcluster.Check(t, err)
	dsn.User = url.UserPassword("reader", "x")
	testcluster.Dial(t, dsn.String()).Fails("42501", createSlot, "SELECT pg_drop_replication_slot('s')", "SELECT pg_replication_slot_advance('s', '1/0')",
		"TABLE sluice.feed_log", "TABLE sluice.feed_rows", "SELECT pg_sluice.read_changes('{}')", "SELECT pg_sluice.capture('I', 1, 1)",
		"CREATE ROLE accomplice REPLICATION", "CREATE PUBLICATION q FOR ALL TABLES", "CREATE PUBLICATION q FOR TABLES IN SCHEMA public")
	s.Run("ALTER ROLE reader REPLICATION")
	s.Run("CREATE ROLE other LOGIN REPLICATION")
	s.Run("GRANT other TO reader WITH ADMIN OPTION")
	own := testcluster.Dial(t, dsn.String())
	own.Fails("42501", "ALTER ROLE other PASSWORD 'known'", "ALTER ROLE sluice PASSWORD 'known'")
	own.Run("ALTER ROLE reader PASSWORD 'x'")
	s.RunEach("ALTER ROLE other PASSWORD 'y'", "DROP ROLE other")
	s.Want("t", "SELECT rolreplication FROM pg_roles WHERE rolname = 'reader'")
	c := dial(t, dsn.String())
	c.Run("CREATE_REPLICATION_SLOT passing TEMPORARY LOGICAL pgoutput")
	s.Run("ALTER ROLE reader NOREPLICATION")
	c.Fails("42501", startSlot)
	testcluster.Check(t, c.Close(t.Context()))
	s.Await("s", "SELECT slot_name FROM pg_replication_slots")
	s.RunEach("REVOKE CREATE ON DATABASE sluice FROM reader", "DROP ROLE reader")
}

func TestBadCommandsLeaveTheConnectionUsable(t *testing.T) {
	s, c := published(t), dial(t, cluster.DSNs()[1])
	c.Fails("42704", startSlot, "DROP_REPLICATION_SLOT s")
	s.Run(createSlot)
	c.Fails("42704", strings.Replace(startSlot, "'p'", "'p,q'", 1))
	c.Fails("42710", "CREATE_REPLICATION_SLOT s LOGICAL pgoutput", createSlot)
	c.Fails("42602", `CREATE_REPLICATION_SLOT "A'b" LOGICAL pgoutput`)
	c.Fails("42601", "IDENTIFY_SYSTEM now", "START_REPLICATION SLOT s LOGICAL here")
	c.Fails("0A000", "BASE_BACKUP", "CREATE_REPLICATION_SLOT x PHYSICAL", "CREATE_REPLICATION_SLOT x LOGICAL wal2json", strings.Replace(startSlot, "(", "(binary, ", 1))
	c.Want("logical", "SHOW wal_level")
	c.Want("p|public|t", "SELECT pubname, schemaname, tablename FROM pg_publication_tables")
	if got, want := c.Run("IDENTIFY_SYSTEM"), "|1|"+position(s).String()+"|sluice"; !strings.HasSuffix(got, want) {
		t.Errorf("the system is %s", got)
	}
}

func TestSluiceMovesRowsThatHaveNoIdentity(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE PUBLICATION p FOR ALL TABLES", "CREATE TABLE t AS SELECT generate_series(1, 50) k", "CREATE TABLE u (id int PRIMARY KEY, k int); SELECT create_distributed_table('u', 'k'); INSERT INTO u SELECT k, k FROM t", createSlot,
		"SELECT create_distributed_table('t', 'k')", "CREATE MATERIALIZED VIEW m AS TABLE t", "REFRESH MATERIALIZED VIEW m")
	finish := c.SplitAndHold(t, 0)
	s.Want("pg_publication|t|t", "DELETE FROM u WHERE id > 10; SELECT p.tableoid::regclass, pubupdate, pubdelete FROM pg_publication p")
	s.Fails("55000", "DELETE FROM t WHERE k = "+s.Run("SELECT min(k) FROM t WHERE sluice.shard_of(k) = 0"))
	finish()
	s.Want("50|d", "DELETE FROM u; SELECT count(*), (SELECT relreplident FROM pg_class WHERE relname = 'm') FROM t JOIN m USING (k)")
	s.Fails("55000", "DELETE FROM t")
	if all := dial(t, c.DSNs()[0]).start("s", 0, "p").readTo(position(s)); len(all) != 2 || len(all[0].changes) != 40 || len(all[1].changes) != 10 {
		t.Errorf("got %v", all)
	}
}

func TestSlotsGoByTheRoleThatCodeRunsAs(t *testing.T) {
	s := published(t)
	const drops = "CREATE FUNCTION %s() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM sluice.pg_drop_replication_slot(''s''); END'"
	s.RunEach(createSlot, "CREATE ROLE tenant", "GRANT tenant TO sluice", "CREATE SCHEMA own AUTHORIZATION tenant")
	defer s.Run("RESET ROLE; DROP SCHEMA own CASCADE; DROP ROLE tenant")
	s.Run(drops, "own.granted")
	s.Run("SET ROLE tenant; "+drops, "own.stolen")
	s.RunEach("CREATE FUNCTION own.advances() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT sluice.pg_replication_slot_advance('s', '1/0')::text$$",
		"CREATE FUNCTION own.makes() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT sluice.pg_create_logical_replication_slot('0/0', 'x', 'pgoutput')::text$$", "RESET ROLE")
	s.Fails("42501", "SELECT own.stolen()", "SELECT own.advances()", "SELECT own.makes()")
	s.Fails("42883", "SELECT sluice.pg_drop_replication_slot('s', 'tenant')")
	s.Want("s", "SELECT slot_name FROM pg_replication_slots")
	s.RunEach("SET ROLE tenant", "SELECT own.granted()", "RESET ROLE")
	s.Want("0", "SELECT count(*) FROM pg_replication_slots")
}

func TestViewsAndFunctionsShowTheFeedsSlots(t *testing.T) {
	s := fresh(t)
	s.RunEach("SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "CREATE VIEW slots AS TABLE pg_replication_slots",
		"CREATE FUNCTION slots() RETURNS SETOF name LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT slot_name FROM pg_replication_slots; END'")
	s.Want("s|logical; s", "SELECT slot_name, slot_type FROM slots; SELECT slots()")
}

func TestStreamingConsumersAreListed(t *testing.T) {
	s, c := published(t), dial(t, cluster.DSNs()[1])
	s.Run("CREATE VIEW senders AS TABLE pg_stat_replication")
	start := strings.Split(c.RunEach("SET application_name = search", "CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput"), "|")[1]
	pid := c.Run("SELECT pg_backend_pid()")
	s.Want("0", "SELECT count(*) FROM senders")
	c.start("s", 0, "p")
	for _, view := range []string{"pg_stat_replication", "senders"} {
		s.Want(pid+"|sluice|search|127.0.0.1|streaming|"+start+"|s",
			"SELECT pid, usename, application_name, client_addr, state, replay_lsn, slot_name FROM %s JOIN pg_replication_slots ON active_pid = pid", view)
	}
	c.stop(0)
	s.Want("0", "SELECT count(*) FROM senders")
	c.Run("DROP_REPLICATION_SLOT s")
}

func TestAChunkIsReadInPieces(t *testing.T) {
	s := published(t)
	s.RunEach(createSlot, "INSERT INTO t SELECT 1, string_agg(md5(g::text), '') FROM generate_series(1, 300000) g")
	if got := dial(t, cluster.DSNs()[1]).start("s", 0, "p").readTo(position(s)); len(got) != 1 || !strings.Contains(got[0].changes[0], s.Run("SELECT v FROM t")) {
		t.Error("the value has not come whole")
	}
}

//test:load
func TestLargeChangesInARowAreStreamed(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (v text)", "CREATE PUBLICATION p FOR TABLE t", createSlot,
		"INSERT INTO t SELECT v FROM (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 2200000) g) AS noise (v), generate_series(1, 4)")
	if got := dial(t, c.DSNs()[0]).start("s", 0, "p").readTo(position(s)); len(got) != 1 || len(got[0].changes) != 4 {
		t.Errorf("got %d transactions", len(got))
	}
}

// PostgreSQL's own checks are off while a split deletes rows.
func TestFiltersAndColumnListsMustFitTheIdentityDuringASplit(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1})
	s := c.Session(t, 0)
	for _, table := range []string{"filtered", "listed", "keyed", "whole"} {
		s.Run("CREATE TABLE %s (k int PRIMARY KEY, v int); SELECT create_distributed_table('%[1]s', 'k'); INSERT INTO %[1]s SELECT k, 1 FROM generate_series(1, 50) k", table)
	}
	s.RunEach("ALTER TABLE whole REPLICA IDENTITY FULL", "CREATE PUBLICATION p FOR TABLE filtered WHERE (v = 1), listed (v), keyed (k) WHERE (k > 0), whole WHERE (v = 1)", createSlot)
	finish := c.SplitAndHold(t, 0)
	key := s.Run("SELECT min(k) FROM keyed WHERE sluice.shard_of(k) = 0")
	for _, table := range []string{"filtered", "listed"} {
		s.Fails("42P10", "UPDATE "+table+" SET v = 2 WHERE k = "+key, "DELETE FROM "+table+" WHERE k = "+key)
	}
	s.RunEach("UPDATE keyed SET v = 2 WHERE k = "+key, "UPDATE whole SET v = 2 WHERE k = "+key)
	finish()
	s.RunEach("ALTER TABLE filtered REPLICA IDENTITY FULL", "UPDATE filtered SET v = 2 WHERE k = "+key)
	if all := dial(t, c.DSNs()[0]).start("s", 0, "p").readTo(position(s)); len(all) != 3 {
		t.Errorf("got %v", all)
	}
}
