package known_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAMigrationThatWritesFirstBesideOtherDDL(t *testing.T) {
	migration, other := begin(t, "CREATE TABLE applied (number int); CREATE TABLE staging (n int)"), cluster.Session(t, 0)
	migration.Run("BEGIN; INSERT INTO applied VALUES (1)")
	other.Run("TRUNCATE staging")
	_, err := migration.Try("CREATE TABLE added (n int)")
	testcluster.KnownBug(t, "others-ddl-restarts-migration", testcluster.SQLState(err) == "40001")
}
