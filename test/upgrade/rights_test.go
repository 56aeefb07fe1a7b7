package upgrade

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Before the upgrade a role forges its constants, and pins the functions that take them by views.
func TestAnUpgradeClosesTheHolesOfTheSixthRelease(t *testing.T) {
	c := begun(t, sixth)
	old := c.Session(t, 0)
	old.RunEach("CREATE ROLE tenant ROLE sluice; GRANT ALL ON SCHEMA public TO tenant; CREATE VIEW sessions AS SELECT pid FROM pg_stat_activity; SET ROLE tenant",
		"CREATE TYPE forged AS (who name, pass bytea); CREATE FUNCTION forged(f forged DEFAULT '(sluice,x)') RETURNS forged LANGUAGE sql AS 'SELECT f'",
		"ALTER TYPE forged ALTER ATTRIBUTE who TYPE sluice.caller, ALTER ATTRIBUTE pass TYPE sluice.pass",
		"CREATE VIEW roles AS SELECT count(*) FROM sluice.declared_roles((forged()).who); CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
		"CREATE VIEW relabelled AS SELECT sluice.relabel(-1, '{}'::positive[], (forged()).pass)",
		"CREATE TABLE parent (id int PRIMARY KEY); SELECT create_distributed_table('parent', 'id'); INSERT INTO parent VALUES (1)",
		"CREATE TABLE child (p int REFERENCES parent DEFERRABLE); CREATE TYPE mood AS ENUM ('fine')",
		"CREATE FUNCTION number(mood) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE EXCEPTION USING MESSAGE = current_user; END$$; CREATE CAST (mood AS int) WITH FUNCTION number")
	const renames = "DO $$BEGIN ALTER TABLE child RENAME p TO former; ALTER TABLE child ADD p mood; INSERT INTO child VALUES (1, 'fine'); END$$"
	old.Want("2|-1", "SELECT * FROM roles, relabelled")
	old.Fails("P0001", renames)
	testcluster.Check(t, c.Down())
	c.Heal(t)

	s := c.Session(t, 0)
	s.Want("1", "SELECT count(*) FROM sessions WHERE pid = pg_backend_pid()")
	// pg_dump prints the rights that differ from these, and no other server could restore them.
	s.Want("", `SELECT typname FROM pg_type t LEFT JOIN pg_init_privs ON (objoid, classoid) = (t.oid, t.tableoid)
		WHERE typnamespace = 'sluice'::regnamespace AND typacl IS DISTINCT FROM initprivs`)
	s.Run("SET ROLE tenant")
	s.Fails("42501", "TABLE roles", "TABLE relabelled", "SELECT sluice.declared_roles()")
	s.Fails("42883", "SELECT sluice.declared_roles((forged()).who)")
	s.Fails("0A000", renames)
	s.Fails("23503", "INSERT INTO child VALUES (2)")
	s.Run("INSERT INTO child VALUES (1)")
}

// PostgreSQL reads the bytes of such a constant as the field's new type. Here they give a negative length.
func TestConstantsThatCannotBePrintedStopNoUpgrade(t *testing.T) {
	c := begun(t, sixth)
	c.Session(t, 0).RunEach("CREATE TYPE pair AS (a int, b int); CREATE TYPE sound AS (a text); CREATE VIEW kept AS SELECT ('(fine)'::sound).a",
		"CREATE FUNCTION given(p pair DEFAULT '(1,4)') RETURNS int LANGUAGE sql RETURN (p).a; CREATE VIEW shown AS SELECT ('(1,4)'::pair).a",
		"CREATE TABLE t (id int, n int DEFAULT ('(1,4)'::pair).a); CREATE TABLE checked (id int CONSTRAINT low CHECK (id > ('(1,4)'::pair).a))",
		"CREATE DOMAIN high AS int CHECK (VALUE > ('(1,4)'::pair).a); CREATE POLICY own ON t USING (id > ('(1,4)'::pair).a)",
		"SELECT create_distributed_table('t', 'id'), create_distributed_table('checked', 'id')", "ALTER TYPE pair ALTER ATTRIBUTE b TYPE text")
	testcluster.Check(t, c.Down())
	c.Heal(t)

	s := c.Session(t, 0)
	s.Want("fine|2", "SELECT a, given('(2,x)') FROM kept")
	s.Fails("22000", "SELECT given()", "TABLE shown", "INSERT INTO t VALUES (1)", "INSERT INTO checked VALUES (2)", "SELECT 2::high")
	s.RunEach("ALTER TABLE t ALTER n SET DEFAULT 1", "ALTER TABLE checked DROP CONSTRAINT low", "INSERT INTO t VALUES (1), (2), (3)", "INSERT INTO checked SELECT generate_series(1, 3)")
}

//test:old-release
func TestAnOlderViewSendsItsSignals(t *testing.T) {
	c := begun(t, fifth)
	c.Session(t, 0).Run(`CREATE VIEW signals AS SELECT pg_cancel_backend(1) AS cancelled, pg_terminate_backend(1) AS ended;
		CREATE FUNCTION stop(pid int) RETURNS boolean RETURN pg_terminate_backend(pid)`)
	testcluster.Check(t, c.Down())
	c.Heal(t)
	c.Session(t, 0).Want("f|f|f|0", "SELECT *, stop(1), strpos(pg_get_viewdef('signals'), 'backend_pg') FROM signals")
}
