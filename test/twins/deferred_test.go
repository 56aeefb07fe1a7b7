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

func TestPendingChecksMeetOwnDDL(t *testing.T) {
	s := newScene(t, small)
	s.deferredKey("create_distributed_table('parents', 'id'), create_distributed_table('children', 'parent')")
	for _, c := range [][2]string{{"DELETE FROM parents WHERE id = 2", "'children', 'shop'"}, {"INSERT INTO children VALUES (99, 1, 2)", "'parents', 'region'"}} {
		s.RunEach("BEGIN", c[0])
		s.Fails("55006", fmt.Sprintf("SELECT alter_distributed_table(%s)", c[1]))
		s.Run("ROLLBACK")
	}
	s.RunEach("BEGIN", "INSERT INTO children VALUES (99, 1, 2)", "SET CONSTRAINTS ALL IMMEDIATE", "SELECT alter_distributed_table('children', 'shop')", "COMMIT")
}
