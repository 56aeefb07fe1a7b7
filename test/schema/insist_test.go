package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The other transaction is the older, and so would win. All who queue for the table would then wait a second time.
func TestDDLAndLockLoseNoDeadlockToAnOrdinaryTransaction(t *testing.T) {
	s, migrator := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)", "CREATE TABLE u (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k'), create_distributed_table('u', 'k')")
	for _, take := range []string{"ALTER TABLE %s ADD a int", "LOCK %s", "LOCK %s IN SHARE MODE"} {
		s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", fmt.Sprintf("INSERT INTO t VALUES (%d)", s.keyOn(1)), "SELECT pg_sleep(0.05)")
		migrator.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", fmt.Sprintf(take, "u"))
		inserted := s.Start("INSERT INTO u VALUES (%d)", s.keyOn(2))
		migrator.Run(take, "t")
		_, err := inserted()
		testcluster.WantError(t, err, "40001")
		s.Run("ROLLBACK")
		migrator.Run("ROLLBACK")
	}
}
