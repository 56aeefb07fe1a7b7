package sql_test

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/claims"
)

// unseenReads has, for each way in which a statement can come to call peek, the schema and the statement. Each has a table t of its own.
var unseenReads = [][2]string{
	{"ALTER TABLE t ALTER v SET DEFAULT peek()", "INSERT INTO t (k) VALUES (2)"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek()", "INSERT INTO t VALUES (2, DEFAULT)"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek()", "INSERT INTO t SELECT unnest(ARRAY[2, 3])"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek()", "UPDATE t SET v = DEFAULT WHERE k = 1"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek()", "MERGE INTO t USING (SELECT 2 AS n) s ON k = n WHEN NOT MATCHED THEN INSERT (k) VALUES (n)"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek(); CREATE VIEW w AS SELECT k FROM t", "INSERT INTO w VALUES (2)"},
	{"ALTER TABLE t ALTER v SET DEFAULT peek(); CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (2)'", "SELECT f()"},
	{"CREATE DOMAIN d AS int DEFAULT peek(); ALTER TABLE t ADD w d", "INSERT INTO t VALUES (2, 2)"},
	{"CREATE DOMAIN d AS int CHECK (VALUE >= peek()); ALTER TABLE t ADD w d", "INSERT INTO t VALUES (2, 2, 2)"},
	{"CREATE DOMAIN d AS int CHECK (VALUE >= peek())", "SELECT 2::d"},
	{"ALTER TABLE t ADD CHECK (v >= peek())", "INSERT INTO t VALUES (2, 2)"},
	{"CREATE VIEW w AS SELECT * FROM t WHERE v = peek() WITH CHECK OPTION", "INSERT INTO w VALUES (2, 1)"},
	{"CREATE VIEW w AS SELECT * FROM t WHERE v = peek()", "DELETE FROM w WHERE k = 1"},
	{"SELECT create_distributed_table('t', 'k'); CREATE VIEW w AS SELECT * FROM t WHERE v = peek()", "DELETE FROM w"},
	{"ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v = peek())", "INSERT INTO t VALUES (2, 1)"},
	{"ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v IN (TABLE seen))", "UPDATE t SET v = 1 WHERE k = 1"},
	{"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION peeking()", "INSERT INTO t VALUES (2, 2)"},
	{"CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION peeking()", "INSERT INTO t VALUES (2, 2)"},
	{"CREATE TRIGGER g AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION peeking()", "INSERT INTO t VALUES (1, 2) ON CONFLICT (k) DO UPDATE SET v = 2"},
	{"CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.v > peek()) EXECUTE FUNCTION suppress_redundant_updates_trigger()", "UPDATE t SET v = 2 WHERE k = 1"},
	{"CREATE TABLE u (k int REFERENCES t ON DELETE CASCADE); INSERT INTO u VALUES (1); CREATE TRIGGER g AFTER DELETE ON u FOR EACH ROW EXECUTE FUNCTION peeking()",
		"DELETE FROM t WHERE k = 1"},
	{"CREATE TABLE u (k int DEFAULT nullif(peek(), 1) REFERENCES t ON DELETE SET DEFAULT); INSERT INTO u VALUES (1)", "DELETE FROM t WHERE k = 1"},
	{"CREATE TABLE u (k int) PARTITION BY LIST (k); CREATE TABLE u1 PARTITION OF u DEFAULT; CREATE TRIGGER g AFTER INSERT ON u1 FOR EACH ROW EXECUTE FUNCTION peeking()",
		"INSERT INTO u VALUES (1)"},
	{"CREATE FUNCTION f(int, int) RETURNS int LANGUAGE sql AS 'SELECT peek()'; CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = f)", "INSERT INTO t VALUES (2, 1 ### 1)"},
	{"CREATE FUNCTION f(int, int) RETURNS int LANGUAGE sql AS 'SELECT peek()'; CREATE AGGREGATE a (int) (SFUNC = f, STYPE = int)", "INSERT INTO t SELECT 2, a(1)"},
	{"CREATE FUNCTION f(n int DEFAULT peek()) RETURNS int LANGUAGE sql AS 'SELECT n'", "INSERT INTO t VALUES (2, f())"},
	{"CREATE TYPE e AS ENUM ('a'); CREATE FUNCTION f(e) RETURNS int LANGUAGE sql AS 'SELECT peek()'; CREATE CAST (e AS int) WITH FUNCTION f AS ASSIGNMENT",
		"INSERT INTO t VALUES (2, 'a'::e)"},
	{"CREATE FUNCTION f(t) RETURNS int LANGUAGE sql AS 'SELECT peek()'", "INSERT INTO t VALUES (2, 2) RETURNING f(t)"},
}

// Shards trust a statement's claim. So it must cover each table that PostgreSQL locks for the statement, in the way that the lock shows.
func TestClaimsCoverTheLocksThatPostgreSQLTakes(t *testing.T) {
	c := connect(t)
	auditor := claims.NewAuditor(t, cluster, 4)
	backend := claims.Backend(t, cluster)
	for _, test := range unseenReads {
		schema, sql := test[0], test[1]
		c.Run(`CREATE SCHEMA audited; SET search_path = audited; CREATE TABLE seen AS SELECT 1 AS n; SELECT create_reference_table('seen');
			CREATE FUNCTION peek() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE seen); END';
			CREATE FUNCTION peeking() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM peek(); RETURN NEW; END';
			CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)`)
		c.Run(schema)
		backend.Run("BEGIN; SET LOCAL ROLE sluice; SET LOCAL search_path = audited")
		locks := auditor.Watch(backend.PgConn(), sql, func() { backend.Run(sql) })
		backend.Run("ROLLBACK")
		if !slices.ContainsFunc(locks, func(lock claims.Lock) bool { return lock.Table == "seen" }) {
			t.Errorf("%s\nafter %s\nread nothing unseen", sql, schema)
		}
		c.Run("DROP SCHEMA audited CASCADE")
	}
}
