package calls

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestNoHandlerCatchesARefusal(t *testing.T) {
	s := openBank(t, cluster)
	for _, condition := range []string{"OTHERS", "assert_failure", "no_data_found OR plpgsql_error", "SQLSTATE 'P0004'"} {
		// Only shard 0 takes a number for a table.
		s.Run(`CREATE OR REPLACE FUNCTION kind_of(id numeric) RETURNS text LANGUAGE plpgsql AS $$ DECLARE kind regclass; BEGIN
			ASSERT id > 0; kind := id; RETURN kind; EXCEPTION WHEN %s THEN RETURN 'caught'; END $$`, condition)
		s.Fails("0A000", "SELECT kind_of(20000 + id) FROM accounts")
		if condition != "OTHERS" {
			s.Want("caught", "SELECT DISTINCT kind_of(-id) FROM accounts")
		}
	}
}

func TestNoHandlerCatchesALostNode(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE tickets (k int, number bigserial)", "SELECT create_distributed_table('tickets', 'k')", "SET sluice.retry_timeout = '1s'",
		`CREATE FUNCTION issue(key int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO tickets VALUES (key); RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END $$`)
	key := s.Run("SELECT min(k) FROM generate_series(1, 20) k WHERE sluice.shard_of(k) = 1")
	// Backends ask their node for numbers at this socket.
	sockets, _ := filepath.Glob(filepath.Join(c.Primary(t, 1).Dir, "*", "data", "pg_stat_tmp", ".s.PGSQL.1"))
	if len(sockets) != 1 {
		t.Fatalf("found the sockets %q", sockets)
	}
	testcluster.Check(t, os.Rename(sockets[0], sockets[0]+".away"))
	s.Fails("40001", "SELECT issue("+key+")")
	testcluster.Check(t, os.Rename(sockets[0]+".away", sockets[0]))
	s.Want("t", "SELECT issue(%s)", key)
}
