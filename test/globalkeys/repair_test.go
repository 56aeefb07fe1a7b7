package globalkeys_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// spoil runs a statement on each table of entries, on every shard.
func (s scene) spoil(format string) {
	for i := range s.Int("SELECT cardinality(starts) FROM sluice.layout") {
		shard := s.superuser(i)
		shard.Await("0", "SELECT count(*) FROM pg_prepared_xacts")
		tables, _, err := shard.Rows("SELECT oid::regclass FROM sluice.key_entries")
		testcluster.Check(s.T, err)
		for _, table := range tables {
			shard.Run(format, table)
		}
	}
}

func TestReindexMakesAKeysEntriesAnew(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 40) g")
	for _, reindex := range [][]string{
		{"REINDEX TABLE members"}, {"REINDEX INDEX members_pkey", "REINDEX INDEX public.members_email_key"},
		{"BEGIN", "REINDEX TABLE members", "COMMIT"}, {"REINDEX SCHEMA public"},
	} {
		s.spoil("UPDATE %s SET digest = gen_random_uuid()")
		s.RunEach(reindex...)
		s.audit()
	}
	s.spoil("DELETE FROM %s")
	s.Run("INSERT INTO members SELECT min(g), 'm1' FROM generate_series(1, 99) g WHERE sluice.shard_of(g) <> sluice.shard_of(1)")
	_, err := s.Try("REINDEX TABLE members")
	if e := testcluster.WantError(t, err, "23505"); e.Detail != "Key (email)=(m1) is duplicated." {
		t.Errorf("the duplicate gave %q", e.Detail)
	}
	s.Want("41", "SELECT count(*) FROM members")
	s.RunEach("UPDATE members SET email = 'other' WHERE id = 41", "REINDEX TABLE members")
	s.audit()
}

// Its statements have one second for their retries.
//
//test:timed
func TestARowMovesBackWhileASplitHasLeftItsCopy(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1, Splits: 1})
	s.RunEach("CREATE TABLE teams (n int, id int PRIMARY KEY); CREATE TABLE tasks (team int, id int, PRIMARY KEY (team, id))",
		"CREATE TABLE pages (team int REFERENCES teams ON UPDATE CASCADE, id int, PRIMARY KEY (team, id))",
		"SELECT create_distributed_table('teams', 'n'), create_distributed_table('tasks', 'team'), create_distributed_table('pages', 'team')",
		"INSERT INTO teams VALUES (1, 1); INSERT INTO tasks VALUES (1, 1), (1, 2); INSERT INTO pages VALUES (1, 1)")
	finish := s.cluster.SplitAndHold(t, 0)
	far := s.clubOn(1 - s.Int("SELECT sluice.shard_of(1)"))
	s.Run("UPDATE tasks SET team = %d WHERE team = 1 AND id = 1", far)
	var waits []func() error
	for _, sql := range []string{
		fmt.Sprintf("UPDATE tasks SET team = 1 WHERE team = %d", far),
		fmt.Sprintf("UPDATE teams SET id = %d WHERE n = 1; UPDATE teams SET id = 1 WHERE n = 1", far),
	} {
		other := s.cluster.Session(t, 0)
		other.RunEach("SET sluice.retry_timeout = '1s'")
		wait := other.Start("%s", sql)
		waits = append(waits, func() error { _, err := wait(); return err })
	}
	s.Run("SELECT pg_sleep(3)") // longer than they may retry
	finish()
	for _, wait := range waits {
		testcluster.Check(t, wait())
	}
	s.Want("3", "SELECT count(*) FROM (TABLE tasks UNION ALL TABLE pages) moved WHERE team = 1")
}

func TestASnapshotFromBeforeAReindexMissesNoRow(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3})
	s, older := c.Session(t, 0), c.Session(t, 1)
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); CREATE TABLE log (n int)", "SELECT create_distributed_table('users', 'id')",
		"INSERT INTO users SELECT g, 'u' || g FROM generate_series(1, 9) g")
	for id := 1; id <= 9; id++ {
		older.Run("BEGIN; SELECT count(*) FROM log")
		s.Run("REINDEX TABLE users")
		got, err := older.Try("SELECT count(*) FROM users WHERE email = 'u%d'", id)
		if got != "1" && testcluster.SQLState(err) != "40001" {
			t.Errorf("user %d gave %q and %v", id, got, err)
		}
		older.Run("ROLLBACK")
		older.Want("1", "SELECT count(*) FROM users WHERE email = 'u%d'", id)
	}
}

func TestReindexLateInATransaction(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, e int UNIQUE DEFERRABLE INITIALLY DEFERRED, f int UNIQUE)", "SELECT create_distributed_table('t', 'id')")
	for i, level := range levels {
		s.Run("BEGIN ISOLATION LEVEL %s; INSERT INTO t VALUES (%d, %[2]d, %[2]d)", level, i)
		s.RunEach("REINDEX INDEX t_f_key", "REINDEX TABLE t", "COMMIT")
		s.Fails("23505", fmt.Sprintf("INSERT INTO t VALUES (9, %d, 9)", i))
		s.Want("1", "SELECT count(*) FROM t WHERE f = %d", i)
	}
	s.RunEach("CREATE TABLE history (was t[])", "BEGIN", "SELECT count(*) FROM t", "REINDEX INDEX t_f_key", "COMMIT", "DROP TABLE history, t")

	s.RunEach("INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 9) g")
	s.spoil("DELETE FROM %s")
	s.RunEach("BEGIN", "SELECT count(*) FROM members", "REINDEX TABLE members", "COMMIT")
	s.audit()
}
