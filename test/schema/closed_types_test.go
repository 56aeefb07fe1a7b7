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
		"CREATE VIEW renamed AS SELECT max(to_jsonb(a) ->> 'x') || max(to_jsonb(b) ->> 'x') FROM o a (x, y) JOIN o b (x, y) ON b.x = a.y",
		"GRANT SELECT ON listed, keyed, joined, typed, renamed TO "+role)
	read := func(s session) {
		s.Want(`[{"k":1,"v":2},{"k":2,"v":3},{"k":3,"v":1}]`, "TABLE listed")
		s.Want(`{"k": 1, "v": 2}`, "TABLE keyed")
		s.Want("(1,2)(2,3)", "SELECT min(pair) FROM joined")
	}
	// Neither may get the other's plan.
	for _, grant := range []string{"SELECT", "GRANT SELECT ON o TO " + role} {
		admin.Run(grant)
		for _, begin := range []string{"SELECT", "BEGIN; SELECT count(*) FROM spread"} {
			tenant.Run(begin + "; SET LOCAL work_mem = '5MB'")
			read(tenant)
			tenant.Run("COMMIT")
			tenant.refuses("TABLE typed", "TABLE renamed")
			admin.Run("SET search_path = " + role)
			read(admin)
			admin.Want("t", "TABLE typed")
			admin.Run("SET search_path = " + role + ", " + closed)
		}
	}
	admin.RunEach("REVOKE SELECT ON o FROM "+role, "GRANT USAGE ON SCHEMA "+closed+" TO "+role)
	read(tenant)
	tenant.Want("t", "TABLE typed")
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
	_, err := tenant.Try(copied)
	admin.Run(copied)
	testcluster.KnownBug(t, "closed-domain-is-checked-again", testcluster.SQLState(err) == "23514")
}
