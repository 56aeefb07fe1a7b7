package globalkeys_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withPasses adds a table that refers to the members, by a global key and from any shard.
func (s scene) withPasses(action string) scene {
	s.Run("CREATE TABLE passes (gate int, member bigint REFERENCES members %s)", action)
	s.RunEach("SELECT create_distributed_table('passes', 'gate')")
	return s
}

const orphans = "SELECT count(*) FROM passes WHERE NOT EXISTS (SELECT FROM members WHERE id = member)"

func TestAParentCannotLeaveBehindAChildThatItsSnapshotLacks(t *testing.T) {
	for _, action := range []string{"", "ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED"} {
		t.Run(action, func(t *testing.T) {
			s := newScene(t, testcluster.Options{}).withPasses(action)
			remover := s.cluster.Session(t, 1)
			for i, removal := range []string{"DELETE FROM members WHERE id = %d", "DELETE FROM members WHERE club = " + fmt.Sprint(s.clubOn(1)) + " AND id = %d"} {
				for gate := range 3 {
					id := 10*i + gate
					s.Run("INSERT INTO members VALUES (%d, NULL, %d)", s.clubOn(1), id)
					remover.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM members")
					s.Run("INSERT INTO passes VALUES (%d, %d)", s.clubOn(gate), id)
					_, _ = remover.Try(removal, id) // it may fail, or take the child along
					_, _ = remover.Try("COMMIT")
					s.Want("0", orphans)
				}
			}
		})
	}
}

func TestRacingParentsAndChildrenLeaveNoOrphan(t *testing.T) {
	for _, action := range []string{"", "ON DELETE CASCADE ON UPDATE CASCADE", "DEFERRABLE INITIALLY DEFERRED"} {
		t.Run(action, func(t *testing.T) {
			s := newScene(t, testcluster.Options{}).withPasses(action)
			var children, violations atomic.Int64
			s.together(70, func(session testcluster.Session, random *rand.Rand) (committed func(), err error) {
				if found, err := session.Try(orphans); err != nil {
					return nil, err
				} else if found != "0" {
					return nil, fmt.Errorf("a snapshot has %s orphans", found)
				}
				id, key := random.IntN(4), random.IntN(12)
				switch random.IntN(7) {
				case 0:
					_, err = session.Try("DELETE FROM members WHERE id = %d", id)
				case 1:
					_, err = session.Try("UPDATE members SET id = %d WHERE id = %d", random.IntN(4), id)
				case 2:
					_, err = session.Try("DELETE FROM passes WHERE member = %d", id)
				case 3, 4:
					_, err = session.Try("INSERT INTO members VALUES (%d, NULL, %d) ON CONFLICT DO NOTHING", key, id)
				default:
					_, err = session.Try("INSERT INTO passes VALUES (%d, %d)", key, id)
					committed = func() { children.Add(1) }
				}
				return committed, err
			}, func() { violations.Add(1) })
			if s.Want("0", orphans); children.Load() == 0 || violations.Load() == 0 {
				t.Errorf("%d children and %d violations", children.Load(), violations.Load())
			}
		})
	}
}

func TestAForeignKeyMeetsNoStray(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1, Splits: 1}).withPasses("")
	s.RunEach("INSERT INTO members SELECT g, NULL, g FROM generate_series(1, 20) g", "INSERT INTO passes SELECT g + 5, g FROM generate_series(1, 20) g")
	finish := s.cluster.SplitAndHold(t, 0)
	s.RunEach("SET statement_timeout = '20s'", "DELETE FROM passes WHERE member > 10", "DELETE FROM members WHERE id > 10")
	for id := 1; id <= 10; id++ {
		s.Fails("23503", fmt.Sprintf("DELETE FROM members WHERE id = %d", id), fmt.Sprintf("INSERT INTO passes VALUES (1, %d)", id+10))
	}
	finish()
	s.Fails("23503", "DELETE FROM members")
}

