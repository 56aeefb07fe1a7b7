package schema_test

import (
	"fmt"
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

func TestAReplacedFunctionConcernsOnlyStatementsThatRunCode(t *testing.T) {
	s := withRowsToMove(t)
	const touch = "CREATE OR REPLACE FUNCTION touching() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM CURRENT_DATE + %d; RETURN NEW; END'"
	s.RunEach("CREATE FUNCTION replaced() RETURNS int LANGUAGE sql RETURN 1", fmt.Sprintf(touch, 1))
	testcluster.Check(t, s.moveRowsAround("CREATE OR REPLACE FUNCTION replaced() RETURNS int LANGUAGE sql RETURN 2", fmt.Sprintf(touch, 2), "DROP FUNCTION replaced"))
	testcluster.WantError(t, s.moveRowsAround("BEGIN", fmt.Sprintf(touch, 3), "REVOKE TRUNCATE ON moving FROM sluice", "COMMIT"), "40001")
	s.Run("CREATE FUNCTION checked(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END'; ALTER TABLE moving ADD CHECK (checked(k))")
	testcluster.WantError(t, s.moveRowsAround("CREATE OR REPLACE FUNCTION checked(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > -1; END'"), "40001")
}

func TestNewPartitionsAndTypesConcernOnlyTheirOwnTables(t *testing.T) {
	s := withRowsToMove(t)
	s.RunEach("CREATE TABLE monthly (k int, month int) PARTITION BY LIST (month)", "SELECT create_distributed_table('monthly', 'k')")
	testcluster.Check(t, s.moveRowsAround("CREATE TABLE monthly_1 PARTITION OF monthly FOR VALUES IN (1) PARTITION BY HASH (k)",
		"CREATE TABLE monthly_1a PARTITION OF monthly_1 FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
		"CREATE TYPE monthly_state AS ENUM ('open')", "CREATE TYPE monthly_pair AS (a int, b int)"))
	s.Want("INSERT 0 9", "INSERT INTO monthly SELECT generate_series(1, 9), 1")
	for _, hiding := range []string{"lower", "int4"} {
		testcluster.WantError(t, s.moveRowsAround("CREATE TYPE "+hiding+" AS ENUM ()"), "40001")
		s.Run("DROP TYPE %s.%s", schemaOf(t), hiding)
	}
}

func TestTheUpkeepOfPartitionsConcernsOnlyTheirTrees(t *testing.T) {
	s := withRowsToMove(t)
	s.RunEach("CREATE TABLE weekly (k int, week int) PARTITION BY LIST (week)", "CREATE TABLE weekly_1 (k int, week int)",
		"SELECT create_distributed_table('weekly', 'k'), create_distributed_table('weekly_1', 'k')", "INSERT INTO weekly_1 SELECT generate_series(1, 9), 1")
	testcluster.Check(t, s.moveRowsAround("ALTER TABLE weekly ATTACH PARTITION weekly_1 FOR VALUES IN (1)", "ALTER TABLE weekly ADD note text", "CREATE INDEX ON weekly (k)"))
	s.Want("9", "SELECT count(*) FROM weekly WHERE note IS NULL")
	testcluster.Check(t, s.moveRowsAround("ALTER TABLE weekly DETACH PARTITION weekly_1", "CREATE TABLE weekly_2 PARTITION OF weekly FOR VALUES IN (2)",
		"TRUNCATE weekly_2", "DROP TABLE weekly_2", "CREATE DOMAIN weekly_number int CHECK (VALUE < 54)", "CREATE SCHEMA weekly_archive"))
	s.Want("0|9", "SELECT (SELECT count(*) FROM weekly) || '|' || count(*) FROM weekly_1")
	s.Run("DROP SCHEMA weekly_archive")
}
