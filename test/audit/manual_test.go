package audit

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func loginAs(t *testing.T, role string) session {
	t.Helper()
	dsn, err := url.Parse(cluster.DSNs()[1])
	testcluster.Check(t, err)
	dsn.User = url.UserPassword(role, "secret")
	return connectTo(t, dsn.String())
}

func TestADroppedRolesSessionIsNotItsNamesakes(t *testing.T) {
	admin := connect(t, 0)
	admin.table("payroll")
	admin.Run("CREATE ROLE accountants; GRANT SELECT ON payroll TO accountants; CREATE USER leaver PASSWORD 'secret' IN ROLE accountants")
	leaver := loginAs(t, "leaver")
	leaver.Want("2", "SELECT count(*) FROM payroll")
	admin.Run("DROP ROLE leaver; CREATE USER leaver PASSWORD 'another' IN ROLE accountants")
	if rows, err := leaver.Try("TABLE payroll"); err == nil {
		t.Errorf("the session of a dropped role read %s with the rights of its namesake", rows)
	}
}

func TestOnlyMonitorsReadOthersSQL(t *testing.T) {
	connect(t, 0).Run("CREATE USER onlooker PASSWORD 'secret'")
	loginAs(t, "onlooker").Fails("42501", "TABLE sluice.lock_waits", "TABLE sluice.statements")
}

func TestACommitIsLookedUpWhileAnotherShardIsDown(t *testing.T) {
	defer cluster.Heal(t)
	s, asker := connect(t, 0), connect(t, 1)
	keys := s.table("receipts")
	for shard, other := range []string{"shard-1-a", "shard-0-a"} {
		id := s.ID()
		s.Run("UPDATE receipts SET n = 1 WHERE k = %s", keys[shard])
		testcluster.Check(t, cluster.Kill(other))
		if outcome := asker.Outcome(id); outcome != "committed" {
			t.Errorf("without %s, the commit reads %s", other, outcome)
		}
		cluster.Heal(t)
	}
}

func TestAnAdditionKeepsItsRoleAndSettings(t *testing.T) {
	s := connect(t, 0)
	s.RunEach("CREATE TABLE timers (k int PRIMARY KEY, spent interval); SELECT create_distributed_table('timers', 'k')",
		"SELECT sluice.set_additive('timers', 'spent', true)", "INSERT INTO timers VALUES (1, '0')", "CREATE ROLE powerless; GRANT powerless TO sluice",
		"BEGIN", "SET LOCAL IntervalStyle = sql_standard", "UPDATE timers SET spent = spent + '-1 2:00' WHERE k = 1",
		"SET LOCAL IntervalStyle = postgres", "SET LOCAL ROLE powerless", "COMMIT")
	s.Want("-1 days -02:00:00", "SELECT spent FROM timers")
}

func TestAnActionAcrossShardsRunsAsTheChildsOwner(t *testing.T) {
	s := connect(t, 0)
	s.table("leagues")
	s.RunEach("CREATE TABLE clubs (id int, league int REFERENCES leagues ON DELETE CASCADE); SELECT create_distributed_table('clubs', 'id')",
		"INSERT INTO clubs SELECT g, k FROM leagues, generate_series(1, 20) g", "CREATE USER referee PASSWORD 'secret'; GRANT DELETE ON leagues TO referee")
	loginAs(t, "referee").Want("DELETE 2", "DELETE FROM leagues")
	s.Want("0", "SELECT count(*) FROM clubs")
}

func TestRepliesWithoutResultsLeaveARetrySilent(t *testing.T) {
	s, rival := connect(t, 0), connect(t, 1)
	keys := s.table("quiet")
	s.RunEach("BEGIN", "SAVEPOINT a", "NOTIFY quiet", "LISTEN quiet", "PREPARE total AS SELECT sum(n) FROM quiet")
	rival.Run("BEGIN; UPDATE quiet SET n = 10 WHERE k = %s", keys[1])
	id, retries := s.ID(), connect(t, 0).Stat("silent_retries")
	wait := s.Start("EXECUTE total; UPDATE quiet SET n = n + 1; EXECUTE total; COMMIT")
	connect(t, 0).AwaitBlocked(id)
	rival.Run("COMMIT")
	got, err := wait()
	if got != "10; 12" || err != nil || s.Stat("silent_retries") == retries {
		t.Errorf("got %q and %v", got, err)
	}
}
