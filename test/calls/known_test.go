package calls

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestKnownBugsOfStoredCode(t *testing.T) {
	// Each query's comment has PostgreSQL's answer. Wrong is Sluice's, or the code of its error.
	for _, c := range []struct {
		name  string
		setup []string
		query string
		wrong string
	}{
		{"record-field-loses-domain", []string{
			"CREATE DOMAIN positive AS int CHECK (VALUE > 0)", "ALTER TABLE t ADD n positive DEFAULT 1",
			"CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT * INTO r FROM t ORDER BY k; r.n := -1; RETURN r.n; END'",
		}, "SELECT f() -- 23514", "-1"},
		{"temp-default-runs-on-wrong-shard", []string{
			"CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT k FROM t WHERE k = x'",
			"BEGIN", "CREATE TEMP TABLE staged (n int DEFAULT f(1) + f(2) + f(3) + f(4)) ON COMMIT DROP",
		}, "INSERT INTO staged DEFAULT VALUES RETURNING n IS NULL -- f", "t"},
		{"partition-triggers-lose-row-order", []string{
			"CREATE TABLE p (k int, odd int, n int) PARTITION BY LIST (odd)", "CREATE TABLE evens PARTITION OF p FOR VALUES IN (0)",
			"CREATE TABLE odds PARTITION OF p DEFAULT", "CREATE TABLE tally AS SELECT 0 AS n", "SELECT create_distributed_table('p', 'k')",
			"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE tally SET n = n + 2 RETURNING n INTO NEW.n; RETURN NEW; END'",
			"CREATE TRIGGER f BEFORE INSERT ON evens FOR EACH ROW EXECUTE FUNCTION f()",
			"INSERT INTO p VALUES (1, 1), (2, 0), (3, 1), (4, 0), (5, 1), (6, 0), (7, 1), (8, 0), (9, 1), (10, 0), (11, 1), (12, 0), (13, 1), (14, 0)",
		}, "SELECT bool_and(n = k) FROM evens -- t", "f"},
		{"copied-table-id-is-the-shards", []string{
			"CREATE TABLE notes (body text)", "INSERT INTO notes SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i",
			"CREATE TABLE u (k int, name text)", "SELECT create_distributed_table('u', 'k')",
			`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE own oid := TG_RELID; BEGIN
				SELECT relname INTO NEW.name FROM pg_class WHERE oid = own; RETURN NEW; END'`,
			"CREATE TRIGGER f BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION f()", "INSERT INTO u SELECT generate_series(1, 12)",
		}, "SELECT count(*) = 12 FROM u WHERE name = 'u' -- t", "f"},
		{"guarded-subquery-raises-error", []string{
			`CREATE FUNCTION f(x text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
				RETURN CASE WHEN x <> 'all' THEN (SELECT k FROM t WHERE k = x::int) ELSE (SELECT count(*) FROM t) END; END $$`,
		}, "SELECT f('all') -- 9", "22P02"},
		{"execute-takes-one-statement", nil, "DO $$ BEGIN EXECUTE 'DELETE FROM t; DELETE FROM t'; END $$ -- no error", "42601"},
		{"deferred-trigger-finds-keys-immediate", []string{
			"CREATE TABLE child (k int REFERENCES t INITIALLY DEFERRED)", "CREATE TABLE u (k int)",
			"SELECT create_distributed_table('child', 'k'), create_distributed_table('u', 'k')",
			"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO child VALUES (NEW.k); INSERT INTO t VALUES (NEW.k); RETURN NULL; END'",
			"CREATE CONSTRAINT TRIGGER f AFTER INSERT ON u INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()",
		}, "INSERT INTO u VALUES (20) -- no error", "23503"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := join(t, cluster, 0)
			defer s.RunEach("ROLLBACK", "DROP SCHEMA "+schemaOf(t)+" CASCADE")
			s.RunEach("CREATE SCHEMA "+schemaOf(t), "CREATE TABLE t (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 9)")
			s.RunEach(c.setup...)
			var got string
			results, err := s.PgConn().Exec(t.Context(), c.query).ReadAll()
			if e, failed := errors.AsType[*pgconn.PgError](err); failed {
				got = e.Code
			} else if testcluster.Check(t, err); len(results[0].Rows) > 0 {
				got = string(results[0].Rows[0][0])
			}
			t.Logf("got %q", got)
			testcluster.KnownBug(t, c.name, got == c.wrong)
		})
	}
}
