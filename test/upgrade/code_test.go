package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

//test:old-release
func TestTriggersThatGetCallsWorkStraightAfterAnUpgrade(t *testing.T) {
	c := begun(t, third)
	c.Session(t, 0).RunEach("CREATE TABLE sales (k int); CREATE TABLE trail (k int)", "SELECT create_distributed_table('sales', 'k'), create_distributed_table('trail', 'k')",
		`CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE r trail; BEGIN
			r.k := NEW.k; INSERT INTO trail VALUES (r.*); RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$`,
		"CREATE TRIGGER trace AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION trace()")
	testcluster.Check(t, c.Down())
	c.Heal(t)
	s := c.Session(t, 0)
	s.Run("INSERT INTO sales SELECT generate_series(1, 10)")
	s.Want("55", "SELECT sum(k) FROM trail")
}

func TestAnUpgradeMendsAStaleBody(t *testing.T) {
	c := begun(t, fourth)
	c.Session(t, 0).RunEach("CREATE TABLE stubs (n int)", "CREATE FUNCTION stub() RETURNS int LANGUAGE sql AS 'INSERT INTO stubs VALUES (1) RETURNING n'",
		"CREATE TABLE sales (k int, n int DEFAULT stub())", "SELECT create_distributed_table('sales', 'k')",
		"CREATE FUNCTION sell(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO sales (k) VALUES (key); END'",
		"ALTER TABLE sales ALTER n DROP DEFAULT", "ALTER TABLE sales ALTER n SET DEFAULT stub()")
	testcluster.Check(t, c.Down())
	c.Heal(t)
	s := c.Session(t, 0)
	for k := range 12 {
		s.Run("SELECT sell(%d)", k)
		s.Want("1", "SELECT count(*) FROM sales WHERE k = %d", k)
	}
	s.Want("12", "SELECT count(*) FROM stubs")
}

// The state is made by hand, since the race that leaves it takes most of a minute.
func TestAnUpgradeMendsAShardThatMissedAKeysIndex(t *testing.T) {
	c := begun(t, fourth)
	c.Session(t, 0).RunEach("CREATE TABLE users (team int, code int)", "SELECT create_distributed_table('users', 'team')",
		"INSERT INTO users SELECT g, g FROM generate_series(1, 20) g", "CREATE UNIQUE INDEX once ON users (code)")
	behind(t, c, 1).Run("DROP INDEX public.once; UPDATE sluice.schema_version SET version = version - 1")
	testcluster.Check(t, c.Down())
	c.Heal(t)
	s := c.Session(t, 0)
	s.Want("20", "SELECT count(*) FROM users")
	for team := range 8 {
		s.Fails("23505", fmt.Sprintf("INSERT INTO users VALUES (%d, %d)", team, 20-team))
	}
	s.Run("DROP INDEX once")
}

func TestARollingRestartOfTheLastReleaseIsRefusedAtOnce(t *testing.T) {
	c := begun(t, fifth)
	if err := c.RestartInTurn(t.Context(), nil, func(string) {}); err == nil || !strings.Contains(err.Error(), "does not roll") {
		t.Errorf("the restart gave %v", err)
	}
	c.Session(t, 0).Run("CREATE TABLE serves (n int)")
}

func TestAnUpgradeVouchesForStatementTriggers(t *testing.T) {
	c := begun(t, sixth)
	c.Session(t, 0).RunEach("CREATE TABLE sales (k int); CREATE TABLE trail (n int)", "SELECT create_distributed_table('sales', 'k')",
		"CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail SELECT sum(k) FROM added; RETURN NULL; END'",
		"CREATE TRIGGER trace AFTER INSERT ON sales REFERENCING NEW TABLE added EXECUTE FUNCTION trace()")
	testcluster.Check(t, c.Down())
	c.Heal(t)
	s := c.Session(t, 0)
	s.Run("INSERT INTO sales SELECT generate_series(1, 10)")
	s.Want("55", "TABLE trail")
}
