package calls

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// asClerk logs in as a new role that may only look into the test's schema, and create in one of its own.
func asClerk(t *testing.T, owner testcluster.Session) (testcluster.Session, string) {
	role := "c" + schemaOf(t)
	owner.Run("CREATE ROLE %s LOGIN PASSWORD 'p'", role)
	owner.Run("CREATE SCHEMA %s; GRANT ALL ON SCHEMA %[1]s TO %[1]s; GRANT USAGE ON SCHEMA %s TO %[1]s", role, schemaOf(t))
	dsn, err := url.Parse(cluster.DSNs()[0])
	testcluster.Check(t, err)
	dsn.User = url.UserPassword(role, "p")
	s := testcluster.Dial(t, dsn.String())
	s.Run("SET search_path = %s, %s", role, schemaOf(t))
	return s, role
}

func TestACallHasTheRightsOfItsCode(t *testing.T) {
	owner := openBank(t, cluster)
	clerk, role := asClerk(t, owner)
	clerk.Fails("42501", "SELECT total()", "DO $$ BEGIN DELETE FROM accounts; END $$")
	owner.Run("GRANT ALL ON accounts, legs, legs_id_seq TO %s", role)
	const legs = "INSERT INTO legs (transfer, account, amount) SELECT md5('')::uuid, g, 0 FROM generate_series(0, 7) g"
	clerk.Fails("42501", legs)

	owner.Run("ALTER FUNCTION book SECURITY DEFINER SET search_path = %s, pg_temp", schemaOf(t))
	clerk.Run("CREATE TABLE outbox (leg bigint, who text)")
	clerk.Run(legs)
	clerk.Want("t|"+role, "SELECT transfer(1, 2, 3), current_user")
	owner.Want("sluice|10", "SELECT who, count(*) FROM outbox GROUP BY who")
	clerk.Want("0", "SELECT count(*) FROM outbox")
	// Nothing of the owner's rights is left on the shards that ran its statements.
	clerk.Run("BEGIN; SELECT transfer(1, 2, 3)")
	clerk.Want(role, "SELECT DISTINCT current_user FROM accounts")
	clerk.Fails("42501", "SELECT sluice.nextval('"+schemaOf(t)+".outbox_id_seq')")
	clerk.Run("ROLLBACK")

	// The clerk's code has only the clerk's rights, whoever runs it.
	clerk.Run("CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM %s.outbox'", schemaOf(t))
	owner.Fails("42501", "SELECT "+role+".peek()")
}

func TestACallObeysPolicies(t *testing.T) {
	owner := openBank(t, cluster)
	clerk, role := asClerk(t, owner)
	owner.Run(`GRANT ALL ON accounts TO %s; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
		CREATE POLICY few ON accounts USING (id < current_setting('app.below')::int);
		CREATE FUNCTION touch_all() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
			UPDATE accounts SET balance = balance; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END $$;
		CREATE FUNCTION touch_five() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			PERFORM set_config('app.below', '5', true); RETURN touch_all(); END $$`, role)
	clerk.Run("SET app.below = 3")
	clerk.Want("3", "SELECT touch_all()")
	clerk.Want("5", "SELECT touch_five()")
	clerk.Want("3", "SELECT count(*) FROM accounts")
	owner.Run("ALTER FUNCTION touch_all SECURITY DEFINER")
	clerk.Want("8", "SELECT touch_all()")
	owner.Want("t", "SELECT bool_and(current_setting('app.below', true) IS NULL) FROM accounts")
}

func TestTheMachineryOfCallsIsClosed(t *testing.T) {
	owner := openBank(t, cluster)
	clerk, role := asClerk(t, owner)
	stepper := func(role string) string { return "pg_sluice.step_as_" + owner.Run("SELECT '%s'::regrole::oid", role) }
	for _, sql := range []string{
		"SELECT pg_sluice.call('sluice', 'TABLE accounts', 'rows', false, NULL, '{}')", "SELECT pg_sluice.set_state('{}')", "SELECT pg_sluice.tell('end', NULL)",
		"SELECT " + stepper("sluice") + "('sluice', 'TABLE accounts', NULL, 'text', '{}', '', 99)", "ALTER FUNCTION " + stepper(role) + " SECURITY INVOKER",
		"SELECT sluice.allow_calls(false, 0, '')", "SELECT sluice.end_calls('')", "SELECT sluice.shelve_key_notes(1, false, '')",
		"SELECT sluice.set_cues('legs', 0, 0, 0, 0, '')", "SELECT sluice.attend('')", "SET session_preload_libraries = '{}'",
	} {
		if _, err := clerk.Try(sql); testcluster.SQLState(err) != "42501" && testcluster.SQLState(err) != "0A000" {
			t.Errorf("%s: %v", sql, err)
		}
	}
	// Where calls are allowed, one that is written by hand gets no more than one that is not.
	clerk.Run("CREATE TABLE own (k int); SELECT create_distributed_table('own', 'k')")
	clerk.Fails("42501", `DO $$ BEGIN PERFORM FROM own;
		PERFORM sluice.call('TABLE accounts', 'rows', false, sluice.pack(ROW()), ARRAY['search_path', current_setting('search_path'), 'role', 'sluice']); END $$`)
	clerk.Run(`DO $$ BEGIN PERFORM FROM own; RAISE INFO '{"Kind": "call"}' USING DETAIL = 'WPL/pgSQL function pg_sluice.tell('; END $$`)
	clerk.Run("DROP OWNED BY " + role)
}
