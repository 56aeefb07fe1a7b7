package globalkeys_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAValueCanBeUsedAgainWhileASplitHasLeftItsRow(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1, Splits: 1})
	s.RunEach("INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 40) g", "CREATE SEQUENCE turns")
	finish := s.cluster.SplitAndHold(t, 0)
	s.RunEach("SET statement_timeout = '20s'")
	for club := 21; club <= 40; club++ {
		half := s.Int("SELECT sluice.shard_of(%d)", club)
		insertOn := func(shard int) string {
			return fmt.Sprintf("INSERT INTO members VALUES (%d, 'm%d')", s.clubOn(shard), club)
		}
		s.Fails("23505", insertOn(0), insertOn(1), fmt.Sprintf("INSERT INTO members VALUES (%d, 'twice'), (%[1]d, 'twice')", club))
		s.Run("DELETE FROM members WHERE club = %d", club)
		s.RunEach(insertOn(1 - half))
	}
	from, to := s.clubOn(0), s.clubOn(1)
	s.Want("UPDATE 1", "UPDATE members SET club = %d WHERE club = %d AND email = 'm%[2]d'", to, from)
	// This finds its row again by the primary key, which the moved row's stray has too.
	s.Want("UPDATE 1", "UPDATE members SET email = nextval('turns')::text WHERE club = %d AND email = 'm%d'", to, from)
	finish()
	s.Want("40|40", "SELECT count(*), count(DISTINCT email) FROM members")
	s.audit()
	for shard := range 2 {
		s.superuser(shard).Want("0", "SELECT count(*) FROM pg_index WHERE NOT indimmediate")
	}
}

//test:load
func TestKeysHoldThroughFailoversAndASplit(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 3, Splits: 1})
	goOn, finish := s.contenders()
	defer finish()
	for shard := range 2 {
		goOn()
		testcluster.Check(t, syscall.Kill(s.cluster.Primary(t, shard).PID, syscall.SIGKILL))
		goOn()
		s.cluster.Heal(t)
	}
	endSplit := s.cluster.SplitAndHold(t, 1)
	goOn()
	endSplit()
	goOn()
	finish()
	s.audit()
}

// contenders starts sessions that contend. goOn waits until they have had some more commits and violations.
func (s scene) contenders() (goOn, finish func()) {
	t := s.T
	var commits, violations atomic.Int64
	var stop atomic.Bool
	var writers sync.WaitGroup
	finish = sync.OnceFunc(func() {
		stop.Store(true)
		writers.Wait()
		s.RunEach("INSERT INTO members VALUES (1)") // an audit needs a row
	})
	for i := range 6 {
		session, random := s.cluster.Session(t, i%2), rand.New(rand.NewPCG(1, uint64(i)))
		writers.Go(func() {
			for !stop.Load() {
				switch err := contend(session, random); testcluster.SQLState(err) {
				case "23505":
					violations.Add(1)
				case "40001", "08007":
				default:
					if commits.Add(1); err != nil {
						t.Error(err)
						return
					}
				}
			}
		})
	}
	goOn = func() {
		more, others := commits.Load()+40, violations.Load()+10
		testcluster.Eventually(t, "writers go on", func() bool { return commits.Load() > more && violations.Load() > others })
	}
	return goOn, finish
}

// contend runs a transaction that fights over a few values, and then looks for duplicates.
func contend(s testcluster.Session, random *rand.Rand) error {
	_, err := s.Try("BEGIN ISOLATION LEVEL %s", levels[random.IntN(2)])
	for n := random.IntN(2); n >= 0 && err == nil; n-- {
		club, value := random.IntN(12), random.IntN(12)
		switch random.IntN(5) {
		case 0:
			_, err = s.Try("DELETE FROM members WHERE club = %d", club)
		case 1:
			_, err = s.Try("UPDATE members SET email = '%d' WHERE club = %d", value, club)
		case 2:
			_, err = s.Try("UPDATE members SET club = %d WHERE club = %d", value, club)
		default:
			_, err = s.Try("INSERT INTO members VALUES (%d, '%d')", club, value)
		}
	}
	if _, ended := s.Try("COMMIT"); err != nil || ended != nil {
		return cmp.Or(err, ended)
	}
	surplus, err := s.Try("SELECT 2 * count(*) - count(DISTINCT email::text) - count(DISTINCT id) FROM members")
	if err == nil && surplus != "0" {
		return errors.New("a snapshot has duplicates")
	}
	return err
}

func TestKeysAreBuiltAndEmptiedWhileOthersWrite(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	goOn, finish := s.contenders()
	defer finish()
	for _, ddl := range []string{
		"TRUNCATE members", "ALTER TABLE members DROP CONSTRAINT members_pkey", "ALTER TABLE members ADD PRIMARY KEY (id)",
		"ALTER TABLE members DROP CONSTRAINT members_pkey", "CREATE UNIQUE INDEX CONCURRENTLY members_pkey ON members (id)",
		"ALTER TABLE members ADD PRIMARY KEY USING INDEX members_pkey",
		"ALTER TABLE members ALTER id TYPE int", "REINDEX TABLE CONCURRENTLY members", "CLUSTER members USING members_pkey",
	} {
		goOn()
		s.RunEach(ddl)
	}
	goOn()
	finish()
	s.audit()
}

// The updates take rows to the first pages, which the build has passed by then.
func TestAConcurrentBuildMissesNoRowThatMoves(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2})
	s.RunEach("ALTER TABLE members DROP CONSTRAINT members_pkey, DROP CONSTRAINT members_email_key, ADD pad text DEFAULT repeat('x', 900)",
		"INSERT INTO members SELECT g FROM generate_series(1, 12000) g", "DELETE FROM members WHERE club <= 2000", "VACUUM members")
	var stop atomic.Bool
	var writer sync.WaitGroup
	session := s.cluster.Session(t, 1)
	writer.Go(func() {
		for club := 12000; !stop.Load() && club > 10000; club-- {
			if _, err := session.Try("UPDATE members SET visits = 1 WHERE club = %d", club); err != nil {
				t.Error(err)
			}
		}
	})
	s.RunEach("CREATE UNIQUE INDEX CONCURRENTLY ON members (id)")
	stop.Store(true)
	writer.Wait()
	s.Want("0", "SELECT count(*) FROM pg_trigger WHERE tgname ~ 'filling$'")
	s.audit()
}

func TestAKeyWhoseBuilderHasDiedRejectsNoRows(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2})
	other := s.cluster.Session(t, 1)
	other.RunEach("CREATE TABLE big AS SELECT g AS k, g AS v FROM generate_series(1, 150000) g", "SELECT create_distributed_table('big', 'k')",
		"CREATE FUNCTION size_of(c int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM members WHERE club = c'")
	var builder sync.WaitGroup
	builder.Go(func() {
		if _, err := s.Try("CREATE UNIQUE INDEX CONCURRENTLY ON big (v)"); err == nil {
			t.Error("the build has outrun the test")
		}
	})
	const triggers = "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'big'::regclass AND tgname ^@ 'Key'"
	other.Await("5", triggers)
	testcluster.Check(t, s.cluster.Kill("gateway-0"))
	builder.Wait()
	other.Await("0", triggers)
	for shard := range 2 {
		s.superuser(shard).Await("0", "SELECT count(*) FROM sluice.scaffolds")
	}
	other.RunEach("INSERT INTO big SELECT g, 1 FROM generate_series(1, 9) g")
}
