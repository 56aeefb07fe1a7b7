package profiles_test

import (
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
