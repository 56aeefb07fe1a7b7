package calls

import (
	"testing"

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

// PostgreSQL numbers the rows as their statements ran.
func TestDeferredTriggersThatMakeNoCalls(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE trail (id int, n serial); SELECT create_distributed_table('trail', 'id')",
		"CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (NEW.id); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER trace AFTER UPDATE ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION trace()", "BEGIN")
	for i := range 8 * accounts {
		s.Run("UPDATE accounts SET balance = 1 WHERE id = %d", i%accounts)
	}
	s.Run("COMMIT")
	testcluster.KnownBug(t, "deferred-triggers-without-calls",
		s.Int("SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY n) - 1 AS turn FROM trail) fired WHERE id <> mod(turn, 8)") > 0)
}
