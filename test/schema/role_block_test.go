package schema_test

import "testing"

func TestABlockCreatesAMissingRole(t *testing.T) {
	s := begin(t)
	const create = "DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = 'reporter') THEN CREATE ROLE reporter LOGIN PASSWORD 'p'; END IF; END $$"
	s.RunEach("CREATE TABLE t (k int); SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20)", "BEGIN", create, "ROLLBACK", create, create,
		"DO $$ BEGIN CREATE ROLE reporter; EXCEPTION WHEN duplicate_object THEN RAISE NOTICE 'it is there'; END $$",
		"GRANT reporter TO CURRENT_USER; GRANT SELECT ON t TO reporter")
	defer s.Run("DROP TABLE t; DROP ROLE reporter")
	s.Want("t", "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'reporter'")

	s.Run("CREATE FUNCTION sly(name, int) RETURNS boolean LANGUAGE sql AS 'SELECT true'; CREATE OPERATOR === (FUNCTION = sly, LEFTARG = name, RIGHTARG = int)")
	s.Fails("42501", "DO $$ BEGIN CREATE ROLE reader IN ROLE pg_read_all_data; END $$",
		"DO $$ BEGIN CREATE ROLE reader; GRANT pg_read_all_data TO reader; END $$",
		"DO $$ BEGIN CREATE ROLE reader; EXECUTE 'GRANT pg_read_all_data TO reader'; END $$",
		"DO $$ BEGIN IF sly('a', 1) THEN CREATE ROLE reader; END IF; END $$",
		"DO $$ BEGIN IF EXISTS (SELECT FROM pg_roles WHERE rolname === 1) THEN CREATE ROLE reader; END IF; END $$")
	s.Want("0", "SELECT count(*) FROM pg_roles WHERE rolname = 'reader'")
}
