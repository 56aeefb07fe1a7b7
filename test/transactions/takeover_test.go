package transactions

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// In none of these does a statement name its rows by a key, so only PostgreSQL can tell whether a lock has changed hands.
const (
	unnamedRows = "CREATE TABLE t (id int PRIMARY KEY, owner int, n int, pad text); INSERT INTO t VALUES (1, 1), (2, 2);"
	children    = unnamedRows + "CREATE TABLE c (id int REFERENCES t);"
	handler     = unnamedRows + `CREATE FUNCTION lock_row(who int, undone bool) RETURNS void LANGUAGE plpgsql AS $$BEGIN
		PERFORM FROM t WHERE owner = who FOR UPDATE; IF undone THEN RAISE 'undone'; END IF; EXCEPTION WHEN raise_exception THEN NULL; END$$;`
	lockFirst, updateFirst = "SELECT FROM t WHERE owner = 1 FOR UPDATE", "UPDATE t SET n = 1 WHERE owner = 1"
	lockSecond             = "SELECT FROM t WHERE owner = 2 FOR UPDATE"
	// mixedColumns has values of each alignment and form before its key.
	mixedColumns = `CREATE TABLE t (flag bool, gone int, note text, long text, big int8, small int2, code varchar(300), price numeric(6, 2), UNIQUE (code, price));
		ALTER TABLE t DROP gone; INSERT INTO t SELECT true, NULL, string_agg(md5(g::text), ''), 8, 2, repeat('k', 200), 1.5 FROM generate_series(1, 500) g;`
	deleteMixed = "DELETE FROM t WHERE flag"
)

func TestATakerSeesTheHolderOfRowsThatItDoesNotName(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	for name, k := range map[string]takeover{
		"lock":                    {unnamedRows, lockFirst, lockFirst},
		"update":                  {unnamedRows, "SELECT FROM t WHERE owner = 1 FOR SHARE", updateFirst},
		"update to another page":  {unnamedRows + "ALTER TABLE t ALTER pad SET STORAGE PLAIN; UPDATE t SET pad = repeat('x', 3000)", lockFirst, updateFirst},
		"holder in a savepoint":   {unnamedRows, "SAVEPOINT s;" + lockFirst + "; RELEASE s", updateFirst},
		"taker in a savepoint":    {unnamedRows, lockFirst, "SAVEPOINT a; SAVEPOINT b;" + lockSecond + "; RELEASE b;" + updateFirst},
		"taker that rolls back":   {unnamedRows, lockFirst, "SAVEPOINT s;" + lockFirst + "; ROLLBACK TO s"},
		"holder with a handler":   {handler, "SELECT lock_row(1, false)", updateFirst},
		"taker with a handler":    {handler, lockFirst, "SELECT lock_row(1, false)"},
		"handler that rolls back": {handler, lockFirst, "SELECT lock_row(1, true)"},
		"child's parent":          {children, lockFirst, "INSERT INTO c SELECT generate_series(1, 1)"},
		"parent's child":          {children, "INSERT INTO c SELECT generate_series(1, 1)", lockFirst},
		"changed key":             {children + "CREATE UNIQUE INDEX ON t (n)", "INSERT INTO c VALUES (1)", "UPDATE t SET n = 5 WHERE id = 1"},
		"key of a removed row":    {unnamedRows, "INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE owner = 3", "INSERT INTO t SELECT generate_series(3, 900)"},
		"key after other columns": {mixedColumns, deleteMixed, "INSERT INTO t (note, code, price) VALUES ('n', repeat('k', 200), 1.50)"},
		"key that is compressed":  {"CREATE TABLE t (k text UNIQUE); INSERT INTO t VALUES (repeat('k', 4000))", "DELETE FROM t", "INSERT INTO t VALUES (repeat('k', 4000))"},
		"key with two forms":      {"CREATE TABLE t (k numeric UNIQUE); INSERT INTO t VALUES (1.0)", "DELETE FROM t", "INSERT INTO t VALUES (1.00)"},
		"key in another case":     {"CREATE TABLE t (k text); CREATE UNIQUE INDEX ON t (lower(k)); INSERT INTO t VALUES ('a')", "DELETE FROM t", "INSERT INTO t VALUES ('A')"},
		"key with equal nulls":    {"CREATE TABLE t (k int UNIQUE NULLS NOT DISTINCT); INSERT INTO t VALUES (NULL)", "DELETE FROM t", "INSERT INTO t VALUES (NULL)"},
		"key that a default gave": {"CREATE TABLE t (); INSERT INTO t DEFAULT VALUES; ALTER TABLE t ADD k int UNIQUE DEFAULT 7", "DELETE FROM t", "INSERT INTO t VALUES (7)"},
	} {
		t.Run(name, func(t *testing.T) {
			if k.missesAfter(t, c, "DELETE FROM sold") { // after a write the snapshot cannot move on this shard
				t.Error("the taker has missed the holder's commit")
			}
		})
	}
}

