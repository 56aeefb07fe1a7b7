package profiles_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSessionKeepsItsRoleNotItsName(t *testing.T) {
	admin := newSession(t, `CREATE TABLE wages (id int PRIMARY KEY, wage int); SELECT create_distributed_table('wages', 'id');
		INSERT INTO wages SELECT generate_series(1, 6), 10;
		CREATE ROLE leaver LOGIN PASSWORD 'leaver'; CREATE ROLE mover LOGIN PASSWORD 'mover'`)
	var leavers, movers []testcluster.Session
	for gateway := range 2 { // the second gateway learns of the change from a shard's refusal
		leavers = append(leavers, testcluster.Dial(t, dsnOf(t, cluster, gateway, "leaver")))
		movers = append(movers, testcluster.Dial(t, dsnOf(t, cluster, gateway, "mover")))
		leavers[gateway].Run("SELECT 1")
	}
	admin.Run(`DROP ROLE leaver; ALTER ROLE mover RENAME TO moved;
		CREATE ROLE leaver LOGIN; CREATE ROLE mover LOGIN; GRANT ALL ON wages TO leaver, mover`)
	for _, gateway := range []int{1, 0} {
		movers[gateway].Fails("42501", "UPDATE wages SET wage = 0")
		movers[gateway].Want("moved|moved", "SELECT session_user, current_user")
		leavers[gateway].Fails("28000", "UPDATE wages SET wage = 0", "SELECT * FROM wages")
	}
	admin.Want("1", "SELECT count(*) FROM sluice.sessions WHERE role = 'moved'")
	admin.Want("60", "SELECT sum(wage) FROM wages")
}

func TestSetRoleKeepsTheRoleNotItsName(t *testing.T) {
	admin := newSession(t, "CREATE ROLE acting LOGIN PASSWORD 'acting'; CREATE ROLE hat ROLE acting")
	s := testcluster.Dial(t, dsnOf(t, cluster, 0, "acting"))
	s.Run("SET ROLE hat")
	admin.Run("ALTER ROLE hat RENAME TO cap; CREATE ROLE hat ROLE acting")
	s.Want("cap", "SELECT current_user")
	s.Want("cap", "SHOW role")
	admin.Run("DROP ROLE cap; CREATE ROLE cap ROLE acting")
	s.Fails("0A000", "SELECT current_user")
	s.Want("acting", "RESET ROLE; SELECT current_user")
}

func TestResetsBringBackTheDefaultRole(t *testing.T) {
	newSession(t, "CREATE ROLE crew; CREATE ROLE hand LOGIN PASSWORD 'hand' IN ROLE crew",
		"GRANT crew TO sluice", "ALTER ROLE hand SET role = crew")
	for reset, want := range map[string]string{
		"SET SESSION AUTHORIZATION DEFAULT": "crew", "RESET SESSION AUTHORIZATION": "crew", "RESET ROLE": "crew",
		"DISCARD ALL": "crew", "SET role TO DEFAULT": "crew", "RESET ALL": "hand", "SET SESSION AUTHORIZATION hand": "hand",
	} {
		s := testcluster.Dial(t, dsnOf(t, cluster, 0, "hand"))
		if got := s.RunEach("SET ROLE NONE", reset, "SELECT current_user"); got != want {
			t.Errorf("after %s the role is %s, want %s", reset, got, want)
		}
	}
}

func TestNoLoginStopsOnlyNewSessions(t *testing.T) {
	admin := newSession(t, `CREATE TABLE crates (id int PRIMARY KEY); SELECT create_distributed_table('crates', 'id');
		INSERT INTO crates SELECT generate_series(1, 8); CREATE ROLE porter LOGIN PASSWORD 'porter'; GRANT SELECT ON crates TO porter`)
	const shown = `SELECT rolcanlogin, EXISTS (SELECT FROM pg_user WHERE usename = rolname), EXISTS (SELECT FROM pg_group WHERE groname = rolname)
		FROM pg_roles WHERE rolname = 'porter'`
	open := testcluster.Dial(t, dsnOf(t, cluster, 0, "porter"))
	for _, change := range []string{"ALTER ROLE porter NOLOGIN", "ALTER ROLE porter NOINHERIT", "DO 'BEGIN CREATE TABLE pallets (); END'"} {
		admin.Run(change)
		open.Want("8", "SELECT count(*) FROM crates")
		admin.Want("f|f|t", shown)
		_, err := pgconn.Connect(t.Context(), dsnOf(t, cluster, 1, "porter"))
		if testcluster.SQLState(err) != "28000" {
			t.Errorf("a login after %s: %v", change, err)
		}
	}
	admin.Run("ALTER ROLE porter LOGIN")
	admin.Want("t|t|f", shown)
	testcluster.Dial(t, dsnOf(t, cluster, 1, "porter")).Want("8", "SELECT count(*) FROM crates")
}

func TestRevokeConnectStopsOnlyNewSessions(t *testing.T) {
	c := testcluster.Start(t, crowded)
	admin := c.Session(t, 0)
	admin.Run(`CREATE TABLE gates (id int PRIMARY KEY); SELECT create_distributed_table('gates', 'id'); INSERT INTO gates SELECT generate_series(1, 8);
		CREATE ROLE staff; CREATE ROLE usher LOGIN PASSWORD 'usher' IN ROLE staff; GRANT SELECT ON gates TO usher`)
	open := testcluster.Dial(t, dsnOf(t, c, 0, "usher"))
	for _, step := range []struct{ change, login string }{
		{"REVOKE CONNECT ON DATABASE sluice FROM PUBLIC", "42501"}, {"GRANT CONNECT ON DATABASE sluice TO staff", ""},
		{"REVOKE staff FROM usher", "42501"}, {"GRANT CONNECT ON DATABASE sluice TO PUBLIC", ""}, {"REVOKE ALL ON DATABASE sluice FROM PUBLIC", "42501"},
	} {
		admin.RunEach(step.change, "ALTER ROLE staff NOINHERIT") // shards close their backends when a role changes
		open.Want("8", "SELECT count(*) FROM gates")
		conn, err := pgconn.Connect(t.Context(), dsnOf(t, c, 1, "usher"))
		if err == nil {
			testcluster.Check(t, conn.Close(t.Context()))
		}
		if testcluster.SQLState(err) != step.login {
			t.Errorf("a login after %s: %v", step.change, err)
		}
	}
	c.Session(t, 1).Want("8", "SELECT count(*) FROM gates")
}
