package feed_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// wantEachRowOnce copies the table t, and follows the slot s from a position. Together those must give each row once.
func wantEachRowOnce(s, copier testcluster.Session, from string) {
	s.T.Helper()
	copied := copier.Int("SELECT count(*) FROM t")
	copier.Run("ROLLBACK")
	insert(s, 1000, 1000, 1)
	c, streamed := dial(s.T, cluster.DSNs()[1]), 0
	for _, x := range c.start("s", lsn(s.T, from), "p").readTo(position(s)) {
		streamed += len(x.changes)
	}
	c.stop(0)
	if all := s.Int("SELECT count(*) FROM t"); copied+streamed != all {
		s.T.Errorf("of %d rows %d were copied, and %d came from %s on", all, copied, streamed, from)
	}
}

func TestACopyAndThePositionBeforeItMissNoCommit(t *testing.T) {
	published(t).RunEach(createSlot, "CREATE VIEW position AS SELECT pg_current_wal_lsn()", "CREATE FUNCTION in_sql() RETURNS pg_lsn RETURN pg_current_wal_flush_lsn()",
		"CREATE FUNCTION in_plpgsql() RETURNS pg_lsn LANGUAGE plpgsql AS 'BEGIN RETURN pg_current_wal_insert_lsn(); END'",
		"CREATE FUNCTION in_call() RETURNS pg_lsn LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT pg_current_wal_lsn() FROM t LIMIT 1); END'")
	for _, ask := range []string{
		"SELECT pg_current_wal_lsn()", "SELECT * FROM pg_current_wal_flush_lsn()", "SELECT max(pg_catalog.pg_current_wal_insert_lsn()::text) FROM t",
		"TABLE position", "SELECT in_sql()", "SELECT in_plpgsql()", "SELECT in_call()", "IDENTIFY_SYSTEM",
	} {
		t.Run(ask, func(t *testing.T) {
			s, copier := cluster.Session(t, 0), dial(t, cluster.DSNs()[1]).Session
			s.Run("DELETE FROM t")
			insert(s, 1, 10, 1) // which no round need have seen when the snapshot is taken
			copier.RunEach("BEGIN", "SELECT count(*) FROM pg_class")
			insert(s, 11, 30, 1)
			position(s)
			insert(s, 31, 70, 1)
			at := copier.Run(ask)
			if fields := strings.Split(at, "|"); len(fields) > 1 {
				at = fields[2]
			}
			wantEachRowOnce(s, copier, at)
		})
	}
}

func TestAPositionAtAnyPlaceInATransactionMissesNoCommit(t *testing.T) {
	published(t).Run(createSlot)
	for _, opening := range []string{
		"BEGIN", "BEGIN; SELECT 1", "BEGIN; SELECT pg_current_wal_lsn()", "BEGIN; SELECT pg_current_xact_id()", "BEGIN; LOCK t IN ACCESS SHARE MODE",
		"BEGIN; SELECT count(*) FROM t; SAVEPOINT a", "BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH c", "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t", "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE t",
	} {
		t.Run(opening, func(t *testing.T) {
			s, copier := cluster.Session(t, 0), cluster.Session(t, 1)
			s.Run("DELETE FROM t")
			insert(s, 1, 10, 1)
			copier.Run(opening)
			insert(s, 11, 30, 1)
			wantEachRowOnce(s, copier, copier.Run("SELECT pg_current_wal_lsn()"))
		})
	}
}

func TestThePositionGrowsWhileATransactionHasReadNothing(t *testing.T) {
	s, watcher := published(t), cluster.Session(t, 1)
	s.RunEach(createSlot, "CREATE VIEW position AS SELECT pg_current_wal_lsn()")
	for i, sql := range []string{"TABLE position", "BEGIN; SELECT pg_current_wal_lsn()", "SELECT pg_current_wal_lsn()", "SELECT pg_current_wal_lsn()"} {
		insert(s, i, i, 1)
		at := watcher.Run(sql)
		s.Want(at, "SELECT pg_current_wal_lsn()")
	}
}

func TestAnImportedSnapshotHasItsSlotsPosition(t *testing.T) {
	s, c, copier := published(t), dial(t, cluster.DSNs()[1]), cluster.Session(t, 1)
	slot := strings.Split(c.Run("CREATE_REPLICATION_SLOT s LOGICAL pgoutput"), "|")
	insert(s, 1, 10, 1)
	copier.Want(slot[1], "BEGIN; SET TRANSACTION SNAPSHOT '%s'; SELECT pg_current_wal_lsn()", slot[2])
}

func TestASlotThatATransactionMakesMissesNoCommit(t *testing.T) {
	s, copier := published(t), cluster.Session(t, 1)
	copier.RunEach("BEGIN", "SELECT count(*) FROM t")
	insert(s, 1, 10, 1)
	copier.Fails("40001", createSlot)
}

// These are the statements of Debezium 3, when it starts with a slot that exists.
func TestDebeziumsStart(t *testing.T) {
	s, copier := published(t), cluster.Session(t, 1)
	s.Run(createSlot)
	copier.RunEach("BEGIN", "SELECT version(), current_user, current_database()")
	copier.Want("logical", "SHOW wal_level")
	slot := copier.PgConn().ExecParams(t.Context(), "select * from pg_replication_slots where slot_name = $1 and database = $2 and plugin = $3",
		[][]byte{[]byte("s"), []byte("sluice"), []byte("pgoutput")}, nil, nil, nil).Read()
	testcluster.Check(t, slot.Err)
	if got, want := fmt.Sprint(len(slot.FieldDescriptions), len(slot.Rows[0])), s.Run("SELECT count(*) || ' ' || count(*) FROM pg_attribute WHERE attrelid = 'pg_replication_slots'::regclass"); got != want {
		t.Errorf("the description and the row have %s columns, want %s", got, want)
	}
	for _, field := range slot.FieldDescriptions {
		copier.Run("SELECT %s FROM pg_replication_slots", field.Name)
	}
	copier.Want("reserved|t|f", "SELECT wal_status, to_jsonb(s) ->> 'invalidation_reason' IS NULL, active FROM pg_replication_slots s")
	copier.Want("t", "SELECT puballtables FROM pg_publication WHERE pubname = 'p'")
	var at string
	for i := range 2 {
		insert(s, i, i, 1)
		at = copier.Run("select (case pg_is_in_recovery() when 't' then pg_last_wal_receive_lsn() else pg_current_wal_lsn() end) AS pg_current_wal_lsn")
		copier.Run("select (case pg_is_in_recovery() when 't' then '0'::xid8 else pg_current_xact_id() end) AS pg_current_txid")
	}
	wantEachRowOnce(s, copier, at)
}

func TestAPositionOutlastsALockOnAnotherTable(t *testing.T) {
	published(t).Run(createSlot)
	for _, locking := range []string{"TRUNCATE other", "ALTER TABLE other ALTER n TYPE bigint", "DROP TABLE other", "BEGIN; LOCK other; COMMIT"} {
		t.Run(locking, func(t *testing.T) {
			s, copier := cluster.Session(t, 0), cluster.Session(t, 1)
			s.RunEach("DELETE FROM t", "CREATE TABLE IF NOT EXISTS other (n int)")
			insert(s, 1, 10, 1)
			copier.Run("BEGIN; SELECT count(*) FROM t")
			before := s.Run("SELECT pg_current_wal_lsn()")
			s.Run(locking)
			insert(s, 11, 30, 1)
			copier.Want(before, "SELECT pg_current_wal_lsn()")
		})
	}
}
