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
	s.Run("SET ROLE tenant")
	s.Fails("42501", "TABLE roles", "TABLE relabelled", "SELECT sluice.declared_roles()")
	s.Fails("42883", "SELECT sluice.declared_roles((forged()).who)")
	s.Fails("0A000", renames)
	s.Fails("23503", "INSERT INTO child VALUES (2)")
	s.Run("INSERT INTO child VALUES (1)")
}
