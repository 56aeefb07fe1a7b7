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
		{"guarded-subquery-raises-error", []string{
			`CREATE FUNCTION f(x text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
				RETURN CASE WHEN x <> 'all' THEN (SELECT k FROM t WHERE k = x::int) ELSE (SELECT count(*) FROM t) END; END $$`,
		}, "SELECT f('all') -- 9", "22P02"},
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
