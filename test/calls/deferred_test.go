package calls

import "testing"

func TestADeferredKeyWhoseParentALaterTriggerMakes(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (k int, parent int REFERENCES parents INITIALLY DEFERRED)",
		"SELECT create_distributed_table('parents', 'id'), create_distributed_table('children', 'k')",
		"CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parents VALUES (NEW.parent); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER adopt AFTER INSERT ON children INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()")
	s.Run("BEGIN; INSERT INTO children VALUES (1, 7)")
	s.Fails("23503", "COMMIT")
}

func TestDeferredTriggersThatMakeNoCalls(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE trail (id int, n serial); SELECT create_distributed_table('trail', 'id')",
		"CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (NEW.id); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER trace AFTER UPDATE ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION trace()", "BEGIN")
	for i := range 8 * accounts {
		s.Run("UPDATE accounts SET balance = 1 WHERE id = %d", i%accounts)
	}
	s.Run("COMMIT")
	s.Want("0", "SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY n) - 1 AS turn FROM trail) fired WHERE id <> mod(turn, 8)")
}

// The triggers of turns are on a table that all transactions share.
func TestDeferrableTriggersComeAndGoBesideAnOpenTransaction(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	const trigger = "CREATE CONSTRAINT TRIGGER idle AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION idle()"
	s.RunEach("CREATE TABLE notes (id int); SELECT create_distributed_table('notes', 'id')",
		"CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'", trigger,
		"BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT transfer(1, 2, 5), transfer(3, 4, 5)")
	other.RunEach("SET lock_timeout = '20s'", "DROP TRIGGER idle ON notes", trigger)
	s.RunEach("INSERT INTO notes SELECT generate_series(1, 20)", "COMMIT")
	s.Want("800|0|0", audit)
}
