package split_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A shard's sets of tables are inexact, and with this many distributed ones it takes any table for one of them.
func TestOtherTablesDoNotWaitForTheDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("DO $$BEGIN FOR n IN 1..61 LOOP EXECUTE format('CREATE TABLE t%s (id int)', n); END LOOP; END$$")
	for n := range 61 {
		s.Run("SELECT create_distributed_table('t%d', 'id')", n+1)
	}
	s.RunEach(
		"CREATE TABLE jobs (id int PRIMARY KEY, state int)", "INSERT INTO jobs VALUES (1, 0), (2, 0)",
		"CREATE FUNCTION finish() RETURNS bigint LANGUAGE sql AS 'UPDATE jobs SET state = 2; SELECT count(*) FROM jobs'",
		"CREATE TABLE rates (id int PRIMARY KEY)", "SELECT create_reference_table('rates')", "INSERT INTO rates VALUES (1)",
		"CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')", "INSERT INTO kinds VALUES (1)",
		"ALTER TABLE t1 ADD kind int REFERENCES kinds ON DELETE CASCADE", "INSERT INTO t1 SELECT generate_series(1, 99), 1",
	)
	obstacle := behind(t, c, 0)
	obstacle.Run("BEGIN; SELECT FROM public.t1 WHERE id = %d FOR SHARE", keyOn(s, 1))
	finished := make(chan error)
	go func() {
		_, err := trySplit(c, 0)
		finished <- err
	}()
	obstacle.Await("t", "SELECT strays FROM sluice.layout")

	s.Run("SET statement_timeout = '10s'")
	s.Want("UPDATE 1", "UPDATE jobs SET state = 1 WHERE id = 1")
	s.Want("DELETE 1", "DELETE FROM jobs WHERE state = 1")
	s.Want("1", "SELECT finish()")
	s.Want("UPDATE 1", "UPDATE rates SET id = 2")
	s.Want("t", "SELECT pg_try_advisory_xact_lock(hashtext('jobs'))")
	s.Want("7", "SELECT lo_create(7)")
	s.Run("SET statement_timeout = '300ms'")
	s.Fails("57014", "DELETE FROM kinds")
	obstacle.Run("ROLLBACK")
	testcluster.Check(t, <-finished)
}