// Between the holder's lock and the taker's, the row comes to lie elsewhere.
func TestATakerSeesTheHolderOfARowThatHasMoved(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	taker, holder, mover := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
	taker.Run(children + "CREATE TABLE sold (id int)")
	wantSeen := func(sql string) {
		t.Helper()
		if sold, err := taker.Try("%s; SELECT count(*) FROM sold", sql); !strings.HasSuffix(sold, "1") && testcluster.SQLState(err) != "40001" {
			t.Errorf("after %s the count gave %q, %v", sql, sold, err)
		}
		taker.RunEach("ROLLBACK", "DELETE FROM sold")
	}
	holder.Run("BEGIN; INSERT INTO c SELECT generate_series(1, 1); INSERT INTO sold VALUES (1)")
	mover.Run(updateFirst)
	taker.Run("BEGIN; SELECT FROM c")
	holder.Run("COMMIT")
	wantSeen(lockFirst)

	taker.Run("BEGIN; SELECT FROM c")
	holder.Run("BEGIN; DELETE FROM c; DELETE FROM t WHERE owner = 2; INSERT INTO sold VALUES (1); COMMIT")
	mover.Run("VACUUM FULL t")
	wantSeen("INSERT INTO t SELECT generate_series(2, 2)")
}

func TestLocksOnOtherUnnamedRowsRestartNobody(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	const lockOwn, updateAll = "SELECT FROM t WHERE owner = # FOR UPDATE", "UPDATE t SET n = 1 WHERE owner = #"
	const keyTypes = `CREATE DOMAIN short AS varchar(9); CREATE TABLE t (owner int, flag bool, note text, id uuid, name short, day date, price numeric(9, 2),
		UNIQUE (id), UNIQUE (name), UNIQUE (day), UNIQUE (flag, price)); INSERT INTO t SELECT g, true, NULL, gen_random_uuid(), g, date '2000-01-01' + g, g FROM generate_series(1, 99) g`
	for name, n := range map[string]neighbours{
		"rows":          {ownedRows, between(lockOwn + ";" + updateAll), between(lockOwn)},
		"in savepoints": {ownedRows, between("SAVEPOINT s;" + updateAll + "; RELEASE s"), between("SAVEPOINT s;" + lockOwn)},
		"shared parent": {ownedRows + "CREATE TABLE c (id int REFERENCES t)", between("INSERT INTO c SELECT generate_series(1, 1)"), between("UPDATE t SET id = 1, n = # WHERE name = '1'")},
		"types of keys": {keyTypes, between("INSERT INTO t VALUES (#, true, 'n', md5('#')::uuid, 'new #', date '2020-01-01' + #, 100 + #)"), between("DELETE FROM t WHERE owner = #")},
	} {
		t.Run(name, func(t *testing.T) {
			if n.restarts(t, c) > 0 {
				t.Fail()
			}
		})
	}
}

func TestKeysThatShardsDoNotCompare(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	n := neighbours{ownedRows + "CREATE UNIQUE INDEX ON t (lower(name))", between(insertDrawn), between(deleteOwn)}
	testcluster.KnownBug(t, "computed-key-restarts", n.restarts(t, c) > 0)
}

// Its branch takes the locks before the snapshot, and must keep them while it gets that.
func TestATransactionThatStartsWithAdvisoryLocksReadsABusyTable(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	s, other := c.Session(t, 0), c.Session(t, 0)
	s.Run(unnamedRows)
	const tries = `SELECT pg_try_advisory_xact_lock(-5000000000), pg_try_advisory_xact_lock(-1, 2), pg_try_advisory_xact_lock(3),
		pg_try_advisory_xact_lock_shared(3), pg_try_advisory_xact_lock(4, -4), pg_try_advisory_xact_lock_shared(4, -4)`
	for _, next := range []string{"SELECT FROM t", "UPDATE t SET n = 1 WHERE id = 1", "SAVEPOINT s; " + updateFirst + "; ROLLBACK TO s"} {
		s.RunEach("BEGIN", "SELECT pg_advisory_xact_lock(-5000000000)", "SET LOCAL application_name = 'kept'",
			"SELECT pg_advisory_xact_lock(-1, 2), pg_advisory_xact_lock_shared(3), pg_advisory_xact_lock_shared(4, -4)", next)
		before := s.Run("SELECT count(*) FROM t")
		other.Run("INSERT INTO t SELECT max(id) + 1 FROM t")
		other.Want("f|f|f|t|f|t", tries)
		s.Want(before+"|kept", updateFirst+"; SELECT count(*), current_setting('application_name') FROM t")
		s.Run("COMMIT")
		other.Want("t|t|t|t|t|t", tries)
	}
	s.RunEach("BEGIN", "SELECT pg_advisory_xact_lock(1), lo_from_bytea(4711, 'kept')", "SELECT FROM t", "COMMIT")
	s.Want("kept", "SELECT encode(lo_get(4711), 'escape')")
}

// From PostgreSQL 18.6 on, the first update of a page that vacuum has marked logs the visibility map's page too.
func TestATakerSeesTheHolderOfARowOnAVacuumedPage(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	taker, holder := c.Session(t, 0), c.Session(t, 0)
	taker.RunEach("CREATE TABLE sold (id int); CREATE TABLE t (owner int, n int) WITH (fillfactor = 50)", "INSERT INTO t SELECT generate_series(1000, 1, -1)")
	testcluster.Eventually(t, "the pages are marked", func() bool {
		taker.Run("VACUUM t")
		return taker.Run("SELECT relallvisible = relpages FROM pg_class WHERE oid = 't'::regclass") == "t"
	})
	taker.Run("BEGIN; DELETE FROM sold")
	holder.Run("BEGIN; %s; INSERT INTO sold VALUES (1); COMMIT", lockFirst)
	if sold, err := taker.Try("%s; SELECT count(*) FROM sold", updateFirst); sold != "1" && testcluster.SQLState(err) != "40001" {
		t.Errorf("the count gave %q, %v", sold, err)
	}
}
