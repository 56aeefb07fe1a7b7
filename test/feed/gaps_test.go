package feed_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestASlotSkipsNoWriteForWantOfItsPublication(t *testing.T) {
	const slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
	const drop, create = "DROP PUBLICATION p", "CREATE PUBLICATION p FOR TABLE t"
	for name, c := range map[string]struct {
		want  string
		steps []string
	}{
		"an insert":       {"42704", []string{drop, "INSERT INTO t VALUES (10)", create}},
		"a delete":        {"42704", []string{drop, "DELETE FROM t WHERE sluice.shard_of(id) = 2", "CREATE PUBLICATION p", "ALTER PUBLICATION p ADD TABLE t"}},
		"a truncation":    {"42704", []string{"BEGIN", drop, "TRUNCATE t", create, "COMMIT"}},
		"an own write":    {"42704", []string{"BEGIN", drop, "DELETE FROM t", create, "COMMIT"}},
		"a block":         {"42704", []string{drop, "DELETE FROM t", "DO 'BEGIN " + create + "; END'"}},
		"another name":    {"42704", []string{"ALTER PUBLICATION p RENAME TO q", "DELETE FROM t", "ALTER PUBLICATION q RENAME TO p"}},
		"no write":        {"", []string{drop, create}},
		"one transaction": {"", []string{"BEGIN", drop, create, "COMMIT"}},
		"a later slot":    {"", []string{drop, "DELETE FROM t", "SELECT pg_drop_replication_slot('s')", slot, create}},
		"another's gap":   {"", []string{"CREATE PUBLICATION q FOR TABLE t", "DROP PUBLICATION q", "SELECT FROM t FOR UPDATE", "CREATE PUBLICATION q FOR TABLE t"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := fresh(t)
			s.RunEach("CREATE TABLE t (id int PRIMARY KEY)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 9)", create, slot)
			s.RunEach(append(c.steps, "INSERT INTO t VALUES (11)")...)
			stream := dial(t, cluster.DSNs()[0]).start("s", 0, "p")
			m, err := stream.receive()
			for err == nil && m.(*pgproto3.CopyData).Data[0] == 'k' {
				m, err = stream.receive()
			}
			if testcluster.SQLState(err) != c.want || (err == nil) != (c.want == "") {
				t.Errorf("the stream began with %v", err)
			}
		})
	}
}