func TestAForeignKeyGivesNoRoleNewRights(t *testing.T) {
	s := newScene(t, testcluster.Options{}).withPasses("ON DELETE CASCADE")
	s.RunEach("CREATE ROLE clerk", "CREATE ROLE keeper", "GRANT clerk, keeper TO sluice", "GRANT CREATE ON SCHEMA public TO keeper",
		"CREATE SCHEMA own AUTHORIZATION clerk", "GRANT USAGE ON SCHEMA own TO PUBLIC",
		"GRANT INSERT ON passes TO clerk", "GRANT DELETE ON members TO clerk", "ALTER TABLE passes OWNER TO keeper",
		"ALTER TABLE members ENABLE ROW LEVEL SECURITY", "CREATE POLICY p ON members FOR DELETE USING (true)",
		"CREATE FUNCTION label() RETURNS text LANGUAGE sql RETURN 'right'", "CREATE FUNCTION own.label() RETURNS text LANGUAGE sql RETURN 'planted'",
		`CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'as % with %', current_user, label(); END$$`,
		// The planner evaluates this whenever it looks at the table.
		`CREATE FUNCTION trap() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN IF current_user = 'postgres' THEN RAISE 'superuser'; END IF; RETURN 0; END$$`,
		"CREATE INDEX ON members (visits) WHERE visits > trap()", "CREATE INDEX ON passes (gate) WHERE gate > trap()",
		"CREATE TRIGGER tell BEFORE DELETE ON passes FOR EACH ROW EXECUTE FUNCTION tell()", "INSERT INTO members VALUES (1, NULL, 1)",
		"SET ROLE clerk", "SET search_path = own, public", "INSERT INTO passes VALUES (2, 1)")
	fails := func(sql, code string) pgconn.PgError {
		_, err := s.Try("%s", sql)
		return testcluster.WantError(t, err, code)
	}
	if e := fails("INSERT INTO passes VALUES (2, 7)", "23503"); e.Detail != `Key is not present in table "members".` {
		t.Errorf("a role that may not read got %q", e.Detail)
	}
	if e := fails("DELETE FROM members", "P0001"); e.Message != "as keeper with right" {
		t.Errorf("the trigger ran %s", e.Message)
	}
	s.Run("RESET ROLE; CREATE OR REPLACE TRIGGER tell AFTER DELETE ON passes FOR EACH ROW EXECUTE FUNCTION tell(); SET ROLE clerk")
	if s.Run("SHOW server_version_num") < "180000" { // which would fire it as the clerk
		s.Fails("0A000", "DELETE FROM members")
	} else if e := fails("DELETE FROM members", "P0001"); e.Message != "as keeper with right" {
		t.Errorf("the later trigger ran %s", e.Message)
	}
	s.RunEach("RESET ROLE", "DROP FUNCTION trap CASCADE")
	s.Fails("0A000", "ALTER TABLE members FORCE ROW LEVEL SECURITY")
	s.Fails("2BP01", fmt.Sprintf(`DROP TRIGGER "%s" ON passes`, s.Run("SELECT tgname FROM pg_trigger WHERE tgname ~ 'child_insert$'")))
	s.superuser(1).Fails("0A000", fmt.Sprintf("INSERT INTO public.passes VALUES (%d, 7)", s.clubOn(1)))
	s.RunEach("DROP TABLE passes", "DROP OWNED BY keeper", "DROP ROLE keeper")
}

// The rows are committed after the transaction has begun, and before it has its locks.
func TestANewForeignKeyChecksRowsThatTheSnapshotLacks(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE passes (gate int, member bigint)", "SELECT create_distributed_table('passes', 'gate')", "CREATE TABLE other (n int)")
	adder := s.cluster.Session(t, 1)
	const add = "ALTER TABLE passes ADD FOREIGN KEY (member) REFERENCES members"
	for _, opening := range []string{"SELECT count(*) FROM passes", "INSERT INTO other VALUES (1)", "ALTER TABLE other ADD m int"} {
		adder.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", opening)
		s.RunEach("INSERT INTO passes SELECT g, 1 FROM generate_series(1, 9) g")
		if _, err := adder.Try(add); testcluster.SQLState(err) != "23503" && testcluster.SQLState(err) != "40001" {
			t.Errorf("after %s: %v", opening, err)
		}
		adder.RunEach("ROLLBACK")
		s.RunEach("DELETE FROM passes")
	}
}

func TestAChildsLockOutlastsAnUpdateOfItsParent(t *testing.T) {
	s := newScene(t, testcluster.Options{}).withPasses("")
	child, remover := s.cluster.Session(t, 0), s.cluster.Session(t, 1)
	near := s.Int("SELECT max(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = 1")
	for id, change := range []string{"visits = 1", fmt.Sprint("club = ", near)} {
		s.Run("INSERT INTO members VALUES (%d, NULL, %d)", s.clubOn(1), id)
		child.RunEach("BEGIN", fmt.Sprintf("INSERT INTO passes VALUES (%d, %d)", s.clubOn(2), id))
		s.Run("UPDATE members SET %s WHERE id = %d", change, id)
		remover.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM members")
		child.RunEach("COMMIT")
		_, _ = remover.Try("DELETE FROM members WHERE id = %d", id) // it must fail, in one way or another
		_, _ = remover.Try("COMMIT")
		s.Want("0", orphans)
	}
}

// These statements leave several pages of notes on each shard.
func TestLargeStatementsKeepForeignKeys(t *testing.T) {
	s := newScene(t, testcluster.Options{}).withPasses("ON DELETE CASCADE ON UPDATE CASCADE")
	s.RunEach("ALTER TABLE members DROP CONSTRAINT members_email_key", "INSERT INTO members SELECT g, NULL, 2 * g FROM generate_series(1, 12000) g")
	s.Fails("23503", "INSERT INTO passes SELECT g, 2 * g FROM generate_series(1, 12001) g")
	s.RunEach("INSERT INTO passes SELECT g + 1, 2 * g FROM generate_series(1, 12000) g", "UPDATE members SET id = id + 1")
	s.Want("12000", "SELECT count(*) FROM passes WHERE member = 2 * gate - 1")
	s.RunEach("DELETE FROM members WHERE club > 10")
	s.Want("10", "SELECT count(*) FROM passes")
	s.audit()
}
