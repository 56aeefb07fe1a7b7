package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSnapshots(t *testing.T) {
	reader, writer := cluster.Connect(t, 0), cluster.Connect(t, 1)

	t.Run("a shard reached late is read as of the snapshot, through vacuums", func(t *testing.T) {
		keys := createItems(t, writer, "late")
		exec(t, writer, "INSERT INTO late VALUES (%d, 1), (%d, 1)", keys[0][0], keys[1][0])
		// This writer begins before the snapshot and commits after it.
		exec(t, writer, "BEGIN; UPDATE late SET n = 2 WHERE k = %d", keys[1][0])
		exec(t, reader, "BEGIN; SELECT n FROM late WHERE k = %d", keys[0][0])
		exec(t, writer, "COMMIT")
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
			exec(t, writer, "BEGIN; SAVEPOINT a; UPDATE late SET n = n + 1; RELEASE a; COMMIT")
			exec(t, writer, "VACUUM late")
		}
		if n := testcluster.Value[int](t, reader, "SELECT n FROM late WHERE k = $1", keys[1][0]); n != 1 {
			t.Errorf("read %d, want 1", n)
		}
		exec(t, reader, "ROLLBACK")
	})

	t.Run("a snapshot never reads through an index built after it", func(t *testing.T) {
		keys := createItems(t, writer, "indexed")
		exec(t, writer, "INSERT INTO indexed VALUES (%d, 1), (%d, 1)", keys[0][0], keys[1][0])
		exec(t, reader, "BEGIN; SET LOCAL enable_seqscan = off; SELECT n FROM indexed WHERE k = %d", keys[0][0])
		exec(t, writer, "UPDATE indexed SET n = 2")
		exec(t, writer, "CREATE INDEX ON indexed (n)")
		var n int
		err := reader.QueryRow(t.Context(), "SELECT count(*) FROM indexed WHERE n = 1").Scan(&n)
		if testcluster.SQLState(err) != "40001" && (err != nil || n != 2) {
			t.Errorf("counted %d with error %v, want 2 or 40001", n, err)
		}
		exec(t, reader, "ROLLBACK")
	})

	t.Run("outcomes expire, and an expired id cannot commit", func(t *testing.T) {
		keys := createItems(t, writer, "expiring")
		defer func() {
			testcluster.Check(t, cluster.Stop("shard-0-a", "shard-1-a"))
			cluster.Heal(t)
		}()
		// Only now, since any slow transaction would expire too.
		for _, name := range []string{"shard-0-a", "shard-1-a"} {
			if err := errors.Join(cluster.Stop(name), cluster.Start(name, "--retention=5s")); err != nil {
				t.Fatal(err)
			}
		}
		cluster.Heal(t)
		sleeper := cluster.Connect(t, 0)
		exec(t, sleeper, "BEGIN; INSERT INTO expiring VALUES (%d, 1)", keys[0][0])
		// These ids are no older than the sleeper's, so once they have expired on both shards, so has its own.
		var id string
		for shard := range keys {
			later := cluster.Connect(t, 0)
			id = nextID(later)
			exec(t, later, "INSERT INTO expiring VALUES (%d, 1)", keys[shard][1])
			testcluster.Eventually(t, "the id has expired", func() bool {
				got := outcome(t, reader, id)
				if got == "aborted" {
					t.Fatal("a committed transaction reads as aborted")
				}
				return got == "expired"
			})
		}
		time.Sleep(2 * time.Second) // for the purge
		if got := outcome(t, cluster.Connect(t, 0), id); got != "expired" {
			t.Errorf("after the purge the outcome is %s", got)
		}
		if err := try(t, sleeper, "COMMIT"); testcluster.SQLState(err) != "40001" {
			t.Errorf("committing an expired id: %v, want 40001", err)
		}
		if sum := testcluster.Value[int](t, cluster.Connect(t, 0), "SELECT sum(n) FROM expiring"); sum != 2 {
			t.Errorf("the rows sum to %d, want 2", sum)
		}
	})
}
