package globalkeys_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestCodeCannotTruncateOneShardByCascade(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE towns (id int PRIMARY KEY)", "CREATE TABLE clubs (id int PRIMARY KEY, town int REFERENCES towns)",
		"CREATE PROCEDURE wipe() LANGUAGE plpgsql AS 'BEGIN TRUNCATE towns CASCADE; END'", "CALL wipe()",
		"ALTER TABLE members ADD FOREIGN KEY (club) REFERENCES clubs",
		"INSERT INTO clubs SELECT generate_series(1, 20)", "INSERT INTO members SELECT generate_series(1, 20)")
	s.Fails("0A000", "CALL wipe()")
	s.Fails("0A000", "DO 'BEGIN TRUNCATE clubs CASCADE; END'")
	s.Want("20", "SELECT count(*) FROM members JOIN clubs ON clubs.id = club")
	s.audit()
}

func TestAnUpsertThatSetsTheShardKeyFollowsAMovedRow(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, 'a')", s.clubOn(0))
	s.RunEach("BEGIN", "UPDATE members SET visits = 5")
	other := s.cluster.Session(t, 0)
	id := other.ID()
	wait := other.Start("INSERT INTO members VALUES (%d, 'a') ON CONFLICT (email) DO UPDATE SET club = excluded.club", s.clubOn(2))
	s.AwaitBlocked(id)
	s.Run("UPDATE members SET club = %d", s.clubOn(1))
	s.Run("COMMIT")
	_, err := wait()
	testcluster.Check(t, err)
	s.Want("2|5", "SELECT sluice.shard_of(club), visits FROM members")
	s.audit()
}

func TestAnUpsertRestartsForAnyKeyOfAMovedRow(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, 'a', 7)", s.clubOn(0))
	for i, target := range []string{"email", "id"} {
		s.RunEach("BEGIN", "UPDATE members SET visits = visits + 1")
		other := s.cluster.Session(t, 0)
		other.RunEach("SET default_transaction_isolation = 'read committed'")
		id := other.ID()
		wait := other.Start("INSERT INTO members VALUES (%d, 'a', 7) ON CONFLICT (%s) DO UPDATE SET visits = members.visits + 10", s.clubOn(i), target)
		s.AwaitBlocked(id)
		s.Run("UPDATE members SET club = %d", s.clubOn(i+1))
		s.Run("COMMIT")
		_, err := wait()
		testcluster.Check(t, err)
	}
	s.Want("2|22", "SELECT sluice.shard_of(club), visits FROM members")
	s.audit()
}

func TestADeferredKeyWaitsForWhoeverDeletesItsValue(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE users (k int, email text UNIQUE INITIALLY DEFERRED)", "SELECT create_distributed_table('users', 'k')")
	s.Run("INSERT INTO users VALUES (%d, 'a')", s.clubOn(0))
	for i, change := range []string{"DELETE FROM users", "UPDATE users SET email = 'b'"} {
		other := s.cluster.Session(t, 0)
		id, insert := other.ID(), fmt.Sprintf("INSERT INTO users VALUES (%d, 'a')", s.clubOn(i+1))
		s.RunEach("BEGIN", change)
		wait := other.Start("%s", insert)
		s.AwaitBlocked(id)
		s.Run("COMMIT")
		_, err := wait()
		testcluster.Check(t, err)
	}
	s.Want("2", "SELECT count(*) FROM users")
}

func TestACascadeFromAReferenceTableGivesEachNoticeOnce(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE halls (id int PRIMARY KEY); CREATE TABLE seats (id int, hall int REFERENCES halls ON UPDATE CASCADE)",
		"SELECT create_reference_table('halls'), create_distributed_table('seats', 'id')",
		"INSERT INTO halls VALUES (10); INSERT INTO seats SELECT generate_series(1, 8), 10",
		"CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', NEW.id; RETURN NULL; END $$")
	config, err := pgconn.ParseConfig(s.cluster.DSNs()[0])
	testcluster.Check(t, err)
	var heard []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	for _, step := range [][2]string{{"seats", "1 2 3 4 5 6 7 8"}, {"halls", "1 12 2 3 4 5 6 7 8"}} {
		s.Run("CREATE TRIGGER tell AFTER UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION tell()", step[0])
		heard = nil
		testcluster.Check(t, conn.Exec(t.Context(), "UPDATE halls SET id = id + 1").Close())
		if slices.Sort(heard); strings.Join(heard, " ") != step[1] {
			t.Errorf("with a trigger on %s the client heard %v", step[0], heard)
		}
	}
}
