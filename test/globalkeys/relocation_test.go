package globalkeys_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestStatementsThatWaitForAMovingRowFollowIt(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE cards (club int, member bigint REFERENCES members)", "SELECT create_distributed_table('cards', 'club')",
		"CREATE TABLE notes (club int, member bigint REFERENCES members ON DELETE CASCADE)", "SELECT create_distributed_table('notes', 'club')")
	mover, waiter, from, to := s.cluster.Session(t, 0), s.cluster.Session(t, 0), s.clubOn(1), s.clubOn(2)
	for _, level := range levels {
		for _, c := range []struct{ table, waits, code, check, want string }{
			{"members", "UPDATE members SET visits = 5", "", "SELECT visits FROM members", "5"},
			{"members", "UPDATE members SET visits = 5 WHERE id = 1", "", "SELECT visits FROM members", "5"},
			{"members", "INSERT INTO cards VALUES (1, 1)", "", "SELECT count(*) FROM cards", "1"},
			{"cards", "DELETE FROM members", "23503", "SELECT count(*) FROM members", "1"},
			{"notes", "DELETE FROM members", "", "SELECT count(*) FROM notes", "0"},
		} {
			s.RunEach("DELETE FROM cards", "DELETE FROM members", fmt.Sprintf("INSERT INTO members (club, id) VALUES (%d, 1)", from))
			if c.table != "members" {
				s.Run("INSERT INTO %s VALUES (%d, 1)", c.table, from)
			}
			mover.Run("BEGIN; UPDATE %s SET club = %d", c.table, to)
			id := waiter.ID()
			wait := waiter.Start("BEGIN ISOLATION LEVEL %s; %s; COMMIT", level, c.waits)
			s.AwaitBlocked(id)
			mover.Run("COMMIT")
			if _, err := wait(); err != nil || c.code != "" {
				testcluster.WantError(t, err, c.code)
				waiter.Run("ROLLBACK")
			}
			s.Want(c.want, c.check)
		}
	}
}

// The rows go to keys of either half, where their own old copies still lie.
func TestRowsMoveBeforeASplitHasDeletedItsStrays(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1, Splits: 1})
	s.Run("INSERT INTO members SELECT g, 'm' || g, g FROM generate_series(1, 200) g")
	finish := s.cluster.SplitAndHold(t, 1)
	s.RunEach("UPDATE members SET club = club + 1000", "UPDATE members SET club = 1201 - club")
	finish()
	s.Want("200", "SELECT count(*) FROM members WHERE club = 201 - id AND club = ANY ('{%s}')", s.Run("SELECT string_agg(g::text, ',') FROM generate_series(1, 200) g"))
	s.Want("200", "SELECT count(*) FROM members")
	s.audit()
}

func TestARowThatNobodyFetchesStopsTheCommit(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE bare (club int)", "SELECT create_distributed_table('bare', 'club')", fmt.Sprintf("INSERT INTO bare VALUES (%d)", s.clubOn(0)))
	move := fmt.Sprint("UPDATE public.bare SET club = ", s.clubOn(1))
	s.superuser(0).Fails("P0004", move)
	s.superuser(0).Fails("0A000", relocate.Allow(move))
	s.Want(fmt.Sprint(s.clubOn(0)), "TABLE bare")
}

func TestTheLimitOnMovedRowsIsForAllShardsTogether(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE wide (club int, v text)", "SELECT create_distributed_table('wide', 'club')")
	fill := "INSERT INTO wide SELECT %d, repeat('x', 1 << 20) FROM generate_series(1, 40)"
	s.Run(fill, s.clubOn(0))
	s.Run("UPDATE wide SET club = %d", s.clubOn(1))
	s.Run(fill, s.clubOn(0))
	s.Fails("54000", fmt.Sprint("UPDATE wide SET club = ", s.clubOn(2)))
	s.Want("40", "SELECT count(*) FROM wide WHERE club = %d AND length(v) = 1 << 20", s.clubOn(1))
}

func TestAMovedRowIsHeldToDeferrableKeys(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Gateways: 1}).Session(t, 0)
	for key, code := range map[string]string{"PRIMARY KEY (k) DEFERRABLE": "23505", "UNIQUE (k, v) INITIALLY DEFERRED": "23505", "EXCLUDE (k WITH =) DEFERRABLE": "23P01"} {
		s.RunEach("CREATE TABLE deferring (k int, v int, "+key+")", "INSERT INTO deferring SELECT generate_series(1, 8), 0", "SELECT create_distributed_table('deferring', 'k')")
		s.Fails(code, "UPDATE deferring SET k = "+s.Run("SELECT min(k) FROM deferring WHERE sluice.shard_of(k) <> sluice.shard_of(1)")+" WHERE k = 1")
		s.Want("8", "UPDATE deferring SET k = 9 - k; SELECT count(DISTINCT k) FROM deferring")
		s.Run("DROP TABLE deferring")
	}
}
