package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func withRowsToMove(t *testing.T) session {
	s := begin(t)
	s.RunEach("CREATE TABLE moving (k int PRIMARY KEY)", "SELECT create_distributed_table('moving', 'k')", "INSERT INTO moving SELECT generate_series(1, 30)")
	return s
}

// moveRowsAround has DDL commit between the steps of a statement that is too late in its transaction for a silent retry.
func (s session) moveRowsAround(ddl ...string) error {
	holder, other := open(s.T.(*testing.T), 0), open(s.T.(*testing.T), 1)
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT 1")
	holder.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM moving WHERE k = 1 FOR UPDATE")
	id := s.ID()
	updated := s.Start("UPDATE moving SET k = k + 100")
	other.AwaitBlocked(id)
	other.RunEach(ddl...)
	holder.Run("COMMIT")
	_, err := updated()
	s.Run("ROLLBACK")
	return err
}

func TestADeploymentBetweenAStatementsSteps(t *testing.T) {
	s := withRowsToMove(t)
	s.Run("CREATE TABLE deployed (k int, at timestamptz)")
	testcluster.Check(t, s.moveRowsAround(
		"CREATE OR REPLACE FUNCTION deployed_touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := CURRENT_TIMESTAMP; RETURN NEW; END'",
		"CREATE FUNCTION deployed_sum(a int, b int) RETURNS int LANGUAGE sql RETURN a + b",
		"CREATE TRIGGER touch BEFORE UPDATE ON deployed FOR EACH ROW EXECUTE FUNCTION deployed_touch()", "DROP TRIGGER touch ON deployed",
		"CREATE POLICY few ON deployed USING (k < 9)", "ALTER POLICY few ON deployed USING (k < 5)", "DROP POLICY few ON deployed",
		"CREATE SEQUENCE deployed_numbers", "REVOKE DELETE ON deployed FROM sluice"))
}

// Each of these could change what the statement's remaining steps mean.
func TestDDLThatMayConcernAStatementRestartsIt(t *testing.T) {
	s := withRowsToMove(t)
	for _, ddl := range []string{
		"REVOKE TRUNCATE ON moving FROM sluice",
		"REVOKE TRIGGER ON ALL TABLES IN SCHEMA " + schemaOf(t) + " FROM sluice",
		"CREATE FUNCTION like_a_field(int) RETURNS int LANGUAGE sql RETURN 1",
		"CREATE FUNCTION like_a_field(int, int) RETURNS int LANGUAGE sql RETURN 1",
		"CREATE FUNCTION atan2(int, int) RETURNS int LANGUAGE sql RETURN 1",
	} {
		testcluster.WantError(t, s.moveRowsAround(ddl), "40001")
	}
	s.Run("DROP FUNCTION atan2(int, int)")
}
