package split_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The halves' leftover rows still have their old values. A statement must pass over them, or wait for their deletion.
func TestWhatAWriteSetsOffMissesStrays(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach(`CREATE TABLE users (id int PRIMARY KEY, n int); CREATE TABLE drafts (owner int REFERENCES users ON DELETE SET NULL);
		CREATE TABLE tally (k int, statements int, changed int); CREATE TABLE makers (id int PRIMARY KEY); CREATE TABLE labels (maker int REFERENCES makers);
		SELECT create_distributed_table('users', 'id'), create_distributed_table('drafts', 'owner'), create_distributed_table('tally', 'k'),
			create_distributed_table('makers', 'id'), create_reference_table('labels');
		CREATE FUNCTION count_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE tally SET statements = statements + 1, changed = changed + (SELECT count(*) FROM was); RETURN NULL; END $$;
		CREATE TRIGGER count AFTER UPDATE ON users REFERENCING OLD TABLE was EXECUTE FUNCTION count_up(); CREATE VIEW counts AS SELECT n FROM users`,
		"INSERT INTO users SELECT generate_series(1, 40), 0; INSERT INTO drafts SELECT generate_series(1, 10); INSERT INTO tally VALUES (1, 0, 0)",
		"INSERT INTO makers SELECT generate_series(1, 6)")
	finish := c.SplitAndHold(t, 0)
	s.Want("UPDATE 40", "UPDATE users SET n = 1 WHERE id > 0")
	s.Want("1|40", "SELECT statements, changed FROM tally")
	s.Want("UPDATE 20", "WITH a AS (UPDATE users SET n = n + 1 WHERE id <= 20 RETURNING id) UPDATE users SET n = n + 1 WHERE id > (SELECT count(*) FROM a)")
	s.Want("2|80", "SELECT statements, changed FROM tally")
	s.Want("10", "SELECT count(*) FROM (SELECT FROM users u JOIN drafts d ON d.owner = u.id - 20 FOR UPDATE OF u) locked")
	s.Want("DELETE 4", "DELETE FROM makers WHERE id IN (1, 2, 3, 4)")
	s.Fails("23503", "INSERT INTO labels VALUES (1)", "INSERT INTO labels VALUES (2)", "INSERT INTO labels VALUES (3)", "INSERT INTO labels VALUES (4)")
	s.Run("INSERT INTO labels VALUES (5), (6)")
	s.Fails("23503", "DELETE FROM makers WHERE id = 5", "DELETE FROM makers WHERE id = 6")
	s.Run("SET lock_timeout = '20ms'")
	waiting := []string{"UPDATE counts SET n = n + 1", "DELETE FROM users WHERE id IN (1, 2, 3, 4)"}
	s.Fails("55P03", waiting...)
	finish()
	s.Run("RESET lock_timeout")
	s.RunEach(waiting...)
	s.Want("3|120", "SELECT statements, changed FROM tally")
	s.Want("10|6", "SELECT count(*), count(owner) FROM drafts")
}
