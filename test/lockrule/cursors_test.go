package lockrule

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Each try to have such a function see later commits has broken one of these. See journal/bugs/cursor-function-stays-stale.md.
func TestWhatACursorWithAVolatileFunctionOutlasts(t *testing.T) {
	const declare = "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT price() FROM items OFFSET 1; FETCH c"
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	other, reader := c.Session(t, 0), c.Session(t, 0)
	other.Run(`CREATE TABLE prices (n int); INSERT INTO prices VALUES (10); CREATE TABLE items AS SELECT generate_series(1, 4);
		CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM prices); END'`)

	var idle []testcluster.Session
	for i := range 100 {
		idle = append(idle, c.Session(t, 0))
		idle[i].Run(declare)
	}
	for _, s := range idle {
		s.Run("COMMIT")
	}

	reader.Run(declare)
	if _, err := reader.Try("CLOSE c; TRUNCATE items"); err != nil {
		t.Errorf("after CLOSE: %v", err)
	}
	reader.Run("ROLLBACK")
	for _, k := range []struct{ own, others string }{
		{"SET LOCAL search_path = pg_catalog, public", "SELECT"},
		{"ANALYZE prices", "SELECT"},
		{"CREATE TABLE own_log ()", "SELECT"},
		{"SELECT", "ANALYZE prices"},
		{"SELECT", "CREATE TABLE others_log ()"},
		{"SELECT", "CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM prices); END'"},
	} {
		reader.RunEach(declare, k.own)
		other.Run(k.others)
		if got, err := reader.Try("FETCH c"); got != "10" {
			t.Errorf("after %v it gave %q (%v)", k, got, err)
		}
		reader.Run("ROLLBACK")
	}
}

// A shard would not find it, and a handler would take that for an answer.
func TestCodeIsRefusedAClientsCursor(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}).Session(t, 0)
	s.Run(`CREATE FUNCTION take(c refcursor) RETURNS int LANGUAGE plpgsql AS
			'DECLARE x int; BEGIN FETCH c INTO x; RETURN x; EXCEPTION WHEN OTHERS THEN RETURN -1; END';
		CREATE FUNCTION own() RETURNS int LANGUAGE plpgsql AS 'DECLARE r refcursor; BEGIN OPEN r FOR SELECT 5; RETURN take(r); END'`)
	s.Run("BEGIN; DECLARE c CURSOR FOR SELECT 1; SAVEPOINT a")
	if got, err := s.Try("SELECT take('c')"); testcluster.SQLState(err) != "0A000" {
		t.Errorf("a constant gave %q (%v)", got, err)
	}
	s.Run("ROLLBACK TO a")
	if err := s.PgConn().ExecParams(t.Context(), "SELECT take($1)", [][]byte{[]byte("c")}, nil, nil, nil).Read().Err; testcluster.SQLState(err) != "0A000" {
		t.Errorf("a parameter gave %v", err)
	}
	s.Run("ROLLBACK TO a")
	s.Want("5|-1", "SELECT own(), take('none')")
	s.Want("1", "FETCH c")
	s.Run("DO $$DECLARE d refcursor := 'd'; BEGIN OPEN d FOR SELECT 5; END$$")
	_, err := s.Try("FETCH d")
	testcluster.KnownBug(t, "cursor-not-shared-with-code", testcluster.SQLState(err) == "34000")
}
