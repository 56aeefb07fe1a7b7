package transactions

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// inDoubt runs a transaction whose home dies before it decides, and then calls check, before and after a participant's restart.
func (s *session) inDoubt(batch, participant string, check func()) {
	t := s.T.(*testing.T)
	s.do("SET sluice.retry_timeout = '1ms'")
	defer s.do("RESET sluice.retry_timeout") // for the test's clean-up
	s.do("BEGIN;" + batch)
	crashed := cluster.CrashAt(t, "home-before-decide")
	ended := start(func() { s.send("COMMIT") })
	defer ended()
	defer cluster.Heal(t)
	testcluster.Eventually(t, "the home had crashed", crashed)
	check()
	testcluster.Check(t, cluster.Kill(participant))
	testcluster.Check(t, cluster.Start(participant))
	check()
}

// createOther makes the table @t_other, which the name of a prepared transaction does not confuse with the given ones. That goes by OIDs modulo 61.
func (s *session) createOther(tables ...string) {
	for {
		s.do("CREATE TABLE @t_other (k int PRIMARY KEY, n int)")
		shares := func(table string) bool {
			return s.int("SELECT ('@t_other'::regclass::oid::int8 - '"+table+"'::regclass::oid::int8) % 61") == 0
		}
		if !slices.ContainsFunc(tables, shares) {
			break
		}
		s.do("DROP TABLE @t_other")
	}
	s.do("SELECT create_distributed_table('@t_other', 'k'); INSERT INTO @t_other VALUES (@1, 0)")
}

func TestTableLockInDoubtStallsOnlyItsTable(t *testing.T) {
	for name, batch := range map[string]string{
		"LOCK":         "LOCK @t;" + add(1, 1),
		"ALTER TABLE":  "ALTER TABLE @t ADD x int",
		"CREATE INDEX": "CREATE INDEX ON @t (n)",
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.createOther("@t")
			other := s.another(1)
			const bystander = "BEGIN; SELECT k - @1 FROM @t_other WHERE k = @1; UPDATE @t_other SET n = n + 1 WHERE k = @1; COMMIT"
			other.do(bystander + ";" + add(1, 1))
			s.inDoubt(batch, "shard-1-a", func() {
				other.want(bystander, "0", "")
				other.do("SET statement_timeout = '200ms'")
				other.want(add(1, 1), "", "57014")
				other.do("RESET statement_timeout")
			})
		})
	}
}

// After DDL a login has its settings checked again, on shard 0.
func TestLoginWaitsForNoCommitInDoubt(t *testing.T) {
	s := setUp(t, withTurns)
	dsn, err := url.Parse(cluster.DSNs()[1])
	testcluster.Check(t, err)
	memory := 100
	s.inDoubt(add(1, 1)+"; SELECT pg_advisory_xact_lock(5);"+add(0, 1), "shard-0-a", func() {
		memory++
		dsn.RawQuery = url.Values{"work_mem": {fmt.Sprint(memory, "kB")}}.Encode()
		testcluster.Dial(t, dsn.String()).Want(fmt.Sprint(memory, "kB"), "SHOW work_mem")
	})
}

func TestLoginWaitsForNoOtherDDLInDoubt(t *testing.T) {
	s := setUp(t, withTurns)
	s.createOther("@t")
	work := func() { s.another(1).do("UPDATE @t_other SET n = n + 1 WHERE k = @1") }
	work() // the gateway learns of that table
	s.inDoubt("ALTER TABLE @t ADD x int", "shard-1-a", work)
}

// The home may have committed the change and answered its client, and no other shard can tell.
func TestNoLoginByAPasswordWhoseChangeIsInDoubt(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE ROLE doubted LOGIN PASSWORD 'old'")
	defer s.another(1).do("DROP ROLE doubted")
	dsn, err := url.Parse(cluster.DSNs()[1])
	testcluster.Check(t, err)
	dsn.User, dsn.RawQuery = url.UserPassword("doubted", "old"), "sslmode=disable"
	s.inDoubt("ALTER ROLE doubted PASSWORD 'new'", "shard-1-a", func() {
		_, err := pgconn.Connect(t.Context(), dsn.String())
		if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "57P03" {
			t.Errorf("the login gave %v", err)
		}
	})
	testcluster.Dial(t, dsn.String()).Want("doubted", "SELECT current_user")
}
