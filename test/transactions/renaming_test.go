package transactions

import "testing"

// None of this DDL waits for the writer, whose claim was made in the terms of the catalog before it.
func TestSnapshotHoldsBesideAWriteThatIsOlderThanTheSchema(t *testing.T) {
	for name, c := range map[string]struct{ schema, write, ddl, read string }{
		"index renamed": {
			`CREATE TABLE @t_u (a int, b int, n int); CREATE UNIQUE INDEX @t_a ON @t_u (a); CREATE UNIQUE INDEX @t_b ON @t_u (b); INSERT INTO @t_u VALUES (1, 2, 0)`,
			"UPDATE @t_u SET n = 1 WHERE a = 1", "ALTER INDEX @t_a RENAME TO @t_z", "SELECT n FROM @t_u WHERE b = 2",
		},
		"label renamed": {
			`CREATE TYPE @t_e AS ENUM ('old'); CREATE TABLE @t_u (e @t_e PRIMARY KEY, n int); INSERT INTO @t_u VALUES ('old', 0)`,
			"UPDATE @t_u SET n = 1 WHERE e = 'old'", "ALTER TYPE @t_e RENAME VALUE 'old' TO 'new'", "SELECT n FROM @t_u WHERE e = 'new'",
		},
		"grandparent gained": {
			`CREATE TABLE @t_top (n int); CREATE TABLE @t_mid (n int); CREATE TABLE @t_u () INHERITS (@t_mid); INSERT INTO @t_u VALUES (0)`,
			"UPDATE @t_u SET n = 1", "ALTER TABLE @t_mid INHERIT @t_top", "SELECT n FROM @t_top",
		},
		"grandparent lost": {
			`CREATE TABLE @t_top (n int); CREATE TABLE @t_mid () INHERITS (@t_top); CREATE TABLE @t_u () INHERITS (@t_mid); INSERT INTO @t_u VALUES (0)`,
			"UPDATE @t_u SET n = 1", "ALTER TABLE @t_mid NO INHERIT @t_top", "SELECT n FROM @t_mid",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			writer := s.another(1)
			s.do(c.schema)
			writer.do(readCommitted + c.write)
			s.do(c.ddl)
			for range 50 { // a read that has been quick takes PostgreSQL's own snapshot, and the ledger judges it
				s.do(c.read)
			}
			s.want("BEGIN;"+c.read, "0", "")
			writer.do("COMMIT")
			s.want(c.read, "0", "")
		})
	}
}

func TestUpdateWaitsForARowThatAMigrationMoves(t *testing.T) {
	s := setUp(t, withoutTurns)
	migration := s.another(1)
	s.do("DELETE FROM @t WHERE id <> @0")
	const pay = "UPDATE @t SET n = n + 1 WHERE n >= 0"
	s.do(pay)
	migration.do("BEGIN; CREATE FUNCTION @t_f() RETURNS int LANGUAGE sql RETURN 1; UPDATE @t SET id = @1 WHERE id = @0")
	s.do(readCommitted + "SELECT")
	var code string
	paid := start(func() { _, code = s.send(pay) })
	migration.awaitBlocked()
	migration.do("COMMIT")
	paid()
	s.send("COMMIT")
	if code != "40001" {
		s.want("SELECT n FROM @t", "2", "")
	}
}

// Only the step that writes concerns the new index, so the gateway learns of it too late for that statement.
func TestRerunAfterALaterStepMetNewDDL(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	s.do("INSERT INTO @t_sales SELECT generate_series(1, 9), true")
	const write = "INSERT INTO @t SELECT id + 1000, 0 FROM @t_sales"
	for range 5 {
		s.another(1).do("CREATE INDEX ON @t (n)")
		for run := range 2 {
			s.do("BEGIN; SELECT count(*) FROM @t_sales")
			if _, code := s.send(write); code != "" && (run > 0 || code != "40001") {
				t.Errorf("run %d got %s", run, code)
			}
			s.do("ROLLBACK")
		}
	}
}
