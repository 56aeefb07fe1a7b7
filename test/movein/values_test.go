package movein_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestValuesThatPrintInexactlyAreAnObstacle(t *testing.T) {
	m, old, cluster := start(t, `CREATE EXTENSION seg; CREATE DOMAIN level AS seg; CREATE TYPE reading AS (note text, levels level[]); CREATE TYPE wishes AS RANGE (subtype = tsquery);
		CREATE TABLE t (id int PRIMARY KEY, r reading, w wishes, x xml); INSERT INTO t VALUES (1, ROW('', '{123456}'), wishes('a & b & c', NULL), E'\n<a/>')`, "")
	m.pause()
	for column, value := range map[string]string{"r": "ROW('', '{1234561}')", "w": "wishes(NULL, 'a & (b & c)')", "x": `'<?xml version="1.0"?><a/>'`} {
		old.Run("DELETE FROM t WHERE id = 2; INSERT INTO t (id, %s) VALUES (2, %s)", column, value)
		m.fails("--check", "values of public.t."+column)
		m.fails("--switch", "values of public.t."+column)
	}
	old.Run("DELETE FROM t WHERE id = 2")
	m.must("--switch")
	cluster.Run("UPDATE t SET r = ROW('', '{1234561}')")
	m.fails("--back", "values of public.t.r")
}

// gated starts a switch, and returns once that is about to stop the old server's writes. It goes on at open.
func (m move) gated(old testcluster.Session) (open func(), wait func() string) {
	holder := testcluster.Dial(m.t, m.from)
	holder.Run("SELECT pg_advisory_lock(1)")
	old.Run(`SET session_replication_role = replica; SET application_name = 'sluice import';
		CREATE FUNCTION sluice_import.hold() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1) WHERE current_query() ~ ''is_fenced''; END';
		CREATE EVENT TRIGGER sluice_import_hold ON ddl_command_start EXECUTE FUNCTION sluice_import.hold(); ALTER EVENT TRIGGER sluice_import_hold ENABLE REPLICA; RESET ALL`)
	_, wait = m.until("catching up", "--switch")
	old.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	return func() { holder.Run("SELECT pg_advisory_unlock(1)") }, wait
}

func TestAnInexactValueOfTheLastMomentIsAnObstacle(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY, x xml); INSERT INTO t VALUES (1, '<a/>');
		CREATE TABLE unkeyed (q tsquery[]); ALTER TABLE unkeyed REPLICA IDENTITY FULL`, "")
	m.pause()
	open, wait := m.gated(old)
	old.Run(`UPDATE t SET x = '<?xml version="1.0"?><a/>'; INSERT INTO unkeyed VALUES (ARRAY['a & (b & c)'::tsquery])`)
	open()
	if said := wait(); !strings.Contains(said, "values of public.t.x") || !strings.Contains(said, "values of public.unkeyed.q") || strings.Contains(said, "switched") {
		t.Error(said)
	}
	old.Run("UPDATE t SET x = '<b/>'; DELETE FROM unkeyed")
	m.must("--switch")
	cluster.Run("UPDATE t SET x = '<c/>'")
	m.must("--back")
	old.Want("<c/>", "SELECT x FROM t")
}
