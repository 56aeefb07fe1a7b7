package globalkeys_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const upsert = "INSERT INTO members VALUES (%d, '%s', DEFAULT, 1) ON CONFLICT (email) DO UPDATE SET visits = members.visits + 1"

// together runs six sessions, two at each level and two in autocommit. Each step is one transaction, which is reported if it commits.
// It may violate a constraint only if there is something to tell of that.
func (s scene) together(steps int, step func(testcluster.Session, *rand.Rand) (committed func(), err error), violated ...func()) {
	var all sync.WaitGroup
	for i := range 6 {
		session, random := s.cluster.Session(s.T, i%2), rand.New(rand.NewPCG(2, uint64(i)))
		all.Go(func() {
			for range steps {
				if i < 4 {
					session.Run("BEGIN ISOLATION LEVEL %s", levels[i/2])
				}
				committed, err := step(session, random)
				if i < 4 {
					if _, ended := session.Try("COMMIT"); err == nil {
						err = ended
					}
				}
				if err == nil && committed != nil {
					committed()
				} else if strings.HasPrefix(testcluster.SQLState(err), "235") && violated != nil {
					violated[0]()
				} else if err != nil && testcluster.SQLState(err) != "40001" {
					s.T.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

func TestRacingUpsertsAllCount(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	var visits atomic.Int64
	s.together(60, func(session testcluster.Session, random *rand.Rand) (func(), error) {
		email := strconv.Itoa(random.IntN(4))
		if random.IntN(4) > 0 {
			_, err := session.Try(upsert, random.IntN(12), email)
			return func() { visits.Add(1) }, err
		}
		rows, _, err := session.Rows("DELETE FROM members WHERE email = '" + email + "' RETURNING visits")
		return func() {
			n, _ := strconv.ParseInt(strings.Join(rows, ""), 10, 64)
			visits.Add(-n)
		}, err
	})
	s.Run(upsert, 1, "last")
	s.Want(fmt.Sprint(visits.Load()+1), "SELECT sum(visits) FROM members")
	s.audit()
}

func TestALookupFindsARowThatKeepsMoving(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (0, 'a', 1)")
	var visits atomic.Int64
	s.together(60, func(session testcluster.Session, random *rand.Rand) (func(), error) {
		statement, want := fmt.Sprintf("UPDATE members SET club = %d WHERE id = 1", random.IntN(12)), "UPDATE 1"
		var committed func()
		switch random.IntN(4) {
		case 0:
			statement, want = "SELECT id FROM members WHERE email = 'A'", "1"
		case 1:
			statement, want = "SELECT count(*) FROM members WHERE id = 1", "1"
		case 2:
			statement, committed = "UPDATE members SET visits = visits + 1 WHERE id = 1", func() { visits.Add(1) }
		}
		got, err := session.Try("%s", statement)
		if err == nil && got != want {
			err = fmt.Errorf("%s gave %q", statement, got)
		}
		return committed, err
	})
	s.Want(fmt.Sprint(visits.Load()), "SELECT visits FROM members")
}

func TestALookupAsksTwoShards(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, 'a', 1)", s.clubOn(2))
	steps := regexp.MustCompile(`(?s)^Sluice step 1: Look up members_\w+ on shard \d\nSluice step 2: Run on shard 2\n`)
	for _, statement := range []string{
		"SELECT * FROM members WHERE id = 1", "SELECT count(*) FROM members a JOIN members b USING (club) WHERE a.email = 'A'",
		"UPDATE members SET visits = 1 WHERE id = 1", "DELETE FROM members WHERE email = 'a'",
	} {
		s.Run("SELECT FROM members WHERE club = %d", s.clubOn(1)) // the shard that the session last used must not matter
		lines, _, err := s.Rows("EXPLAIN " + statement)
		if plan := strings.Join(lines, "\n"); err != nil || !steps.MatchString(plan) {
			t.Errorf("%s: %v\n%s", statement, err, plan)
		}
		s.Want("t", "SELECT json_array_length($$%s$$) = 2", s.Run("EXPLAIN (FORMAT JSON) %s", statement))
	}
}

func TestAnUpsertOrLookupMeetsNoStray(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Splits: 1})
	s.RunEach("INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 40) g")
	finish := s.cluster.SplitAndHold(t, 0)
	s.RunEach("DELETE FROM members WHERE club > 20")
	for id := 21; id <= 40; id++ {
		s.Want("0", "SELECT count(*) FROM members WHERE id = %d", id)
		s.Run("INSERT INTO members VALUES (%d, NULL, %d)", id+100, id)
		s.Want("UPDATE 1", "UPDATE members SET visits = 0 WHERE id = %d", id)
	}
	var all sync.WaitGroup
	for id := 21; id <= 40; id++ {
		session := s.cluster.Session(t, 0)
		all.Go(func() {
			if _, err := session.Try(upsert, id+200, fmt.Sprint("m", id)); err != nil {
				t.Error(err)
			}
		})
	}
	// Only those for the two halves wait, on whichever shard a session computes its rows.
	s.Await(s.Run("SELECT count(*) FROM generate_series(221, 240) club WHERE sluice.shard_of(club) = 1"), "SELECT count(*) FROM members WHERE visits = 1")
	finish()
	all.Wait()
	s.Want("20|20", "SELECT count(*), sum(visits) FROM members WHERE club > 220")
	s.audit()
}

// A statement that a trigger calls for has the gateway's functions on its stack.
func TestABeforeTriggerMakesNoCallForARowAtHome(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE stacks (club int, stack text)", "SELECT create_distributed_table('stacks', 'club')",
		"CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN GET DIAGNOSTICS new.stack = PG_CONTEXT; RETURN new; END'",
		"CREATE TRIGGER trace BEFORE INSERT ON stacks FOR EACH ROW EXECUTE FUNCTION trace()",
		"CREATE FUNCTION greet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO stacks VALUES (new.club); RETURN new; END'",
		"CREATE TRIGGER greet BEFORE INSERT ON members FOR EACH ROW EXECUTE FUNCTION greet()",
		"INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 9) g")
	s.Want("9|0", "SELECT count(*), count(*) FILTER (WHERE strpos(stack, 'sluice') > 0) FROM stacks")
	s.Run("INSERT INTO members VALUES (%d, 'm%d') ON CONFLICT (email) DO NOTHING", s.clubOn(0), s.clubOn(1))
	s.Want("2", "SELECT count(*) FROM stacks WHERE club = %d", s.clubOn(0))
}

// Each proposed row has the id of a third one, which only matters if it meets none.
func TestAnUpsertBlamesNoThirdRowWhenItsOwnHasMoved(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	mover, near, far := s.cluster.Session(t, 0), s.clubOn(0), s.clubOn(1)
	s.Run("INSERT INTO members VALUES (%d, 'ann', 1), (%[1]d, 'bob', 2), (%d, 'cy', 3), (%[2]d, 'di', 4)", near, s.clubOn(2))
	const onConflict = " ON CONFLICT (email) DO UPDATE SET visits = members.visits + 1"
	for _, rows := range []string{
		"(%[1]d, 'ann', 2)" + onConflict,
		"(%[1]d, 'ann', 3)" + onConflict,
		"(%[1]d, 'ann', 3), (%[1]d, 'di', 9)" + onConflict + ", email = excluded.email",
	} {
		for _, level := range levels {
			s.Run("UPDATE members SET club = %d, visits = 0 WHERE id = 1", near)
			mover.RunEach("BEGIN", "SELECT FROM members WHERE id = 1 FOR UPDATE")
			s.Run("BEGIN ISOLATION LEVEL %s", level)
			id := s.ID()
			wait := s.Start("INSERT INTO members VALUES "+rows, near)
			mover.AwaitBlocked(id)
			mover.Run("UPDATE members SET club = %d WHERE id = 1; COMMIT", far)
			if _, err := wait(); err != nil {
				t.Fatalf("%s at %s: %v", rows, level, err)
			}
			s.Want("1", "COMMIT; SELECT visits FROM members WHERE id = 1")
		}
	}
	// True duplicates stay so, whatever the transaction has done before.
	for _, before := range []string{"SELECT", "UPDATE members SET club = club + 1", "LOCK members", "ALTER TABLE members ADD note text"} {
		for _, taken := range []int{2, 3} {
			s.RunEach("BEGIN", "SELECT count(*) FROM members", before)
			s.Fails("23505", fmt.Sprintf("INSERT INTO members VALUES (0, 'di', 9) ON CONFLICT (email) DO UPDATE SET id = %d", taken))
			s.Run("ROLLBACK")
		}
	}
	s.audit()
}
