package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withClosedSchema gives a schema that the tenant may not use. Tables that are made afterwards in the open one are the tenant's to use.
func withClosedSchema(t *testing.T) (admin, tenant session, closed string) {
	admin, tenant = withTenant(t)
	closed = schemaOf(t) + "_c"
	admin.RunEach("CREATE SCHEMA "+closed, "SET search_path = "+schemaOf(t)+", "+closed)
	t.Cleanup(func() { admin.Run("DROP SCHEMA " + closed + " CASCADE") })
	return admin, tenant, closed
}

func TestWholeRowsOfAClosedSchema(t *testing.T) {
	admin, tenant, closed := withClosedSchema(t)
	role := schemaOf(t)
	admin.RunEach("CREATE TABLE "+closed+".o (k int, v int)", "SELECT create_distributed_table('o', 'k')", "INSERT INTO o VALUES (1, 2), (2, 3), (3, 1)",
		"CREATE VIEW listed AS SELECT array_to_json(array_agg(o ORDER BY k)) FROM o",
		"CREATE VIEW keyed AS SELECT jsonb_object_agg(k, o) -> '1' FROM o",
		"CREATE VIEW joined AS SELECT a.k, a::text || b::text AS pair FROM o a JOIN o b ON b.k = a.v",
		"CREATE VIEW typed AS SELECT max(pg_typeof(a)::text) LIKE '%o' AND max(pg_typeof(b)::text) LIKE '%o' FROM o a JOIN o b ON b.k = a.v",
		"CREATE VIEW renamed AS SELECT max(to_jsonb(a) ->> 'k') || max(to_jsonb(b) ->> 'k') FROM o a (x, y) JOIN o b (x, y) ON b.x = a.y",
		"GRANT SELECT ON listed, keyed, joined, typed, renamed TO "+role)
	read := func(s session) {
		s.Want(`[{"k":1,"v":2},{"k":2,"v":3},{"k":3,"v":1}]`, "TABLE listed")
		s.Want(`{"k": 1, "v": 2}`, "TABLE keyed")
		s.Want("(1,2)(2,3)", "SELECT min(pair) FROM joined")
		s.Want("t", "TABLE typed")
		s.Want("33", "TABLE renamed")
	}
	// Neither may get the other's plan.
	for _, grant := range []string{"SELECT", "GRANT SELECT ON o TO " + role} {
		admin.Run(grant)
		for _, begin := range []string{"SELECT", "BEGIN; SELECT count(*) FROM spread"} {
			tenant.Run(begin + "; SET LOCAL work_mem = '5MB'")
			read(tenant)
			tenant.Run("COMMIT")
			admin.Run("SET search_path = " + role)
			read(admin)
			admin.Run("SET search_path = " + role + ", " + closed)
		}
	}
	admin.RunEach("REVOKE SELECT ON o FROM "+role, "GRANT USAGE ON SCHEMA "+closed+" TO "+role)
	read(tenant)
}

func TestDomainsOfAClosedSchema(t *testing.T) {
	admin, tenant, closed := withClosedSchema(t)
	admin.RunEach("CREATE FUNCTION "+closed+".ok(text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 LIKE '%@%'",
		"CREATE DOMAIN "+closed+".mail AS text CHECK (ok(VALUE))", "CREATE DOMAIN "+closed+".small AS int CHECK (VALUE < 9)", "CREATE TYPE card AS (e mail)",
		"CREATE TABLE s (k int, e mail, c card)", "CREATE TABLE s2 (LIKE s)", "CREATE TABLE n (k int, v small)",
		"SELECT create_distributed_table('s', 'k'), create_distributed_table('s2', 'k'), create_distributed_table('n', 'k')",
		"INSERT INTO s VALUES (1, '@', '(@)'), (2, '@', '(@)')", "INSERT INTO n VALUES (1, 2), (2, 1)", "GRANT ALL ON s, s2, n TO "+schemaOf(t), "SET search_path = "+schemaOf(t))
	const copied = "INSERT INTO s2 SELECT k + 1, e, c FROM s"
	for _, s := range []session{admin, tenant, admin} {
		s.Run(copied)
		s.Want("1", "SELECT count(DISTINCT c) FROM s")
		s.Want("(2,@,\"(@)\")(1,@,\"(@)\")", "SELECT max(a::text || b::text) FROM s a JOIN s b ON b.k + 1 = a.k")
		s.Want("(2,1)(1,2)", "SELECT max(a::text || b::text) FROM n a JOIN n b ON b.k = a.v")
	}
	admin.RunEach("ALTER DOMAIN "+closed+".mail ADD CHECK (false) NOT VALID", copied)
	tenant.Run(copied)
	tenant.Want("1", "SELECT count(DISTINCT c) FROM s")
	if _, err := tenant.Try("INSERT INTO s2 SELECT k + 1, e::text FROM s"); testcluster.SQLState(err) != "23514" {
		t.Errorf("a new value of the domain: %v", err)
	}
}

