package twins_test

import (
	"fmt"
	"testing"
)

func (s scene) deferredKey(placements string) {
	s.RunEach(`DROP TABLE IF EXISTS children, parents; CREATE TABLE parents (id int PRIMARY KEY, region int);
		CREATE TABLE children (id int, shop int, parent int REFERENCES parents DEFERRABLE INITIALLY DEFERRED)`, "SELECT "+placements,
		"INSERT INTO parents SELECT g, 11 * g FROM generate_series(1, 9) g; INSERT INTO children SELECT g, 7 * g, 1 + g % 9 FROM generate_series(1, 27) g")
}

func TestPendingChecksMeetOthersDDL(t *testing.T) {
	s := newScene(t, small)
	app := s.cluster.Session(t, 0)
	for _, c := range []struct{ write, ddl string }{
		{"DELETE FROM parents WHERE id = 2", "SELECT alter_distributed_table('children', 'shop')"},
		{"UPDATE parents SET id = -id WHERE id = 2", "ALTER TABLE children ALTER shop TYPE bigint"},
		{"INSERT INTO children VALUES (99, 1, 2)", "ALTER TABLE parents ALTER region TYPE bigint"},
	} {
		for _, end := range []string{"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE"} {
			s.deferredKey("create_distributed_table('parents', 'id'), create_distributed_table('children', 'id')")
			app.RunEach("BEGIN", c.write)
			s.RunEach(c.ddl)
			app.Fails("40001", end)
			app.Want("9|27", "ROLLBACK; SELECT (SELECT count(*) FROM parents WHERE id > 0), (SELECT count(*) FROM children)")
		}
	}
	// Other tables' DDL is no matter, and neither are an earlier transaction's checks.
	app.RunEach("BEGIN", "INSERT INTO children VALUES (99, 1, 2)")
	s.Run("CREATE TABLE unrelated (a int PRIMARY KEY, b int REFERENCES unrelated DEFERRABLE); SELECT create_distributed_table('unrelated', 'a')")
	app.RunEach("COMMIT", "BEGIN", "INSERT INTO unrelated VALUES (1)")
	s.Run("ALTER TABLE parents ALTER region TYPE numeric")
	app.RunEach("INSERT INTO unrelated VALUES (2)", "COMMIT")
}

func TestAMoveWaitsForChecksThatShardsHaveDeferred(t *testing.T) {
	s := newScene(t, small)
	app := s.cluster.Session(t, 0)
	for _, form := range forms {
		s.deferredKey("create_reference_table('parents'), create_distributed_table('children', 'parent')")
		app.RunEach("BEGIN", "INSERT INTO children VALUES (99, 1, 2)")
		move := fmt.Sprintf(form, "alter_distributed_table('parents', 'id')")
		s.Run("SET lock_timeout = '300ms'")
		s.Fails("55P03", move)
		app.Run("COMMIT")
		s.RunEach("ROLLBACK", "RESET lock_timeout", move)
	}
}

func TestPendingChecksMeetOwnDDL(t *testing.T) {
	s := newScene(t, small)
	s.deferredKey("create_distributed_table('parents', 'id'), create_distributed_table('children', 'parent')")
	for _, c := range [][2]string{{"DELETE FROM parents WHERE id = 2", "'children', 'shop'"}, {"INSERT INTO children VALUES (99, 1, 2)", "'parents', 'region'"}} {
		s.RunEach("BEGIN", c[0])
		s.Fails("55006", fmt.Sprintf("SELECT alter_distributed_table(%s)", c[1]))
		s.Run("ROLLBACK")
	}
	s.RunEach("BEGIN", "INSERT INTO children VALUES (99, 1, 2)", "SET CONSTRAINTS ALL IMMEDIATE", "SELECT alter_distributed_table('children', 'shop')", "COMMIT")

	s.Run(`CREATE FUNCTION covers() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF (SELECT count(*) FROM children WHERE parent = new.id) > new.region THEN RAISE check_violation; END IF; RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER covers AFTER UPDATE ON parents DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION covers()`)
	s.RunEach("BEGIN", "UPDATE parents SET region = 50 WHERE id = 4", "ALTER TABLE children ADD note text", "COMMIT")
	s.RunEach("BEGIN", "UPDATE parents SET region = 1 WHERE id = 4", "ALTER TABLE children DROP note")
	s.Fails("23514", "COMMIT")
}
