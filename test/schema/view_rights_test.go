package schema_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL keeps all such code to the role that creates the view. Some of it concerns a whole database, so this has a cluster of its own.
func TestCreatingAViewAfterSetRoleLendsNoRole(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}).Session(t, 0)
	s.RunEach("CREATE ROLE owners ROLE sluice", "GRANT ALL ON SCHEMA public TO owners", "SET ROLE owners",
		"CREATE TABLE t AS SELECT generate_series(1, 9) k", "SELECT create_distributed_table('t', 'k')",
		onlyAs("owners"), strings.Replace(onlyAs("owners"), "()", "(int, int)", 1))
	const (
		leave, leaveToo = "; ALTER FUNCTION watched() SET role = none", "; ALTER FUNCTION watched(int, int) SET role = none"
		write           = "; CREATE FUNCTION note() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.notes VALUES (1), (1); RETURN 1; END'"
	)
	for code, query := range map[string]string{
		leave: "SELECT watched() FROM t",
		"CREATE INDEX ON t (k) WHERE k > watched()" + leave:                                       "SELECT k FROM t WHERE k > 0",
		"CREATE STATISTICS s ON (k + watched()) FROM t" + leave:                                   "SELECT k FROM t WHERE k > 0",
		"CREATE DOMAIN d int CHECK (watched(VALUE, 0) = 0)" + leaveToo:                            "SELECT k::d FROM t",
		"CREATE OPERATOR ### (FUNCTION = watched, LEFTARG = int, RIGHTARG = int)" + leaveToo:      "SELECT k ### k AS n FROM t",
		"CREATE AGGREGATE total(int) (SFUNC = watched, STYPE = int)" + leaveToo:                   "SELECT total(k) FROM t",
		"CREATE TABLE notes (k int); CREATE INDEX ON notes (watched(k, k))" + write + leaveToo:    "SELECT note(), count(*) FROM t",
		"CREATE TABLE notes (k int, EXCLUDE ((watched(k, k)) WITH =) INITIALLY DEFERRED)" + write: "SELECT note(), count(*) FROM t",
	} {
		s.Run("BEGIN; %s", code)
		_, err := s.Try("CREATE MATERIALIZED VIEW m AS %s; RESET ROLE; SET CONSTRAINTS ALL IMMEDIATE", query)
		if state := testcluster.SQLState(err); state != "0A000" && state != "42501" {
			t.Errorf("after %s, it gave %v", code, err)
		}
		s.Run("ROLLBACK")
	}
	s.Run(`BEGIN; CREATE DOMAIN d int CHECK (watched(VALUE, 0) = 0); CREATE INDEX ON t (k) WHERE k > watched();
		CREATE FUNCTION enter() RETURNS text LANGUAGE sql AS $$SELECT set_config('role', 'none', true)$$;
		CREATE MATERIALIZED VIEW m AS SELECT k::d + watched() AS n FROM t; COMMIT`)
	s.Want("45", "SELECT sum(n) FROM m")
}

func TestARefreshFindsItsViewAsItsCaller(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}).Session(t, 0)
	s.RunEach("CREATE ROLE own ROLE sluice; CREATE SCHEMA own AUTHORIZATION own; CREATE ROLE app IN ROLE own ROLE sluice; CREATE SCHEMA app",
		"GRANT ALL ON SCHEMA public, app TO own", "SET ROLE own", "CREATE TABLE public.t (k int)",
		"CREATE FUNCTION public.sets() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.x', '', true)$$")
	for _, schema := range []string{"public", "own"} {
		s.Run("CREATE MATERIALIZED VIEW %s.m AS SELECT count(*) FROM t; CREATE MATERIALIZED VIEW %[1]s.n AS SELECT count(sets()) FROM t", schema)
	}
	s.RunEach("CREATE MATERIALIZED VIEW app.mine AS SELECT count(*) FROM t", "INSERT INTO t VALUES (1)",
		`SET ROLE app; SET search_path = "$user", public`)
	for _, view := range []string{"mine", "m", "n"} {
		s.Run("REFRESH MATERIALIZED VIEW " + view)
		s.Want("app|{app,public}", "SELECT current_user, current_schemas(false)")
	}
	s.Want("1|1|1|0|0", "SELECT * FROM m, n, mine, own.m a, own.n b")
}

func TestNoDeferredCheckRunsAsTheSuperuser(t *testing.T) {
	_, tenant := withTenant(t)
	tenant.Run("%s", "CREATE FUNCTION who() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'ran as %', current_user; END$$")
	_, err := tenant.Try("%s", inBlock("CREATE CONSTRAINT TRIGGER w AFTER INSERT ON plain INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION who()",
		"INSERT INTO plain VALUES (1)", "PERFORM sluice.defer_closed_constraints(NULL)", "PERFORM sluice.follow_constraints('[[], [], false]', false)"))
	if err == nil || !strings.Contains(err.Error(), "ran as "+schemaOf(t)) {
		t.Errorf("it gave %v", err)
	}
	onShard(t, cluster, 0).Want("0", `SELECT count(*) FROM pg_proc WHERE prosecdef AND pronamespace = 'sluice'::regnamespace
		AND prosrc ~* 'constraints_command(?!\(\w+, true\))|(;|begin|then)\s+set constraints[^;]*immediate'`)
}

func TestAClosedConstraintThatCodeMadeImmediateKeepsWritesToItsShard(t *testing.T) {
	admin, tenant := withTenant(t)
	admin.Run("%s", strings.ReplaceAll(`CREATE SCHEMA @; CREATE TABLE @.seat (k int CONSTRAINT taken UNIQUE INITIALLY DEFERRED);
		SELECT create_distributed_table('@.seat', 'k');
		CREATE FUNCTION sits(key int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO @.seat VALUES (key)';
		CREATE FUNCTION insists(key int) RETURNS void LANGUAGE sql SECURITY DEFINER
			AS 'INSERT INTO @.seat VALUES (key); SET CONSTRAINTS @.taken IMMEDIATE'`, "@", "closed_seats"))
	defer admin.Run("DROP FUNCTION sits, insists; DROP SCHEMA closed_seats CASCADE")
	far := admin.Run("SELECT min(k) FROM generate_series(2, 30) k WHERE sluice.shard_of(k) <> sluice.shard_of(1)")
	for next, code := range map[string]string{"SELECT sits(1)": "23505", "SELECT sits(" + far + ")": "0A000", "SELECT sits(" + far + "); COMMIT": "0A000"} {
		tenant.RunEach("BEGIN", "SELECT insists(1)")
		tenant.Fails(code, next)
		tenant.Run("ROLLBACK")
	}
	tenant.Fails("0A000", "SELECT sits("+far+"); SELECT insists(1); SELECT")
	tenant.RunEach("BEGIN", "SELECT insists(1)", "INSERT INTO spread TABLE spread", "COMMIT", "SELECT sits("+far+")")
}
