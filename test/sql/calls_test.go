package sql_test

import "testing"

func TestCodeLocksOnlyTheRowThatItSelectsInto(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("chores", 9)
	a.RunEach(`CREATE FUNCTION take_chore(OUT taken int) LANGUAGE plpgsql AS $$ BEGIN
			SELECT k INTO taken FROM chores ORDER BY k FOR UPDATE SKIP LOCKED; END $$`,
		"CREATE FUNCTION next_chore() RETURNS int LANGUAGE sql AS 'SELECT k FROM chores ORDER BY k FOR UPDATE SKIP LOCKED'",
		"BEGIN ISOLATION LEVEL READ COMMITTED")
	a.Want("1", "SELECT take_chore()")
	a.Want("1", "SELECT next_chore()")
	b.Want("2", "SELECT take_chore()")
	a.RunEach("COMMIT", "BEGIN", "DO $$ DECLARE x int; BEGIN SELECT k INTO x FROM chores FOR UPDATE; END $$")
	b.Want("8", "SELECT count(*) FROM (SELECT FROM chores FOR UPDATE SKIP LOCKED) free")
	a.RunEach("COMMIT", "DROP FUNCTION take_chore, next_chore")
}
