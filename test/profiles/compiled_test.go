package profiles_test

import (
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestMigrationThatWritesFirstDoesNotMeetOthersCompiledTypes(t *testing.T) {
	newSession(t, `CREATE TABLE fares (fare int); INSERT INTO fares VALUES (1);
		CREATE FUNCTION fare() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE f fares.fare%TYPE := 1.25; BEGIN RETURN f; END'`)
	const alter = "ALTER TABLE fares ALTER fare TYPE numeric"
	for _, script := range [][]string{
		{"UPDATE fares SET fare = 2", alter},
		{"LOCK TABLE fares", "SAVEPOINT a", alter, "ROLLBACK TO a", alter},
	} {
		newSession(t).Want("1", "SELECT fare()")
		s := newSession(t, "BEGIN")
		s.RunEach(script...)
		s.Want("1.25", "SELECT fare()")
		s.Run("ROLLBACK")
	}
	newSession(t).Want("1", "SELECT fare()")
}

func TestDeclaredTypeMustBeWithinReach(t *testing.T) {
	c := testcluster.Start(t, crowded) // other tests' schemas have names in common
	session := func(setting string) testcluster.Session {
		s := c.Session(t, 0)
		s.Run(setting)
		return s
	}
	session(`CREATE SCHEMA mint; CREATE DOMAIN mint.coin AS int; CREATE SCHEMA other; CREATE ROLE outsider ROLE sluice; SET search_path = mint;
		CREATE FUNCTION public.plain() RETURNS int LANGUAGE plpgsql AS 'DECLARE c coin := 1; BEGIN RETURN c; END';
		CREATE FUNCTION public.qualified() RETURNS int LANGUAGE plpgsql AS 'DECLARE c mint.coin := 2; BEGIN RETURN c; END';
		CREATE TABLE public.tills (n int)`)
	const both = "SELECT public.plain(), public.qualified()"
	for range 3 {
		session("SET search_path = mint").Want("1|2", both)
		session("SET search_path = other").Want("2", "SELECT public.qualified()")
		session("SET search_path = other, mint").Want("1|2", both)
		session("SET search_path = other").Fails("42704", both)
		session("SET search_path = mint").Want("1|2", both)
		session("SET search_path = mint; SET ROLE outsider").Fails("42501", "SELECT public.qualified()")
		session("SET search_path = mint").Want("1|2", both)
		session("SET search_path = mint").Fails("42704", "DELETE FROM public.tills; SET LOCAL search_path = other; "+both)
	}
}

func TestFalselyImmutableResultsStayOutOfOthersPlans(t *testing.T) {
	newSession(t, `CREATE TABLE dials (n int); SELECT create_reference_table('dials'); INSERT INTO dials VALUES (0);
		CREATE TABLE meters (id int PRIMARY KEY); SELECT create_distributed_table('meters', 'id'); INSERT INTO meters SELECT generate_series(1, 6);
		CREATE FUNCTION dial() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n FROM dials';
		CREATE FUNCTION caller() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('application_name') $$;
		CREATE FUNCTION drawn() RETURNS float8 LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN random(); END';
		CREATE FUNCTION through_dial() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN dial(); END'`)
	seen := map[string]bool{}
	for n := range 4 {
		want := strconv.Itoa(n)
		newSession(t, "SET application_name = '"+want+"'").Want(want, "SELECT caller()")
	}
	for n := range 4 {
		want := strconv.Itoa(n)
		s := newSession(t, "UPDATE dials SET n = "+want)
		s.Want(want, "SELECT dial()")
		s.Want(want, "SELECT through_dial()")
		s.Want(want, "SELECT max(dial()) FROM meters")
		s.Want(want, "SELECT DISTINCT through_dial() FROM meters ORDER BY 1")
		seen[s.Run("SELECT drawn()")] = true
	}
	if len(seen) != 4 {
		t.Errorf("four sessions drew %v", seen)
	}
}
