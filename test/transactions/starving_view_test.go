package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The pause lets a writer commit after each attempt's snapshot, unless the attempt has locked the table.
func TestMigrationThatEndsWithABusyRowUnderAView(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_busy (n int); INSERT INTO @t_busy VALUES (0); CREATE VIEW @t_view AS TABLE @t_busy")
	const holder = "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE @t_busy SET n = n + 1; SELECT pg_sleep(0.2)"
	defer s.beside(holder, holder, holder)()
	s.Await("t", s.names.Replace("SELECT n > 0 FROM @t_busy"))
	s.do("SET sluice.retry_timeout = '5s'")
	_, code := s.send("BEGIN; ALTER TABLE @t ADD c int; SELECT count(*) FROM @t; SELECT pg_sleep(0.3); UPDATE @t_view SET n = n + 1; COMMIT")
	s.do("ROLLBACK")
	testcluster.KnownBug(t, "migration-through-view-starves", code == "40001")
}