func TestOtherTypesOfAClosedSchema(t *testing.T) {
	admin, tenant, closed := withClosedSchema(t)
	admin.RunEach("BEGIN", "CREATE TYPE "+closed+".mood AS ENUM ('sad', 'glad')", "CREATE DOMAIN "+closed+".required int NOT NULL", "CREATE DOMAIN "+closed+".small int",
		"CREATE TYPE "+closed+".span AS RANGE (SUBTYPE = small)", "CREATE TYPE "+closed+".pair AS (m mood, s small)",
		"CREATE TABLE s (k int, m mood, ms mood[], d required, r span, rs span_multirange, p pair)", "SELECT create_distributed_table('s', 'k')",
		"INSERT INTO s VALUES (1, 'glad', '{sad}', 1, '[1,2]', '{[1,2]}', '(sad,1)'), (2, 'sad', '{}', 2, 'empty', '{}', '(,)'), (3, NULL, NULL, 3, NULL, NULL, NULL)",
		"ALTER DOMAIN small ADD CHECK (false) NOT VALID", "GRANT ALL ON s TO "+schemaOf(t), "SET search_path = "+schemaOf(t))
	const all = "SELECT string_agg(concat(m, ms, d, r, rs, p), ' ' ORDER BY m) FROM s"
	const want = "sad{}2empty{}(,) glad{sad}1[1,2]{[1,2]}(sad,1) 3"
	admin.Want(want, all)
	admin.Run("COMMIT")
	for _, s := range []session{admin, tenant} {
		s.Want(want, all)
		s.Want("{1,2,3}", "SELECT array_agg(d ORDER BY d) FROM s")
		s.Run("UPDATE s SET k = k + 10")
		s.Want(want, all)
	}
}

func TestAClosedTypeInAViewOrAnInsert(t *testing.T) {
	admin, tenant, closed := withClosedSchema(t)
	admin.RunEach("CREATE TYPE "+closed+".mood AS ENUM ('sad')", "CREATE TABLE hidden (k serial, m mood)", "CREATE TABLE s (k serial, m mood)",
		"SELECT create_distributed_table('hidden', 'k'), create_distributed_table('s', 'k')", "CREATE VIEW v AS SELECT m, count(*) FROM hidden GROUP BY m",
		"REVOKE ALL ON hidden FROM "+schemaOf(t), "GRANT ALL ON v, s, s_k_seq TO "+schemaOf(t))
	for _, sql := range []string{"TABLE v", "INSERT INTO s (m) VALUES ('sad')", "INSERT INTO s (m) SELECT 'sad' FROM s"} {
		_, err := tenant.Try(sql)
		testcluster.KnownBug(t, "closed-type-is-named", testcluster.SQLState(err) == "0A000" || testcluster.SQLState(err) == "42501")
	}
}

func TestAnOperatorOnTheRowsOfAClosedSchema(t *testing.T) {
	admin, tenant, closed := withClosedSchema(t)
	admin.RunEach("CREATE TABLE "+closed+".o (k int, v int)", "SELECT create_distributed_table('o', 'k')", "INSERT INTO o VALUES (1, 2), (2, 1)",
		"CREATE FUNCTION tagged(anyelement, int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN pg_typeof($1); END'",
		"CREATE OPERATOR ## (LEFTARG = anyelement, RIGHTARG = int, FUNCTION = tagged)",
		"CREATE VIEW v AS SELECT max((a ## 1) || ' ' || (b ## 1)) FROM o a JOIN o b ON b.k = a.v", "GRANT SELECT ON v TO "+schemaOf(t))
	tenant.Want(closed+".o "+closed+".o", "TABLE v")
}
