package calls

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL checks the key first, and gives 23503.
func TestADeferredKeyWhoseParentALaterTriggerMakes(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2}).Session(t, 0)
	s.RunEach("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (k int, parent int REFERENCES parents INITIALLY DEFERRED)",
		"SELECT create_distributed_table('parents', 'id'), create_distributed_table('children', 'k')",
		"CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parents VALUES (NEW.parent); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER adopt AFTER INSERT ON children INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()")
	s.Run("BEGIN; INSERT INTO children VALUES (1, 7)")
	_, err := s.Try("COMMIT")
	testcluster.KnownBug(t, "deferred-key-passes-for-later-parent", err == nil)
}

func TestTheNoticesOfABlockThatFails(t *testing.T) {
	config, err := pgconn.ParseConfig(testcluster.Start(t, testcluster.Options{Shards: 2}).DSNs()[0])
	testcluster.Check(t, err)
	notices := 0
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { notices++ }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	testcluster.WantError(t, conn.Exec(t.Context(), "DO 'BEGIN RAISE NOTICE ''first''; RAISE ''then''; END'").Close(), "P0001")
	testcluster.KnownBug(t, "failed-block-loses-notices", notices == 0)
}
