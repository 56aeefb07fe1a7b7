package calls

import "testing"

// The DDL before it leaves no backend that has compiled any code, so the first session here is each one's first caller.
func TestCallsAreHeardUnderQuoteAllIdentifiers(t *testing.T) {
	openBank(t, cluster)
	for _, quoting := range []string{"on", "off"} {
		s := join(t, cluster, 0)
		s.RunEach("SET statement_timeout = '60s'", "SET quote_all_identifiers = "+quoting)
		s.Want("800", "SELECT min(total()) FROM accounts")
		s.Want("t", "SELECT transfer(1, 2, 3)")
		s.Want("800|0|0", audit)
	}
}

func TestASetClauseReachesNoOtherSession(t *testing.T) {
	s := openBank(t, cluster)
	defer s.Run("DROP SCHEMA yen, euro, %s CASCADE", schemaOf(t))
	s.RunEach("SET check_function_bodies = off", "CREATE SCHEMA yen", "CREATE SCHEMA euro",
		"CREATE TABLE yen.goods (price numeric(10, 0))", "CREATE TABLE euro.goods (price numeric(10, 2))",
		"CREATE FUNCTION priced(given numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE item goods; BEGIN item.price := given; RETURN item.price; END'",
		"CREATE FUNCTION is_late(at timestamptz) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN at >= '2026-01-01 00:00'; END $$",
		"CREATE FUNCTION is_late_in_tokyo(at timestamptz) RETURNS boolean LANGUAGE sql SET timezone = 'Asia/Tokyo' AS 'SELECT is_late(at)'")
	for _, tenant := range []string{"yen", "euro"} {
		s.Run("CREATE FUNCTION %s.quote(numeric) RETURNS text LANGUAGE sql SET search_path = %[1]s, %s AS 'SELECT priced($1)'", tenant, schemaOf(t))
	}
	for range 2 {
		for _, c := range [][2]string{
			{"t", "is_late_in_tokyo('2025-12-31 20:00+00')"}, {"f", "is_late('2025-12-31 20:00+00')"}, {"10", "yen.quote(9.99)"}, {"9.99", "euro.quote(9.99)"},
		} {
			other := join(t, cluster, 0)
			other.Run("SET timezone = 'UTC'")
			other.Want(c[0], "SELECT DISTINCT %s FROM accounts", c[1])
		}
	}
}

func TestATriggersTableIsKnownOnOtherShards(t *testing.T) {
	s := openBank(t, cluster)
	// A long text takes an id on shard 0 alone.
	s.RunEach("CREATE TABLE notes (body text)", "INSERT INTO notes SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i",
		"CREATE TABLE items (id int PRIMARY KEY, price int)", "CREATE TABLE seen (id int, source oid, name text, width int)",
		"SELECT create_distributed_table('items', 'id'), create_distributed_table('seen', 'id')",
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
			SELECT count(*) INTO n FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0;
			INSERT INTO seen VALUES (NEW.id + 1, TG_RELID, TG_RELID::regclass::text, n);
			RETURN NULL; END $$`,
		"CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()", "INSERT INTO items SELECT generate_series(1, 12)")
	s.Want("items|items|2|12", "SELECT relname, name, width, count(*) FROM seen LEFT JOIN pg_class c ON c.oid = source GROUP BY 1, 2, 3")
}
